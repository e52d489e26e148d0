package deadlock

import (
	"maps"
	"slices"
	"time"
)

// Detector detects and resolves the deadlocks that involve one shard.
type Detector struct {
	host    Host
	options Options

	vertices map[string]*vertex
	waits    map[TxnID]*waitState
	// locations caches where holders wait, so that probes can skip their coordinators.
	locations map[TxnID]waitLocation
	// liveLocationCount is the size of locations after the last eviction.
	liveLocationCount int

	pinSets    map[AttemptID]*pinSet
	pinnedTxns map[TxnID]*pinnedTxn
	attempts   map[AttemptID]*resolution
	fences     map[TxnID]*fence

	// lastNumber numbers vertices and attempts. Its random start separates lock tables of one shard.
	lastNumber   uint64
	holderBuffer []TxnID
	isRestoring  bool
	isClosed     bool
	onClosed     func()
}

// vertex is a contended lock.
type vertex struct {
	id   vertexID
	key  string
	rank Rank
	// highestOriginRank is the largest originRank among the probes sent from here. A probe at
	// or below it may have been here before, on a cycle that excludes its origin.
	highestOriginRank Rank
	waiterCount       int
	holderCount       int // at the last probe
	upgraders         []*waitState
	failureCount      uint8
	returnCount       uint8 // since the last probe with roleClearing

	isLaunchScheduled       bool
	isLiftedByJump          bool
	isUpgradeCheckScheduled bool
}

// waitState is a Wait whose Floor rises with each probe that arrives through it.
type waitState struct {
	Wait
	vertex   *vertex
	segments []pathSegment
	jump     []member
	// resolutions have this wait as their victim.
	resolutions []*resolution
	fences      fenceRequests
	// isDecisionDeferred is set while only pins for other victims keep this wait from being aborted.
	// New ones are then refused: a resolution that can never finish must not starve this one.
	isDecisionDeferred bool
	isSyncStarted      bool
}

// NewDetector returns the Detector of an empty lock table.
func NewDetector(host Host, options Options) *Detector {
	d := &Detector{
		host:       host,
		options:    options,
		vertices:   map[string]*vertex{},
		waits:      map[TxnID]*waitState{},
		locations:  map[TxnID]waitLocation{},
		pinSets:    map[AttemptID]*pinSet{},
		pinnedTxns: map[TxnID]*pinnedTxn{},
		attempts:   map[AttemptID]*resolution{},
		fences:     map[TxnID]*fence{},
		lastNumber: options.Random.Uint64(),
	}
	if options.RepairInterval > 0 {
		d.repairPeriodically()
	}
	return d
}

// AddWait reports a request that is now queued.
func (d *Detector) AddWait(description Wait) {
	lock := d.vertices[description.Key]
	if lock == nil {
		d.lastNumber++
		lock = &vertex{id: vertexID{shard: d.options.Shard, number: uint32(d.lastNumber)}, key: description.Key}
		d.vertices[lock.key] = lock
	}
	lock.waiterCount++
	wait := &waitState{Wait: description, vertex: lock}
	d.waits[wait.ID.Txn] = wait
	if !d.isRestoring {
		d.restoreRankOrder(wait, d.options.LaunchDelay)
		if wait.Floor > 0 { // The transaction is also waited for. The host may record the wait after this call.
			d.schedule(coalescingDelay, func() { d.syncEdgeRecords(wait) })
		}
	}
	if wait.IsUpgrade {
		d.addUpgrader(lock, wait)
	}
}

// RaiseFloor reports a repeated request for a queued wait. A coordinator repeats
// its request, with the current floor, if a probe that it forwarded may have been lost.
func (d *Detector) RaiseFloor(id WaitID, floor Rank) {
	if wait := d.findWait(id); wait != nil && floor > wait.Floor {
		wait.Floor = floor
		d.restoreRankOrder(wait, 0)
	}
}

