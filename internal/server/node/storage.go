package node

import (
	"errors"
	"fmt"

	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/rowstore"
	"github.com/edgechase/edgechase/internal/storage/wal"
)

// openRowStore must precede openRaftLog, so that a log without a row store proves that the latter was lost.
func (s *server) openRowStore() (err error) {
	options := rowstore.Options{
		Directory:   s.directory.getPath(RowsDirectoryName),
		MustExist:   s.directory.hasEntry(RaftLogDirectoryName),
		CacheBytes:  s.options.Cluster.Limits.RowCacheMiB << 20,
		MaxLogBytes: s.options.Cluster.Limits.RaftLogMiB << 20,
		Scheduler:   s.options.scheduler,
		Logger:      s.options.Logger,
		Fatal:       s.reportFailure,
	}
	if s.rows, err = rowstore.Open(options); errors.Is(err, storage.ErrCorrupt) {
		if err := s.quarantineFiles(err, options.Directory); err != nil {
			return err
		}
		options.MustExist = true
		s.rows, err = rowstore.Open(options)
	}
	if err == nil {
		s.cleanups = append(s.cleanups, s.rows.Close)
	}
	return err
}

func (s *server) openRaftLog() (err error) {
	if s.raftLog, err = wal.Open(wal.Options{
		Directory:  s.directory.getPath(RaftLogDirectoryName),
		MaxBytes:   s.options.Cluster.Limits.RaftLogMiB << 20,
		Scheduler:  s.options.scheduler,
		Logger:     s.options.Logger,
		Fatal:      s.reportFailure,
		Quarantine: s.quarantineFiles,
	}); err == nil {
		s.cleanups = append(s.cleanups, s.raftLog.Close)
	}
	return err
}

func (s *server) quarantineFiles(damage error, paths ...string) error {
	target, err := s.directory.moveToQuarantine(damage, paths)
	if err != nil {
		return errors.Join(damage, fmt.Errorf("quarantine damaged files: %w", err))
	}
	s.options.Logger.Error("quarantined damaged files", "path", target, "error", damage.Error())
	return nil
}
