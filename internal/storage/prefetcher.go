package storage

// Prefetcher is implemented by Rows that can overlap the cache misses of several accesses.
type Prefetcher interface {
	// Prefetch is a hint that keys are about to be read or written. It changes nothing.
	Prefetch(keys [][]byte)
}

// PrefetchRows calls Prefetch if rows is a Prefetcher.
func PrefetchRows(rows Rows, keys [][]byte) {
	if prefetcher, isPrefetcher := rows.(Prefetcher); isPrefetcher {
		prefetcher.Prefetch(keys)
	}
}
