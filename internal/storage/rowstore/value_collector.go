package rowstore

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/chunk"
	"github.com/edgechase/edgechase/internal/storage/valuefile"
)

const (
	// maxSpaceRatio is the size of a shard's value files, relative to their live values, above which values are relocated.
	// Under uniform overwrites, 2 relocates a quarter of a byte for each byte written, and 1.5 almost three times that.
	maxSpaceRatio = 2

	// A checkpoint visits minSweptRows stored rows, and more in proportion to its own rows and bytes.
	// So a sweep ends before a quarter of the rows are overwritten, and takes a small part of the checkpoints' time.
	minSweptRows         = 4096
	sweptRowsPerRow      = 4
	writtenBytesPerSwept = 256
	// It also passes rows without a pointer, of up to this multiple of its own bytes. The garbage
	// of two sweeps is therefore about the size of those rows, however many they are.
	inlineSweepRatio = 2
	// It relocates at most this multiple of its own bytes, or minValueFileBytes, because other checkpoints wait for it.
	maxRelocationRatio = 2
)

// sweep is one pass over a shard's stored rows, spread over its checkpoints. It relocates the values
// of its victims, and measures the other files to choose the next victims. A restart begins a new sweep.
//
// New pointers lead only to files that the sweep does not measure, so none to a victim can appear behind nextKey.
type sweep struct {
	// nextKey is a database key, or nil before the first step.
	nextKey []byte
	// usages has the number of each file that had ended before the first step.
	usages  map[uint64]fileUsage
	victims map[uint64]bool
	// estimates, by file number, is from the previous sweeps, and immutable.
	estimates map[uint64]compressionEstimate
	// written is nil if the sweep visits all rows. Otherwise it visits keys, which written had before the first step.
	written *writtenKeys
	keys    []string
}

// finish returns the files that are still needed, and the next sweep. It compares sizes on disk.
// Its result is valid even with an error, which comes from the read of a sample.
func (s sweep) finish(files []valuefile.Info, reader *valuefile.Reader) (retained []valuefile.Info, next sweep, readError error) {
	next.victims, next.estimates = map[uint64]bool{}, map[uint64]compressionEstimate{}
	var measured []valuefile.Info
	var excessBytes float64
	liveFractions := map[uint64]float64{}
	for _, file := range files {
		if s.written.excludesFile(file) {
			retained = append(retained, file)
			continue
		}
		usage, isMeasured := s.usages[file.Number]
		liveFraction := 1.0
		if isMeasured {
			if usage.liveBytes == 0 {
				continue
			}
			estimate, err := usage.updateEstimate(file, s.estimates[file.Number], reader)
			liveFraction = min(estimate.ratio*float64(usage.liveBytes)/float64(file.Length), 1)
			next.estimates[file.Number], liveFractions[file.Number] = estimate, liveFraction
			measured, readError = append(measured, file), cmp.Or(readError, err)
		}
		retained = append(retained, file)
		excessBytes += float64(file.Length) * (1 - maxSpaceRatio*liveFraction)
	}
	slices.SortFunc(measured, func(left, right valuefile.Info) int {
		return cmp.Compare(liveFractions[left.Number], liveFractions[right.Number])
	})
	for ; excessBytes > 0 && len(measured) > 0; measured = measured[1:] {
		next.victims[measured[0].Number] = true
		excessBytes -= float64(measured[0].Length) * (1 - liveFractions[measured[0].Number])
	}
	return retained, next, readError
}

// shardValues is the state of a shard's value files that only its commits use, one at a time.
type shardValues struct {
	appender valueAppender
	sweep    sweep
	// written is nil unless a sweep has met a damaged table.
	written *writtenKeys
}

// valueCollector is the sink for the rows of one checkpoint. It separates their large values, and runs a step of the sweep.
// Relocated rows are part of the checkpoint, so they cannot overwrite newer ones.
type valueCollector struct {
	*stagedFile
	values   *shardValues
	appender *valueAppender
	// sweep takes effect only if the checkpoint does.
	sweep  sweep
	reader *valuefile.Reader
	// stored is nil unless the sweep is in progress.
	stored                              rowIterator
	remainingRows, remainingInlineBytes int
	relocatedBytes, maxRelocatedBytes   int
	readError                           error
}

