package wal

import (
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/model"
)

// A summary grows with the number of shards. These bounds keep summaries from filling a small log, which would force checkpoints.
const (
	// summaryFillDuration is the least time in which periodic summaries add up to Options.MaxBytes.
	summaryFillDuration = 200 * time.Second
	// The summary that starts a segment takes at most 1/summaryShareDivisor of its size. The segment grows by the rest.
	summaryShareDivisor = 4
)

// writer appends batches to the active segment. One goroutine calls its methods.
type writer struct {
	device         *device
	allocator      *allocator
	catalog        *catalog
	active         *segment
	reclaimIndexes atomic.Pointer[map[model.ShardID]uint64]
	// writtenSegments is a recent copy of the catalog's segments, for the scrub.
	writtenSegments atomic.Pointer[[]writtenSegment]
	// intactSequence is above the sequence of every segment in which the scrub has found damage.
	intactSequence atomic.Uint64
	syncedBytes    atomic.Int64
	parser         recordParser
	compressor     compressor
	locations      locationIndex
	// summaryBytes is the size of the last summary, and summaryTime is when it was written.
	summaryBytes int64
	summaryTime  time.Time
}

// needsNextSegment reports whether the active segment is damaged, or has no room for recordBytes.
func (w *writer) needsNextSegment(recordBytes int) bool {
	maxLength := w.active.size
	if excessBytes := w.summaryBytes - w.allocator.segmentLimit/summaryShareDivisor; excessBytes > 0 {
		maxLength = w.allocator.segmentLimit + excessBytes
	}
	return w.active.length > segmentHeaderBytes &&
		(w.active.length+int64(batchHeaderBytes+recordBytes) > maxLength || w.active.sequence < w.intactSequence.Load())
}

// canWriteSummary reports whether a periodic summary is within summaryFillDuration. One per summaryDelay nearly always is.
func (w *writer) canWriteSummary() bool {
	interval := time.Duration(float64(summaryFillDuration) * float64(w.summaryBytes) / float64(w.allocator.maxBytes))
	return interval <= summaryDelay || time.Since(w.summaryTime) >= interval
}

// writeBatch makes records durable with one write, preceded by a summary if needsSummary.
func (w *writer) writeBatch(records []byte, needsSummary bool) (err error) {
	if !w.locations.isTracking() {
		records = w.compressor.compressRecords(records, w.device.scheduler)
	} else if records, err = w.compressor.compressFrames(records, w.device.scheduler); err != nil {
		return err
	}
	var prologue []byte
	if w.needsNextSegment(len(records)) {
		select {
		case next := <-w.allocator.prepared:
			// Every segment starts with a summary, so only live entries keep older segments.
			prologue, needsSummary = appendRecord(nil, kindLink, 0, &raftpb.Entry{Index: uint64(w.active.length)}), true
			if err := w.active.file.Close(); err != nil {
				return err
			}
			next.tail = append(w.active.tail[:0], next.tail...) // Large batches would otherwise allocate a buffer for each segment.
			w.active = next
			w.catalog.addSegment(next.segmentHeader)
		default: // Extending the active segment is faster than waiting for the allocator.
			w.allocator.isAwaited.Store(true)
		}
	}
	if needsSummary {
		prologue = w.catalog.appendSummary(prologue)
		w.summaryBytes, w.summaryTime = int64(len(prologue)), time.Now()
		records = append(prologue, records...)
		w.catalog.isStale = true
	}
	next := batch{oldestSequence: w.catalog.segments[0].sequence, records: records}
	if err := w.device.MeasureSync(len(records), func() error { return w.active.appendBatch(w.device, next) }); err != nil {
		return err
	}
	w.syncedBytes.Add(int64(len(records)))
	w.catalog.setNewestLength(w.active.length)
	if w.allocator.oldestSequence.Swap(next.oldestSequence) != next.oldestSequence {
		w.allocator.wake.Notify()
	}
	return nil
}

// updateLocations accounts for the frames of the last writeBatch.
func (w *writer) updateLocations() error {
	frames := w.compressor.frames
	if len(frames) == 0 {
		return nil
	}
	defer clear(frames) // They would keep the memory of a large batch.
	w.compressor.frames = frames[:0]
	minEntryBytes := minLocatedBytes
	if w.device.scheduler.GetStats().IsBottleneck {
		minEntryBytes = minLocatedBytesAtBottleneck
	}
	return w.locations.addFrames(&w.parser, frames, w.active.sequence, w.active.length-int64(len(w.compressor.output)), minEntryBytes)
}

// updateCatalog accounts for the records of the last writeBatch.
func (w *writer) updateCatalog(records []byte) error {
	err := w.parser.visitRecords(records, func(next *record) error {
		w.catalog.applyRecord(next)
		return nil
	})
	if w.catalog.isStale {
		w.publishUsage()
	}
	return err
}

// publishUsage recomputes the needed segments. The next batch releases the others.
func (w *writer) publishUsage() {
	w.catalog.dropObsoleteSegments()
	w.allocator.liveBytes.Store(w.catalog.getLiveBytes())
	w.device.scheduler.SetLogLag(float64(w.catalog.getLiveBytes()) / float64(w.allocator.getNormalBytes()))
	indexes := w.catalog.findReclaimIndexes(w.allocator.maxBytes/2, w.intactSequence.Load())
	w.reclaimIndexes.Store(&indexes)
	segments := slices.Clone(w.catalog.segments)
	w.writtenSegments.Store(&segments)
}
