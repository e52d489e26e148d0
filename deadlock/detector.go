package deadlock

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/flatmap"
)

// Long jobs run in batches of well under a millisecond, with yieldDelay between them for the host's other input.
const (
	maxMessagesPerBatch = 256
	// maxEntriesPerBatch counts the holders, waits and keys that are only looked up or copied.
	maxEntriesPerBatch = 2048
	yieldDelay         = time.Nanosecond
)

// Detector detects and resolves the deadlocks that involve one shard.
type Detector struct {
	host    Host
	options Options

	// This shard's part of the graph.
	vertices map[string]*vertex
	waits    flatmap.Map[TxnID, *waitState]

	// Probes.
	locations       locationCache
	retainedBudgets map[string]lockBudgets
	repair          repairState

	// sweeps started here. sweptVertices has those of vertices that any sweep has claimed, by number.
	sweeps        map[sweepID]*sweep
	sweptVertices map[uint32]*vertex
	// clockOffset converts Environment.Now to the clock of Wait.QueuedAt.
	clockOffset time.Duration

	// Resolution.
	pins     pinTable
	attempts map[AttemptID]*resolution
	queue    *resolutionQueue // of options.Scheduler
	backlog  resolutionBacklog
	fences   flatmap.Map[TxnID, *fence]
	timeouts timeoutQueue
	local    localMessages
	// lastExpiredAttempt identifies the late replies to attempts that have been forgotten.
	lastExpiredAttempt AttemptID

	// lastNumber numbers vertices, sweeps and attempts. Its random start separates lock tables of one shard.
	lastNumber   uint64
	holderBuffer []TxnID
	keyBuffer    []string
	isRestoring  bool
	isClosed     bool
	onClosed     func()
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
	d := &Detector{
		host:            host,
		options:         options,
		vertices:        map[string]*vertex{},
		locations:       locationCache{entries: map[TxnID]waitLocation{}},
		retainedBudgets: map[string]lockBudgets{},
		sweeps:          map[sweepID]*sweep{},
		sweptVertices:   map[uint32]*vertex{},
		pins:            pinTable{sets: map[AttemptID]*pinSet{}},
		attempts:        map[AttemptID]*resolution{},
		queue:           &options.Scheduler.resolutions,
		timeouts:        timeoutQueue{host: host},
		lastNumber:      options.Random.Uint64(),
	}
	d.queue.tickInterval, d.backlog.start = options.PinDuration/2, d.startQueuedAttempt
	if options.RepairInterval > 0 {
		d.repairPeriodically()
	}
	return d, nil
}

// AddWait reports a request that is now queued. It panics if the transaction already has a wait on this shard.
func (d *Detector) AddWait(description Wait) {
	assertInvariant(d.waits.Get(description.ID.Txn) == nil, "AddWait is called before RemoveWait for the transaction's previous wait")
	lock := d.vertices[description.Key]
	if lock == nil {
		lock = &vertex{
			id:      vertexID{shard: d.options.Shard, number: uint32(d.takeNumber())},
			key:     description.Key,
			budgets: d.retainedBudgets[description.Key],
		}
		d.vertices[lock.key] = lock
	}
	wait := lock.addWait(description, d.host.Now())
	d.waits.Set(wait.ID.Txn, wait)
	d.clockOffset = time.Duration(wait.QueuedAt) - wait.addedAt
	if d.isRestoring {
		wait.fences.mayHaveMissedReplies = true
	} else {
		d.restoreRankOrder(wait, d.options.LaunchDelay)
		if wait.Floor > 0 { // The transaction is also waited for. The host may record the wait after this call.
			d.schedule(yieldDelay, func() { d.syncEdgeRecords(wait) })
		}
	}
	if wait.IsUpgrade {
		d.addUpgrader(wait)
	} else if lock.suspension.isSuspended && lock.isWidelyShared() && len(wait.HeldShards) > 0 {
		lock.suspension.needsSweep = true
	}
}

