package shard

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

func TestTableWithLongKeysIsMeasuredWithoutEncoding(t *testing.T) {
	lockTable := openTestTable()
	lockRows(lockTable, 1)
	require.Less(t, lockTable.measureImage(), maxHandoverBytes)
	for index := range maxHandoverBytes / model.MaxKeyBytes {
		lockTable.locks.Restore(lockTable.txns.list[0], fmt.Sprintf("%0*d", model.MaxKeyBytes, index), model.Shared, 1)
	}
	var sizeBytes int
	require.Zero(t, testing.AllocsPerRun(20, func() { sizeBytes = lockTable.measureImage() }))
	require.Greater(t, sizeBytes, maxHandoverBytes)
}

// leavingGroup is the group of a leader on a draining node.
type leavingGroup struct{ *bufferingGroup }

func (leavingGroup) MustLeaveNode() bool { return true }

// deferBackgroundWork returns a function that runs the last background work, and its completion.
func deferBackgroundWork(h *protocolHarness) (run func()) {
	var lastWork, lastDone func()
	h.replica.context.RunInBackground = func(work, done func()) { lastWork, lastDone = work, done }
	return func() {
		lastWork()
		lastDone()
	}
}

func TestImageThatIsEncodedAfterItsTermIsNotProposed(t *testing.T) {
	h := newProtocolHarness(t)
	runBackgroundWork, txn := deferBackgroundWork(h), h.lockRow()
	for index := range 2 * minBackgroundImageBytes / model.MaxKeyBytes {
		h.replica.table.locks.Restore(h.replica.table.txns.find(txn.id), fmt.Sprintf("%0*d", model.MaxKeyBytes, index), model.Shared, 1)
	}
	h.replica.BeginHandover(peerNode, false)
	h.applyProposals()
	require.Nil(t, h.replica.table)
	h.loseLeader()
	runBackgroundWork()
	require.Empty(t, h.group.proposals)
}

func TestLargeTableLeavesADrainingNodeInBoundedEntries(t *testing.T) {
	runLargeHandover(t, maxHandoverBytes*3/2, 0)
	runLargeHandover(t, maxRequiredHandoverBytes*3/2, maxShrinkWait)
}

func runLargeHandover(t *testing.T, keyBytes int, expectedWait time.Duration) {
	lockCount := keyBytes / model.MaxKeyBytes
	h, random := newProtocolHarness(t), rand.NewChaCha8([32]byte{})
	txn, key := h.lockRow(), make([]byte, model.MaxKeyBytes)
	for range lockCount - 1 {
		_, _ = random.Read(key)
		h.replica.table.locks.Restore(h.replica.table.txns.find(txn.id), string(key), model.Shared, 1)
	}
	runBackgroundWork := deferBackgroundWork(h)
	h.replica.group, h.replica.context.Logger = leavingGroup{h.group}, slog.New(slog.DiscardHandler)
	if h.replica.BeginHandover(peerNode, false); expectedWait > 0 {
		require.Zero(t, h.replica.handoverTarget)
		context := h.replica.context
		context.SetTime(context.Now()+expectedWait, context.WallTime())
		h.replica.BeginHandover(peerNode, false)
	}
	h.replica.set.Flush()
	require.Nil(t, h.replica.table)
	require.Empty(t, h.group.proposals)
	runBackgroundWork()
	for _, entry := range h.group.proposals {
		require.Less(t, len(entry), maxHandoverBytes)
	}
	h.applyProposals()
	h.restartReplica()
	require.Nil(t, h.replica.table)
	runBackgroundWork()
	h.requireHolder(txn)
	require.Equal(t, lockCount, h.replica.table.locks.GetLockCount())
}
