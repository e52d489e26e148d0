package rowstore

import "github.com/edgechase/edgechase/internal/base/model"

const (
	// maxReplicaCacheBytes bounds the time for which the growth of one table blocks an event loop.
	maxReplicaCacheBytes = 64 << 20
	// shrinkStepBytes bounds the time for which a lower limit does.
	shrinkStepBytes = 32 << 10
)

// rowCache holds recently used rows. Only a replica that serves reads has one.
// Every write passes through it, so it is never stale.
type rowCache struct {
	rows table
	// filter has all keys of the replica, so most reads of absent rows need no I/O.
	filter  bloomFilter
	preload preloadState
	// wasRead reports a read since the last checkpoint.
	wasRead bool
	// reportedBytes is this cache's part of Store.usedCacheBytes.
	reportedBytes int
}

func (c *rowCache) getRow(hash uint64, key []byte) (value model.Value, isFound bool) {
	value, isFound = c.rows.getRow(hash, key)
	return value, isFound || c.filter.isAbsent(hash)
}

func (c *rowCache) getMemoryBytes() int { return c.rows.getMemoryBytes() + c.filter.getMemoryBytes() }

func (r *replica) cacheRow(hash uint64, key []byte, value model.Value) {
	if addedBytes := r.cache.rows.putRow(hash, key, value); addedBytes > 0 {
		r.evictRows(2 * addedBytes)
	}
}

// evictRows frees up to about targetBytes if the cache exceeds its limit.
func (r *replica) evictRows(targetBytes int) {
	cache, maxBytes := r.cache, r.store.getReplicaCacheBytes()
	if cache.filter.getMemoryBytes() > maxBytes/2 {
		cache.filter = bloomFilter{}
	}
	if cache.rows.reclaim(maxBytes-cache.filter.getMemoryBytes(), targetBytes) {
		r.cacheEpoch++
	}
	if change := cache.getMemoryBytes() - cache.reportedBytes; max(change, -change) > maxPageBytes {
		cache.reportedBytes += change
		r.store.usedCacheBytes.Add(int64(change))
	}
}

// setCache creates or drops the replica's cache, and divides the memory equally among all caches.
func (r *replica) setCache(cache *rowCache) {
	if r.cache == cache {
		return
	}
	store := r.store
	if r.cache != nil {
		store.usedCacheBytes.Add(-int64(r.cache.reportedBytes))
	}
	r.cache = cache
	r.cacheEpoch++
	store.mutex.Lock()
	if cache == nil {
		store.cacheCount--
	} else {
		store.cacheCount++
	}
	store.replicaCacheBytes.Store(min(store.rowCacheBytes/max(store.cacheCount, 1), maxReplicaCacheBytes))
	handles := store.handles
	store.mutex.Unlock()
	for _, notified := range handles {
		notified.scheduleShrink()
	}
}

// scheduleShrink may be called on any goroutine.
func (h *handle) scheduleShrink() {
	if h.isShrinkScheduled.CompareAndSwap(false, true) {
		h.runOffLoop(func() error { return nil }, h.shrinkCaches)
	}
}

// shrinkCaches applies a lower limit in steps, to idle replicas too.
func (h *handle) shrinkCaches() {
	h.isShrinkScheduled.Store(false)
	for _, opened := range h.replicas {
		if cache := opened.cache; cache != nil {
			oldBytes := cache.getMemoryBytes()
			opened.evictRows(shrinkStepBytes)
			if cache.getMemoryBytes() < oldBytes {
				h.scheduleShrink()
				return
			}
		}
	}
}

// GetCacheBytes returns the approximate size of the row caches and key filters on the Go heap.
func (s *Store) GetCacheBytes() int64 { return s.usedCacheBytes.Load() }

func (s *Store) getReplicaCacheBytes() int { return int(s.replicaCacheBytes.Load()) }
