package coordinator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/admission"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// admissionClient begins transactions of one class, and keeps the last reply to any of them.
type admissionClient struct {
	session    *Session
	class      string
	lastHandle uint64
	lastReply  *pb.Reply
}

func newAdmissionClient(c *Coordinator, class string) *admissionClient {
	client := &admissionClient{class: class}
	client.session = c.OpenSession(func(reply *pb.Reply) { client.lastReply = reply.CloneVT() })
	return client
}

// beginTxn completes call as a first call on shard 0. It returns nil after a refusal.
func (c *admissionClient) beginTxn(call *pb.Call) *transaction {
	c.lastHandle++
	call.Handle, call.Begin, call.Class = c.lastHandle, true, c.class
	if call.GetOperation() == pb.Operation_OPERATION_UNSPECIFIED {
		call.Operation, call.Keys = pb.Operation_OPERATION_LOCK_EXCLUSIVE, [][]byte{fmt.Append(nil, "{0}row/", c.lastHandle)}
	}
	c.session.HandleCall(call)
	return c.session.txns.Get(c.lastHandle)
}

// fillWindow returns the admitted transactions, and then one that is delayed.
func (c *admissionClient) fillWindow() (txns []*transaction) {
	for len(txns) == 0 || !txns[len(txns)-1].lifecycle.isDelayed() {
		txns = append(txns, c.beginTxn(new(pb.Call)))
	}
	return txns
}

func (c *admissionClient) congestClass() {
	for _, txn := range c.fillWindow() {
		c.session.coordinator.admitter.handleMark(&wire.Mark{Txn: txn.id, Cause: wire.CauseDisk, Weight: wire.UnitMarkWeight, Node: 3})
	}
}

func advanceWithLiveShard(c *Coordinator, duration time.Duration) {
	end := c.Context.Now() + duration
	advanceUntil(c, func() bool {
		c.Router.MarkAlive(0)
		return c.Context.Now() >= end
	})
}

func reportWaits(c *Coordinator, txns []*transaction) {
	for _, txn := range txns {
		c.handleWaitNotice(2, &wire.WaitNotice{Wait: model.WaitID{Txn: txn.id, Request: txn.requests.nextNumber}, QueuedAt: 1})
	}
}

func TestBurstWithoutMarksIsNotRefused(t *testing.T) {
	c := newTestCoordinator()
	client := newAdmissionClient(c, "booking")
	client.fillWindow()
	require.True(t, client.beginTxn(&pb.Call{NoWait: true}).mayBeQueued())
	require.True(t, client.beginTxn(&pb.Call{DeadlineUs: 1}).lifecycle.isDelayed())
	limited := client.beginTxn(&pb.Call{TimeoutUs: 50_000})
	advanceWithLiveShard(c, 60*time.Millisecond)
	require.True(t, limited.mayBeQueued())
}

func TestCongestionAffectsOnlyItsClass(t *testing.T) {
	c := newTestCoordinator()
	client := newAdmissionClient(c, "booking")
	client.congestClass()
	require.Equal(t, []admission.DelayedClass{
		{Name: "booking", DelayedTransactions: 1, Bottleneck: admission.Bottleneck{Resource: wire.CauseDisk, Node: 3}},
	}, c.GetStats().Admission.DelayedClasses)
	require.True(t, newAdmissionClient(c, "transfer").beginTxn(&pb.Call{NoWait: true}).mayBeQueued())

	require.Nil(t, client.beginTxn(&pb.Call{NoWait: true}))
	require.Equal(t, pb.Outcome_OUTCOME_OVERLOADED, client.lastReply.GetOutcome())
	require.NotNil(t, client.beginTxn(&pb.Call{NoWait: true, FirstSentAt: 1}), "a call that a failure has interrupted")

	client.beginTxn(&pb.Call{TimeoutUs: 50_000})
	advanceWithLiveShard(c, 60*time.Millisecond)
	require.Equal(t, pb.Outcome_OUTCOME_LOCK_TIMEOUT, client.lastReply.GetOutcome())
	require.Equal(t, fmt.Sprint("{0}row/", client.lastHandle), string(client.lastReply.GetConflict().GetKey()))
}

func TestOnlyALockWaitReleasesTheSlotAtItsTimeout(t *testing.T) {
	c := newTestCoordinator()
	txns := newAdmissionClient(c, "booking").fillWindow()
	advanceWithLiveShard(c, time.Second)
	require.True(t, txns[len(txns)-1].lifecycle.isDelayed(), "the shard has answered no request")
	reportWaits(c, txns)
	advanceWithLiveShard(c, time.Second)
	require.True(t, txns[len(txns)-1].mayBeQueued())
}

