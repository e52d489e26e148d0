package rowstore

import (
	"math"
	"sync/atomic"

	"github.com/edgechase/edgechase/internal/base/model"
)

const (
	// A round of evictions examines the oldest 1/evictionDivisor of each cache.
	evictionDivisor = 256
	// evictionStepBytes bounds the time for which a round blocks an event loop.
	evictionStepBytes = 64 << 10
	// If the rounds let the caches exceed their limit by 1/overshootDivisor, each insertion evicts from its own cache.
	overshootDivisor = 32
	// From minWriteAroundBytes, copying a value to cold memory costs about as much as the miss that it may save.
	minWriteAroundBytes = 32 << 10
)

// cacheBudget makes the caches of all replicas one cache with second-chance replacement, although each belongs to its loop.
// While their sum exceeds the limit, all advance by the same fraction of their size. So an entry stays
// equally long in each of them, and a busy shard takes the memory of idle ones.
type cacheBudget struct {
	// maxBytes is what the block cache leaves.
	maxBytes atomic.Int64
	// usedBytes counts rows and key indexes, and indexBytes the latter.
	usedBytes, indexBytes atomic.Int64
	cacheCount            atomic.Int64
	// evictingCount is the number of handles that have not finished the current round.
	evictingCount atomic.Int64
}

// getFreeIndexBytes lets locations displace most rows, because they save a read with a
// hundredth of the memory. A filter saves only the reads of absent rows, so it leaves half.
func (b *cacheBudget) getFreeIndexBytes(hasLocations bool) int {
	if hasLocations {
		return int(b.maxBytes.Load()/8*7 - b.indexBytes.Load())
	}
	return int(b.maxBytes.Load()/2 - b.indexBytes.Load())
}

// getPreloadBytes returns an equal share of the limit. A new leader's rows are as likely to be read as those that they displace.
func (b *cacheBudget) getPreloadBytes() int {
	return int(b.maxBytes.Load() / max(b.cacheCount.Load(), 1))
}

// rowCache holds recently used rows. Only a replica that serves reads has one.
// Every write of a cached row passes through it, so it is never stale.
type rowCache struct {
	rows    table
	preload preloadState
	// wasRead reports a read since the last checkpoint.
	wasRead bool
	// reportedBytes and indexBytes are this cache's parts of the cacheBudget.
	reportedBytes, indexBytes int
	// dueBytes is what the current round has yet to examine.
	dueBytes int
}

func (c *rowCache) getMemoryBytes() int { return c.rows.getMemoryBytes() + c.indexBytes }

// cacheWrite leaves a large value in its layer, unless a read has cached the row.
func (r *replica) cacheWrite(hash uint64, key []byte, value model.Value) {
	if len(value.Data) >= minWriteAroundBytes {
		if _, isCached := r.cache.rows.getRow(hash, key); !isCached {
			r.cacheEpoch++
			return
		}
	}
	r.cacheRow(hash, key, value)
}

func (r *replica) cacheRow(hash uint64, key []byte, value model.Value) {
	addedBytes := r.cache.rows.putRow(hash, key, value)
	if addedBytes == 0 {
		return
	}
	budget, maxBytes := &r.store.caches, math.MaxInt
	limitBytes := budget.maxBytes.Load()
	if budget.usedBytes.Load() > limitBytes+limitBytes/overshootDivisor {
		maxBytes = 0
	}
	if r.cache.rows.reclaim(maxBytes, 2*addedBytes) {
		r.cacheEpoch++
	}
	// Loops would contend for the counter if they reported every row.
	if change := r.cache.getMemoryBytes() - r.cache.reportedBytes; max(change, -change) > min(maxPageBytes, int(limitBytes>>12)) {
		r.reportCacheBytes()
		r.store.startEvictions()
	}
}

func (r *replica) reportCacheBytes() {
	change := r.cache.getMemoryBytes() - r.cache.reportedBytes
	r.cache.reportedBytes += change
	r.store.caches.usedBytes.Add(int64(change))
}

func (r *replica) reportIndexBytes(byteCount int) {
	r.store.caches.indexBytes.Add(int64(byteCount - r.cache.indexBytes))
	r.cache.indexBytes = byteCount
	r.reportCacheBytes()
	r.store.startEvictions()
}

// setCache creates or drops the replica's cache and key index.
func (r *replica) setCache(cache *rowCache) {
	if r.cache == cache {
		return
	}
	if budget := &r.store.caches; cache == nil {
		budget.usedBytes.Add(-int64(r.cache.reportedBytes))
		budget.indexBytes.Add(-int64(r.cache.indexBytes))
		budget.cacheCount.Add(-1)
		r.index.Store(nil)
	} else {
		budget.cacheCount.Add(1)
		r.index.Store(newKeyIndex())
	}
	r.cache = cache
	r.cacheEpoch++
}

// startEvictions begins a round on all loops if the caches exceed their limit, and none is in progress.
func (s *Store) startEvictions() {
	budget := &s.caches
	if budget.usedBytes.Load() <= budget.maxBytes.Load() || !budget.evictingCount.CompareAndSwap(0, 1) {
		return
	}
	s.mutex.Lock()
	handles := s.handles
	s.mutex.Unlock()
	budget.evictingCount.Store(int64(len(handles)))
	var hasRows atomic.Bool
	for _, notified := range handles {
		notified.postLater(func() {
			var due []*replica
			for _, opened := range notified.replicas {
				if cache := opened.cache; cache != nil && cache.rows.usedBytes > 0 {
					cache.dueBytes, due = cache.dueBytes+cache.rows.usedBytes/evictionDivisor+1, append(due, opened)
					hasRows.Store(true)
				}
			}
			notified.evictRows(due, &hasRows)
		})
	}
}

// evictRows continues a round for the replicas in due. Without hasRows on any loop, another round would be futile.
func (h *handle) evictRows(due []*replica, hasRows *atomic.Bool) {
	for stepBytes := evictionStepBytes; len(due) > 0; due = due[1:] {
		evicting := due[0]
		cache := evicting.cache
		if cache == nil {
			continue
		}
		for cache.dueBytes > 0 && cache.rows.usedBytes > 0 && stepBytes > 0 {
			oldBytes := cache.rows.usedBytes
			movedBytes, isEvicted := cache.rows.recycleOldest(true)
			if isEvicted {
				evicting.cacheEpoch++
			}
			examinedBytes := max(movedBytes, oldBytes-cache.rows.usedBytes)
			cache.dueBytes, stepBytes = cache.dueBytes-examinedBytes, stepBytes-examinedBytes
		}
		if evicting.reportCacheBytes(); stepBytes <= 0 {
			h.postLater(func() { h.evictRows(due, hasRows) })
			return
		}
	}
	if h.store.caches.evictingCount.Add(-1) == 0 && hasRows.Load() {
		h.store.startEvictions()
	}
}

// postLater runs task on the loop. Unlike post, it may be called on any loop.
func (h *handle) postLater(task func()) { h.runOffLoop(func() error { return nil }, task) }

// GetCacheBytes returns the approximate size of the row caches, key indexes and read-ahead windows on the Go heap.
func (s *Store) GetCacheBytes() int64 { return s.caches.usedBytes.Load() + s.readAheadBytes.Load() }
