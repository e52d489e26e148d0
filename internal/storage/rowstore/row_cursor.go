package rowstore

import (
	"bytes"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/chunk"
	"github.com/edgechase/edgechase/internal/storage/diskio"
	"github.com/edgechase/edgechase/internal/storage/valuefile"
)

const (
	// A window of 1/readAheadDivisor of a shard's values has about 32 KiB of each checkpoint, which one operation reads.
	readAheadDivisor = 64
	// The windows of all scans share half the size of the caches, and at least minReadAheadPoolBytes.
	minReadAheadPoolBytes = 32 << 20
	// minReadAheadBytes covers the delay between two pages of a small shard.
	minReadAheadBytes = 4 << 20
	// readAheadRatio bounds a window by the size of the values that its scan has used, because the scan may end at any row.
	// It is high, because a window of any size takes about one read for each checkpoint.
	readAheadRatio = 8
)

// rowIterator is the part of pebble.Iterator that a rowCursor uses.
type rowIterator interface {
	SeekGE(key []byte) bool
	Valid() bool
	Next() bool
	Key() []byte
	ValueAndErr() ([]byte, error)
	Error() error
	Close() error
}

// windowRow is a row that the iterator of a rowCursor has passed.
type windowRow struct {
	entry address
	// batchIndex is -1 if the batch does not read the value.
	batchIndex int
}

// rowCursor iterates over stored pairs. Once its caller needs a value from a file, it moves the iterator
// ahead by a window of rows, and reads their values in one batch. Damage is reported only at the affected row.
type rowCursor struct {
	store    *Store
	shard    model.ShardID
	iterator rowIterator
	inline   valuefile.Reader
	// limit is what the caller expects to use. It bounds a window unless readAheadBytes allows more.
	limit storage.PageLimit
	// readAheadBytes is the size of the next window, if memory is available.
	readAheadBytes int
	// needsValue, if not nil, selects the rows for which the caller may call readValue.
	needsValue func(valuefile.Pointer) bool
	// usedBytes is the size of the values that readValue has returned.
	usedBytes int

	pairs  arena
	window []windowRow
	// index is that of the current row. If window is empty, the iterator is at that row, and otherwise right after window.
	index         int
	batch         *valuefile.Batch
	reservedBytes int
}

func (s *Store) newRowCursor(shard model.ShardID, iterator rowIterator, isUnconverted bool) *rowCursor {
	return &rowCursor{store: s, shard: shard, iterator: iterator, inline: valuefile.Reader{RejectsEscapes: isUnconverted}}
}

// continueScan lets the next window grow with the scan's progress, up to the size that files make useful.
func (c *rowCursor) continueScan(files []valuefile.Info) {
	c.readAheadBytes = min(readAheadRatio*c.usedBytes, max(int(sumValueBytes(files)/readAheadDivisor), minReadAheadBytes))
}

func (c *rowCursor) isValid() bool { return len(c.window) > 0 || c.iterator.Valid() }

// getError returns the reason why isValid is false, or nil at the end.
func (c *rowCursor) getError() error {
	if c.isValid() {
		return nil
	}
	return c.iterator.Error()
}

func (c *rowCursor) getKey() []byte {
	if len(c.window) == 0 {
		return c.iterator.Key()
	}
	key, _ := c.pairs.getEntry(c.window[c.index].entry)
	return key
}

// getStored returns the current value in the form of the database.
func (c *rowCursor) getStored() ([]byte, error) {
	if len(c.window) == 0 {
		return c.iterator.ValueAndErr()
	}
	_, value := c.pairs.getEntry(c.window[c.index].entry)
	return value.Data, nil
}

// advance invalidates the results of the other methods.
func (c *rowCursor) advance() {
	if len(c.window) == 0 {
		c.iterator.Next()
	} else if c.index++; c.index == len(c.window) {
		c.dropWindow()
	}
}

