package rowstore

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/chunk"
	"github.com/edgechase/edgechase/internal/storage/valuefile"
)

const (
	// minMissCount is the number of disk reads before the first attempt to scan a replica.
	minMissCount = 16
	// scanBytesPerMiss is the amount of data that is worth scanning for each disk read.
	scanBytesPerMiss = 32 << 10
	// One scan builds an index segment of up to maxSegmentKeyCount rows, and ends after maxSegmentBytes of tables.
	maxSegmentKeyCount, maxSegmentBytes = 1 << 20, 32 << 20
	// maxMergedBytes is the size up to which a cache is merged with scanned rows, which blocks the event loop.
	maxMergedBytes = 2 << 20
	// maxPreloadBytes bounds the time for which loading rows delays the indexes. The cache of a larger shard fills through its misses.
	maxPreloadBytes = 64 << 20
	// maxPreloadRatio is the size of a shard, relative to the rows that it may load, above which its first rows would rarely be the ones read.
	maxPreloadRatio = 4
)

// preloadState schedules the scans that build a replica's keyIndex: after its first misses, and again for each segment that has filled up.
type preloadState struct {
	isScanning bool
	// missCount counts the disk reads in segments that need a scan.
	missCount int
	// rejectedMissCount is missCount at the last attempt that built no segment.
	rejectedMissCount int
	// slowMissCount is the part of missCount that has taken minSlowMissTime.
	slowMissCount int
}

// rowScan is the input and the result of one scan.
type rowScan struct {
	view         *view
	maxDiskBytes uint64
	// replacedBytes is the size of the segment's previous keySet.
	replacedBytes int
	canLoadRows   bool
	// needsWarmUp makes the scan set warmUpStart to the first block of the recent values, if it finds one.
	needsWarmUp bool
	warmUpStart valuefile.BlockAddress

	rows table
	keys *keySet
	// nextKey is nil if the scan has reached the end of its segment.
	nextKey []byte
}

// countMiss starts a scan once the disk reads that it may save justify it.
func (r *replica) countMiss(key []byte, duration time.Duration) {
	state := &r.cache.preload
	if state.isScanning || !r.index.Load().findKeySet(key).needsScan() {
		return
	}
	if state.missCount++; duration >= minSlowMissTime {
		state.slowMissCount++
	}
	if state.missCount >= max(minMissCount, 2*state.rejectedMissCount) {
		r.startScan()
	}
}

// startScan builds the segments that need it, one after the other. The first scan
// also fills a new cache, because scanning a row is much cheaper than reading it by key.
func (r *replica) startScan() {
	cache, cacheEpoch, index := r.cache, r.cacheEpoch, r.index.Load()
	segments := *index.segments.Load()
	segmentIndex := slices.IndexFunc(segments, func(segment indexSegment) bool { return segment.keys.needsScan() })
	if segmentIndex < 0 {
		cache.preload = preloadState{}
		return
	}
	segment, end := segments[segmentIndex], makeKey(r.shard, chunk.RowSpace+1, nil)
	if segmentIndex+1 < len(segments) {
		end = makeKey(r.shard, chunk.RowSpace, segments[segmentIndex+1].start)
	}
	index.startScan()
	scan := &rowScan{
		view: r.openView(makeKey(r.shard, chunk.RowSpace, segment.start), end), maxDiskBytes: uint64(cache.preload.missCount) * scanBytesPerMiss,
		replacedBytes: segment.keys.getMemoryBytes(), canLoadRows: segments[0].keys == nil && cache.rows.getMemoryBytes() <= maxMergedBytes,
		needsWarmUp: segments[0].keys == nil && 2*cache.preload.slowMissCount > cache.preload.missCount,
	}
	cache.preload.isScanning = true
	r.handle.runOffLoop(func() error {
		_, fatalError := scan.view.source.classifyError(scan.readRows())
		index.finishScan(segmentIndex, scan.keys, scan.nextKey)
		return errors.Join(fatalError, scan.view.release())
	}, func() {
		r.store.caches.indexBytes.Add(-int64(scan.keys.getMemoryBytes())) // ends the reservation
		if r.cache != cache {
			return
		}
		// Without an eviction, the cache has every row that was written during the scan.
		isLoaded := scan.rows.rowCount > 0 && r.cacheEpoch == cacheEpoch && cache.rows.getMemoryBytes() <= maxMergedBytes
		if isLoaded {
			scan.rows.copyRows(&cache.rows)
			cache.rows = scan.rows
		}
		r.reportIndexBytes(index.getMemoryBytes())
		if scan.keys == nil {
			cache.preload.isScanning, cache.preload.rejectedMissCount = false, cache.preload.missCount
			return
		}
		if !isLoaded && scan.warmUpStart.FileNumber != 0 {
			r.startWarmUp(scan.warmUpStart)
		}
		r.startScan()
	})
}

