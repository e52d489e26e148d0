package rowstore

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/chunk"
	"github.com/edgechase/edgechase/internal/storage/valuefile"
)

const (
	// A checkpoint visits stored rows in proportion to its own rows and bytes, and at least minSweptRows.
	// So a sweep ends before a quarter of the rows are overwritten, and takes a small part of the checkpoints' time.
	minSweptRows         = 4096
	sweptRowsPerRow      = 4
	writtenBytesPerSwept = 384
	// It also passes rows without a pointer, of inlineSweepRatio times its own bytes, or
	// more, so that it passes all of them before half of the large values are overwritten.
	inlineSweepRatio = 2
	// It relocates at most this multiple of its own bytes, or minValueFileBytes, because other checkpoints wait for it.
	maxRelocationRatio = 2

	// In a large shard, one step does the work of up to maxStepRatio checkpoints: a row for each fileBytesPerStepRow of the files.
	// That is a hundredth of a shard of 1 KB rows, so one read finds several of the victims' values, instead of one.
	maxStepRatio, fileBytesPerStepRow = 16, 128 << 10
	// Such a step may relocate this much for each of its rows.
	relocatedBytesPerStepRow = 128
	// maxRelocationWindowBytes bounds the memory of a step.
	maxRelocationWindowBytes = 32 << 20

	// toleratedExcessBytes is about one checkpoint. The values of a smaller shard are soon overwritten, so moving them only costs CPU time.
	toleratedExcessBytes = 1 << 20

	// If the tables are over maxInlineRatio times the large values, lookups cost less than a scan.
	maxInlineRatio = 4
	// A checkpoint then looks up lookupRatio times its own large values. That also passes all before half are overwritten.
	lookupRatio = 2 * maxSpaceRatio
)

// shardValues is the state of a shard's value files that only its commits use, one at a time.
type shardValues struct {
	// Relocated values have their own files. They have outlived their neighbors, and would otherwise soon be moved again.
	appender, relocator valueAppender
	sweep               sweep
}

func (v *shardValues) closeHeads() error {
	return errors.Join(v.appender.closeHead(), v.relocator.closeHead())
}

// valueCollector is the sink for the rows of one checkpoint. It separates their large values, and runs a step of the sweep.
// Relocated rows are part of the checkpoint, so they cannot overwrite newer ones.
type valueCollector struct {
	*stagedFile
	appender, relocator *valueAppender
	// pointers becomes commit.pointers.
	pointers arena
	// sweep takes effect only if the checkpoint does.
	sweep  sweep
	reader *valuefile.Reader
	// stored is nil unless the sweep is in progress.
	stored                              *rowCursor
	remainingRows, remainingInlineBytes int
	relocatedBytes, maxRelocatedBytes   int
	// hasLastLookups means that stored has the last rows of a sweep that uses lookups.
	hasLastLookups        bool
	readError, fatalError error
}

func (v *shardValues) newCollector(rows *stagedFile, written *layer, canRead bool) *valueCollector {
	store, shard := v.appender.store, v.appender.shard
	c := &valueCollector{stagedFile: rows, appender: &v.appender, relocator: &v.relocator, reader: store.values.newReader(shard)}
	if !canRead {
		return c
	}
	c.sweep = v.sweep
	if c.sweep.pausedRows = max(c.sweep.pausedRows-store.computeDueRows(written), 0); c.sweep.pausedRows > 0 {
		return c
	}
	if c.sweep.usages = maps.Clone(v.sweep.usages); len(c.sweep.usages) == 0 {
		c.startSweep()
	}
	switch {
	case len(c.sweep.usages) == 0:
		return c
	case c.sweep.usesLookups:
		var live *listIterator
		live, c.hasLastLookups, c.fatalError = c.lookUpValues(store.minSweptRows*valuefile.MinValueBytes + lookupRatio*written.largeValueBytes)
		c.stored, c.remainingRows, c.maxRelocatedBytes = store.newRowCursor(shard, live, false), math.MaxInt, math.MaxInt
	default:
		if c.planScan(written); c.stored == nil {
			return c
		}
	}
	c.stored.needsValue = func(pointer valuefile.Pointer) bool { return c.sweep.victims[pointer.FileNumber] }
	return c
}

