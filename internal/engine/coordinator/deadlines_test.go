package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const (
	testLimit             = 100 * time.Millisecond
	testLimitMicroseconds = uint64(testLimit / time.Microsecond)
)

func requireEndAfter(t *testing.T, c *Coordinator, txn *transaction, expectedDelay time.Duration, expected model.Outcome) {
	t.Helper()
	require.InDelta(t, expectedDelay, advanceUntil(c, txn.lifecycle.hasEnded), float64(10*time.Millisecond))
	require.Equal(t, expected.String(), txn.lifecycle.outcome.String())
}

func advanceBy(c *Coordinator, duration time.Duration) {
	end := c.Context.Now() + duration
	advanceUntil(c, func() bool { return c.Context.Now() >= end })
}

func TestLimitEndsCallToSilentShard(t *testing.T) {
	for name, test := range map[string]struct {
		holdsLock, noWait, isCanceled bool
		timeout                       time.Duration
		expected                      model.Outcome
	}{
		"timeout of the first lock":    {timeout: testLimit, expected: model.OutcomeLockTimeout},
		"timeout of a possible victim": {holdsLock: true, timeout: testLimit, expected: model.OutcomeUnavailable},
		"no-wait":                      {noWait: true, expected: model.OutcomeUnavailable},
		"cancel of the first lock":     {isCanceled: true, expected: model.OutcomeCanceled},
		"cancel of a possible member":  {holdsLock: true, isCanceled: true, expected: model.OutcomeUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			c, call := newTestCoordinator(), makeBeginCall("{1}key")
			call.TimeoutUs, call.NoWait = uint64(test.timeout.Microseconds()), test.noWait
			if test.holdsLock {
				call.Keys = append(call.Keys, []byte("{0}held"))
			}
			txn := beginTestTxn(c, call)
			if test.holdsLock {
				grantRequest(c, txn)
			}
			if test.isCanceled {
				c.CancelTxn(txn.id, func(model.Outcome) {})
			}
			requireEndAfter(t, c, txn, test.timeout+model.LimitGracePeriod, test.expected)
		})
	}
}

func TestVictimWithReleasedLocksWaitsForItsDeadlock(t *testing.T) {
	c := newTestCoordinator()
	txn := beginTestTxn(c, makeBeginCall("key"))
	c.locks.abort(txn, model.OutcomeLockLost)
	advanceBy(c, 2*model.LimitGracePeriod)
	c.locks.handleReply(&wire.LockReply{Wait: model.WaitID{Txn: txn.id, Request: txn.requests.nextNumber}, Status: wire.LockFailed, Failure: model.OutcomeDeadlock})
	require.Equal(t, model.OutcomeDeadlock, txn.lifecycle.outcome)
}

func TestNoWaitCallContinuesWhileShardsAnswer(t *testing.T) {
	c, call := newTestCoordinator(), makeBeginCall("{0}key")
	call.Keys, call.NoWait = append(call.Keys, []byte("{1}key")), true
	txn := beginTestTxn(c, call)
	for range call.Keys {
		advanceBy(c, model.LimitGracePeriod*3/4)
		grantRequest(c, txn)
	}
	advanceBy(c, time.Minute)
	require.True(t, txn.lifecycle.isIdle(), "state is %s", txn.lifecycle.state)
}

func TestCommitLimitReleasesOnlyBeforeTheDecision(t *testing.T) {
	for isPrepared, expected := range map[bool]model.Outcome{false: model.OutcomeUnavailable, true: model.OutcomeUnknown} {
		c, call := newTestCoordinator(), makeBeginCall("{0}key")
		call.Keys = append(call.Keys, []byte("{1}key"))
		txn := beginTestTxn(c, call)
		grantRequest(c, txn)
		grantRequest(c, txn)
		txn.client.session.HandleCall(&pb.Call{
			Handle: 1, Operation: pb.Operation_OPERATION_COMMIT, Writes: []*pb.Write{{Key: call.Keys[0]}}, TimeoutUs: testLimitMicroseconds,
		})
		if isPrepared {
			c.commits.handleReply(&wire.CommitReply{Txn: txn.id, Shard: 1})
		}
		requireEndAfter(t, c, txn, testLimit+model.LimitGracePeriod, expected)
	}
}

func TestIdleTimeoutCountsOnlyTimeBetweenCalls(t *testing.T) {
	c, call := newTestCoordinator(), makeBeginCall("key")
	call.IdleTimeoutUs = 3 * testLimitMicroseconds
	txn := beginTestTxn(c, call)
	advanceBy(c, 5*testLimit)
	grantRequest(c, txn)
	requireEndAfter(t, c, txn, 3*testLimit, model.OutcomeCanceled)
}

func TestPauseOfTheCoordinatorIsNotIdleTime(t *testing.T) {
	c, call := newTestCoordinator(), makeBeginCall("key")
	call.IdleTimeoutUs = 3 * testLimitMicroseconds
	txn := beginTestTxn(c, call)
	grantRequest(c, txn)
	c.Context.SetTime(c.Context.Now()+time.Second, 1)
	require.Greater(t, advanceUntil(c, txn.lifecycle.hasEnded), checkInterval)
}

func TestDelayedCallGetsFreeRowAtItsTimeout(t *testing.T) {
	c := newTestCoordinator()
	session := c.OpenSession(func(*pb.Reply) {})
	const callCount = 500
	for handle := range uint64(callCount) {
		call := makeBeginCall("key")
		call.Handle, call.TimeoutUs = handle+1, 1
		session.HandleCall(call)
	}
	txn := session.txns.Get(callCount)
	require.True(t, txn.lifecycle.isDelayed())
	advanceBy(c, time.Millisecond)
	require.True(t, txn.mayBeQueued())
	grantRequest(c, txn)
	require.False(t, txn.lifecycle.hasLockCall() || txn.lifecycle.hasEnded())
}

