package rowstore

import (
	"bytes"
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/edgechase/edgechase/internal/base/bufferpool"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/valuefile"
)

// ReadDescending finds the least key of the page from the sizes of the rows, and then reads forward, which batches the values in files.
func (v *rowView) ReadDescending(keys storage.KeyRange, limit storage.PageLimit, done func(storage.RowPage, error)) {
	v.runRead(func() (storage.RowPage, error) {
		start, hasMore, err := v.findDescendingStart(keys, limit)
		if err != nil || start == nil {
			return storage.RowPage{}, err
		}
		page, err := v.readPage([]storage.KeyRange{{Start: start, End: keys.End}}, storage.PageLimit{RowCount: limit.RowCount, ByteCount: math.MaxInt})
		defer bufferpool.Release(page.Rows)
		return storage.RowPage{Rows: page.Rows.ReverseRows(), RowCount: page.RowCount, HasMore: hasMore}, err
	}, done)
}

// findDescendingStart returns a nil start if keys has no row.
func (v *rowView) findDescendingStart(keys storage.KeyRange, limit storage.PageLimit) (start []byte, hasMore bool, err error) {
	if bytes.Compare(keys.Start, keys.End) >= 0 {
		return nil, false, nil
	}
	bounds := v.makeBounds(keys)
	v.mutex.Lock()
	wasRead := v.wasRead
	dirty := dirtyCursor{runs: v.sortLayers([]storage.KeyRange{keys})}
	v.wasRead = wasRead // The forward read belongs to the same page.
	stored, err := v.iterator.Clone(pebble.CloneOptions{IterOptions: &pebble.IterOptions{LowerBound: bounds.Start, UpperBound: bounds.End}})
	v.mutex.Unlock()
	if err != nil {
		return nil, false, err
	}
	dirty.selectRange(keys)
	dirty.retreat()
	var rowCount, byteCount int
	for stored.Last(); err == nil && !hasMore && stored.Error() == nil && (stored.Valid() || dirty.key != nil); {
		key, valueBytes, exists, order := dirty.key, len(dirty.value.Data), dirty.value.Exists, -1
		if stored.Valid() {
			order = bytes.Compare(stored.Key()[keyPrefixBytes:], dirty.key)
		}
		if order > 0 {
			key, exists = stored.Key()[keyPrefixBytes:], true
			valueBytes, err = v.measureStoredValue(stored)
		}
		if hasMore = exists && (rowCount >= limit.RowCount || byteCount >= limit.ByteCount); exists && !hasMore {
			start, rowCount, byteCount = append(start[:0], key...), rowCount+1, byteCount+model.ComputeRowBytes(len(key), valueBytes)
		}
		if order >= 0 && !hasMore {
			stored.Prev()
		}
		if order <= 0 {
			dirty.retreat()
		}
	}
	return start, hasMore, errors.Join(err, stored.Close())
}

// measureStoredValue reads no value file.
func (v *rowView) measureStoredValue(iterator *pebble.Iterator) (int, error) {
	stored, err := iterator.ValueAndErr()
	if pointer, isPointer := valuefile.ParsePointer(stored); isPointer || err != nil {
		return pointer.ValueBytes, err
	}
	inline := valuefile.Reader{RejectsEscapes: v.isUnconverted}
	value, err := inline.ResolveValue(iterator.Key()[keyPrefixBytes:], stored)
	return len(value), err
}

// retreat is advance in descending order.
func (c *dirtyCursor) retreat() {
	previousKey := c.key
	c.key = nil
	for index := range c.remaining {
		for items := &c.remaining[index]; len(*items) > 0; *items = (*items)[:len(*items)-1] {
			key, value := c.runs[index].entries.getEntry((*items)[len(*items)-1].entry)
			if bytes.Equal(key, previousKey) {
				continue
			}
			if bytes.Compare(key, c.key) >= 0 {
				c.key, c.value = key, value
			}
			break
		}
	}
}
