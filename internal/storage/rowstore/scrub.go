package rowstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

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

const (
	// scrubPositionFile has the name of the last verified file, and then those of the damaged ones, one per line. It is only a hint.
	scrubPositionFile     = "SCRUBBED"
	scrubPositionInterval = 10 * time.Second
)

// scrubItem is a table or a value file.
type scrubItem struct {
	name      string
	byteCount int64
	// verify records the damage that it finds in a live file.
	verify func(context.Context, *diskio.Scrubber) (isDamaged bool)
}

// listScrubItems starts with the damaged files, because a restart forgets damage. The others follow by name, cyclically from lastName.
func (s *Store) listScrubItems(lastName string, damagedNames []string) (items []scrubItem, totalBytes int64) {
	for _, table := range s.listTables() {
		items = append(items, scrubItem{formatTableName(uint64(table.BackingSSTNum)), int64(table.Size),
			func(ctx context.Context, scrubber *diskio.Scrubber) bool { return s.scrubTable(ctx, scrubber, &table) }})
	}
	for _, info := range s.values.listAllFiles() {
		items = append(items, scrubItem{info.GetName(), info.Length,
			func(ctx context.Context, scrubber *diskio.Scrubber) bool {
				return s.scrubValueFile(ctx, scrubber, info)
			}})
	}
	computeRank := func(item scrubItem) int {
		if slices.Contains(damagedNames, item.name) {
			return 0
		} else if item.name > lastName {
			return 1
		}
		return 2
	}
	slices.SortFunc(items, func(left, right scrubItem) int {
		return cmp.Or(computeRank(left)-computeRank(right), strings.Compare(left.name, right.name))
	})
	for _, item := range items {
		totalBytes += item.byteCount
	}
	return items, totalBytes
}

// scrubFiles verifies every file once, so that damage is repaired while other replicas are intact.
// It continues where an earlier process has stopped.
func (s *Store) scrubFiles(ctx context.Context, scrubber *diskio.Scrubber) error {
	content, _ := s.directory.readFile(scrubPositionFile) // Any content is a valid position.
	lines := strings.Split(string(content), "\n")
	lastName, earlierNames, damagedNames := lines[0], lines[1:], []string(nil)
	items, totalBytes := s.listScrubItems(lastName, earlierNames)
	verifiedBytes, saveTime := int64(0), time.Now()
	for _, item := range items {
		scrubber.SetProgress(float64(verifiedBytes) / float64(max(totalBytes, 1)))
		isDamaged := item.verify(ctx, scrubber)
		if verifiedBytes += item.byteCount; ctx.Err() != nil {
			return ctx.Err()
		}
		if isDamaged {
			damagedNames = append(damagedNames, item.name)
		}
		if slices.Contains(earlierNames, item.name) {
			continue
		}
		if lastName = item.name; time.Since(saveTime) >= s.scrubPositionInterval {
			s.saveScrubPosition(lastName, damagedNames)
			saveTime = time.Now()
		}
	}
	return nil
}

// saveScrubPosition neither syncs nor waits for disk space. A lost position only repeats some work.
func (s *Store) saveScrubPosition(lastName string, damagedNames []string) {
	if file, err := s.scrubFileSystem.Create(s.directory.getPath(scrubPositionFile), vfs.WriteCategoryUnspecified); err == nil {
		_, _ = io.WriteString(file, strings.Join(append([]string{lastName}, damagedNames...), "\n"))
		_ = file.Close()
	}
}

func (s *Store) scrubValueFile(ctx context.Context, scrubber *diskio.Scrubber, info valuefile.Info) (isDamaged bool) {
	source, path := s.damage.getSource(info.Shard), s.directory.getPath(info.GetName())
	file, damage := s.scrubFileSystem.Open(path)
	if damage == nil {
		damage = errors.Join(valuefile.VerifyFile(scrubber.NewReader(ctx, file), info), file.Close())
	}
	// A commit may have deleted the file meanwhile.
	isDamaged = ctx.Err() == nil && isDamageError(damage) &&
		slices.ContainsFunc(s.values.listFiles(info.Shard), func(live valuefile.Info) bool { return live.Number == info.Number })
	if isDamaged {
		source.raiseDamage(storage.DamagePartial, fmt.Errorf("%s: %w", path, damage))
	}
	return isDamaged
}

func (s *Store) scrubTable(ctx context.Context, scrubber *diskio.Scrubber, table *pebble.SSTableInfo) (isDamaged bool) {
	shard, path := parseShard(table.Smallest.UserKey), s.getTablePath(table)
	damage := s.verifyFile(ctx, scrubber, path)
	if ctx.Err() != nil {
		return false
	}
	if damage != nil && table.Virtual { // The damaged block may belong to another shard.
		damage = s.verifyShard(shard)
	}
	return isDamageError(damage) && s.reportTableDamage(shard, path, damage)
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
	file, err := s.scrubFileSystem.Open(path)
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
