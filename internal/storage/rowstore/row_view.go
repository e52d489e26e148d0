package rowstore

import (
	"bytes"
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/chunk"
	"github.com/edgechase/edgechase/internal/storage/valuefile"
)

// rowView implements storage.RowView. Like a view, it pins the database's state with an iterator and shares
// the pages of the dirty layers. Each scan has its own clone of the iterator.
type rowView struct {
	replica *replica
	source  readSource
	// referenceCount counts the owner and the reads in progress. Only the loop uses it.
	referenceCount int
	valueFiles     []valuefile.Info // pinned
	isUnconverted  bool

	mutex    sync.Mutex
	iterator *pebble.Iterator
	// layers are ordered from the oldest. The last has the view's own writes.
	layers []viewLayer
	// sortedRuns covers all of layers. It is nil until the second read.
	sortedRuns []sortedRun
	wasRead    bool
	// pausedScans may continue with their next page. They are ordered from the oldest.
	pausedScans []*viewScan
}

// maxPausedScans is the number of concurrent scans of one view that read ahead.
const maxPausedScans = 4

// viewScan is a cursor that the pages of one scan share.
type viewScan struct {
	*rowCursor
	iterator *pebble.Iterator
	// bounds has database keys.
	bounds storage.KeyRange
}

type viewLayer struct {
	entries arena
	sorted  *sortCache
}

// sortedRun has the newest entry of each key in a part of entries.
type sortedRun struct {
	entries *arena
	items   []sortItem
}

func (r *replica) OpenRowView() storage.RowView {
	opened := &rowView{replica: r, source: r.store.damage.getSource(r.shard), referenceCount: 1, isUnconverted: r.store.values.isUnconverted(r.shard)}
	for _, dirty := range r.layers {
		opened.layers = append(opened.layers, viewLayer{dirty.rows.sharePages(), dirty.sortedRows})
	}
	opened.layers = append(opened.layers, viewLayer{sorted: new(sortCache)})
	opened.valueFiles = r.store.values.pinFiles(r.shard, func() {
		opened.iterator, _ = r.store.database.NewIter(&pebble.IterOptions{ // It does no I/O, and has no failure.
			LowerBound: makeKey(r.shard, chunk.RowSpace, nil), UpperBound: makeKey(r.shard, chunk.RecordSpace, nil),
		})
	})
	r.store.resources.Store(opened, nil)
	return opened
}

func (v *rowView) Write(key []byte, value model.Value) {
	v.layers[len(v.layers)-1].entries.appendEntry(key, value)
}

func (v *rowView) ReadRanges(ranges []storage.KeyRange, limit storage.PageLimit, done func(storage.RowPage, error)) {
	v.runRead(func() (storage.RowPage, error) { return v.readPage(ranges, limit) }, done)
}

// runRead calls read outside the event loop.
func (v *rowView) runRead(read func() (storage.RowPage, error), done func(storage.RowPage, error)) {
	var page storage.RowPage
	v.referenceCount++
	v.replica.runScan(v.source, func() (err error) {
		page, err = read()
		return err
	}, func(err error) {
		v.Close()
		if err != nil {
			page = storage.RowPage{}
		}
		done(page, err)
	})
}

func (v *rowView) readPage(ranges []storage.KeyRange, limit storage.PageLimit) (page storage.RowPage, err error) {
	v.mutex.Lock()
	dirty := dirtyCursor{runs: v.sortLayers(ranges)}
	scan, err := v.takeScan(ranges)
	v.mutex.Unlock()
	if err != nil {
		return page, err
	}
	for _, keys := range ranges {
		if page.HasMore || err != nil || bytes.Compare(keys.Start, keys.End) >= 0 {
			continue
		}
		bounds := v.makeBounds(keys)
		if scan.limit = limit; scan.bounds.Start == nil || len(ranges) > 1 {
			scan.dropWindow()
			scan.bounds = bounds
			scan.iterator.SetBounds(bounds.Start, bounds.End)
			scan.iterator.First()
		} else {
			scan.rewindTo(bounds.Start)
			scan.continueScan(v.valueFiles)
		}
		dirty.seekRange(keys)
		err = mergeRows(scan.rowCursor, bounds.End, &dirty, &page, limit)
	}
	if err == nil && len(ranges) == 1 && scan.isValid() {
		scan = v.pauseScan(scan)
	}
	if scan != nil {
		_ = scan.close() // mergeRows has returned its error if that concerned the page.
	}
	return page, err
}

func (v *rowView) makeBounds(keys storage.KeyRange) storage.KeyRange {
	return storage.KeyRange{Start: makeKey(v.replica.shard, chunk.RowSpace, keys.Start), End: makeKey(v.replica.shard, chunk.RowSpace, keys.End)}
}

