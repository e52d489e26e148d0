package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func TestTransactionBegunAfterHealIsNotExpired(t *testing.T) {
	lockTable := openTestTable()
	host, beforePartition := detectorHost{lockTable}, lockRows(lockTable, 1)
	runSweeps(lockTable, sweepsPerTimeout+2)
	require.False(t, host.HoldsLocks(beforePartition), "the silent coordinator was not expired")

	afterHeal := lockRows(lockTable, 1)
	runSweeps(lockTable, 1)
	require.True(t, host.HoldsLocks(afterHeal), "expired before any query could reach its coordinator")
	runSweeps(lockTable, 1)
	require.False(t, host.HoldsLocks(afterHeal), "not expired although the query was unanswered")
}

var testCoordinator = model.MakeCoordinatorID(2, 0, 0)

// beginRemoteTxn returns the granted first request of a transaction of testCoordinator.
func beginRemoteTxn(lockTable *table) *wire.LockRequest {
	txn := model.TxnID{Sequence: uint64(lockTable.env.context.NextTimestamp()), Coordinator: testCoordinator}
	request := &wire.LockRequest{Serial: wire.Serial(txn.Sequence), Wait: model.WaitID{Txn: txn, Request: 1}, Mode: model.Shared, IsAdmitted: true, Keys: [][]byte{[]byte("row")}}
	lockTable.acquirer.handleRequest(request)
	return request
}

// captureMessage runs action, which must send exactly one message on the main lane, and decodes that into message.
func captureMessage(t *testing.T, lockTable *table, message wire.Message, action func()) {
	t.Helper()
	lockTable.env.context.DrainFrames(func(model.NodeID, wire.Lane, []byte) {})
	action()
	messageCount := 0
	lockTable.env.context.DrainFrames(func(_ model.NodeID, lane wire.Lane, frame []byte) {
		if lane != wire.LaneMain {
			return
		}
		_, envelopes, err := wire.ParseFrame(frame, nil)
		require.NoError(t, err)
		require.NoError(t, codec.Unmarshal(envelopes[0].Payload, message))
		messageCount += len(envelopes)
	})
	require.Equal(t, 1, messageCount)
}

func runSweeps(lockTable *table, sweepCount int) {
	for range sweepCount {
		lockTable.sweeper.queryCoordinators()
		applyBatch(lockTable)
	}
}

// applyBatch applies the commands that the table has not proposed yet.
func applyBatch(lockTable *table) {
	if p := lockTable.proposer; len(p.batch) > 0 {
		entry := p.batch
		p.unappliedEntries = append(p.unappliedEntries, entry)
		p.batch, p.unappliedBytes = nil, p.unappliedBytes+len(entry)
		lockTable.replica.Apply(lockTable.replica.appliedIndex+1, entry)
	}
}

func TestSilentCoordinatorIsAskedAboutOneTransaction(t *testing.T) {
	const txnCount = 100
	lockTable := openTestTable()
	for range txnCount {
		beginRemoteTxn(lockTable)
	}
	runSweeps(lockTable, sweepsPerTimeout+2)
	for _, expectedCount := range []int{1, txnCount - 1} {
		var query wire.LivenessQuery
		captureMessage(t, lockTable, &query, lockTable.sweeper.queryCoordinators)
		require.Len(t, query.Txns, expectedCount)
		lockTable.sweeper.handleReply(&wire.LivenessReply{Coordinator: testCoordinator, Ended: query.Txns})
	}
	require.Empty(t, lockTable.txns.list)
}

func TestExpiredTransactionIsRememberedRegardlessOfItsAge(t *testing.T) {
	for _, answeredSweeps := range []int{0, expiredRetentionSweeps} {
		lockTable := openTestTable()
		request := beginRemoteTxn(lockTable)
		for range answeredSweeps {
			lockTable.sweeper.queryCoordinators()
			lockTable.sweeper.handleReply(&wire.LivenessReply{Coordinator: testCoordinator})
		}
		runSweeps(lockTable, expiredRetentionSweeps-sweepsPerTimeout)
		var reply wire.LockReply
		captureMessage(t, lockTable, &reply, func() { lockTable.acquirer.handleRequest(request) })
		require.Equal(t, model.OutcomeLockLost, reply.Failure, "answeredSweeps is %d", answeredSweeps)
		runSweeps(lockTable, 2*sweepsPerTimeout)
		require.Empty(t, lockTable.txns.list)
	}
}
