package wal

import (
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/model"
)

// writer appends batches to the active segment. One goroutine calls its methods.
type writer struct {
	device    *device
	allocator *allocator
	catalog   *catalog
	active    *segment
	// targetBytes is the size of the needed segments above which shards are asked to truncate.
	targetBytes    int64
	reclaimIndexes atomic.Pointer[map[model.ShardID]uint64]
}

// writeBatch makes records durable with one write.
func (w *writer) writeBatch(records []byte) error {
	if w.active.length > segmentHeaderBytes && w.active.length+int64(batchHeaderBytes+len(records)) > w.active.size {
		select {
		case next := <-w.allocator.prepared:
			// Every segment starts with all states, so only live entries keep older segments.
			prologue := appendRecord(nil, kindLink, 0, &raftpb.Entry{Index: uint64(w.active.length)})
			records = append(w.catalog.appendStates(prologue), records...)
			if err := w.active.file.Close(); err != nil {
				return err
			}
			w.active = next
			w.catalog.addSegment(next.segmentHeader)
		default: // Extending the active segment is faster than waiting for the allocator.
		}
	}
	next := batch{oldestSequence: w.catalog.segments[0].sequence, records: records}
	if err := w.device.MeasureSync(len(records), func() error { return w.active.appendBatch(w.device, next) }); err != nil {
		return err
	}
	w.catalog.segments[len(w.catalog.segments)-1].size = max(w.active.size, w.active.length)
	if w.allocator.oldestSequence.Swap(next.oldestSequence) != next.oldestSequence {
		w.allocator.wake.Notify()
	}
	return nil
}

// updateCatalog accounts for the records of the last writeBatch.
func (w *writer) updateCatalog(records []byte) (err error) {
	var next record
	for len(records) > 0 {
		if records, err = next.parse(records); err != nil {
			return err
		}
		w.catalog.applyRecord(&next)
	}
	if w.catalog.isStale {
		w.publishUsage()
	}
	return nil
}

// publishUsage recomputes the needed segments. The next batch releases the others.
func (w *writer) publishUsage() {
	w.catalog.dropObsoleteSegments()
	w.allocator.liveBytes.Store(w.catalog.getLiveBytes())
	indexes := w.catalog.findReclaimIndexes(w.targetBytes)
	w.reclaimIndexes.Store(&indexes)
}