func (v *shardValues) newCollector(rows *stagedFile, written *layer, canRead bool) *valueCollector {
	store, shard := v.appender.store, v.appender.shard
	c := &valueCollector{
		stagedFile: rows, values: v, appender: &v.appender, reader: store.values.newReader(shard),
		remainingRows:        store.minSweptRows + sweptRowsPerRow*written.rows.entryCount + written.rows.usedBytes/writtenBytesPerSwept,
		remainingInlineBytes: inlineSweepRatio * written.rows.usedBytes,
		maxRelocatedBytes:    max(maxRelocationRatio*written.rows.usedBytes, minValueFileBytes),
	}
	if v.written != nil && (v.written.byteCount > maxWrittenKeyBytes || store.damage.getDamage(shard) == storage.DamageNone) {
		v.written = nil
	}
	if !canRead {
		return c
	}
	c.sweep = v.sweep
	c.sweep.usages = maps.Clone(v.sweep.usages)
	if c.sweep.nextKey == nil {
		c.sweep.usages, c.sweep.written = map[uint64]fileUsage{}, v.written
		if v.written != nil {
			c.sweep.keys = v.written.listKeys()
		}
		for _, file := range store.values.listFiles(shard) {
			if (v.appender.head == nil || file.Number != v.appender.head.Number) && !v.written.excludesFile(file) {
				c.sweep.usages[file.Number] = newFileUsage(file, store.minValueFileBytes)
			}
		}
	}
	if len(c.sweep.usages) > 0 {
		c.stored = c.openIterator()
		c.stored.SeekGE(c.sweep.nextKey)
	}
	return c
}

func (c *valueCollector) openIterator() rowIterator {
	database, shard := c.appender.store.database, c.appender.shard
	if c.sweep.written != nil {
		return &lookupIterator{database, c.sweep.keys}
	}
	iterator, _ := database.NewIter(&pebble.IterOptions{ // It has no failure.
		LowerBound: makeKey(shard, chunk.RowSpace, nil), UpperBound: makeKey(shard, chunk.RecordSpace, nil),
	})
	return iterator
}

func (c *valueCollector) Set(key, value []byte, _ *pebble.WriteOptions) error {
	if err := c.sweepThrough(key); err != nil {
		return err
	}
	return c.storeRow(key, value)
}

func (c *valueCollector) Delete(key []byte, _ *pebble.WriteOptions) error {
	return cmp.Or(c.sweepThrough(key), c.writer.Delete(key))
}

func (c *valueCollector) storeRow(key, value []byte) error {
	stored, err := c.appender.storeValue(key, value)
	if err != nil {
		return err
	}
	c.values.written.addRow(key, stored)
	return c.writer.Set(key, stored)
}

func (c *valueCollector) canSweep() bool {
	return c.stored != nil && c.stored.Valid() && c.readError == nil && c.remainingRows > 0 && c.relocatedBytes < c.maxRelocatedBytes
}

// sweepThrough visits the stored rows before writtenKey, or all if that is nil, and skips the one that it replaces.
func (c *valueCollector) sweepThrough(writtenKey []byte) error {
	for ; c.canSweep(); c.stored.Next() {
		order := -1
		if writtenKey != nil {
			order = bytes.Compare(c.stored.Key(), writtenKey)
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
	value, c.readError = c.stored.ValueAndErr()
	pointer, isPointer := valuefile.ParsePointer(value)
	usage, isMeasured := c.sweep.usages[pointer.FileNumber]
	if !isPointer && c.remainingInlineBytes > 0 {
		c.remainingInlineBytes -= len(c.stored.Key()) + len(value)
		c.remainingRows++ // cancels the charge of sweepThrough
	}
	if !isPointer || !isMeasured {
		return nil
	}
	key := c.stored.Key()[keyPrefixBytes:]
	if !c.sweep.victims[pointer.FileNumber] {
		c.sweep.usages[pointer.FileNumber] = usage.addValue(key, pointer)
		return nil
	}
	value, err := c.reader.ResolveValue(key, value)
	if err != nil { // The file stays, because an operator may restore it.
		c.sweep.usages[pointer.FileNumber] = usage.addValue(key, pointer)
		_, fatalError := c.appender.store.classifyReadError(c.appender.shard, err)
		return fatalError
	}
	c.relocatedBytes += len(value)
	return c.storeRow(c.stored.Key(), value)
}

// finish makes the values durable, and returns the files that the shard has after this checkpoint.
// A damaged table only ends the sweep, because the checkpoint does not depend on it. Later sweeps use writtenKeys.
func (c *valueCollector) finish() ([]valuefile.Info, error) {
	store, shard := c.appender.store, c.appender.shard
	sweepError := c.sweepThrough(nil)
	head, syncError := c.appender.syncHead(c.appender.isHeadFull(store.values.listFiles(shard)))
	store.values.addFiles(head...)
	files := store.values.listFiles(shard)
	if c.stored == nil {
		return files, syncError
	}
	if c.sweep.nextKey = nil; c.stored.Valid() {
		c.sweep.nextKey = bytes.Clone(c.stored.Key())
	}
	damage, fatalError := store.classifyReadError(shard, cmp.Or(c.readError, c.stored.Close()))
	if damage != nil {
		c.sweep, c.values.written = sweep{}, newWrittenKeys(store.values.lastNumber.Load())
	} else if c.sweep.nextKey == nil {
		var sampleError error
		files, c.sweep, sampleError = c.sweep.finish(files, c.reader)
		_, sampleError = store.classifyReadError(shard, sampleError)
		fatalError = errors.Join(fatalError, sampleError)
	}
	return files, errors.Join(sweepError, syncError, fatalError, c.reader.Close())
}
