package node

import (
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/edgechase/edgechase/internal/engine/replication"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/storage/retainedlog"
	"github.com/edgechase/edgechase/internal/storage/rowstore"
	"github.com/edgechase/edgechase/internal/storage/wal"
)

// openStorage opens the stores in parallel, because after a power loss each waits for reads of a cold disk.
func (s *server) openStorage() error {
	if err := checkMemory(getHostMemoryBytes()); err != nil {
		return err
	}
	var group errgroup.Group
	var rowsTime, raftLogTime, eventLogTime time.Duration
	startOpening := func(open func() error, elapsed *time.Duration) {
		startTime := time.Now()
		group.Go(func() error {
			defer func() { *elapsed = time.Since(startTime).Round(time.Millisecond) }()
			return open()
		})
	}
	startOpening(s.openRowStore, &rowsTime)
	// A new Raft log must follow the row store, so that a log without a row store proves that the latter was lost.
	if s.directory.hasEntry(RaftLogDirectoryName) || group.Wait() == nil {
		startOpening(s.openRaftLog, &raftLogTime)
		startOpening(s.openEventLog, &eventLogTime)
		group.Go(s.openRetainedLogs)
	}
	s.cleanups = append(s.cleanups, s.closeStorage)
	if err := group.Wait(); err != nil {
		return err
	}
	s.retained.UseRaftLog(s.raftLog)
	s.options.Logger.Info("storage opened", "rows", rowsTime, "raft_log", raftLogTime, "event_log", eventLogTime)
	return nil
}

func (s *server) closeStorage() (err error) {
	if s.events != nil {
		err = s.events.Close()
	}
	if s.retained != nil {
		s.retained.Close()
	}
	if s.raftLog != nil {
		err = errors.Join(err, s.raftLog.Close())
	}
	if s.rows != nil {
		err = errors.Join(err, s.rows.Close())
	}
	return err
}

func (s *server) openRowStore() (err error) {
	options := rowstore.Options{
		Directory:          s.directory.getPath(RowsDirectoryName),
		PredatesValueFiles: replication.HasLegacyHistory, // One release introduced both.
		MustExist:          s.directory.hasEntry(RaftLogDirectoryName),
		CacheBytes:         computeRowCacheBytes(s.options.Cluster, s.options.Node, getHostMemoryBytes()),
		ReplicaCount:       s.options.Cluster.ShardCount * s.options.Cluster.GetReplicaCount() / max(len(s.options.Cluster.Nodes), 1),
		MaxLogBytes:        s.options.Cluster.Limits.RaftLogMiB << 20,
		Scheduler:          s.options.scheduler,
		Logger:             s.options.Logger,
		Fatal:              s.reportFailure,
	}
	if configuredMiB := s.options.Cluster.Limits.RowCacheMiB; options.CacheBytes < configuredMiB<<20 {
		s.options.Logger.Warn("limits.row_cache_mib is too large for the memory", "configured_mib", configuredMiB, "used_mib", options.CacheBytes>>20)
	}
	if s.rows, err = rowstore.Open(options); errors.Is(err, storage.ErrCorrupt) {
		if err := s.quarantineRowStore(err, options.Directory); err != nil {
			return err
		}
		options.MustExist = true
		s.rows, err = rowstore.Open(options)
	}
	return err
}

func (s *server) openRaftLog() (err error) {
	s.raftLog, err = wal.Open(wal.Options{
		Directory:  s.directory.getPath(RaftLogDirectoryName),
		MaxBytes:   s.options.Cluster.Limits.RaftLogMiB << 20,
		Scheduler:  s.options.scheduler,
		Logger:     s.options.Logger,
		Fatal:      s.reportFailure,
		Quarantine: s.quarantineFiles,
	})
	return err
}

func (s *server) openRetainedLogs() (err error) {
	s.retained, err = retainedlog.Open(retainedlog.Options{
		Directory: s.directory.getPath(RetainedDirectoryName), FileSystem: vfs.Default, Scheduler: s.options.scheduler, Logger: s.options.Logger,
	})
	return err
}

func (s *server) openEventLog() (err error) {
	cluster := s.options.Cluster
	if s.events, err = eventlog.OpenWriter(eventlog.WriterOptions{
		Directory: s.directory.getPath(EventsDirectoryName),
		ClusterID: cluster.ClusterID,
		Node:      s.options.Node,
		LoopCount: len(s.group.Loops),
		MaxBytes:  cluster.Limits.EventLogMiB << 20,
		Fatal:     s.reportFailure,
		Scheduler: s.options.scheduler,
	}); err != nil {
		return fmt.Errorf("open event log: %w", err)
	}
	return nil
}

// quarantineRowStore moves the files and not directory itself, which may be a mount point or a symbolic link.
func (s *server) quarantineRowStore(damage error, directory string) error {
	paths, err := rowstore.ListFilesInRemovalOrder(directory)
	if err != nil {
		return errors.Join(damage, err)
	}
	return s.quarantineFiles(damage, paths...)
}

func (s *server) quarantineFiles(damage error, paths ...string) error {
	target, err := s.directory.moveToQuarantine(damage, paths)
	if err != nil {
		return errors.Join(damage, fmt.Errorf("quarantine damaged files: %w", err))
	}
	s.options.Logger.Error("quarantined damaged files", "path", target, "error", damage.Error())
	return nil
}
