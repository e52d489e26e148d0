package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/model"
)

// takeCredit uses the only AsyncTxn credit of class until the result is waited for.
func takeCredit(t *testing.T, store *client.Client, class string) *asyncDriver {
	holder := newAsyncDriver(t, store)
	holder.Begin(client.TxnOptions{Class: class})
	holder.Lock([]string{"key"}, client.Shared, client.LockOption{})
	return holder
}

func TestFirstCallsStayInTheClientUntilTheApplicationHasAReply(t *testing.T) {
	t.Parallel()
	node := &fakeNode{initialCreditCount: 1}
	store := connectToFakes(t, client.Options{}, node)
	holder, queued, canceled := takeCredit(t, store, "flood"), takeCredit(t, store, "flood"), takeCredit(t, store, "flood")
	canceled.Cancel()
	require.ErrorIs(t, canceled.waitForResult(), client.ErrCanceled)
	require.NoError(t, takeCredit(t, store, "bystander").waitForResult())
	require.EqualValues(t, 2, node.beginCount.Load())

	require.NoError(t, holder.waitForResult())
	require.NoError(t, queued.waitForResult())
	require.EqualValues(t, 3, node.beginCount.Load())
}

func TestQueuedCallReachesTheNodeBeforeItsLockTimeout(t *testing.T) {
	t.Parallel()
	store := connectToFakes(t, client.Options{}, &fakeNode{initialCreditCount: 1})
	takeCredit(t, store, "burst")
	queued := newAsyncDriver(t, store)
	queued.Begin(client.TxnOptions{Class: "burst"})
	queued.Lock([]string{"key"}, client.Exclusive, client.WithLockTimeout(300*time.Millisecond))
	require.NoError(t, queued.waitForResult())
}

// takeTxnCredit uses the only Txn credit of class. Its node withholds the reply until the next response after returnCredit.
func takeTxnCredit(t *testing.T, class string) (store *client.Client, node *fakeNode, returnCredit func()) {
	withheld := make(chan *pb.Reply, 1)
	node = &fakeNode{initialCreditCount: 1, intercept: func(call *pb.Call, reply *pb.Reply) *pb.Reply {
		if call.Label != "holder" {
			return reply
		}
		withheld <- reply
		return nil
	}}
	store = connectToFakes(t, client.Options{}, node)
	startDelete(t.Context(), store, client.TxnOptions{Class: class, Label: "holder"})
	reply := <-withheld
	return store, node, func() { node.lateReply.Store(reply) }
}

func startDelete(ctx context.Context, store *client.Client, options client.TxnOptions) <-chan error {
	result := make(chan error, 1)
	go func() { result <- store.Begin(options).Delete(ctx, "key") }()
	return result
}

func waitForBacklog(t *testing.T, node *fakeNode, callCount uint32) {
	t.Helper()
	require.Eventually(t, func() bool { return node.backlogCount.Load() == callCount }, testTimeout, time.Millisecond)
}

func TestFirstCallsOfTxnsStayInTheClientUntilACreditReturns(t *testing.T) {
	t.Parallel()
	store, node, returnCredit := takeTxnCredit(t, "flood")
	ctx, cancel := context.WithCancel(t.Context())
	queued, canceled := startDelete(t.Context(), store, client.TxnOptions{Class: "flood"}), startDelete(ctx, store, client.TxnOptions{Class: "flood"})
	waitForBacklog(t, node, 2)
	cancel()
	require.ErrorIs(t, <-canceled, context.Canceled)
	require.NoError(t, putRow(t.Context(), store, client.TxnOptions{Class: "bystander"}))
	require.EqualValues(t, 2, node.beginCount.Load())

	returnCredit()
	require.NoError(t, <-queued)
	require.EqualValues(t, 3, node.beginCount.Load())
}

func TestQueuedCallOfATxnReachesTheNodeBeforeItsLockTimeout(t *testing.T) {
	t.Parallel()
	store, _, _ := takeTxnCredit(t, "burst")
	require.NoError(t, store.Begin(client.TxnOptions{Class: "burst"}).Delete(t.Context(), "key", client.WithLockTimeout(300*time.Millisecond)))
}

func TestQueuedPipelinedCallMovesWithoutALookup(t *testing.T) {
	t.Parallel()
	var nodes []*fakeNode
	for range 2 {
		nodes = append(nodes, &fakeNode{
			initialCreditCount: 1, reservedIDs: &pb.ReservedIDs{FirstSequence: 100, Count: 1000},
			intercept: func(call *pb.Call, reply *pb.Reply) *pb.Reply {
				if len(call.Steps) > 0 && len(call.PreviousTxnIds) == 0 {
					reply.Outcome = pb.Outcome_OUTCOME_COMMITTED
				}
				return reply
			},
		})
	}
	nodes[0].leaders, nodes[1].leaders = nodes[:1], nodes[:1]
	store := connectToFakes(t, client.Options{}, nodes...)
	for nodes[0].beginCount.Load() == 0 { // The client may not have both connections yet.
		require.NoError(t, putRow(t.Context(), store, client.TxnOptions{Class: "bystander"}))
	}
	takeCredit(t, store, "flood")
	queued := newAsyncDriver(t, store)
	queued.Begin(client.TxnOptions{Class: "flood"})
	queued.CommitSteps(nil, []client.Step{client.Put("key", nil)}, client.LockOption{})
	nodes[0].server.Stop()
	require.NoError(t, queued.waitForResult())
}

