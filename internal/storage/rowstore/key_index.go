package rowstore

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/valuefile"
)

// keyIndex describes the stored rows of a replica that serves reads, so that the read of an absent row needs no I/O,
// and that of a large value only one read. It is safe for concurrent use.
//
// It is divided by key, and a scan builds one segment at a time. So a large shard needs
// little memory for that, is served meanwhile, and scans again only the ranges that have grown.
// A checkpoint updates it after its ingestion, and before the replica drops its layer.
type keyIndex struct {
	// segments are ordered by key. The first starts with the empty key.
	segments atomic.Pointer[[]indexSegment]

	// mutex serializes the writers. Event loops do not take it.
	mutex sync.Mutex
	// missedUpdates is not nil during a scan, and then has the checkpoints that the scan may not see.
	missedUpdates atomic.Pointer[[]indexUpdate]
}

// indexSegment covers the keys from start to that of the next segment.
type indexSegment struct {
	start []byte
	// keys is nil if nothing is known.
	keys *keySet
}

// indexUpdate is a checkpoint: the rows of its layer, and commit.pointers.
type indexUpdate struct{ rows, pointers *arena }

func newKeyIndex() *keyIndex {
	created := &keyIndex{}
	created.segments.Store(&[]indexSegment{{}})
	return created
}

func findSegment(segments []indexSegment, key []byte) int {
	index, isStart := slices.BinarySearchFunc(segments[1:], key, func(segment indexSegment, key []byte) int { return bytes.Compare(segment.start, key) })
	if isStart {
		index++
	}
	return index
}

// findKeySet returns nil if nothing is known about key. It accepts a nil receiver.
func (i *keyIndex) findKeySet(key []byte) *keySet {
	if i == nil {
		return nil
	}
	segments := *i.segments.Load()
	return segments[findSegment(segments, key)].keys
}

func (i *keyIndex) isAbsent(hash uint64, key []byte) bool {
	keys := i.findKeySet(key)
	return keys != nil && keys.isAbsent(hash)
}

// readValue calls keySet.readValue. It accepts a nil receiver.
func (i *keyIndex) readValue(key []byte, reader *valuefile.Reader) (value []byte, isFound bool) {
	if keys := i.findKeySet(key); keys != nil {
		return keys.readValue(hashKey(key), key, reader)
	}
	return nil, false
}

// addCheckpoint accepts a nil receiver.
func (i *keyIndex) addCheckpoint(update indexUpdate) {
	if i == nil {
		return
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if missed := i.missedUpdates.Load(); missed != nil {
		*missed = append(*missed, indexUpdate{rows: new(update.rows.sharePages()), pointers: update.pointers})
	}
	update.applyTo(i.findKeySet)
}

// applyTo adds the pointers last. They are the final versions of their rows, whereas the layer also has earlier ones.
func (u indexUpdate) applyTo(findKeySet func(key []byte) *keySet) {
	u.rows.visitEntries(func(_ address, key []byte, value model.Value) {
		if len(value.Data) < valuefile.MinValueBytes {
			if keys := findKeySet(key); keys != nil {
				keys.addUnlocated(hashKey(key), value.Exists)
			}
		}
	})
	for entry, key := range u.pointers.listKeys(0) {
		_, stored := u.pointers.getEntry(entry)
		pointer, _ := valuefile.ParsePointer(stored.Data)
		if keys := findKeySet(key); keys != nil && pointer.IsInSmallBlock(key) {
			keys.addLocated(hashKey(key), pointer.BlockAddress)
		} else if keys != nil {
			keys.addUnlocated(hashKey(key), true)
		}
	}
}

// startScan must precede the opening of the scan's view.
func (i *keyIndex) startScan() { i.missedUpdates.Store(new([]indexUpdate)) }

// finishScan installs keys, unless it is nil, for the segment at index. If nextKey is not nil, the keys from there on keep the old set.
func (i *keyIndex) finishScan(index int, keys *keySet, nextKey []byte) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	missed := *i.missedUpdates.Swap(nil)
	if keys == nil {
		return
	}
	segments := slices.Clone(*i.segments.Load())
	if nextKey != nil {
		segments = slices.Insert(segments, index+1, indexSegment{start: nextKey, keys: segments[index].keys})
	}
	segments[index].keys = keys
	for _, update := range missed {
		update.applyTo(func(key []byte) *keySet {
			if findSegment(segments, key) == index {
				return keys
			}
			return nil
		})
	}
	i.segments.Store(&segments)
}

func (i *keyIndex) getMemoryBytes() (byteCount int) {
	for _, segment := range *i.segments.Load() {
		byteCount += segment.keys.getMemoryBytes()
	}
	return byteCount
}
