package rowstore

import (
	"errors"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/chunk"
)

const (
	// minMissCount is the number of disk reads before the first attempt to scan a replica.
	minMissCount = 16
	// scanBytesPerMiss is the amount of data that is worth scanning for each disk read.
	scanBytesPerMiss = 32 << 10
	// maxMergedBytes is the size up to which a cache is merged with scanned rows, which blocks the event loop.
	maxMergedBytes = 2 << 20
)

// preloadState schedules the scans that build a cache's filter: after
// its first misses, and again whenever the row count has doubled.
type preloadState struct {
	isScanning bool
	// unscannedHashes are those of the keys written since the scan started.
	unscannedHashes []uint64
	// missCount counts the disk reads since the filter became full.
	missCount int
	// rejectedMissCount is missCount at the last attempt that built no filter.
	rejectedMissCount int
}

// rowScan is the input and the result of one scan.
type rowScan struct {
	view         *view
	maxDiskBytes uint64

	rows   table
	filter bloomFilter
}

// countMiss starts a scan once the disk reads that it may save justify it.
func (r *replica) countMiss() {
	state := &r.cache.preload
	if state.isScanning || !r.cache.filter.isFull() {
		return
	}
	state.missCount++
	if state.missCount >= max(minMissCount, 2*state.rejectedMissCount) {
		r.startScan()
	}
}

// startScan rebuilds the filter. It also fills a
// new cache, because scanning a row is much cheaper than reading it by key.
func (r *replica) startScan() {
	cache, cacheEpoch := r.cache, r.cacheEpoch
	scan := &rowScan{
		view:         r.openView(makeKey(r.shard, chunk.RowSpace, nil), makeKey(r.shard, chunk.RowSpace+1, nil)),
		maxDiskBytes: uint64(cache.preload.missCount) * scanBytesPerMiss,
	}
	scan.view.skipsValues = cache.filter.words != nil || cache.getMemoryBytes() > maxMergedBytes
	cache.preload.isScanning = true
	r.handle.runOffLoop(func() error {
		_, fatalError := r.store.classifyReadError(r.shard, scan.readRows())
		return errors.Join(fatalError, scan.view.release())
	}, func() {
		// Without an eviction, the cache has every row that was written during the scan.
		if scan.rows.rowCount > 0 && r.cacheEpoch == cacheEpoch && cache.getMemoryBytes() <= maxMergedBytes {
			scan.rows.copyRows(&cache.rows)
			cache.rows = scan.rows
		}
		if scan.filter.words == nil {
			cache.preload = preloadState{missCount: cache.preload.missCount, rejectedMissCount: cache.preload.missCount}
		} else {
			scan.filter.addHashes(cache.preload.unscannedHashes...)
			cache.filter, cache.preload = scan.filter, preloadState{}
		}
		r.handle.shrinkCaches()
	})
}

// readRows sets s.rows to as many rows as fit, and s.filter if it fits.
func (s *rowScan) readRows() error {
	store := s.view.replica.store
	store.preloadMutex.Lock()
	defer store.preloadMutex.Unlock()
	diskBytes, err := store.database.EstimateDiskUsage(s.view.bounds.LowerBound, s.view.bounds.UpperBound)
	if err != nil || diskBytes > s.maxDiskBytes || !store.isRunning.Load() {
		return err
	}
	maxBytes := store.getReplicaCacheBytes()
	maxKeyCount := computeFilterKeyCount(maxBytes / 2)
	var hashes []uint64
	hasMore, err := s.view.readPairs(false, func(key, value []byte) bool {
		if s.view.skipsValues || s.rows.usedBytes+8*(computeSlotCount(len(hashes))+computeFilterWords(len(hashes))) >= maxBytes {
			s.view.skipsValues = true
		} else {
			s.rows.appendEntry(key[keyPrefixBytes:], model.Value{Data: value, Exists: true})
		}
		hashes = append(hashes, hashKey(key[keyPrefixBytes:]))
		return len(hashes) < maxKeyCount
	})
	if err != nil { // A filter of only the rows before the error would report the others as absent.
		s.rows = table{}
		return err
	}
	s.rows.indexEntries()
	if !hasMore {
		s.filter.words = make([]uint64, computeFilterWords(len(hashes)))
		s.filter.addHashes(hashes...)
	}
	return nil
}
