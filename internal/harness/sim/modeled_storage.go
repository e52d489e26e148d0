package sim

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/memstore"
)

// modeledHandle is a storage.Log and storage.Store whose operations take the time that a diskModel gives them.
type modeledHandle struct {
	*memstore.Handle
	loop *eventLoop
	disk *diskModel
}

func newModeledHandle(l *eventLoop) *modeledHandle {
	return &modeledHandle{Handle: l.disk.NewHandle(memstore.Options{Schedule: l.postCompletion}), loop: l, disk: l.resources.disk}
}

// Append implements storage.Log.
func (h *modeledHandle) Append(shard model.ShardID, state []byte, entries []raftpb.Entry) {
	h.disk.appendToLog(shard, state, entries)
	h.Handle.Append(shard, state, entries)
}

// Reset implements storage.Log.
func (h *modeledHandle) Reset(shard model.ShardID, state []byte) {
	h.disk.entryOffsets[shard] = nil
	h.Handle.Reset(shard, state)
}

// Truncate implements storage.Log.
func (h *modeledHandle) Truncate(shard model.ShardID, index uint64) {
	h.disk.truncateLog(shard, index)
	h.Handle.Truncate(shard, index)
}

// Sync implements storage.Log.
func (h *modeledHandle) Sync(done func()) { h.disk.syncLog(func() { h.Handle.Sync(done) }) }

// GetSyncedBytes implements storage.Log.
func (h *modeledHandle) GetSyncedBytes() int64 { return h.disk.syncedLogEnd }

// GetReclaimIndex implements storage.Log.
func (h *modeledHandle) GetReclaimIndex(shard model.ShardID) uint64 {
	return h.disk.getReclaimIndex(shard)
}

// GetDebt implements storage.Log and storage.Store.
func (h *modeledHandle) GetDebt() float64 { return h.disk.getStoreDebt() }

// modeledLog is a modeledHandle with the debt of its log.
type modeledLog struct{ *modeledHandle }

// GetDebt implements storage.Log.
func (l modeledLog) GetDebt() float64 { return l.disk.getLogDebt() }

// OpenReplica implements storage.Store.
func (h *modeledHandle) OpenReplica(shard model.ShardID) (storage.Replica, []byte) {
	replica, metadata := h.Handle.OpenReplica(shard)
	modeled := &modeledReplica{Replica: replica, handle: h, rows: h.loop.limits.rows}
	h.disk.replicas = append(h.disk.replicas, modeled)
	return modeled, metadata
}

// modeledReplica stores the rows of a loadedRows without their padding, so a store can be larger than the simulator's memory.
type modeledReplica struct {
	storage.Replica
	handle *modeledHandle
	rows   *loadedRows
	// dirtyPaddingBytes is what Replica.GetDirtyBytes lacks.
	dirtyPaddingBytes int
	// backlogBytes is the part of the dirty bytes that waits for one of checkpointCount incomplete checkpoints.
	backlogBytes    int64
	checkpointCount int
}

func (r *modeledReplica) ReadCached(key string) (model.Value, bool) {
	value, isCached := r.Replica.ReadCached(key)
	if !r.rows.contains(key) {
		return value, isCached
	}
	if !isCached || !r.rows.areCached {
		return model.Value{}, false
	}
	return r.rows.addPadding(value), true
}

func (r *modeledReplica) Read(key string, done func(model.Value, error)) {
	switch {
	case !r.rows.contains(key):
		r.Replica.Read(key, done)
	case r.rows.areCached:
		r.Replica.Read(key, func(value model.Value, err error) { done(r.rows.addPadding(value), err) })
	default:
		r.Replica.Read(key, func(value model.Value, err error) {
			r.handle.disk.reads.readRow(int64(r.rows.getRowBytes()), func() {
				r.handle.loop.postWithMessages(func() { done(r.rows.addPadding(value), err) })
			})
		})
	}
}

func (r *modeledReplica) Write(key []byte, value model.Value) {
	if r.rows.contains(string(key)) {
		r.dirtyPaddingBytes += len(value.Data) - rowHeaderBytes
		value.Data = value.Data[:rowHeaderBytes]
	}
	r.Replica.Write(key, value)
	if r.checkpointCount > 0 {
		r.setBacklog(int64(r.GetDirtyBytes()))
	}
}

func (r *modeledReplica) setBacklog(byteCount int64) {
	r.handle.disk.checkpoints.addBacklog(byteCount - r.backlogBytes)
	r.backlogBytes = byteCount
}

func (r *modeledReplica) GetDirtyBytes() int { return r.Replica.GetDirtyBytes() + r.dirtyPaddingBytes }

func (r *modeledReplica) Checkpoint(metadata []byte, done func()) {
	remainingCount := 2 // The image in memory and the modeled write complete in either order.
	completePart := func() {
		if remainingCount--; remainingCount == 0 {
			r.checkpointCount--
			done()
		}
	}
	r.checkpointCount++
	r.setBacklog(0)
	r.handle.disk.writeCheckpoint(int64(r.GetDirtyBytes()), func() { r.handle.loop.postWithMessages(completePart) })
	r.dirtyPaddingBytes = 0
	r.Replica.Checkpoint(metadata, completePart)
}

// OpenRetainedLog implements storage.RetainedLogs.
func (h *modeledHandle) OpenRetainedLog(shard model.ShardID) storage.RetainedLog {
	return modeledRetainedLog{h.Handle.OpenRetainedLog(shard), h}
}

// modeledRetainedLog writes in the turns of checkpoints.
type modeledRetainedLog struct {
	storage.RetainedLog
	handle *modeledHandle
}

func sumEntryBytes(entries storage.LogRange) (byteCount int64) {
	for index := range entries.Entries {
		byteCount += int64(entries.Entries[index].Size())
	}
	return byteCount
}

func (l modeledRetainedLog) Append(history uint64, entries storage.LogRange, done func(error)) {
	l.handle.disk.checkpoints.addJob(sumEntryBytes(entries), func() {
		l.handle.loop.postWithMessages(func() { l.RetainedLog.Append(history, entries, done) })
	})
}

func (l modeledRetainedLog) Read(baseIndex uint64, done func(storage.LogRange, error)) {
	l.RetainedLog.Read(baseIndex, func(entries storage.LogRange, err error) {
		l.handle.disk.reads.readPieces(sumEntryBytes(entries), func() { l.handle.loop.postWithMessages(func() { done(entries, err) }) })
	})
}
