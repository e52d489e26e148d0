package rowstore

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/chunk"
	"github.com/edgechase/edgechase/internal/storage/diskio"
)

// Each mergedTableCount adjacent tables of one shard's rows below maxSmallTableBytes are merged.
const mergedTableCount, maxSmallTableBytes = 32, 512 << 10

// runTableMerges bounds the number of tables by the size of the rows. Under strictly ascending or descending keys,
// a checkpoint's table overlaps no other, so it is ingested below level 0, where Pebble never merges neighbors.
func (s *Store) runTableMerges(ctx context.Context) error {
	for diskio.Sleep(s.closed, metricsInterval) {
		levels, _ := s.database.SSTables() // Only options can fail.
		for _, tables := range levels[1:] {
			for _, span := range listSmallTableSpans(tables) {
				if !s.canMergeTables(ctx, span) {
					continue
				}
				if err := s.mergeTables(ctx, span); err != nil && !isDamageError(err) {
					return err
				}
			}
		}
	}
	return nil
}

// listSmallTableSpans returns a range for each merge of tables, which are those of one level in key order.
// Both of its bounds end with more zeros than the key of a row or a request record can have.
func listSmallTableSpans(tables []pebble.SSTableInfo) (spans []pebble.KeyRange) {
	padKey := func(key []byte) []byte { return slices.Concat(key, make([]byte, model.MaxKeyBytes+1)) }
	firstIndex := 0
	for index := range tables {
		table, firstKey := &tables[index], tables[firstIndex].Smallest.UserKey
		switch {
		case table.Size >= maxSmallTableBytes || !haveSameRowSpace(table.Smallest.UserKey, table.Largest.UserKey):
			firstIndex = index + 1
		case !haveSameRowSpace(firstKey, table.Smallest.UserKey):
			firstIndex = index
		case index+1-firstIndex == mergedTableCount:
			spans = append(spans, pebble.KeyRange{Start: padKey(firstKey), End: padKey(table.Smallest.UserKey)})
			firstIndex = index + 1
		}
	}
	return spans
}

func haveSameRowSpace(left, right []byte) bool {
	prefix := makeKey(parseShard(left), chunk.RowSpace, nil)
	return bytes.HasPrefix(left, prefix) && bytes.HasPrefix(right, prefix)
}

func (s *Store) canMergeTables(ctx context.Context, span pebble.KeyRange) bool {
	return ctx.Err() == nil && s.damage.getDamage(parseShard(span.Start)) == storage.DamageNone
}

// mergeTables ingests deletions of both bounds of span. They change no row, but their table overlaps all that lie between them.
func (s *Store) mergeTables(ctx context.Context, span pebble.KeyRange) error {
	file, err := s.createStagedFile(checkpointCategory)
	if err != nil {
		return err
	}
	paths := []string{file.path}
	if err = errors.Join(file.writer.Delete(span.Start), file.writer.Delete(span.End), file.writer.Close()); err == nil {
		err = s.database.Ingest(context.WithoutCancel(ctx), paths)
	}
	if err != nil {
		return errors.Join(err, s.removeStagedFiles(paths))
	}
	// A return before the end of the merge would make the caller ingest more deletions, and rewrite the rows again.
	for s.compactRange(ctx, span) != nil && diskio.Sleep(s.closed, metricsInterval) && s.canMergeTables(ctx, span) {
		if len(s.listTables(pebble.WithKeyRangeFilter(span.Start, span.End))) < mergedTableCount {
			break
		}
	}
	return nil
}
