package deadlock

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

// Detector detects and resolves the deadlocks that involve one shard.
type Detector struct {
	env   *environment
	graph *lockGraph

	// The search.
	chaser   *chaser
	probes   *probeSender
	tracer   *pathTracer
	repairer *repairer
	sweeper  *sweeper
	claims   *claimTable
	upgrades *upgradePairer

	// The resolution, at the shard of the victim and at the others.
	declarer *declarer
	resolver *resolver
	pinner   *pinner
	fences   *fenceTable

	isRestoring bool
}

// NewDetector returns the Detector of an empty lock table, or an error if host is nil or options are invalid.
func NewDetector(host Host, options Options) (*Detector, error) {
	if host == nil {
		return nil, errors.New("deadlock: host is nil")
	}
	if err := options.validate(); err != nil {
		return nil, fmt.Errorf("deadlock: %w", err)
	}
	if options.Scheduler == nil {
		options.Scheduler = NewScheduler(host.Schedule)
	}
	d := newParts(newEnvironment(host, options))
	if options.RepairInterval > 0 {
		d.repairer.repairPeriodically()
	}
	return d, nil
}

// newParts connects the parts of a Detector. Search and resolution call each other, so all are allocated first.
func newParts(env *environment) *Detector {
	graph := &lockGraph{env: env, vertices: map[string]*vertex{}, retainedBudgets: map[string]lockBudgets{}}
	queue := &env.options.Scheduler.resolutions
	d := &Detector{
		env: env, graph: graph, fences: &fenceTable{env: env},
		probes: &probeSender{env: env, graph: graph, locations: locationCache{entries: map[TxnID]waitLocation{}}},
		chaser: new(chaser), claims: new(claimTable), resolver: new(resolver),
	}
	retrier := &retrier{env: env, graph: graph, chaser: d.chaser}
	fenceRequester := &fenceRequester{env: env, onProgress: d.resolver.continueIfFenced}
	d.declarer = &declarer{env: env, graph: graph, queue: queue, resolver: d.resolver, fenceRequester: fenceRequester, retrier: retrier}
	d.upgrades = &upgradePairer{env: env, graph: graph, declarer: d.declarer, resolver: d.resolver}
	d.pinner = &pinner{env: env, graph: graph, resolver: d.resolver, retrier: retrier, pins: pinTable{sets: map[AttemptID]*pinSet{}}}
	*d.resolver = resolver{
		env: env, graph: graph, chaser: d.chaser, retrier: retrier, upgrades: d.upgrades, fenceRequester: fenceRequester,
		attempts: map[AttemptID]*resolution{}, queue: queue,
		backlog: resolutionBacklog{start: d.resolver.startQueuedAttempt}, blockedBacklog: resolutionBacklog{start: d.resolver.startQueuedAttempt},
		durations: pinDurations{env: env, latestDelays: env.options.Scheduler.replyDelays, expiredAttempts: map[AttemptID]time.Duration{}},
	}
	queue.tickInterval = env.options.PinDuration / 2

	d.tracer = &pathTracer{env: env, graph: graph, declarer: d.declarer, retrier: retrier}
	d.repairer = &repairer{env: env, graph: graph, probes: d.probes}
	d.sweeper = &sweeper{env: env, graph: graph, claims: d.claims, sweeps: map[sweepID]*sweep{}}
	suspender := &suspender{env: env, probes: d.probes, sweeper: d.sweeper, queue: queue}
	*d.claims = claimTable{env: env, graph: graph, sweeper: d.sweeper, suspender: suspender, sweptVertices: map[uint32]*vertex{}}
	*d.chaser = chaser{
		env: env, graph: graph, probes: d.probes, tracer: d.tracer, suspender: suspender, retrier: retrier, declarer: d.declarer,
		predictor: &cyclePredictor{env: env, graph: graph, probes: d.probes, fenceRequester: fenceRequester},
	}
	return d
}

// AddWait reports a request that is now queued. It panics if the transaction already has a wait on this shard.
func (d *Detector) AddWait(description Wait) {
	description.HeldShards = slices.Clone(description.HeldShards)
	wait := d.graph.addWait(description)
	lock := wait.vertex
	d.chaser.scheduleScout(wait)
	if d.isRestoring {
		wait.fences.mayHaveMissedReplies = true
	} else {
		d.chaser.restoreRankOrder(wait, d.env.options.LaunchDelay)
		if wait.Floor > 0 { // The transaction is also waited for. The host may record the wait after this call.
			d.env.schedule(yieldDelay, func() { d.graph.syncEdgeRecords(wait) })
		}
	}
	if wait.IsUpgrade {
		d.upgrades.addUpgrader(wait)
	} else if s := &lock.suspension; (s.isSuspended || s.isClaimed) && lock.isWidelyShared() && len(wait.HeldShards) > 0 {
		s.needsSweep = true
	}
}

// GetGrantFloor returns the floor to send with a grant of key to a request that was never passed to AddWait.
// The new holder has missed the lock's probes. A host that never grants past a queue need not call it.
func (d *Detector) GetGrantFloor(key string) Rank {
	if lock := d.graph.vertices[key]; lock != nil {
		return lock.rank
	}
	return 0
}