// computeDueRows returns the number of stored rows that the checkpoint of written must visit.
func (s *Store) computeDueRows(written *layer) int {
	return max(s.minSweptRows, sweptRowsPerRow*written.rows.entryCount+written.rows.usedBytes/writtenBytesPerSwept)
}

// planScan opens c.stored and sets its limits, unless an earlier step has done this checkpoint's work.
func (c *valueCollector) planScan(written *layer) {
	store, shard := c.appender.store, c.appender.shard
	dueRows := store.computeDueRows(written)
	if c.sweep.prepaidRows > 0 {
		c.sweep.prepaidRows -= dueRows
		return
	}
	stepRatio := min(max(int(sumValueBytes(store.values.listFiles(shard))/store.fileBytesPerStepRow)/max(dueRows, 1), 1), maxStepRatio)
	c.remainingRows, c.sweep.prepaidRows = stepRatio*dueRows, (stepRatio-1)*dueRows
	c.remainingInlineBytes = stepRatio * inlineSweepRatio * max(written.rows.usedBytes, int(c.sweep.inlineRatio*float64(written.largeValueBytes)))
	c.maxRelocatedBytes = max(maxRelocationRatio*written.rows.usedBytes, minValueFileBytes) + c.sweep.prepaidRows*relocatedBytesPerStepRow
	iterator, _ := store.database.NewIter(&pebble.IterOptions{ // It has no failure.
		LowerBound: makeKey(shard, chunk.RowSpace, nil), UpperBound: makeKey(shard, chunk.RecordSpace, nil),
	})
	c.stored = store.newRowCursor(shard, iterator, false)
	iterator.SeekGE(c.sweep.nextKey)
}

// startSweep leaves usages empty if no file has ended. A sweep that has met a damaged table uses lookups until the repair.
func (c *valueCollector) startSweep() {
	store, shard := c.appender.store, c.appender.shard
	files := store.values.listFiles(shard)
	c.sweep.usages, c.sweep.startBytes = map[uint64]fileUsage{}, sumLengths(files)
	for _, file := range files {
		if !c.appender.isHead(file) && !c.relocator.isHead(file) {
			c.sweep.usages[file.Number] = newFileUsage(file, store.minValueFileBytes)
		}
	}
	if len(c.sweep.usages) == 0 {
		return
	}
	// After an error, the scan finds the damage too.
	tableBytes, _ := store.database.EstimateDiskUsage(makeKey(shard, chunk.RowSpace, nil), makeKey(shard, chunk.RecordSpace, nil))
	c.sweep.inlineRatio = float64(tableBytes) / float64(cmp.Or(c.sweep.liveBytes, sumValueBytes(files), 1))
	c.sweep.usesLookups = c.sweep.inlineRatio > maxInlineRatio || c.sweep.usesLookups && store.damage.getDamage(shard) != storage.DamageNone
}

func (c *valueCollector) Set(key, value []byte, _ *pebble.WriteOptions) error {
	if err := c.sweepThrough(key); err != nil {
		return err
	}
	return c.storeRow(c.appender, key, value)
}

func (c *valueCollector) Delete(key []byte, _ *pebble.WriteOptions) error {
	return cmp.Or(c.sweepThrough(key), c.writer.Delete(key))
}

func (c *valueCollector) storeRow(target *valueAppender, key, value []byte) error {
	stored, err := target.storeValue(key, value)
	if err != nil {
		return err
	}
	if len(value) >= valuefile.MinValueBytes {
		c.pointers.appendEntry(key[keyPrefixBytes:], model.Value{Data: stored, Exists: true})
	}
	return c.writer.Set(key, stored)
}

