package sim

import (
	"slices"
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/failover"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/trace"
)

const sideCount = 2

// traceClients runs the locks, sleeps and barriers of a trace in an open loop, with retries, as package bench does.
type traceClients struct {
	*world
	rowBytes int
	barriers map[string]*traceBarrier
	// nodeSides has the half of the clients that reaches each node during a partition, and is otherwise nil.
	nodeSides map[*node]int
	// openCount includes the transactions that wait for a retry, and the next to arrive.
	openCount    int
	onAttemptEnd func(*attempt)
}

// traceBarrier opens when all parties have reached it or ended their first attempt.
type traceBarrier struct {
	arrivalCount int32
	waiters      []func()
}

// traceTransaction is the attempts of one trace.Transaction.
type traceTransaction struct {
	*traceClients
	source       *trace.Transaction
	attemptCount int
	age          uint64
}

// startArrivals takes the present as the trace's time zero.
func (c *traceClients) startArrivals(source trace.Source) {
	startTime := c.now
	var scheduleNext func()
	scheduleNext = func() {
		if next, err := source.Next(); err == nil {
			c.openCount++
			c.schedule(startTime+next.Start-c.now, func() {
				(&traceTransaction{traceClients: c, source: next}).startAttempt()
				scheduleNext()
			})
		}
	}
	scheduleNext()
	c.checkNodesPeriodically()
}

// checkNodesPeriodically replaces the timers of attempt.enableResume, which would be most of the events during a backlog.
func (c *traceClients) checkNodesPeriodically() {
	const checkInterval = maxSuspectDelay / 3
	c.schedule(checkInterval, c.checkNodesPeriodically)
	suspected := map[*eventLoop]bool{}
	for l := range c.listLoops {
		if (l.isUnresponsive() || l.engine.IsAvoided()) && l.engine.Coordinator().GetOpenCount() > 0 || l.isPaused {
			suspected[l] = true
		}
	}
	if len(suspected) == 0 {
		return
	}
	for _, a := range c.openAttempts.listAttempts() {
		if a.connection != nil && suspected[a.connection.loop] {
			c.schedule(c.random.drawDuration(checkInterval), a.leaveSuspectedNode)
		}
	}
}

// getClientSide returns the half of the clients to which the attempt belongs.
func (a *attempt) getClientSide() int { return int(a.StartTime % sideCount) }

// partitionClients has each client leave the nodes of the other side once it suspects them.
func (c *traceClients) partitionClients(sides [sideCount][]*node) (heal func()) {
	c.nodeSides = map[*node]int{}
	for side, nodes := range sides {
		for _, n := range nodes {
			c.nodeSides[n] = side
		}
	}
	for _, a := range c.openAttempts.listAttempts() {
		c.schedule(c.random.drawLogUniform(maxSuspectDelay/2, maxSuspectDelay), func() {
			if left := a.connection; left != nil && !c.canReach(a, left.loop.node) {
				a.leaveHealthyNode(left)
			}
		})
	}
	return func() { c.nodeSides = nil }
}

func (c *traceClients) canReach(a *attempt, target *node) bool {
	return c.nodeSides == nil || c.nodeSides[target] == a.getClientSide()
}

// selectCoordinator prefers the leader of firstKey, and then other leaders, to which package client has connections.
func (c *traceClients) selectCoordinator(a *attempt, firstKey string) *node {
	isUsable := func(leader *eventSink) bool {
		return leader != nil && c.canReach(a, leader.node) && leader.acceptsClients() && !leader.isPaused && !leader.isSuspected && !leader.engine.IsAvoided()
	}
	shard := c.rows.findShard(firstKey)
	if leader := c.locks.tables[shard].leader; isUsable(leader) {
		return leader.node
	}
	origin := failover.Location{Position: failover.ComputeShardPosition(shard)}
	table := failover.ChooseTarget(c.locks.tables, origin, c.random.IntN, func(table *trueTable) (failover.Location, bool) {
		if !isUsable(table.leader) {
			return failover.Location{}, false
		}
		return failover.Location{Position: table.leader.position}, true
	})
	if table == nil {
		return drawElement(c.random, c.nodes)
	}
	return table.leader.node
}

