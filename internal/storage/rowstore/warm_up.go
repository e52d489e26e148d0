package rowstore

import (
	"cmp"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/chunk"
	"github.com/edgechase/edgechase/internal/storage/diskio"
	"github.com/edgechase/edgechase/internal/storage/valuefile"
)

const (
	// A miss that takes minSlowMissTime has reached the disk. A faster one costs no more than warming its row up.
	minSlowMissTime = 200 * time.Microsecond
	// warmUpStepRowCount rows of 1 KB block the event loop for about 0.2 ms. A step also ends at warmUpStepBytes.
	warmUpStepRowCount, warmUpStepBytes = 512, 512 << 10
	// A warm-up ends once under 1/minOverwrittenDivisor of its values have been overwritten. Recent rows are then rarely used again.
	minOverwrittenDivisor = 16
)

// warmUp fills a new leader's cache with the most recently written rows of a shard that is too large to load.
// Those are the ends of its value files, so one read finds hundreds of the rows that the previous leader had cached.
type warmUp struct {
	*view
	cache *rowCache
	// These belong to view.mutex. The next block is at offset of files[0], and view.blocks is nil or reads that file.
	files                        []valuefile.Info
	offset                       int64
	valueCount, overwrittenCount int
}

// findRecentValues returns the position in files from which their values have about byteCount bytes. It need not be the start of a block.
func findRecentValues(files []valuefile.Info, byteCount int64) (start valuefile.BlockAddress) {
	for _, file := range slices.Backward(slices.SortedFunc(slices.Values(files), compareFileNumbers)) {
		if byteCount -= file.ValueBytes; byteCount < 0 {
			return valuefile.BlockAddress{FileNumber: file.Number, Offset: int64(float64(file.Length) * float64(-byteCount) / float64(file.ValueBytes))}
		}
	}
	return start
}

func isBefore(left, right valuefile.BlockAddress) bool {
	return cmp.Or(cmp.Compare(left.FileNumber, right.FileNumber), cmp.Compare(left.Offset, right.Offset)) < 0
}

// startWarmUp caches the live values from the block at start on.
func (r *replica) startWarmUp(start valuefile.BlockAddress) {
	// Only the view's pins are used. Its range has no rows, so that it shares no dirty page.
	records := makeKey(r.shard, chunk.RecordSpace, nil)
	w := &warmUp{view: r.openView(records, records), cache: r.cache}
	w.files = slices.DeleteFunc(slices.Clone(w.valueFiles), func(file valuefile.Info) bool { return file.Number < start.FileNumber })
	if slices.SortFunc(w.files, compareFileNumbers); len(w.files) > 0 && w.files[0].Number == start.FileNumber {
		w.offset = start.Offset
	}
	w.runStep()
}

// runStep caches its rows unless a write may have overtaken them, as completeRead does.
func (w *warmUp) runStep() {
	r, generation := w.replica, w.replica.generation
	var rows model.RowList
	var hasMore bool
	r.runScan(w.source, func() (err error) {
		rows, hasMore, err = w.readLiveRows()
		return err
	}, func(err error) {
		if err == nil && r.cache == w.cache && r.generation == generation {
			for key, value := range rows.ListRows {
				if _, isKnown := r.findInMemory(key); !isKnown {
					r.cacheRow(hashKey(key), key, model.Value{Data: value, Exists: true})
				}
			}
		}
		if err == nil && r.cache == w.cache && hasMore {
			w.runStep()
		} else {
			r.handle.runOffLoop(w.release, func() {})
		}
	})
}

// readLiveRows checks each value against the current tables, not against the view's.
func (w *warmUp) readLiveRows() (rows model.RowList, hasMore bool, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	store, maxValueCount := w.replica.store, w.valueCount+warmUpStepRowCount
	for w.iterator != nil && len(w.files) > 0 && err == nil {
		if w.valueCount >= maxValueCount || len(rows) >= warmUpStepBytes {
			return rows, w.overwrittenCount*minOverwrittenDivisor >= w.valueCount, nil
		}
		switch {
		case w.offset >= w.files[0].Length:
			w.files, w.offset, err = w.files[1:], 0, w.closeBlocks()
		case w.blocks == nil:
			w.blocks, err = store.values.openBlockReader(w.files[0], diskio.BulkReads)
		default:
			rows, err = w.appendLiveRows(rows)
		}
	}
	return rows, false, err
}

// appendLiveRows reads the next block.
func (w *warmUp) appendLiveRows(rows model.RowList) (model.RowList, error) {
	pairs, err := w.blocks.ReadPairs(w.offset)
	if err != nil {
		return rows, err
	}
	address := valuefile.BlockAddress{FileNumber: w.files[0].Number, Offset: w.offset}
	w.offset += w.blocks.GetBlockBytes()
	for key, value := range pairs {
		stored, err := readValue(w.replica.store.database, makeKey(w.replica.shard, chunk.RowSpace, key))
		if err != nil {
			return rows, err
		}
		w.valueCount++
		if pointer, isPointer := valuefile.ParsePointer(stored.Data); isPointer && pointer.BlockAddress == address {
			rows = rows.AppendRow(key, value)
		} else {
			w.overwrittenCount++
		}
	}
	return rows, nil
}
