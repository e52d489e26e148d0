package rowstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/edgechase/edgechase/internal/storage"
)

const (
	// corruptionMarkerFile records damage found at run time, which Open would not find by itself.
	corruptionMarkerFile = "CORRUPT"
	// commitNumberFile holds the number of a durable commit. It exposes a damaged manifest, which
	// Pebble treats as a torn write, opening an older state. It is not synced, because it may lag.
	commitNumberFile  = "COMMITTED"
	commitNumberBytes = 8
)

func encodeCommitNumber(number uint64) []byte { return binary.LittleEndian.AppendUint64(nil, number) }

// accessFile opens or creates a file in the store's directory, and passes it to access.
func (s *Store) accessFile(name string, access func(vfs.File) error) error {
	fileSystem := s.pebbleOptions.FS
	file, err := fileSystem.OpenReadWrite(fileSystem.PathJoin(s.options.Directory, name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(access(file), file.Close())
}

func (s *Store) saveCommitNumber(number uint64) error {
	return s.monitor.RetryWhileFull(func() error {
		return s.accessFile(commitNumberFile, func(file vfs.File) error {
			_, err := file.WriteAt(encodeCommitNumber(number), 0)
			return err
		})
	})
}

// removeOptionsFiles removes Pebble's record of its settings, which it writes again at each start.
// That file has no checksum, and Pebble refuses to open intact data if it is damaged.
func (s *Store) removeOptionsFiles() error {
	fileSystem := s.pebbleOptions.FS
	names, err := fileSystem.List(s.options.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if strings.HasPrefix(name, "OPTIONS-") {
			err = errors.Join(err, fileSystem.Remove(fileSystem.PathJoin(s.options.Directory, name)))
		}
	}
	return err
}

// checkIntegrity detects the damage that opening the database does not.
func (s *Store) checkIntegrity() error {
	fileSystem := s.pebbleOptions.FS
	if _, err := fileSystem.Stat(fileSystem.PathJoin(s.options.Directory, corruptionMarkerFile)); err == nil {
		return fmt.Errorf("%w: an earlier run found damaged data", storage.ErrCorrupt)
	}
	return s.accessFile(commitNumberFile, func(file vfs.File) error {
		content, err := io.ReadAll(io.LimitReader(file, commitNumberBytes))
		if len(content) == commitNumberBytes && binary.LittleEndian.Uint64(content) > s.lastCommitNumber {
			return fmt.Errorf("%w: the manifest ends at commit %d, expected at least %d",
				storage.ErrCorrupt, s.lastCommitNumber, binary.LittleEndian.Uint64(content))
		}
		return err
	})
}

// classifyError wraps storage.ErrCorrupt around an error about a damaged or missing file.
func classifyError(err error) error {
	if pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", storage.ErrCorrupt, err)
	}
	return err
}

// reportFailure calls Options.Fatal with the first error between Open and Close.
func (s *Store) reportFailure(err error) {
	if pebble.IsCorruptionError(err) {
		err = errors.Join(classifyError(err), s.accessFile(corruptionMarkerFile, vfs.File.Sync))
	}
	if s.isRunning.CompareAndSwap(true, false) {
		s.options.Fatal(fmt.Errorf("row store %s: %w", s.options.Directory, err))
	}
}
