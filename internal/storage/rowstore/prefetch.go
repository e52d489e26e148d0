package rowstore

import (
	"github.com/edgechase/edgechase/internal/base/prefetch"
	"github.com/edgechase/edgechase/internal/storage"
)

// maxPrefetchedRows is the number of rows whose cache misses overlap.
const maxPrefetchedRows = 8

var _ storage.Prefetcher = (*replica)(nil)

func (r *replica) PrefetchSlot(key []byte) (hash uint64) {
	if r.cache != nil && r.cache.rows.rowCount > 0 {
		hash = hashKey(key)
		array := r.cache.rows.getArray(hash)
		prefetch.LoadObject(&array.slots[array.getHomeIndex(hash)])
	}
	return hash
}

// PrefetchRow loads the cached entry of key, or else the part of the key index that may show it to be absent.
func (r *replica) PrefetchRow(key []byte, hash uint64) {
	if r.cache == nil || r.cache.rows.rowCount == 0 || r.cache.rows.prefetchRow(hash) {
		return
	}
	if keys := r.index.Load().findKeySet(key); keys != nil {
		word, _ := keys.filter.findBits(hash)
		prefetch.LoadObject(word)
		prefetch.LoadObject(keys.findBucket(hash))
	}
}

func (t *table) prefetchRow(hash uint64) (isCached bool) {
	array := t.getArray(hash)
	for index := array.getHomeIndex(hash); array.slots[index] != 0; index = array.getNextIndex(index) {
		if slot := array.slots[index]; (slot^hash)&hashMask == 0 {
			t.prefetchEntry(address(slot))
			return true
		}
	}
	return false
}

func (a *arena) prefetchEntry(entry address) { prefetchHeader(a.getData(entry)) }

// prefetchHeader loads the lengths and a typical key of the entry at the start of data.
func prefetchHeader(data []byte) {
	const typicalEntryBytes = 48
	prefetch.LoadSlice(data[:min(len(data), typicalEntryBytes)])
}

// prefetchAhead serves a loop that reads the entries of items, and is at index.
func (a *arena) prefetchAhead(items []sortItem, index int) {
	if index += maxPrefetchedRows; index < len(items) {
		a.prefetchEntry(items[index].entry)
	}
}
