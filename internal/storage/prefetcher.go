package storage

// Prefetcher is implemented by Rows that can overlap the cache misses of several accesses. Its methods change nothing.
// An access needs two loads, of which the second depends on the first. So callers start the first for all their keys.
type Prefetcher interface {
	// PrefetchSlot is a hint that key is about to be read or written.
	PrefetchSlot(key []byte) (hash uint64)
	// PrefetchRow follows PrefetchSlot, which has returned hash.
	PrefetchRow(key []byte, hash uint64)
}

// GetPrefetcher returns rows, or else a Prefetcher that does nothing.
func GetPrefetcher(rows Rows) Prefetcher {
	if prefetcher, isPrefetcher := rows.(Prefetcher); isPrefetcher {
		return prefetcher
	}
	return noPrefetcher{}
}

type noPrefetcher struct{}

func (noPrefetcher) PrefetchSlot([]byte) uint64 { return 0 }

func (noPrefetcher) PrefetchRow([]byte, uint64) {}
