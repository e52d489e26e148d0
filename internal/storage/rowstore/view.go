package rowstore

import (
	"bytes"
	"errors"
	"math"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/chunk"
	"github.com/edgechase/edgechase/internal/storage/valuefile"
)

// maxParallelScans keeps a burst of scans or exports from occupying the cores of the event loops.
const maxParallelScans = 2

// view is a key range of a replica at one instant. The loop pins the database's state
// with an iterator, which takes no I/O. The dirty layers are added to it off the loop.
type view struct {
	replica       *replica
	source        readSource
	bounds        pebble.IterOptions
	valueFiles    []valuefile.Info // pinned
	isUnconverted bool

	mutex    sync.Mutex
	layers   []layer // not yet in overlay
	overlay  *pebble.Batch
	iterator *pebble.Iterator // nil once closed
	cursor   *rowCursor       // nil before the first read
	// blocks is the value file that an exporter has open, or nil.
	blocks *valuefile.BlockReader
}

func (r *replica) openView(start, end []byte) *view {
	opened := &view{
		replica:       r,
		source:        r.store.damage.getSource(r.shard),
		isUnconverted: r.store.values.isUnconverted(r.shard),
		bounds:        pebble.IterOptions{LowerBound: start, UpperBound: end},
		overlay:       r.store.database.NewIndexedBatch(),
	}
	for _, dirty := range r.layers {
		copied := layer{records: dirty.records.sharePages(), deletions: dirty.deletions}
		if start[shardPrefixBytes] == chunk.RowSpace {
			copied.rows.arena = dirty.rows.sharePages()
		}
		opened.layers = append(opened.layers, copied)
	}
	opened.valueFiles = r.store.values.pinFiles(r.shard, func() {
		opened.iterator, _ = opened.overlay.NewIter(&opened.bounds) // It fails only for a batch without an index.
	})
	r.store.resources.Store(opened, nil)
	return opened
}

// readPairs passes visit a cursor at each of the next pairs until it returns false, and reports whether any remain.
// A descending view must have only records.
func (v *view) readPairs(descending bool, visit func(*rowCursor) (needsMore bool, _ error)) (hasMore bool, err error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.iterator == nil {
		return true, nil // A closed export must not appear complete.
	}
	if v.cursor == nil {
		if err := v.openCursor(descending); err != nil {
			return false, err
		}
	}
	cursor := v.cursor
	for needsMore := true; needsMore && cursor.isValid(); cursor.advance() {
		if needsMore, err = visit(cursor); err != nil {
			return false, err
		}
	}
	return cursor.isValid(), cursor.getError()
}

func (v *view) openCursor(descending bool) error {
	writer := layerWriter{shard: v.replica.shard, bounds: &v.bounds}
	for index := range v.layers {
		if err := writer.writeLayer(&v.layers[index], escapingSink{v.overlay}, v.overlay); err != nil {
			return err
		}
	}
	v.layers = nil
	v.iterator.SetOptions(&v.bounds) // Refreshes the overlay, but not the database's state.
	v.cursor = v.replica.store.newRowCursor(v.replica.shard, v.iterator, v.isUnconverted)
	v.cursor.limit = storage.PageLimit{RowCount: math.MaxInt, ByteCount: chunk.TargetBytes}
	if descending {
		v.cursor.iterator = descendingIterator{v.iterator}
		v.iterator.Last()
	} else {
		v.iterator.First()
	}
	return nil
}

type descendingIterator struct{ *pebble.Iterator }

func (i descendingIterator) Next() bool { return i.Prev() }

func (v *view) release() error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.iterator == nil {
		return nil
	}
	v.replica.store.resources.Delete(v)
	if v.cursor != nil {
		v.cursor.dropWindow()
	}
	_ = v.iterator.Close() // readPairs has returned its error if that concerned a pair that the caller needed.
	v.iterator = nil
	return errors.Join(v.closeBlocks(), v.overlay.Close(), v.replica.store.values.unpinFiles(v.valueFiles))
}

func (v *view) closeBlocks() error {
	blocks := v.blocks
	if v.blocks = nil; blocks == nil {
		return nil
	}
	return blocks.Close()
}

// escapingSink gives dirty rows their stored form.
type escapingSink struct{ sink }

func (s escapingSink) Set(key, value []byte, options *pebble.WriteOptions) error {
	return s.sink.Set(key, valuefile.EscapeValue(value), options)
}

// runScan runs scan off the loop, and passes done any damage that it meets.
func (r *replica) runScan(source readSource, scan func() error, done func(error)) {
	var readError error
	r.handle.runOffLoop(func() (fatalError error) {
		r.store.scanSlots <- struct{}{}
		defer func() { <-r.store.scanSlots }()
		readError, fatalError = source.classifyError(scan())
		return fatalError
	}, func() { done(readError) })
}

func (r *replica) ScanRecords(start, end []byte, limit int, descending bool, done func([]storage.Record, error)) {
	if limit <= 0 || bytes.Compare(start, end) > 0 {
		end = start
	}
	scanned := r.openView(makeKey(r.shard, chunk.RecordSpace, start), makeKey(r.shard, chunk.RecordSpace, end))
	var records []storage.Record
	r.runScan(scanned.source, func() error {
		_, err := scanned.readPairs(descending, func(cursor *rowCursor) (bool, error) {
			value, err := cursor.readValue()
			records = append(records, storage.Record{Key: bytes.Clone(cursor.getKey()[keyPrefixBytes:]), Value: bytes.Clone(value)})
			return len(records) < limit, err
		})
		return errors.Join(err, scanned.release())
	}, func(err error) {
		if err != nil {
			records = nil
		}
		done(records, err)
	})
}