// rewindTo moves to the first row at or after key, which must not follow the current row.
// If that discards a window, the next is no larger, so a page that is read repeatedly gets no read-ahead.
func (c *rowCursor) rewindTo(key []byte) {
	index, isFound := slices.BinarySearchFunc(c.window, key, func(row windowRow, key []byte) int {
		rowKey, _ := c.pairs.getEntry(row.entry)
		return bytes.Compare(rowKey, key)
	})
	if isFound || index > 0 {
		c.index = index
		return
	}
	previousKey := bytes.Clone(c.getKey())
	c.dropWindow()
	if c.iterator.SeekGE(key) && !bytes.Equal(c.iterator.Key(), previousKey) {
		c.usedBytes /= readAheadRatio
	}
}

// readValue returns the value of the current row or record.
func (c *rowCursor) readValue() ([]byte, error) {
	stored, err := c.getStored()
	if err != nil || c.getKey()[shardPrefixBytes] != chunk.RowSpace {
		return stored, err
	}
	pointer, isPointer := valuefile.ParsePointer(stored)
	if !isPointer {
		return c.inline.ResolveValue(c.getKey()[keyPrefixBytes:], stored)
	}
	if len(c.window) == 0 {
		c.fillWindow()
	}
	c.usedBytes += pointer.ValueBytes
	return c.batch.WaitForValue(c.window[c.index].batchIndex)
}

// fillWindow starts at the current row, which has a pointer.
func (c *rowCursor) fillWindow() {
	c.batch = valuefile.NewBatch(c.store.readPool, c.store.values.makeOpener(c.shard, diskio.BulkReads))
	c.reservedBytes = c.store.reserveReadAhead(c.readAheadBytes)
	for valueBytes := 0; c.iterator.Valid(); c.iterator.Next() {
		stored, err := c.iterator.ValueAndErr()
		key := c.iterator.Key()
		pointer, isPointer := valuefile.ParsePointer(stored)
		isRead := isPointer && key[shardPrefixBytes] == chunk.RowSpace && (c.needsValue == nil || c.needsValue(pointer))
		if !isRead {
			pointer.ValueBytes = 0
		}
		totalBytes := c.pairs.usedBytes + valueBytes
		isExpected := len(c.window) < c.limit.RowCount && totalBytes < c.limit.ByteCount &&
			(c.limit.MaxPageBytes == 0 || valueBytes+pointer.ValueBytes <= c.limit.MaxPageBytes)
		if len(c.window) > 0 && (err != nil || !isExpected && totalBytes+len(c.window)*valuefile.BatchBytesPerValue >= c.reservedBytes) {
			break
		}
		row := windowRow{entry: c.pairs.appendEntry(key, model.Value{Data: stored, Exists: true}), batchIndex: -1}
		if isRead {
			key, _ = c.pairs.getEntry(row.entry)
			row.batchIndex = c.batch.AddValue(key[keyPrefixBytes:], pointer)
		}
		c.window, valueBytes = append(c.window, row), valueBytes+pointer.ValueBytes
	}
	c.batch.Start()
}

func (c *rowCursor) dropWindow() {
	if c.batch != nil {
		c.batch.Close()
		c.store.readAheadBytes.Add(-int64(c.reservedBytes))
		c.pairs, c.window, c.index, c.batch = arena{}, nil, 0, nil
	}
}

// close returns the iterator's error, which may lie beyond the rows that the caller has used.
func (c *rowCursor) close() error {
	c.dropWindow()
	return c.iterator.Close()
}

// reserveReadAhead grants up to half of what is free, so that later scans get a part too.
func (s *Store) reserveReadAhead(byteCount int) int {
	freeBytes := max(s.options.CacheBytes/2, minReadAheadPoolBytes) - s.readAheadBytes.Load()
	byteCount = min(byteCount, int(max(freeBytes/2, 0)))
	s.readAheadBytes.Add(int64(byteCount))
	return byteCount
}
