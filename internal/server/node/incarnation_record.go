package node

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"sync"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/wakeup"
	"github.com/edgechase/edgechase/internal/server/transport"
)

const (
	// incarnationFileName is the file in the data directory with the result of Transport.ListIncarnations.
	// It needs no checksum: incarnations are random, so a damaged one matches no process.
	incarnationFileName = "peer_incarnations.json"
	// incarnationSaveInterval is the least time between two writes, and incarnationRetryInterval that after a failed one.
	incarnationSaveInterval  = 100 * time.Millisecond
	incarnationRetryInterval = 2 * time.Second
)

// readIncarnationRecord returns nil if there is no valid record.
func (s *server) readIncarnationRecord() (record map[model.NodeID]transport.PeerIncarnations) {
	path := s.directory.getPath(incarnationFileName)
	content, err := os.ReadFile(path)
	if err = cmp.Or(err, json.Unmarshal(content, &record)); err == nil {
		return record
	}
	if !errors.Is(err, fs.ErrNotExist) {
		s.options.Logger.Warn("ignoring damaged record of peer incarnations", "path", path, "error", err)
	}
	return nil
}

// startIncarnationRecord keeps the file current. The links do not wait for it, because a node with a full or stalled disk must reach its peers.
func (s *server) startIncarnationRecord(changes wakeup.Signal) {
	ctx, cancel := context.WithCancel(context.Background())
	var writer sync.WaitGroup
	writer.Go(func() { s.saveIncarnationChanges(ctx, changes) })
	s.addCleanup(writer.Wait)
	s.addCleanup(cancel)
}

// saveIncarnationChanges also writes once after ctx has ended.
func (s *server) saveIncarnationChanges(ctx context.Context, changes wakeup.Signal) {
	path := s.directory.getPath(incarnationFileName)
	var warning sync.Once
	for isLastWrite := false; !isLastWrite; {
		isLastWrite = changes.Wait(ctx) != nil || ctx.Err() != nil
		delay := incarnationSaveInterval
		if err := writeJSONFile(path, s.links.ListIncarnations()); err != nil {
			warning.Do(func() {
				s.options.Logger.Warn("cannot record the peer incarnations, which reveal a replaced process", "path", path, "error", err)
			})
			delay = incarnationRetryInterval
			changes.Notify()
		}
		select {
		case <-ctx.Done():
		case <-time.After(delay):
		}
	}
}
