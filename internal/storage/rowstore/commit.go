package rowstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/valuefile"
)

const (
	maxCommitsPerIngestion = 32
	// maxParallelEncodings bounds the cores that checkpoints take. The syncs of their files all overlap.
	maxParallelEncodings = 4
	// stagingRetryDelay follows a read error in a staged file.
	stagingRetryDelay = 250 * time.Millisecond
)

// commit is an atomic, durable change of one replica. It is applied by ingesting
// SSTables, so the database needs neither a write-ahead log nor a memtable.
type commit struct {
	replica *replica
	number  uint64
	// A checkpoint has a layer, and an import has a source.
	layer    *layer
	source   *importer
	metadata []byte
	done     func()
	// readError means that an import has not taken effect.
	readError error

	// writtenBytes is the part of layer that has left Store.checkpointBacklogBytes.
	writtenBytes int
	stagedPaths  []string
	// valueFiles and sweep replace those of the shard once the commit is durable.
	valueFiles []valuefile.Info
	sweep      sweep
	// pointers has the key and the stored form of each value that the checkpoint has put into a value file.
	pointers arena
}

func (s *Store) queueCommit(next *commit) {
	if next.layer != nil {
		s.addCheckpointBacklog(int64(next.layer.getDirtyBytes() - next.layer.backlogBytes))
	}
	s.mutex.Lock()
	s.lastCommitNumber++
	next.number = s.lastCommitNumber
	s.commits = append(s.commits, next)
	isFirst := len(s.commits) == 1
	s.mutex.Unlock()
	if isFirst {
		s.startGoroutine(s.runCommits)
	}
}

// runCommits applies the queued commits in order, until none is left or the store closes.
func (s *Store) runCommits() error {
	for group := s.advanceCommits(0); len(group) > 0; group = s.advanceCommits(len(group)) {
		byteCount := 0
		for _, member := range group {
			if member.layer != nil {
				byteCount += member.layer.getDirtyBytes()
			}
		}
		if err := s.monitor.MeasureSync(byteCount, func() error { return s.ingestGroup(group) }); err != nil {
			return err
		}
		if first := group[0]; first.readError != nil {
			first.replica.handle.post(first.done)
			continue
		}
		if err := s.monitor.MeasureStall(func() error { return s.finishGroup(group) }); err != nil {
			return err
		}
	}
	return nil
}

// finishGroup follows the ingestion of group. It syncs nothing, but a frozen disk blocks its writes too.
func (s *Store) finishGroup(group []*commit) error {
	if err := s.saveCommitNumber(group[len(group)-1].number); err != nil {
		return err
	}
	s.sampleMetrics()
	for _, member := range group {
		if member.layer != nil {
			member.replica.index.Load().addCheckpoint(indexUpdate{rows: &member.layer.rows.arena, pointers: &member.pointers})
		}
		s.getShardValues(member.replica.shard).sweep = member.sweep
		if err := s.values.removeFiles(member.replica.shard, member.valueFiles); err != nil {
			return err
		}
		if member.source != nil {
			s.damage.recordImport(member.replica.shard)
		}
		s.mutex.Lock()
		s.metadata[member.replica.shard] = member.metadata
		s.mutex.Unlock()
		member.replica.handle.post(member.done)
	}
	return nil
}

func (s *Store) getShardValues(shard model.ShardID) *shardValues {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.shardValues[shard] == nil {
		empty := valueAppender{store: s, shard: shard, category: checkpointCategory}
		s.shardValues[shard] = &shardValues{appender: empty, relocator: empty}
		s.shardValues[shard].relocator.isRelocator = true
	}
	return s.shardValues[shard]
}

// advanceCommits dequeues completedCount commits, and returns the next ones that can
// share an ingestion: checkpoints of distinct shards, or one commit of another kind.
func (s *Store) advanceCommits(completedCount int) (group []*commit) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.commits = slices.Delete(s.commits, 0, completedCount)
	for _, next := range s.commits[:min(len(s.commits), maxCommitsPerIngestion)] {
		if s.isClosed || slices.ContainsFunc(group, func(member *commit) bool {
			return member.layer == nil || next.layer == nil || member.replica.shard == next.replica.shard
		}) {
			break
		}
		group = append(group, next)
	}
	return group
}

func (s *Store) ingestGroup(group []*commit) error {
	if group[0].layer == nil {
		return s.ingestImport(group[0])
	}
	err := s.ingestCheckpoints(group, false)
	// An extended checkpoint reads only its staged files, which each attempt writes again.
	for shouldRetry := isDamageError(err); shouldRetry; shouldRetry = pebble.IsCorruptionError(err) && s.recordStagingDamage(err) {
		for _, member := range group {
			if err := s.removeStagedFiles(member.stagedPaths); err != nil {
				return err
			}
		}
		err = s.ingestCheckpoints(group, true)
	}
	return err
}

