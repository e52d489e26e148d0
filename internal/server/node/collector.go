package node

import (
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
)

// minGCPercent limits the rate of collections while the row caches are nearly all of the heap.
const minGCPercent = 10

// currentGCPercent is 0 unless TuneRuntime has taken control of the collector's target.
var currentGCPercent atomic.Int64

// lastCollection belongs to the caller of adjustGCPercent.
var lastCollection collectionSample

// collectionSample is the first reading of the runtime's metrics after a collection.
type collectionSample struct{ cycleCount, liveBytes, scannedBytes int64 }

// update ignores later readings of the same cycle, because the runtime adds every allocation with pointers to its
// scannable bytes. Garbage would then raise the headroom faster than it fills it, and postpone its own collection.
func (s *collectionSample) update() {
	samples := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	metrics.Read(samples)
	if cycleCount := int64(samples[0].Value.Uint64()); cycleCount != s.cycleCount {
		*s = collectionSample{cycleCount, int64(samples[1].Value.Uint64()), int64(samples[2].Value.Uint64())}
	}
}

func setGCPercent(percent int64) {
	currentGCPercent.Store(percent)
	debug.SetGCPercent(int(percent))
}

// adjustGCPercent excludes cacheBytes of row caches from the collector's headroom. They contain no pointers,
// so they add little to the cost of a collection, and headroom for them would triple their resident size.
func adjustGCPercent(cacheBytes int64) {
	current := currentGCPercent.Load()
	if current == 0 {
		return
	}
	lastCollection.update()
	percent := computeGCPercent(lastCollection.liveBytes, lastCollection.scannedBytes, cacheBytes, int64(len(ballast)))
	if max(percent-current, current-percent) > current/8 { // A change stops all goroutines.
		setGCPercent(percent)
	}
}

// computeGCPercent returns the target that applies gcPercent to liveBytes without cacheBytes. liveBytes is
// from the last collection and cacheBytes is current, so their difference is raised to at least ballastBytes.
//
// A collection costs time only for the scannedBytes that have pointers. If buffers of large values are nearly all of the rest, their
// headroom saves little, and a virtual machine can take longer to map it than all those collections would.
func computeGCPercent(liveBytes, scannedBytes, cacheBytes, ballastBytes int64) int64 {
	const maxBytesPerScannedByte = 4
	otherBytes := min(max(liveBytes-cacheBytes, ballastBytes), ballastBytes+maxBytesPerScannedByte*scannedBytes)
	return max(gcPercent*otherBytes/max(liveBytes, otherBytes), minGCPercent)
}