func TestBacklogIsBoundedInBytes(t *testing.T) {
	c := newTestCoordinator()
	client, value := newAdmissionClient(c, "import"), make([]byte, model.MaxValueBytes)
	reportWaits(c, client.fillWindow())
	advanceWithLiveShard(c, time.Second)
	client.fillWindow()
	delayedCount := 0
	for ; delayedCount < 100; delayedCount++ {
		steps := []*pb.Step{{Kind: pb.StepKind_STEP_KIND_PUT, Key: []byte("{0}row"), Value: value}}
		if client.beginTxn(&pb.Call{Operation: pb.Operation_OPERATION_COMMIT_STEPS, Steps: steps}) == nil {
			break
		}
	}
	require.Equal(t, 64, delayedCount)
	require.Equal(t, pb.Outcome_OUTCOME_OVERLOADED, client.lastReply.GetOutcome())
	require.Positive(t, client.lastReply.GetRetryAfterUs())
	other := newAdmissionClient(c, "booking")
	other.fillWindow()
	require.True(t, other.beginTxn(new(pb.Call)).lifecycle.isDelayed())
}

func TestBacklogLeavesOpenTransactionsForOtherClasses(t *testing.T) {
	const maxOpenCount = 1000
	c := newTestCoordinator()
	c.admitter.routes.cluster.Limits.MaxOpenTransactions = maxOpenCount * c.Context.LoopCount
	for _, class := range []string{"import", "report", "booking"} {
		client, freeCount := newAdmissionClient(c, class), maxOpenCount-c.GetOpenCount()
		admittedCount, delayedCount := len(client.fillWindow())-1, 1
		for client.beginTxn(new(pb.Call)) != nil {
			delayedCount++
		}
		require.Equal(t, pb.Outcome_OUTCOME_OVERLOADED, client.lastReply.GetOutcome())
		require.InDelta(t, (freeCount-admittedCount)/2, delayedCount, 1, class)
	}
}

func TestInterruptedCallsWaitForTheirLimiterBeforeNewOnes(t *testing.T) {
	c := newTestCoordinator()
	client := newAdmissionClient(c, "booking")
	txns := client.fillWindow()
	interrupted := client.beginTxn(&pb.Call{FirstSentAt: 1})
	require.True(t, interrupted.lifecycle.isDelayed())
	c.admitter.txns.fail(txns[0], ending{outcome: model.OutcomeCanceled})
	require.True(t, interrupted.mayBeQueued())
	require.True(t, txns[len(txns)-1].lifecycle.isDelayed())
}

func TestBacklogOfAnOutageStartsGraduallyAndOldestFirst(t *testing.T) {
	c := newTestCoordinator()
	c.Router.HandleLeaderInfo(2, &wire.LeaderInfo{Shard: 0})
	client, txns := newAdmissionClient(c, "booking"), make([]*transaction, 1000)
	for index := range txns {
		txns[index] = client.beginTxn(new(pb.Call))
	}
	advanceWithLiveShard(c, 2*time.Second)
	c.Router.HandleLeaderInfo(2, &wire.LeaderInfo{Shard: 0, Epoch: 2})
	advanceWithLiveShard(c, time.Second)
	sentCount := slices.IndexFunc(txns, isDelayedTxn)
	require.InDelta(t, 50, sentCount, 10)
	require.False(t, slices.ContainsFunc(txns[sentCount:], (*transaction).mayBeQueued), "a later request was sent first")
	require.Less(t, advanceUntil(c, func() bool {
		c.Router.MarkAlive(0)
		reportWaits(c, txns)
		return !slices.ContainsFunc(txns, isDelayedTxn)
	}), 2*time.Second)
}

func TestInflatedLatencyMarksOnlyWhileCoresAreLacking(t *testing.T) {
	for _, lacksCores := range []bool{false, true} {
		c := newTestCoordinator()
		c.Context.LacksCores = lacksCores
		client := newAdmissionClient(c, "flood")
		for _, latency := range []time.Duration{10 * time.Millisecond, 200 * time.Millisecond} {
			txns := client.fillWindow()
			require.Zero(t, c.admitter.limiters.GetStats().Marks[wire.CauseCPU])
			advanceWithLiveShard(c, latency)
			for _, txn := range txns {
				txn.ticket.ReportCall(0, model.MaxValueBytes)
				c.txns.fail(txn, ending{outcome: model.OutcomeRolledBack})
			}
		}
		client.fillWindow()
		require.Equal(t, lacksCores, c.admitter.limiters.GetStats().Marks[wire.CauseCPU] > 0)
	}
}
