package rowstore

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/prefetch"
	"github.com/edgechase/edgechase/internal/storage/chunk"
)

// sink is a batch or an SSTable file. It receives disjoint range deletions in
// key order, and then distinct keys in order, which the deletions do not affect.
type sink interface {
	DeleteRange(start, end []byte, options *pebble.WriteOptions) error
	Set(key, value []byte, options *pebble.WriteOptions) error
	Delete(key []byte, options *pebble.WriteOptions) error
}

// layerWriter converts the layers of one shard to database operations.
type layerWriter struct {
	shard model.ShardID
	// bounds, if not nil, selects the keys to write.
	bounds *pebble.IterOptions
	key    []byte
	// onProgress, if not nil, receives an estimate of the layer's dirty bytes that the sinks have accepted.
	onProgress func(writtenBytes int)
	// finishedBytes is the size of the arenas that are written.
	finishedBytes int
}

func (w *layerWriter) writeLayer(source *layer, rows, records sink) error {
	if err := w.writeEntries(rows, chunk.RowSpace, &source.rows.arena, nil); err != nil {
		return err
	}
	for _, merged := range mergeDeletions(source.deletions) {
		start, end := makeKey(w.shard, chunk.RecordSpace, merged.start), makeKey(w.shard, chunk.RecordSpace, merged.end)
		if err := records.DeleteRange(start, end, nil); err != nil {
			return err
		}
	}
	return w.writeEntries(records, chunk.RecordSpace, &source.records, source.deletions)
}

// writeExtendedLayer adds deletions that cover no key, at both bounds of the shard.
func (w *layerWriter) writeExtendedLayer(source *layer, rows, records sink) error {
	bounds := getShardRange(w.shard)
	return errors.Join(rows.Delete(bounds.Start, nil), w.writeLayer(source, rows, records),
		records.DeleteRange(makeKey(w.shard, metadataSpace, []byte{metadataCopySuffix + 1}), bounds.End, nil))
}

func (w *layerWriter) writeEntries(output sink, space byte, entries *arena, deletions []deletion) (err error) {
	items := make([]sortItem, 0, entries.entryCount)
	entries.visitEntries(func(entry address, key []byte, _ model.Value) {
		if w.bounds == nil || w.isInBounds(space, key) {
			items = append(items, sortItem{entry: entry})
		}
	})
	items = removeDeleted(entries, entries.sortEntries(items), deletions)
	reportInterval := max(len(items)*backlogStepBytes/max(entries.usedBytes, 1), 1)
	for index, item := range items {
		if w.onProgress != nil && index%reportInterval == 0 {
			w.onProgress(w.finishedBytes + entries.usedBytes*index/len(items))
		}
		entries.prefetchAhead(items, index)
		if index+2 < len(items) { // Its header has been loaded, and its value was written seconds ago.
			_, next := entries.getEntry(items[index+2].entry)
			prefetch.LoadSlice(next.Data)
		}
		key, value := entries.getEntry(item.entry)
		w.key = appendKey(w.key[:0], w.shard, space, key)
		if value.Exists {
			err = output.Set(w.key, value.Data, nil)
		} else {
			err = output.Delete(w.key, nil)
		}
		if err != nil {
			return err
		}
	}
	w.finishedBytes += entries.usedBytes
	return nil
}

func (w *layerWriter) isInBounds(space byte, key []byte) bool {
	w.key = appendKey(w.key[:0], w.shard, space, key)
	return bytes.Compare(w.key, w.bounds.LowerBound) >= 0 && bytes.Compare(w.key, w.bounds.UpperBound) < 0
}

// removeDeleted returns the sorted items that no later deletion covers.
func removeDeleted(entries *arena, items []sortItem, deletions []deletion) []sortItem {
	const deletedDigit = digitBytes + 2 // No key has this digit.
	for _, deleted := range deletions {
		covered := items[entries.findItem(items, deleted.start):entries.findItem(items, deleted.end)]
		for index := range covered {
			if covered[index].entry < deleted.limit {
				covered[index].digit = deletedDigit
			}
		}
	}
	return slices.DeleteFunc(items, func(item sortItem) bool { return item.digit == deletedDigit })
}

// mergeDeletions returns the union of the ranges as disjoint ranges in key order.
func mergeDeletions(deletions []deletion) (merged []deletion) {
	compareStarts := func(left, right deletion) int { return bytes.Compare(left.start, right.start) }
	for _, next := range slices.SortedFunc(slices.Values(deletions), compareStarts) {
		last := len(merged) - 1
		if last < 0 || bytes.Compare(next.start, merged[last].end) > 0 {
			merged = append(merged, next)
		} else if bytes.Compare(next.end, merged[last].end) > 0 {
			merged[last].end = next.end
		}
	}
	return merged
}
