package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
)

// requestCommitOfNewRow returns the number of unapplied entries afterwards.
func (h *protocolHarness) requestCommitOfNewRow() int {
	lock := h.makeFirstRequest()
	key := fmt.Append(nil, "{0}row", h.lastSerial)
	lock.Keys = [][]byte{key}
	commit := h.makeCommitRequest(h.requireGrant(lock), localShard, "value")
	commit.Writes[0].Key = key
	h.deliver(commit)
	return len(h.group.proposals)
}

func TestCommitsShareAnEntryOnlyWhileTheLoopHasABacklog(t *testing.T) {
	h := newProtocolHarness(t)
	require.Equal(t, 1, h.requestCommitOfNewRow())
	require.Equal(t, 2, h.requestCommitOfNewRow())
	h.replica.context.TypicalDelay = time.Millisecond
	require.Equal(t, 2, h.requestCommitOfNewRow())
	require.Equal(t, 2, h.requestCommitOfNewRow())
	h.advanceTime(commitDelayFactor * time.Millisecond)
	h.replica.set.Flush()
	require.Len(t, h.group.proposals, 3, "after the deadline")

	require.Equal(t, 3, h.requestCommitOfNewRow())
	h.replica.table.proposer.propose(stored.Revoke, model.TxnID{Sequence: 1}, &stored.OwnerBody{})
	h.replica.set.Flush()
	require.Len(t, h.group.proposals, 4, "with another awaited command")
}

func TestDelayedCommitIsProposedWhenEarlierEntriesAreApplied(t *testing.T) {
	h := newProtocolHarness(t)
	h.replica.context.TypicalDelay = time.Millisecond
	require.Equal(t, 1, h.requestCommitOfNewRow())
	require.Equal(t, 1, h.requestCommitOfNewRow())
	h.replica.Apply(h.replica.appliedIndex+1, h.group.proposals[0])
	h.replica.set.Flush()
	require.Len(t, h.group.proposals, 2)
}
