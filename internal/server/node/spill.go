package node

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/storage/spill"
)

// SpillDirectoryName is the directory of temporary files inside a node's data directory.
const SpillDirectoryName = "spill"

func (s *server) openSpillStore() error {
	store, err := spill.Open(s.options.scheduler.WrapFileSystem(vfs.Default, nil, nil), s.directory.getPath(SpillDirectoryName))
	if err != nil {
		return fmt.Errorf("delete temporary files: %w", err)
	}
	s.addCleanup(func() { _ = store.DeleteFiles() }) // The next start deletes any that remain.
	for _, eventLoop := range s.group.Loops {
		eventLoop.Context.WriteSpillFile = func(data []byte, done func(error)) loop.SpillFile { return store.Write(data, eventLoop.Post, done) }
	}
	return nil
}