// takeScan returns the paused scan that ranges continue, or a new one. A caller that
// merges several shards may return to an earlier key, and narrow the end of the range.
func (v *rowView) takeScan(ranges []storage.KeyRange) (*viewScan, error) {
	if len(ranges) == 1 {
		bounds := v.makeBounds(ranges[0])
		for index, paused := range v.pausedScans {
			if bytes.Compare(paused.bounds.Start, bounds.Start) < 0 && bytes.Compare(bounds.Start, paused.getKey()) <= 0 &&
				bytes.Compare(bounds.End, paused.bounds.End) <= 0 {
				v.pausedScans = slices.Delete(v.pausedScans, index, index+1)
				return paused, nil
			}
		}
	}
	iterator, err := v.iterator.Clone(pebble.CloneOptions{})
	return &viewScan{rowCursor: v.replica.store.newRowCursor(v.replica.shard, iterator, v.isUnconverted), iterator: iterator}, err
}

// pauseScan returns the scan that it has displaced, or nil.
func (v *rowView) pauseScan(scan *viewScan) (displaced *viewScan) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.pausedScans = append(v.pausedScans, scan); len(v.pausedScans) > maxPausedScans {
		displaced = v.pausedScans[0]
		v.pausedScans = slices.Delete(v.pausedScans, 0, 1)
	}
	return displaced
}

// sortLayers sorts only the range of a first read, because most views serve one short scan.
func (v *rowView) sortLayers(ranges []storage.KeyRange) (runs []sortedRun) {
	if v.sortedRuns != nil {
		return v.sortedRuns
	}
	isComplete := v.wasRead || len(ranges) != 1
	for index := range v.layers {
		entries := &v.layers[index].entries
		prefix := v.layers[index].sorted.getPrefix(entries)
		items := entries.sortMatching(prefix.limit, func(key []byte) bool { return isComplete || ranges[0].Contains(key) })
		runs = append(runs, sortedRun{entries, prefix.items}, sortedRun{entries, items})
	}
	if v.wasRead = true; isComplete {
		v.sortedRuns = runs
	}
	return runs
}

// mergeRows adds the rows of stored before end, as changed by dirty, to page. It waits for no value that does not fit.
func mergeRows(stored *rowCursor, end []byte, dirty *dirtyCursor, page *storage.RowPage, limit storage.PageLimit) (err error) {
	for {
		hasStored := stored.isValid() && bytes.Compare(stored.getKey(), end) < 0
		if err := stored.getError(); err != nil || !hasStored && dirty.key == nil {
			return err
		}
		key, value, order := dirty.key, dirty.value, 1
		if hasStored {
			if order = -1; dirty.key != nil {
				order = bytes.Compare(stored.getKey()[keyPrefixBytes:], dirty.key)
			}
		}
		if order < 0 {
			if value.Data, err = stored.getStored(); err != nil {
				return err
			}
			pointer, isPointer := valuefile.ParsePointer(value.Data)
			if isPointer && !page.CheckLimit(stored.getKey()[keyPrefixBytes:], pointer.ValueBytes, limit) {
				return nil
			}
			value.Data, err = stored.readValue()
			key, value.Exists = stored.getKey()[keyPrefixBytes:], true
		}
		if err != nil || value.Exists && !page.AddRow(key, value.Data, limit) {
			return err
		}
		if order <= 0 {
			stored.advance()
		}
		if order >= 0 {
			dirty.advance()
		}
	}
}

func (v *rowView) Close() {
	if v.referenceCount--; v.referenceCount == 0 {
		v.replica.store.startGoroutine(v.release)
	}
}

func (v *rowView) release() error {
	v.replica.store.resources.Delete(v)
	for _, paused := range v.pausedScans {
		_ = paused.close() // Its error concerns rows that no page has needed.
	}
	return errors.Join(v.iterator.Close(), v.replica.store.values.unpinFiles(v.valueFiles))
}

// dirtyCursor visits the newest entry of each key of several runs, in key order.
type dirtyCursor struct {
	// runs are ordered from the oldest.
	runs      []sortedRun
	remaining [][]sortItem
	// key is nil after the last entry.
	key   []byte
	value model.Value
}

func (c *dirtyCursor) seekRange(keys storage.KeyRange) {
	c.selectRange(keys)
	c.advance()
}

func (c *dirtyCursor) selectRange(keys storage.KeyRange) {
	c.remaining = c.remaining[:0]
	for _, run := range c.runs {
		entries, items := run.entries, run.items
		c.remaining = append(c.remaining, items[entries.findItem(items, keys.Start):entries.findItem(items, keys.End)])
	}
	c.key = nil
}

func (c *dirtyCursor) advance() {
	previousKey := c.key
	c.key = nil
	for index := range c.remaining {
		for items := &c.remaining[index]; len(*items) > 0; *items = (*items)[1:] {
			key, value := c.runs[index].entries.getEntry((*items)[0].entry)
			if bytes.Equal(key, previousKey) {
				continue
			}
			if c.key == nil || bytes.Compare(key, c.key) <= 0 {
				c.key, c.value = key, value
			}
			break
		}
	}
}
