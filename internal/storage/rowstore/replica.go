package rowstore

import (
	"bytes"
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/valuefile"
)

// layer holds the writes between two checkpoints.
type layer struct {
	// rows is append-only, and indexed only when a read needs it: a write causes no random memory access.
	rows       table
	sortedRows *sortCache
	// emptyRanges is keyed by their starts, and used only while the layer is active.
	emptyRanges map[string]emptyRange
	// cacheEpoch is the replica's at the layer's creation. While the two are equal, the cache has all of rows.
	cacheEpoch    uint64
	records       arena
	deletions     []deletion
	deletionBytes int
	// largeValueBytes is the size of the values in rows that belong in a value file.
	largeValueBytes int
	// backlogBytes is the part of the layer that Store.checkpointBacklogBytes includes, and reportedBytes that in Store.dirtyBytes.
	backlogBytes, reportedBytes int
}

func (l *layer) getDirtyBytes() int { return l.rows.usedBytes + l.records.usedBytes + l.deletionBytes }

// deletion removes the records in [start, end) from older layers,
// and those of its own layer whose address is below limit.
type deletion struct {
	start, end []byte
	limit      address
}

// replica implements storage.Replica. Only store, handle, shard and index may be used off the loop.
type replica struct {
	store  *Store
	handle *handle
	shard  model.ShardID
	// index exists as long as cache does.
	index atomic.Pointer[keyIndex]

	// layers are the immutable layers of incomplete checkpoints, oldest first, followed by active.
	layers []*layer
	active *layer
	// generation changes whenever a layer is dropped.
	generation uint64
	cache      *rowCache
	// cacheEpoch changes whenever the cache is created or loses rows.
	cacheEpoch uint64
}

func (r *replica) addLayer() {
	r.active = &layer{rows: table{arena: makePooledArena()}, cacheEpoch: r.cacheEpoch, sortedRows: new(sortCache)}
	r.layers = append(r.layers, r.active)
}

func (r *replica) clearMemory() {
	r.store.addCheckpointBacklog(-int64(r.active.backlogBytes))
	r.store.dirtyBytes.Add(-int64(r.active.reportedBytes))
	r.layers = nil
	r.addLayer()
	r.generation++
	r.setCache(nil)
}

func (r *replica) ReadCached(key string) (model.Value, bool) {
	if r.cache == nil {
		r.setCache(&rowCache{})
	}
	r.cache.wasRead = true
	return r.findInMemory(unsafe.Slice(unsafe.StringData(key), len(key))) // A copy would escape to the heap.
}

// findInMemory needs a cache. isKnown is also set for a row that is known to be absent.
func (r *replica) findInMemory(key []byte) (_ model.Value, isKnown bool) {
	hash := hashKey(key)
	if value, isFound := r.cache.rows.getRow(hash, key); isFound {
		return value, true
	}
	for _, dirty := range slices.Backward(r.layers) {
		if dirty.cacheEpoch == r.cacheEpoch {
			continue
		}
		dirty.rows.indexEntries()
		if value, isFound := dirty.rows.getRow(hash, key); isFound {
			return value, true
		}
	}
	return model.Value{}, r.index.Load().isAbsent(hash, key)
}

func (r *replica) Read(key string, done func(model.Value, error)) {
	if value, isCached := r.ReadCached(key); isCached {
		done(value, nil)
		return
	}
	r.handle.submitRead(&diskRead{replica: r, generation: r.generation, key: key, done: done})
}

// completeRead caches the result of a disk read, unless a write may have overtaken it.
func (r *replica) completeRead(read *diskRead) {
	if read.err == nil && read.generation == r.generation {
		if _, isCached := r.ReadCached(read.key); !isCached {
			key := []byte(read.key)
			r.cacheRow(hashKey(key), key, read.value)
		}
		r.countMiss([]byte(read.key), read.duration)
	}
	read.done(read.value, read.err)
}

func (r *replica) Write(key []byte, value model.Value) {
	r.active.rows.appendEntry(key, value)
	r.countWrites()
	if len(value.Data) >= valuefile.MinValueBytes {
		r.active.largeValueBytes += len(value.Data)
	}
	if r.cache != nil {
		r.cacheWrite(hashKey(key), key, value)
	}
}

func (r *replica) PutRecord(key, value []byte) {
	r.active.records.appendEntry(key, model.Value{Data: value, Exists: true})
	r.countWrites()
}

func (r *replica) DeleteRecords(start, end []byte) {
	if bytes.Compare(start, end) < 0 {
		active := r.active
		active.deletions = append(active.deletions,
			deletion{start: bytes.Clone(start), end: bytes.Clone(end), limit: active.records.getLimit()})
		active.deletionBytes += len(start) + len(end)
	}
}

func (r *replica) GetDirtyBytes() int { return r.active.getDirtyBytes() }

func (r *replica) Checkpoint(metadata []byte, done func()) {
	frozen := r.active
	r.store.queueCommit(&commit{replica: r, layer: frozen, metadata: bytes.Clone(metadata), done: func() {
		r.layers = slices.DeleteFunc(r.layers, func(candidate *layer) bool { return candidate == frozen })
		frozen.rows.releasePages()
		r.store.dirtyBytes.Add(-int64(frozen.reportedBytes))
		r.generation++
		done()
	}})
	r.addLayer()
	if r.cache != nil && r.cache.wasRead {
		r.cache.wasRead = false
	} else {
		r.setCache(nil)
	}
}

func (r *replica) Destroy(done func()) {
	r.OpenImport().Commit(nil, func(err error) {
		if err != nil {
			r.Destroy(done)
			return
		}
		done()
	})
}