func (c *valueCollector) canSweep() bool {
	return c.stored != nil && c.stored.isValid() && c.readError == nil && c.remainingRows > 0 && c.relocatedBytes < c.maxRelocatedBytes
}

// sweepThrough visits the stored rows before writtenKey, or all if that is nil, and skips the one that it replaces.
func (c *valueCollector) sweepThrough(writtenKey []byte) error {
	for ; c.canSweep(); c.stored.advance() {
		order := -1
		if writtenKey != nil {
			order = bytes.Compare(c.stored.getKey(), writtenKey)
		}
		if order > 0 {
			break
		}
		if c.remainingRows--; order < 0 {
			if err := c.visitStoredRow(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *valueCollector) visitStoredRow() error {
	var value []byte
	value, c.readError = c.stored.getStored()
	pointer, isPointer := valuefile.ParsePointer(value)
	if !isPointer {
		if c.remainingInlineBytes > 0 {
			c.remainingInlineBytes -= len(c.stored.getKey()) + len(value)
			c.remainingRows++ // cancels the charge of sweepThrough
		}
		return nil
	}
	if c.sweep.visitedRows++; !c.sweep.victims[pointer.FileNumber] {
		c.countLiveValue(c.stored.getKey(), pointer)
		return nil
	}
	c.stored.limit = storage.PageLimit{RowCount: c.remainingRows, ByteCount: min(c.maxRelocatedBytes-c.relocatedBytes, maxRelocationWindowBytes)}
	value, err := c.stored.readValue()
	if err != nil { // The file stays, because an operator may restore it.
		c.countLiveValue(c.stored.getKey(), pointer)
		_, fatalError := c.appender.store.classifyReadError(c.appender.shard, err)
		return fatalError
	}
	c.relocatedBytes += len(value)
	return c.storeRow(c.relocator, c.stored.getKey(), value)
}

func (c *valueCollector) countLiveValue(key []byte, pointer valuefile.Pointer) {
	if usage, isMeasured := c.sweep.usages[pointer.FileNumber]; isMeasured {
		c.sweep.usages[pointer.FileNumber] = usage.addValue(key[keyPrefixBytes:], pointer)
	}
}

// finish makes the values durable, and returns the files that the shard has after this checkpoint.
// A damaged table only ends the sweep, because the checkpoint does not depend on it.
func (c *valueCollector) finish() ([]valuefile.Info, error) {
	store, shard := c.appender.store, c.appender.shard
	sweepError := c.sweepThrough(nil)
	var syncError error
	for _, target := range []*valueAppender{c.appender, c.relocator} {
		head, err := target.syncHead(target.isHeadFull(store.values.listFiles(shard)))
		store.values.addFiles(head...)
		syncError = errors.Join(syncError, err)
	}
	files := store.values.listFiles(shard)
	if c.stored == nil {
		return files, syncError
	}
	isComplete := c.hasLastLookups
	if !c.sweep.usesLookups {
		if isComplete = !c.stored.isValid(); !isComplete {
			c.sweep.nextKey = bytes.Clone(c.stored.getKey())
			// A step that has ended at its limit of bytes pauses the sweep only for the rows that it has visited.
			c.sweep.prepaidRows -= c.remainingRows
		}
	}
	damage, fatalError := store.classifyReadError(shard, cmp.Or(c.readError, c.stored.close()))
	if damage != nil {
		c.sweep = sweep{usesLookups: true}
	} else if isComplete {
		var sampleError error
		files, c.sweep, sampleError = c.sweep.finish(files, store.toleratedExcessBytes, c.reader)
		_, sampleError = store.classifyReadError(shard, sampleError)
		fatalError = errors.Join(fatalError, sampleError)
	}
	return files, errors.Join(sweepError, syncError, fatalError, c.fatalError)
}