func TestOverdueCallContinuesUntilItsLeaderIsSilent(t *testing.T) {
	for name, test := range map[string]struct {
		noWait, isOpening bool
		timeout           time.Duration
	}{
		"no-wait":        {noWait: true},
		"short timeout":  {timeout: testLimit},
		"long timeout":   {timeout: 7 * testLimit},
		"opening leader": {timeout: testLimit, isOpening: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCoordinator()
			txn := beginTestTxn(c, makeBeginCall("{0}held"))
			grantRequest(c, txn)
			txn.client.session.HandleCall(&pb.Call{
				Handle: 1, Operation: pb.Operation_OPERATION_LOCK_SHARED, Keys: [][]byte{[]byte("{1}key")},
				NoWait: test.noWait, TimeoutUs: uint64(test.timeout.Microseconds()),
			})
			const answerDuration = 2 * time.Second
			failureTime := c.Context.Now() + answerDuration
			elapsed := advanceUntil(c, func() bool {
				if c.Context.Now() <= failureTime {
					c.Router.HandleLeaderInfo(3, &wire.LeaderInfo{Shard: 1, Epoch: 1, IsOpening: test.isOpening})
				}
				return txn.lifecycle.hasEnded()
			})
			silenceStart := answerDuration
			if test.isOpening {
				silenceStart = test.timeout
			}
			require.InDelta(t, silenceStart+model.LimitGracePeriod, elapsed, float64(10*time.Millisecond))
			require.Equal(t, model.OutcomeUnavailable, txn.lifecycle.outcome)
		})
	}
}

func TestPauseOfTheCoordinatorIsNotSilenceOfTheLeader(t *testing.T) {
	c, call := newTestCoordinator(), makeBeginCall("key")
	call.NoWait = true
	txn := beginTestTxn(c, call)
	c.Context.SetTime(c.Context.Now()+time.Second, 1)
	requireEndAfter(t, c, txn, model.LimitGracePeriod, model.OutcomeUnavailable)
}

// The lease of a leader whose round trip has just grown lapses before each renewal, and it then answers that it is opening.
func TestOverdueCallAwaitsTheRoundTripSampleOfAnOpeningLeader(t *testing.T) {
	const leader, roundTrip = model.NodeID(3), 300 * time.Millisecond
	c := newTestCoordinator()
	txn := beginTestTxn(c, makeBeginCall("{0}held"))
	grantRequest(c, txn)
	c.Router.HandleLeaderInfo(leader, &wire.LeaderInfo{Shard: 1, Epoch: 1, OpenIndex: 100, IsOpening: true})
	txn.client.session.HandleCall(&pb.Call{Handle: 1, Operation: pb.Operation_OPERATION_LOCK_SHARED, Keys: [][]byte{[]byte("{1}key")}, TimeoutUs: 1})
	for range roundTrip/testLimit + 1 {
		advanceBy(c, testLimit)
		c.Router.ObserveMessage(leader)
	}
	require.False(t, txn.lifecycle.hasEnded(), "outcome is %s", txn.lifecycle.outcome)
	require.Less(t, advanceUntil(c, func() bool {
		c.Router.ObserveMessage(leader)
		return txn.lifecycle.hasEnded()
	}), time.Second, "a leader that answers no probe")
}

// The node of a former leader sends other messages and answers each probe in time. Neither shows that the shard serves.
func TestAnsweredProbesDoNotExtendAnOverdueCall(t *testing.T) {
	const leader, roundTrip, probeInterval = model.NodeID(3), 40 * time.Millisecond, 250 * time.Millisecond
	c := newTestCoordinator()
	txn := beginTestTxn(c, makeBeginCall("{0}held"))
	grantRequest(c, txn)
	c.Router.HandleLeaderInfo(leader, &wire.LeaderInfo{Shard: 1, Epoch: 1, OpenIndex: 100})
	c.Router.HandleLeaderInfo(leader, &wire.LeaderInfo{Shard: 1})
	txn.client.session.HandleCall(&pb.Call{
		Handle: 1, Operation: pb.Operation_OPERATION_LOCK_SHARED, Keys: [][]byte{[]byte("{1}key")}, TimeoutUs: testLimitMicroseconds,
	})
	var nextProbeTime time.Duration
	elapsed := advanceUntil(c, func() bool {
		c.Router.ObserveMessage(leader)
		if c.Context.Now() >= nextProbeTime {
			nextProbeTime = c.Context.Now() + probeInterval
			c.Router.MeasureRoundTrips(1)
			c.Context.Schedule(roundTrip, func() { c.Router.ObserveRoundTrip(leader, roundTrip) })
		}
		return txn.lifecycle.hasEnded()
	})
	require.InDelta(t, testLimit+model.LimitGracePeriod, elapsed, float64(10*time.Millisecond))
}

func TestIdleTimeoutWaitsForTheCallsThatArrivedBeforeIt(t *testing.T) {
	const idleTimeout = 400 * time.Millisecond
	for _, queueDelay := range []time.Duration{0, 100 * time.Millisecond, time.Second} {
		c, call := newTestCoordinator(), makeBeginCall("{0}key")
		call.IdleTimeoutUs = uint64(idleTimeout.Microseconds())
		txn := beginTestTxn(c, call)
		grantRequest(c, txn)
		c.Context.OtherDelay = queueDelay
		require.InDelta(t, idleTimeout+queueDelay, advanceUntil(c, txn.lifecycle.hasEnded), float64(20*time.Millisecond), "queueDelay is %v", queueDelay)
		require.Equal(t, model.OutcomeCanceled, txn.lifecycle.outcome)
	}
}