// locatedRow is the argument of keySet.addLocated.
type locatedRow struct {
	hash  uint64
	block valuefile.BlockAddress
}

// readRows sets s.rows to as many rows as fit, and s.keys if it fits. It reserves the memory of s.keys.
func (s *rowScan) readRows() error {
	store := s.view.replica.store
	store.preloadMutex.Lock()
	defer store.preloadMutex.Unlock()
	diskBytes, err := store.database.EstimateDiskUsage(s.view.bounds.LowerBound, s.view.bounds.UpperBound)
	maxIndexBytes := store.caches.getFreeIndexBytes(len(s.view.valueFiles) > 0) + s.replacedBytes
	if err != nil || min(diskBytes, maxSegmentBytes) > s.maxDiskBytes || maxIndexBytes < 8*computeFilterWords(0) || !store.isRunning.Load() {
		return err
	}
	maxRowBytes := min(store.caches.getPreloadBytes(), maxPreloadBytes)
	s.canLoadRows = s.canLoadRows && int64(diskBytes)+sumValueBytes(s.view.valueFiles) <= maxPreloadRatio*int64(maxRowBytes)
	recentStart := findRecentValues(s.view.valueFiles, int64(maxRowBytes))
	s.needsWarmUp = s.needsWarmUp && !s.view.isUnconverted
	var hashes []uint64
	var located []locatedRow
	scannedBytes := 0
	_, err = s.view.readPairs(false, func(cursor *rowCursor) (bool, error) {
		key := cursor.getKey()[keyPrefixBytes:]
		keyCount := len(hashes) + len(located)
		if keyCount == store.maxSegmentKeyCount || scannedBytes >= maxSegmentBytes {
			s.nextKey = bytes.Clone(key)
			return false, nil
		}
		stored, err := cursor.getStored()
		scannedBytes += len(key) + len(stored)
		pointer, isPointer := valuefile.ParsePointer(stored)
		if isPointer && s.needsWarmUp && !isBefore(pointer.BlockAddress, recentStart) && (s.warmUpStart.FileNumber == 0 || isBefore(pointer.BlockAddress, s.warmUpStart)) {
			s.warmUpStart = pointer.BlockAddress
		}
		if isPointer && pointer.IsInSmallBlock(key) {
			located = append(located, locatedRow{hashKey(key), pointer.BlockAddress})
		} else {
			hashes = append(hashes, hashKey(key))
		}
		s.canLoadRows = s.canLoadRows && s.rows.usedBytes+8*(computeSlotCount(keyCount)+computeFilterWords(2*keyCount)) < maxRowBytes
		if err == nil && s.canLoadRows {
			cursor.readAheadBytes = minReadAheadBytes
			stored, err = cursor.readValue()
			s.rows.appendEntry(cursor.getKey()[keyPrefixBytes:], model.Value{Data: stored, Exists: true})
		}
		return true, err
	})
	if err != nil { // A set of only the rows before the error would report the others as absent.
		s.rows = table{}
		return err
	}
	s.rows.indexEntries()
	maxIndexBytes = store.caches.getFreeIndexBytes(len(located) > len(hashes)) + s.replacedBytes
	if s.keys = newKeySet(len(hashes), len(located), maxIndexBytes); s.keys == nil {
		return nil
	}
	store.caches.indexBytes.Add(int64(s.keys.getMemoryBytes()))
	for _, row := range located {
		s.keys.addLocated(row.hash, row.block)
	}
	for _, hash := range hashes {
		s.keys.addUnlocated(hash, true)
	}
	return nil
}
