package rowstore

import (
	"github.com/edgechase/edgechase/internal/base/prefetch"
	"github.com/edgechase/edgechase/internal/storage"
)

// maxPrefetchedRows is the number of rows whose cache misses overlap.
const maxPrefetchedRows = 8

var _ storage.Prefetcher = (*replica)(nil)

// Prefetch loads the slots of the leading keys, and then starts to load their entries.
func (r *replica) Prefetch(keys [][]byte) {
	cache := prefetch.LoadObject(r.cache)
	if cache == nil || cache.rows.rowCount == 0 {
		return
	}
	prefetch.LoadObject(&r.active.rows)
	prefetch.LoadSlice(cache.rows.pages)
	hashes := make([]uint64, 0, maxPrefetchedRows)
	for _, key := range keys[:min(len(keys), maxPrefetchedRows)] {
		hash := hashKey(key)
		hashes = append(hashes, hash)
		array := cache.rows.getArray(hash)
		prefetch.LoadObject(&array.slots[array.getHomeIndex(hash)])
	}
	for _, hash := range hashes {
		cache.rows.prefetchRow(hash)
	}
}

func (t *table) prefetchRow(hash uint64) {
	array := t.getArray(hash)
	for index := array.getHomeIndex(hash); array.slots[index] != 0; index = array.getNextIndex(index) {
		if slot := array.slots[index]; (slot^hash)&hashMask == 0 {
			t.prefetchEntry(address(slot))
			return
		}
	}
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