// recordStagingDamage reports cause, and waits for stagingRetryDelay or until the store closes.
func (s *Store) recordStagingDamage(cause error) (isOpen bool) {
	s.monitor.CountDamage()
	s.options.Logger.Error("cannot read a staged table", "error", cause.Error())
	select {
	case <-time.After(stagingRetryDelay):
		return true
	case <-s.closed:
		return false
	}
}

// removeStagedFiles ignores missing files.
func (s *Store) removeStagedFiles(paths []string) error {
	for _, path := range paths {
		if err := s.pebbleOptions.FS.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// ingestCheckpoints extends each file to a bound of its shard if isExtended. Pebble reads a
// stored table, which may be damaged, only to place a new one that lies strictly inside it.
func (s *Store) ingestCheckpoints(group []*commit, isExtended bool) error {
	var stagings errgroup.Group
	encodingSlots := make(chan struct{}, maxParallelEncodings)
	for _, member := range group {
		encodingSlots <- struct{}{}
		stagings.Go(func() error {
			endEncoding := sync.OnceFunc(func() { <-encodingSlots })
			defer endEncoding()
			return s.stageCheckpoint(member, isExtended, endEncoding)
		})
	}
	if err := stagings.Wait(); err != nil {
		return err
	}
	var paths []string
	for _, member := range group {
		paths = append(paths, member.stagedPaths...)
	}
	return s.database.Ingest(context.Background(), paths)
}

// stageCheckpoint writes rows and records to separate files. One file would overlap
// the shard's old records, and every compaction of the rows would rewrite them.
func (s *Store) stageCheckpoint(staged *commit, isExtended bool, endEncoding func()) error {
	rows, err := s.createStagedFile(checkpointCategory)
	if err != nil {
		return err
	}
	records, err := s.createStagedFile(checkpointCategory)
	if err != nil {
		return errors.Join(err, rows.writer.Close())
	}
	staged.stagedPaths = []string{rows.path, records.path}
	defer staged.recordProgress(staged.layer.getDirtyBytes())
	writer := layerWriter{shard: staged.replica.shard, onProgress: staged.recordProgress}
	collector := s.getShardValues(staged.replica.shard).newCollector(rows, staged.layer, !isExtended)
	if isExtended {
		err = writer.writeExtendedLayer(staged.layer, collector, records)
	} else {
		err = writer.writeLayer(staged.layer, collector, records)
	}
	endEncoding()
	valueFiles, valueError := collector.finish()
	staged.valueFiles, staged.sweep, staged.pointers = valueFiles, collector.sweep, collector.pointers
	err = errors.Join(err, valueError, rows.writer.Close(), staged.finishFile(records))
	if err == nil && staged.layer.rows.entryCount == 0 && collector.relocatedBytes == 0 {
		staged.stagedPaths = staged.stagedPaths[1:]
		return s.pebbleOptions.FS.Remove(rows.path) // Ingestion would skip an empty file without removing it.
	}
	return err
}

// finishFile appends the commit number and metadata, and syncs and closes file.
func (c *commit) finishFile(file *stagedFile) error {
	version := uint64(metadataVersion)
	if c.layer != nil && c.replica.store.values.isUnconverted(c.replica.shard) {
		version = mixedVersion
	}
	metadata := shardMetadata{version: version, commitNumber: c.number, valueFiles: c.valueFiles, sweep: c.sweep, replica: c.metadata}
	return errors.Join(file.writeMetadata(c.replica.shard, metadata), file.writer.Close())
}

func (s *Store) ingestImport(imported *commit) error {
	source := imported.source
	s.resources.Delete(source)
	if err := errors.Join(source.prepareFile(), source.finishValueFile(), s.getShardValues(imported.replica.shard).closeHeads()); err != nil {
		return err
	}
	imported.valueFiles = source.valueFiles
	previousFiles := s.values.listFiles(imported.replica.shard)
	s.values.addFiles(source.valueFiles...)
	if err := imported.finishFile(source.file); err != nil {
		return err
	}
	_, err := s.database.IngestAndExcise(context.Background(), source.paths, nil, nil, getShardRange(imported.replica.shard))
	if isDamageError(err) {
		imported.readError = fmt.Errorf("%w: shard %d: %w", storage.ErrCorrupt, imported.replica.shard, err)
		s.recordStagingDamage(err)
		return errors.Join(s.removeStagedFiles(source.paths), s.values.removeFiles(imported.replica.shard, previousFiles))
	}
	if err == nil {
		s.values.unconverted.Delete(imported.replica.shard)
		err = s.lostShards.removeShard(imported.replica.shard)
	}
	return err
}