func TestQueuedPipelinedCallIsResolvedByTheIDThatItWasSentWith(t *testing.T) {
	t.Parallel()
	sequences := make(chan uint64, 2)
	node := &fakeNode{initialCreditCount: 1, reservedIDs: &pb.ReservedIDs{FirstSequence: 100, Count: 1000}}
	node.intercept = func(call *pb.Call, reply *pb.Reply) *pb.Reply {
		if !call.Begin {
			return nil
		} else if len(call.Steps) == 0 {
			return reply
		}
		sequences <- call.TxnSequence
		if reply.Outcome = pb.Outcome_OUTCOME_COMMITTED; call.Class == "bystander" {
			return reply
		}
		return nil
	}
	store := connectToFakes(t, client.Options{OutcomeTimeout: time.Millisecond}, node)
	holder, queued := takeCredit(t, store, "flood"), newAsyncDriver(t, store)
	queued.Begin(client.TxnOptions{Class: "flood"})
	queued.CommitSteps(nil, []client.Step{client.Put("key", nil)}, client.LockOption{})
	_, err := store.RunSteps(t.Context(), client.TxnOptions{Class: "bystander"}, client.Put("key", nil))
	require.NoError(t, err)
	bystanderSequence := <-sequences

	require.NoError(t, holder.waitForResult())
	sequence := <-sequences
	require.Greater(t, sequence, bystanderSequence)
	queued.Cancel()
	var unknown *client.UnknownOutcomeError
	require.ErrorAs(t, queued.waitForResult(), &unknown)
	require.Equal(t, model.TxnID{Sequence: sequence}.String(), unknown.TxnID)
}

func TestBacklogFollowsItsLeaderToAnotherNode(t *testing.T) {
	t.Parallel()
	const backlogCount = 20
	previous, leader := &fakeNode{initialCreditCount: 1}, &fakeNode{}
	previous.intercept = func(*pb.Call, *pb.Reply) *pb.Reply { return nil }
	previous.leaders, leader.leaders = []*fakeNode{leader}, []*fakeNode{leader}
	leader.isAvoided.Store(true)
	store := connectToFakes(t, client.Options{KeepConnections: true}, previous, leader)
	callbacks, results := make(chan func(), 10*backlogCount), make(chan error, 2*backlogCount)
	pipeline, err := store.NewPipeline(func(callback func()) { callbacks <- callback })
	require.NoError(t, err)
	for range backlogCount {
		txn := pipeline.NewTxn(func(_ []client.Row, err error) { results <- err })
		txn.Begin(client.TxnOptions{Class: "flood"})
		txn.Lock([]string{"key"}, client.Shared, client.LockOption{})
		go func() { results <- store.Begin(client.TxnOptions{Class: "flood"}).Delete(t.Context(), "key") }()
	}
	const queuedCount = 2 * (backlogCount - 1) // One call of each kind has a credit.
	waitForBacklog(t, previous, queuedCount)
	leader.isAvoided.Store(false)
	for resultCount := 0; resultCount < 2*backlogCount; {
		select {
		case callback := <-callbacks:
			callback()
		case err := <-results:
			require.NoError(t, err)
			resultCount++
		}
	}
}

// A callback may wait for a Txn, so the replies that later callbacks would take must not hold that Txn's credit.
func TestTxnDoesNotWaitForTheCallbacksOfAPipeline(t *testing.T) {
	t.Parallel()
	store := connectToFakes(t, client.Options{}, &fakeNode{initialCreditCount: 1})
	takeCredit(t, store, "shared")
	ctx, cancel := context.WithCancel(t.Context()) // A deadline would send the call without a credit.
	defer time.AfterFunc(10*time.Second, cancel).Stop()
	require.NoError(t, putRow(ctx, store, client.TxnOptions{Class: "shared"}))
}

// The call waits for a node until its watchdog has expired, and then gets no credit. It has no ID to look up.
func TestExpiredPipelinedCallThatWasNeverSentHasAKnownOutcome(t *testing.T) {
	t.Parallel()
	node := &fakeNode{initialCreditCount: 1, reservedIDs: &pb.ReservedIDs{FirstSequence: 100, Count: 1000}}
	node.intercept = func(call *pb.Call, reply *pb.Reply) *pb.Reply {
		if len(call.Keys) == 0 {
			if len(call.Steps) > 0 { // On a busy machine the congestion may have expired, so that the call is sent.
				node.outcome.Store(int32(pb.Outcome_OUTCOME_LOCK_LOST))
			}
			return nil
		}
		reply.Admission = &pb.AdmissionReport{MinDeadlineUs: 1}
		return reply
	}
	store := connectToFakes(t, client.Options{OutcomeTimeout: time.Second}, node)
	node.server.Stop()
	require.Error(t, store.Begin(client.TxnOptions{}).Delete(t.Context(), "key", client.WithNoWait()))
	callbacks, results := make(chan func(), 100), make(chan error, 1)
	pipeline, err := store.NewPipeline(func(callback func()) { callbacks <- callback })
	require.NoError(t, err)
	txn := pipeline.NewTxn(func(_ []client.Row, err error) { results <- err })
	txn.Begin(client.TxnOptions{Class: "flood"})
	txn.CommitSteps(nil, []client.Step{client.Put("key", nil)}, client.WithLockTimeout(2*time.Second))
	node.start(t)
	require.Eventually(t, func() bool { return len(callbacks) >= 2 }, time.Minute, time.Millisecond)
	require.NoError(t, takeCredit(t, store, "flood").waitForResult())
	takeCredit(t, store, "flood")
	for len(results) == 0 {
		(<-callbacks)()
	}
	err = <-results
	require.True(t, client.IsRetryable(err), "%v", err)
}