// GetGrantFloor returns the floor to send with a grant of key to a request that was never passed to AddWait.
// The new holder has missed the lock's probes. A host that never grants past a queue need not call it.
func (d *Detector) GetGrantFloor(key string) Rank {
	if lock := d.vertices[key]; lock != nil {
		return lock.rank
	}
	return 0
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
	if wait := d.waits.Get(txn); wait != nil {
		return wait.Wait, true
	}
	return Wait{}, false
}

// GetWaitCount returns the number of pending waits.
func (d *Detector) GetWaitCount() int { return d.waits.Len() }

// GetEntryCount returns the size of all the Detector's tables. It falls to zero soon after the host's last lock ends.
func (d *Detector) GetEntryCount() int {
	return len(d.vertices) + d.waits.Len() + len(d.locations.entries) + len(d.retainedBudgets) + len(d.sweeps) +
		len(d.sweptVertices) + len(d.pins.sets) + d.pins.txns.Len() + len(d.attempts) + d.fences.Len()
}

// RemoveWait reports that the wait of txn has ended. It returns the floor to send with
// the grant, or with any other answer after which the transaction may continue.
func (d *Detector) RemoveWait(txn TxnID) Rank {
	wait := d.waits.Get(txn)
	if wait == nil {
		return 0
	}
	d.waits.Delete(txn)
	wait.hasEnded = true
	wait.presumptionTimer.Stop()
	for len(wait.resolutions) > 0 {
		d.finishResolution(wait.resolutions[0], true)
	}
	lock := wait.vertex
	lock.removeWait(wait)
	if lock.isContended() {
		return max(wait.Floor, lock.rank)
	}
	d.retainBudgets(lock)
	delete(d.vertices, lock.key)
	delete(d.sweptVertices, lock.id.number)
	if len(d.vertices) == 0 {
		clear(d.locations.entries)
	}
	return wait.Floor
}

// Close stops detection, and calls done, possibly at once, when no pin remains.
// Until then the host must keep its waits and grants, and should deliver unpin messages.
// A second call replaces done.
func (d *Detector) Close(done func()) {
	d.isClosed, d.onClosed = true, done
	for _, attempt := range slices.SortedFunc(maps.Keys(d.attempts), compareAttempts) {
		d.finishResolution(d.attempts[attempt], false)
	}
	for _, id := range slices.SortedFunc(maps.Keys(d.sweeps), compareSweeps) {
		d.sweeps[id].cancel()
	}
	d.finishCloseIfUnpinned()
}

func (d *Detector) finishCloseIfUnpinned() {
	if done := d.onClosed; done != nil && len(d.pins.sets) == 0 {
		d.onClosed = nil
		done()
	}
}

// schedule runs callback after delay unless the Detector has closed.
func (d *Detector) schedule(delay time.Duration, callback func()) {
	d.host.Schedule(delay, func() {
		if !d.isClosed {
			callback()
		}
	})
}

func (d *Detector) findWait(id WaitID) *waitState {
	if wait := d.waits.Get(id.Txn); wait != nil && wait.ID == id {
		return wait
	}
	return nil
}

func (d *Detector) takeNumber() uint64 {
	d.lastNumber++
	return d.lastNumber
}

// assertInvariant panics with the description of a violation unless isSatisfied. No message can cause one.
func assertInvariant(isSatisfied bool, violation string) {
	if !isSatisfied {
		panic("deadlock: " + violation)
	}
}

// takeBatch removes and returns the first maxCount elements of queue, or all of them.
func takeBatch[T any](queue *[]T, maxCount int) []T {
	count := min(len(*queue), maxCount)
	batch := (*queue)[:count:count]
	*queue = (*queue)[count:]
	return batch
}

// takeFirst removes and returns the first element of queue, which keeps no reference to it.
func takeFirst[T any](queue *[]T) T {
	first := (*queue)[0]
	clear(takeBatch(queue, 1))
	return first
}

func (d *Detector) hasLease() bool { return d.host.Now() < d.host.GetLeaseExpiry() }

func deleteElement[T comparable](elements []T, element T) []T {
	if index := slices.Index(elements, element); index >= 0 {
		return slices.Delete(elements, index, index+1)
	}
	return elements
}
