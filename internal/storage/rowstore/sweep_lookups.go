package rowstore

import (
	"bytes"
	"cmp"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/edgechase/edgechase/internal/storage/chunk"
	"github.com/edgechase/edgechase/internal/storage/valuefile"
)

// maxParallelLookups overlaps the table reads of one step.
const maxParallelLookups = 8

// listedValue is a value in a file, which may be dead.
type listedValue struct {
	key     []byte // of the database
	pointer valuefile.Pointer
	isLive  bool
	damage  error
}

// lookUpValues returns the live rows among the next valueBytes of the measured files, and moves the sweep past them.
// Its cost does not depend on the shard's other rows, and a damaged table fails only the lookups that reach it.
// What it cannot read counts as live, because an operator may restore the damaged file.
func (c *valueCollector) lookUpValues(valueBytes int) (live *listIterator, isComplete bool, fatalError error) {
	store, shard := c.appender.store, c.appender.shard
	values, isComplete, fatalError := c.listValues(valueBytes)
	var lookups errgroup.Group
	for part := range slices.Chunk(values, len(values)/maxParallelLookups+1) {
		lookups.Go(func() error {
			for index := range part {
				listed := &part[index]
				stored, err := readValue(store.database, listed.key)
				if listed.damage, err = store.classifyReadError(shard, err); err != nil {
					return err
				}
				pointer, isPointer := valuefile.ParsePointer(stored.Data)
				listed.isLive = isPointer && pointer == listed.pointer
			}
			return nil
		})
	}
	if err := lookups.Wait(); err != nil {
		fatalError = err
	}
	values = slices.DeleteFunc(values, func(listed listedValue) bool {
		if listed.damage != nil {
			c.countLiveValue(listed.key, listed.pointer)
		}
		return !listed.isLive
	})
	slices.SortFunc(values, func(left, right listedValue) int { return bytes.Compare(left.key, right.key) })
	return &listIterator{values: values}, isComplete, fatalError
}

func (c *valueCollector) listValues(valueBytes int) (values []listedValue, isComplete bool, fatalError error) {
	store, shard, next := c.appender.store, c.appender.shard, &c.sweep.nextBlock
	files := store.values.listFiles(shard)
	slices.SortFunc(files, func(left, right valuefile.Info) int { return cmp.Compare(left.Number, right.Number) })
	for _, file := range files {
		if _, isMeasured := c.sweep.usages[file.Number]; !isMeasured || file.Number < next.FileNumber {
			continue
		}
		if file.Number > next.FileNumber {
			*next = valuefile.BlockAddress{FileNumber: file.Number}
		}
		var err error
		next.Offset, err = c.reader.ListKeys(*next, file.Length, valueBytes, func(key []byte, pointer valuefile.Pointer) {
			values, valueBytes = append(values, listedValue{key: makeKey(shard, chunk.RowSpace, key), pointer: pointer}), valueBytes-pointer.ValueBytes
		})
		if err != nil {
			next.Offset, c.sweep.usages[file.Number] = file.Length, fileUsage{liveBytes: file.ValueBytes, sampleInterval: noSampleInterval}
			_, fatalError = store.classifyReadError(shard, err)
		}
		if next.Offset < file.Length || fatalError != nil {
			return values, false, fatalError
		}
	}
	return values, true, nil
}

// listIterator is a rowIterator over sorted values.
type listIterator struct {
	values []listedValue
	stored []byte
}

func (i *listIterator) SeekGE(key []byte) bool {
	for i.Valid() && bytes.Compare(i.Key(), key) < 0 {
		i.Next()
	}
	return i.Valid()
}

func (i *listIterator) Valid() bool { return len(i.values) > 0 }

func (i *listIterator) Next() bool {
	i.values = i.values[1:]
	return i.Valid()
}

func (i *listIterator) Key() []byte { return i.values[0].key }

func (i *listIterator) ValueAndErr() ([]byte, error) {
	i.stored = i.values[0].pointer.AppendTo(i.stored[:0])
	return i.stored, nil
}

func (*listIterator) Error() error { return nil }

func (*listIterator) Close() error { return nil }
