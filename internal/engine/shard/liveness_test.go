package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/liveness"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func TestTransactionBegunAfterHealIsNotExpired(t *testing.T) {
	lockTable := openTestTable()
	host, beforePartition := detectorHost{lockTable}, lockRows(lockTable, 1)
	runSweeps(lockTable, liveness.SweepsPerTimeout+2)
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
		lockTable.replica.set.sweepTables()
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

// takeLivenessMessages returns the number of pings since the last call, and the transactions of each query.
func takeLivenessMessages(t *testing.T, lockTable *table) (pingCount int, queries [][]model.TxnID) {
	lockTable.env.context.DrainFrames(func(_ model.NodeID, _ wire.Lane, frame []byte) {
		_, envelopes, err := wire.ParseFrame(frame, nil)
		require.NoError(t, err)
		for _, envelope := range envelopes {
			if query := new(wire.LivenessQuery); envelope.Kind == query.Kind() {
				require.NoError(t, codec.Unmarshal(envelope.Payload, query))
				queries = append(queries, query.Txns)
			} else if envelope.Kind == wire.KindLivenessPing {
				pingCount++
			}
		}
	})
	return pingCount, queries
}

func TestSweepsSendOnePingWhateverTheNumberOfTransactions(t *testing.T) {
	const txnCount, sweepCount = 100, 3 * liveness.SweepsPerTimeout
	for _, isAnswering := range []bool{false, true} {
		lockTable := openTestTable()
		for range txnCount {
			beginRemoteTxn(lockTable)
		}
		runSweeps(lockTable, 1)
		for range sweepCount {
			runSweeps(lockTable, 1)
			if isAnswering {
				lockTable.replica.set.handlePong(&wire.LivenessPong{Coordinator: testCoordinator})
			}
		}
		pingCount, queries := takeLivenessMessages(t, lockTable)
		require.Equal(t, sweepCount, pingCount)
		require.Empty(t, queries)
		require.Equal(t, isAnswering, holdsLocks(lockTable.txns.list[0]))
	}
}

func TestAuditFollowsEachPossibleLossOfARelease(t *testing.T) {
	const txnCount = 100
	for name, reportLoss := range map[string]func(*Set){
		"link reset": func(s *Set) { s.HandleLinkReset(peerNode) },
		"restart":    func(s *Set) { s.handlePong(&wire.LivenessPong{Coordinator: testCoordinator, IsFromSuccessor: true}) },
		"dropped queue": func(s *Set) {
			require.NoError(t, s.Deliver(peerNode, wire.Envelope{Kind: wire.KindLossNotice}))
		},
	} {
		h := newProtocolHarness(t)
		lockTable := h.replica.table
		for range txnCount {
			beginRemoteTxn(lockTable)
		}
		reportLoss(h.replica.set)
		runSweeps(lockTable, 3)
		_, queries := takeLivenessMessages(t, lockTable)
		require.Len(t, queries, 1, name)
		require.Len(t, queries[0], txnCount, name)
		h.deliver(&wire.LivenessReply{Coordinator: testCoordinator, Ended: queries[0]})
		h.applyProposals()
		require.Empty(t, lockTable.txns.list, name)
	}
}

func TestAuditWithoutACauseRunsOncePerPeriod(t *testing.T) {
	lockTable := openTestTable()
	id := beginRemoteTxn(lockTable).Wait.Txn
	for range 3*routineAuditSweeps - 1 {
		runSweeps(lockTable, 1)
		lockTable.replica.set.handlePong(&wire.LivenessPong{Coordinator: testCoordinator})
	}
	_, queries := takeLivenessMessages(t, lockTable)
	require.Equal(t, [][]model.TxnID{{id}, {id}}, queries)
}

func TestEndNoticeCausesAnAuditOfOneTransaction(t *testing.T) {
	h := newProtocolHarness(t)
	beginRemoteTxn(h.replica.table)
	ended := beginRemoteTxn(h.replica.table).Wait.Txn
	h.deliver(&wire.EndNotice{Txn: ended, Coordinator: testCoordinator})
	runSweeps(h.replica.table, 3)
	_, queries := takeLivenessMessages(t, h.replica.table)
	require.Equal(t, [][]model.TxnID{{ended}}, queries)
}

func TestExpiredTransactionIsRememberedRegardlessOfItsAge(t *testing.T) {
	for _, answeredSweeps := range []int{0, expiredRetentionSweeps} {
		lockTable := openTestTable()
		request := beginRemoteTxn(lockTable)
		for range answeredSweeps {
			runSweeps(lockTable, 1)
			lockTable.replica.set.handlePong(&wire.LivenessPong{Coordinator: testCoordinator})
		}
		runSweeps(lockTable, expiredRetentionSweeps-liveness.SweepsPerTimeout)
		var reply wire.LockReply
		captureMessage(t, lockTable, &reply, func() { lockTable.acquirer.handleRequest(request) })
		require.Equal(t, model.OutcomeLockLost, reply.Failure, "answeredSweeps is %d", answeredSweeps)
		runSweeps(lockTable, 2*liveness.SweepsPerTimeout)
		require.Empty(t, lockTable.txns.list)
	}
}
