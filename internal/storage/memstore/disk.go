// Package memstore is a deterministic in-memory disk for tests and simulation.
// It starts no goroutine and is not safe for concurrent use.
package memstore

import (
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
)

// Options configures a Handle.
type Options struct {
	// Schedule runs its argument later on the handle's event loop, after any delay and in any
	// order. Log operations still complete in call order, and so do the writes of the Store.
	Schedule func(func())
	// IsCached, if set, decides for each row read whether it completes without I/O. By default all do.
	IsCached func() bool
	// MaxLogEntries, if positive, is the entry count per shard above which GetReclaimIndex is not 0.
	MaxLogEntries int
	// MaxBacklogBytes, if positive, is the size of the disk's incomplete checkpoints at which GetDebt is 1.
	MaxBacklogBytes int64
	// ChunkBytes, if positive, replaces the default size of exported chunks.
	ChunkBytes int
}

// Disk is the durable state of one node. It outlives the node's processes.
type Disk struct {
	// failingImportCount is the number of later calls of Import.Commit that fail.
	failingImportCount int

	// IsNearlyFull only affects Handle.HasSpaceForReplica, and leaves no space for retained logs.
	IsNearlyFull bool

	logs          map[model.ShardID]*shardLog
	retained      map[model.ShardID][]retainedBlock
	images        map[model.ShardID]image
	defects       map[model.ShardID]*defects
	isDamageKnown map[model.ShardID]bool
	handles       []*Handle
	isStalled     bool
	backlogBytes  int64
}

// Handle is one event loop's storage.Log and storage.Store, until the next Crash.
type Handle struct {
	disk    *Disk
	options Options

	unsyncedWrites []func()
	syncedCount    int // log writes removed from unsyncedWrites so far

	compressionBuffer []byte

	logQueue, writeQueue, readQueue completionQueue
	hasCrashed                      bool
}

var (
	_ storage.Log   = (*Handle)(nil)
	_ storage.Store = (*Handle)(nil)
)

// completionQueue holds operations that complete in order.
type completionQueue struct {
	operations []func()
	// stalledCount is the number of scheduled completions that ran during a stall.
	stalledCount int
}

// NewDisk returns an empty disk.
func NewDisk() *Disk {
	return &Disk{
		logs: map[model.ShardID]*shardLog{}, images: map[model.ShardID]image{},
		retained: map[model.ShardID][]retainedBlock{},
		defects:  map[model.ShardID]*defects{}, isDamageKnown: map[model.ShardID]bool{},
	}
}

// NewHandle returns a handle for one event loop.
func (d *Disk) NewHandle(options Options) *Handle {
	handle := &Handle{disk: d, options: options}
	d.handles = append(d.handles, handle)
	return handle
}

// Crash simulates a power loss. Each handle loses a random suffix of its unsynced log
// writes and of its incomplete checkpoints and imports; all of them if random is nil.
// No callback of an existing handle runs afterwards. A stall ends.
func (d *Disk) Crash(random *rand.Rand) {
	for _, handle := range d.handles {
		handle.hasCrashed = true
		if random == nil {
			continue
		}
		for _, writes := range [][]func(){handle.unsyncedWrites, handle.writeQueue.operations} {
			for _, write := range writes[:random.IntN(len(writes)+1)] {
				write()
			}
		}
	}
	d.handles, d.isStalled, d.backlogBytes = nil, false, 0
	clear(d.isDamageKnown)
}

// Clone returns an independent copy of the durable state, without handles.
func (d *Disk) Clone() *Disk {
	clone := NewDisk()
	maps.Copy(clone.images, d.images)
	maps.Copy(clone.defects, d.defects)
	for shard, log := range d.logs {
		clone.logs[shard] = &shardLog{state: log.state, entries: slices.Clone(log.entries), loss: log.loss}
	}
	for shard, blocks := range d.retained {
		clone.retained[shard] = slices.Clone(blocks)
	}
	return clone
}

// SetStalled suspends or resumes all completions.
func (d *Disk) SetStalled(isStalled bool) {
	d.isStalled = isStalled
	if isStalled {
		return
	}
	for _, handle := range d.handles {
		for _, queue := range []*completionQueue{&handle.logQueue, &handle.writeQueue, &handle.readQueue} {
			for ; queue.stalledCount > 0; queue.stalledCount-- {
				handle.scheduleCompletion(queue)
			}
		}
	}
}

func (h *Handle) submitOperation(queue *completionQueue, operation func()) {
	queue.operations = append(queue.operations, operation)
	h.scheduleCompletion(queue)
}

// scheduleCompletion schedules the completion of whichever operation is then the oldest in queue.
func (h *Handle) scheduleCompletion(queue *completionQueue) {
	h.options.Schedule(func() {
		switch {
		case h.hasCrashed:
		case h.disk.isStalled:
			queue.stalledCount++
		default:
			operation := queue.operations[0]
			queue.operations = queue.operations[1:]
			operation()
		}
	})
}

// HasSpaceForReplica implements storage.Store.
func (h *Handle) HasSpaceForReplica() bool { return !h.disk.IsNearlyFull }

// GetDebt implements storage.Log and storage.Store.
func (h *Handle) GetDebt() float64 {
	limit := h.options.MaxBacklogBytes
	if limit <= 0 {
		return 0
	}
	return storage.ComputeDebt(h.disk.backlogBytes, limit/2, limit)
}
