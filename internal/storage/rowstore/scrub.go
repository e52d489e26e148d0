package rowstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/diskio"
	"github.com/edgechase/edgechase/internal/storage/valuefile"
)

func (s *Store) listTables(options ...pebble.SSTablesOption) []pebble.SSTableInfo {
	levels, err := s.database.SSTables(options...)
	if err != nil {
		s.reportFailure(err)
	}
	return slices.Concat(levels...)
}

func (s *Store) getTablePath(table *pebble.SSTableInfo) string {
	return s.directory.getPath(formatTableName(uint64(table.BackingSSTNum)))
}

// scrubFiles verifies every file once, so that damage is repaired while other replicas are intact.
func (s *Store) scrubFiles(ctx context.Context, scrubber *diskio.Scrubber) error {
	if err := s.scrubTables(ctx, scrubber); err != nil {
		return err
	}
	for _, info := range s.values.listAllFiles() {
		file, damage := s.values.openFile(info)
		if damage == nil {
			damage = errors.Join(valuefile.VerifyFile(scrubber.NewReader(ctx, file), info), file.Close())
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		// A commit may have deleted the file meanwhile.
		if isDamageError(damage) && slices.ContainsFunc(s.values.listFiles(info.Shard), func(live valuefile.Info) bool { return live.Number == info.Number }) {
			s.damage.raiseDamage(info.Shard, storage.DamagePartial, fmt.Errorf("%s: %w", s.directory.getPath(info.GetName()), damage))
		}
	}
	return nil
}

func (s *Store) scrubTables(ctx context.Context, scrubber *diskio.Scrubber) error {
	tables := s.listTables()
	for index := range tables {
		table := &tables[index]
		shard, path := parseShard(table.Smallest.UserKey), s.getTablePath(table)
		damage := s.verifyFile(ctx, scrubber, path)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if damage != nil && table.Virtual { // The damaged block may belong to another shard.
			damage = s.verifyShard(shard)
		}
		if isDamageError(damage) {
			s.reportTableDamage(shard, path, damage)
		}
	}
	return nil
}

// scrubbedFile replaces the ReadAt method of a file.
type scrubbedFile struct {
	vfs.File
	reader io.ReaderAt
}

func (f scrubbedFile) ReadAt(data []byte, offset int64) (int, error) {
	return f.reader.ReadAt(data, offset)
}

func (s *Store) verifyFile(ctx context.Context, scrubber *diskio.Scrubber, path string) error {
	file, err := s.directory.fileSystem.Open(path)
	if err != nil {
		return err
	}
	scrubbed := scrubbedFile{File: file, reader: scrubber.NewReader(ctx, file)}
	return readTable(ctx, scrubbed, s.pebbleOptions.MakeReaderOptions(), (*sstable.Reader).ValidateBlockChecksums)
}

func (s *Store) verifyShard(shard model.ShardID) error {
	bounds := getShardRange(shard)
	iterator, err := s.database.NewIter(&pebble.IterOptions{LowerBound: bounds.Start, UpperBound: bounds.End})
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid; {
		isValid = iterator.Next()
	}
	return iterator.Close()
}