func (c *traceClients) arriveAtBarrier(barrierStep *trace.Step, resume func()) {
	barrier := c.barriers[barrierStep.Key]
	if barrier == nil {
		barrier = &traceBarrier{}
		c.barriers[barrierStep.Key] = barrier
	}
	barrier.waiters = append(barrier.waiters, resume)
	if barrier.arrivalCount++; barrier.arrivalCount == barrierStep.Parties {
		delete(c.barriers, barrierStep.Key)
		for _, waiter := range barrier.waiters {
			waiter()
		}
	}
}

func (t *traceTransaction) startAttempt() {
	t.attemptCount++
	a := t.beginAttempt(nil, t.source.Priority)
	a.coordinatorNode, a.age, a.class, a.fixedValueBytes = t.selectCoordinator(a, t.source.Steps[0].Key), t.age, t.source.Class, t.rowBytes
	a.knowsFirstWriteKey, a.resume.isAutomatic, a.resume.keepsPreviousSession = true, true, true
	steps, barrierStep, barrierIndex := t.convertSteps()
	leaveBarrier := func() {}
	if barrierStep != nil && t.attemptCount == 1 {
		laterSteps := steps[barrierIndex:]
		steps, leaveBarrier = steps[:barrierIndex], func() { t.arriveAtBarrier(barrierStep, func() {}) }
		steps[barrierIndex-1].onGrant = func() {
			leaveBarrier = func() {}
			t.arriveAtBarrier(barrierStep, func() { a.addSteps(laterSteps...) })
		}
	}
	a.onEnd = func() {
		a.steps, a.onEnd = nil, nil // The row oracle keeps every attempt.
		leaveBarrier()
		t.onAttemptEnd(a)
		t.scheduleRetry(a)
	}
	a.addSteps(steps...)
}

// convertSteps accepts at most one barrier, after a lock. It precedes steps[barrierIndex].
func (t *traceTransaction) convertSteps() (steps []step, barrierStep *trace.Step, barrierIndex int) {
	var delay time.Duration
	for index := range t.source.Steps {
		switch source := &t.source.Steps[index]; source.Op {
		case trace.OpLock, trace.OpIncrement: // These clients make no pipelined call.
			operation := pb.Operation_OPERATION_LOCK_EXCLUSIVE
			if source.Mode == model.Shared {
				operation = pb.Operation_OPERATION_LOCK_SHARED
			}
			steps, delay = append(steps, step{operation: operation, keys: []string{source.Key}, delay: delay}), 0
		case trace.OpSleep:
			delay += source.Duration
		case trace.OpBarrier:
			barrierStep, barrierIndex = source, len(steps)
		default: // A commit writes every key that was locked in exclusive mode.
		}
	}
	return append(steps, step{operation: pb.Operation_OPERATION_COMMIT, delay: delay}), barrierStep, barrierIndex
}

func (t *traceTransaction) scheduleRetry(ended *attempt) {
	const conflictBackoff, faultBackoff, maxBackoff = time.Millisecond, 50 * time.Millisecond, time.Second
	if ended.Outcome == model.OutcomeCommitted || t.attemptCount >= t.source.MaxAttempts {
		t.openCount--
		return
	}
	backoff := faultBackoff
	if ended.Outcome == model.OutcomeDeadlock {
		backoff = conflictBackoff
		t.strengthenUpgradedLock(ended.Locks[len(ended.Locks)-1].Key)
	}
	t.age, backoff = ended.age, min(backoff<<(t.attemptCount-1), maxBackoff)
	t.schedule(backoff/2+t.random.drawDuration(backoff/2), t.startAttempt)
}

// strengthenUpgradedLock makes the first lock of key exclusive if a later one is.
func (t *traceTransaction) strengthenUpgradedLock(key string) {
	steps := t.source.Steps
	if t.source.RetryExclusive && slices.ContainsFunc(steps, func(s trace.Step) bool { return s.Key == key && s.Mode == model.Exclusive }) {
		steps[slices.IndexFunc(steps, func(s trace.Step) bool { return s.Key == key })].Mode = model.Exclusive
	}
}