// GetWait returns the pending wait of txn with its current Floor, for a host that moves its lock table.
func (d *Detector) GetWait(txn TxnID) (Wait, bool) {
	if wait := d.waits[txn]; wait != nil {
		return wait.Wait, true
	}
	return Wait{}, false
}

// GetWaitCount returns the number of pending waits.
func (d *Detector) GetWaitCount() int { return len(d.waits) }

// GetEntryCount returns the size of all the Detector's tables. It falls to zero once the host has no locks.
func (d *Detector) GetEntryCount() int {
	return len(d.vertices) + len(d.waits) + len(d.locations) + len(d.pinSets) + len(d.pinnedTxns) + len(d.attempts) + len(d.fences)
}

// RemoveWait reports that the wait of txn has ended. It returns the floor to send with a grant.
func (d *Detector) RemoveWait(txn TxnID) Rank {
	wait := d.waits[txn]
	if wait == nil {
		return 0
	}
	delete(d.waits, txn)
	for len(wait.resolutions) > 0 {
		d.finishResolution(wait.resolutions[0], true)
	}
	lock := wait.vertex
	lock.upgraders = deleteElement(lock.upgraders, wait)
	lock.waiterCount--
	if lock.waiterCount > 0 {
		return max(wait.Floor, lock.rank)
	}
	delete(d.vertices, lock.key)
	if len(d.vertices) == 0 {
		clear(d.locations)
	}
	return wait.Floor
}

// HandleMessage processes a message from Environment.SendToShard or Transaction.HandleMessage.
func (d *Detector) HandleMessage(message Message) {
	if message.body != nil && (!d.isClosed || message.IsUnpin()) {
		message.body.deliver(d)
	}
}

// Repair probes again from every contended lock. Call it after messages from this
// shard may have been lost. Each probe stops after one edge unless one was.
func (d *Detector) Repair() {
	clear(d.locations)
	for _, key := range slices.Sorted(maps.Keys(d.vertices)) {
		d.launchProbe(d.vertices[key])
	}
}

// RepairShard is Repair for the case that only messages to shard may have been lost.
func (d *Detector) RepairShard(shard ShardID) {
	isAffected := shard == d.options.Shard
	for _, location := range d.locations {
		isAffected = isAffected || location.shard == shard
	}
	if isAffected {
		d.Repair()
	}
}

// Close stops detection, and calls done, possibly at once, when no pin remains.
// Until then the host must keep its waits and grants, and should deliver unpin messages.
// A second call replaces done.
func (d *Detector) Close(done func()) {
	d.isClosed, d.onClosed = true, done
	for _, attempt := range slices.SortedFunc(maps.Keys(d.attempts), compareAttempts) {
		d.finishResolution(d.attempts[attempt], false)
	}
	d.finishCloseIfUnpinned()
}

func (d *Detector) finishCloseIfUnpinned() {
	if done := d.onClosed; done != nil && len(d.pinSets) == 0 {
		d.onClosed = nil
		done()
	}
}

func (d *Detector) repairPeriodically() {
	d.schedule(d.options.RepairInterval, func() {
		d.Repair()
		d.repairPeriodically()
	})
}

// schedule runs callback after delay unless the Detector has closed.
func (d *Detector) schedule(delay time.Duration, callback func()) {
	d.host.Schedule(delay, func() {
		if !d.isClosed {
			callback()
		}
	})
}

func (d *Detector) send(shard ShardID, body messageBody) {
	d.host.SendToShard(shard, Message{body})
}

func (d *Detector) findWait(id WaitID) *waitState {
	if wait := d.waits[id.Txn]; wait != nil && wait.ID == id {
		return wait
	}
	return nil
}

func (d *Detector) hasLease() bool { return d.host.Now() < d.host.GetLeaseExpiry() }

func deleteElement[T comparable](elements []T, element T) []T {
	if index := slices.Index(elements, element); index >= 0 {
		return slices.Delete(elements, index, index+1)
	}
	return elements
}
