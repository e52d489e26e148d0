package wal

import (
	"slices"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/bufferpool"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
)

// maxUnsubmittedBytes is the amount of records that a handle submits without a Sync.
const maxUnsubmittedBytes = 1 << 20

// handle implements storage.Log.
type handle struct {
	log *Log
	// notify posts runCallbacks to the handle's loop.
	notify    func()
	records   []byte
	callbacks []func()
	isUrgent  bool // until the next Sync
	// durableCount is the number of leading callbacks whose records are durable.
	durableCount atomic.Int64
}

// NewHandle returns a handle for one event loop. post must run its argument on that loop,
// and be safe to call from any goroutine. At any time a shard must belong to one handle.
func (l *Log) NewHandle(post func(func())) storage.Log {
	h := &handle{log: l}
	runCallbacks := h.runCallbacks
	h.notify = func() { post(runCallbacks) }
	return h
}

func (h *handle) Recover(shard model.ShardID) ([]byte, []raftpb.Entry) {
	h.log.mutex.Lock()
	defer h.log.mutex.Unlock()
	recovered := h.log.recovered[shard]
	delete(h.log.recovered, shard)
	return recovered.state, recovered.entries
}

func (h *handle) GetLoss(shard model.ShardID) storage.LogLoss { return h.log.losses[shard] }

func (h *handle) ClearLoss(shard model.ShardID) {
	h.records = appendRecord(h.records, kindLoss, shard, &raftpb.Entry{})
}

func (h *handle) Append(shard model.ShardID, state []byte, entries []raftpb.Entry) {
	if state != nil {
		h.records = appendRecord(h.records, kindState, shard, &raftpb.Entry{Data: state})
	}
	for index := range entries {
		h.records = appendRecord(h.records, kindEntry, shard, &entries[index])
	}
	if len(h.records) > maxUnsubmittedBytes {
		h.submitRecords(nil)
	}
}

func (h *handle) Reset(shard model.ShardID, state []byte) {
	h.records = appendRecord(h.records, kindReset, shard, &raftpb.Entry{})
	h.records = appendRecord(h.records, kindState, shard, &raftpb.Entry{Data: state})
}

// Truncate submits its record at once, because an idle loop must not retain segments of busy ones.
func (h *handle) Truncate(shard model.ShardID, index uint64) {
	h.records = appendRecord(h.records, kindTruncate, shard, &raftpb.Entry{Index: index})
	h.submitRecords(nil)
}

func (h *handle) Sync(done func()) {
	h.callbacks = append(h.callbacks, done)
	h.submitRecords(h)
}

func (h *handle) ExpediteSync() { h.isUrgent = true }

func (h *handle) GetSyncedBytes() int64 { return h.log.writer.syncedBytes.Load() }

func (h *handle) GetReclaimIndex(shard model.ShardID) uint64 {
	return (*h.log.writer.reclaimIndexes.Load())[shard]
}

func (h *handle) GetDebt() float64 {
	allocator := h.log.writer.allocator
	return storage.ComputeDebt(allocator.liveBytes.Load(), allocator.getNormalBytes(), allocator.maxBytes/8*7)
}

// submitRecords moves the buffered records to the next batch. waiter is h or nil.
func (h *handle) submitRecords(waiter *handle) {
	log := h.log
	log.mutex.Lock()
	log.pending.records = append(bufferpool.Grow(log.pending.records, len(h.records)), h.records...)
	if waiter != nil {
		log.pending.waiters = append(log.pending.waiters, waiter)
	}
	if waiter != nil && h.isUrgent {
		h.isUrgent = false
		log.pacer.interrupt.Notify()
	}
	log.mutex.Unlock()
	h.records = resetBuffer(h.records)
	log.wake.Notify()
}

// completeSync is called by the writer once for each Sync.
func (h *handle) completeSync() {
	if h.durableCount.Add(1) == 1 {
		h.notify()
	}
}

func (h *handle) runCallbacks() {
	count := int(h.durableCount.Swap(0))
	for index := range count {
		h.callbacks[index]()
	}
	h.callbacks = slices.Delete(h.callbacks, 0, count)
}

func resetBuffer(buffer []byte) []byte { return bufferpool.Reset(buffer, maxRetainedBufferBytes) }