// RaiseFloor reports a repeated request for a queued wait. A coordinator repeats
// its request, with the current floor, if a probe that it forwarded may have been lost.
func (d *Detector) RaiseFloor(id WaitID, floor Rank) {
	if wait := d.graph.findWait(id); wait != nil && floor > wait.Floor {
		wait.Floor = floor
		d.chaser.restoreRankOrder(wait, 0)
	}
}

// GetWait returns the pending wait of txn with its current Floor, for a host that moves its lock table.
func (d *Detector) GetWait(txn TxnID) (Wait, bool) {
	if wait := d.graph.waits.Get(txn); wait != nil {
		description := wait.Wait
		description.HeldShards = slices.Clone(wait.HeldShards)
		return description, true
	}
	return Wait{}, false
}

// GetWaitCount returns the number of pending waits.
func (d *Detector) GetWaitCount() int { return d.graph.waits.Len() }

// GetEntryCount returns the size of all the Detector's tables. It falls to zero soon after the host's last lock ends.
func (d *Detector) GetEntryCount() int {
	return len(d.graph.vertices) + d.graph.waits.Len() + len(d.probes.locations.entries) + len(d.graph.retainedBudgets) + len(d.sweeper.sweeps) +
		len(d.claims.sweptVertices) + len(d.pinner.pins.sets) + d.pinner.pins.txns.Len() + len(d.resolver.attempts) + d.fences.fences.Len()
}

// RemoveWait reports that the wait of txn has ended. It returns the floor to send with
// the grant, or with any other answer after which the transaction may continue.
func (d *Detector) RemoveWait(txn TxnID) Rank {
	wait := d.graph.waits.Get(txn)
	if wait == nil {
		return 0
	}
	d.graph.waits.Delete(txn)
	wait.hasEnded = true
	wait.presumptionTimer.Stop()
	for len(wait.resolutions) > 0 {
		d.resolver.finishResolution(wait.resolutions[0], true)
	}
	lock := wait.vertex
	d.graph.removeWait(wait)
	if lock.isContended() {
		return max(wait.Floor, lock.rank)
	}
	delete(d.claims.sweptVertices, lock.id.number)
	if len(d.graph.vertices) == 0 {
		clear(d.probes.locations.entries)
	}
	return wait.Floor
}

// IsResolving reports whether Close would cancel a resolution, or wait for a pin.
func (d *Detector) IsResolving() bool { return len(d.resolver.attempts)+len(d.pinner.pins.sets) > 0 }

// Close stops detection, and calls done, possibly at once, when no pin remains.
// Until then the host must keep its waits and grants, and should deliver unpin messages.
// A second call replaces done.
func (d *Detector) Close(done func()) {
	d.env.isClosed, d.pinner.onClosed = true, done
	for _, attempt := range slices.SortedFunc(maps.Keys(d.resolver.attempts), compareAttempts) {
		d.resolver.finishResolution(d.resolver.attempts[attempt], false)
	}
	for _, id := range slices.SortedFunc(maps.Keys(d.sweeper.sweeps), compareSweeps) {
		d.sweeper.sweeps[id].cancel()
	}
	d.pinner.finishCloseIfUnpinned()
}

// Repair probes again from every contended lock. Call it after messages from this
// shard may have been lost. Each probe stops after one edge unless one was.
func (d *Detector) Repair() { d.repairer.repair() }

// RepairShard is Repair for the case that only messages to shard may have been lost.
func (d *Detector) RepairShard(shard ShardID) { d.repairer.repairShard(shard) }

// RepairHolder is Repair for the case that only the probes to txn may have been lost, as when it has changed its coordinator.
// It sends one probe for each contended lock that txn holds.
func (d *Detector) RepairHolder(txn TxnID) { d.repairer.repairHolder(txn) }

// RestoreFence adopts a durable fence of an earlier lock table, after the host has closed its rows.
// victim and shards are the arguments of LockTable.CommitFence.
func (d *Detector) RestoreFence(victim WaitID, shards []ShardID) {
	d.fences.restoreFence(victim, slices.Clone(shards))
}

// ReportRelease reports that txn no longer holds locks on this shard. It is optional if txn has no fence here.
func (d *Detector) ReportRelease(txn TxnID) { d.fences.reportRelease(txn) }

// IsPinned reports whether RunWhenUnpinned would defer an action for txn.
func (d *Detector) IsPinned(txn TxnID) bool { return d.pinner.isPinned(txn) }

// RunWhenUnpinned runs action, which may end the wait or the grants of txn, now or as soon
// as no resolution relies on them. By then txn may have been aborted as a victim.
func (d *Detector) RunWhenUnpinned(txn TxnID, action func()) { d.pinner.runWhenUnpinned(txn, action) }

// HasTarget is false for a probe whose wait is not queued. Any other message may overtake lock requests.
func (d *Detector) HasTarget(message Message) bool {
	p, isProbe := message.body.(*probe)
	return !isProbe || d.graph.findWait(p.target) != nil
}
