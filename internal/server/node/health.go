package node

import (
	"context"
	"fmt"
	"time"

	"github.com/edgechase/edgechase/internal/engine/health"
	"github.com/edgechase/edgechase/internal/server/eventloop"
)

func (s *server) openScratchFile() (err error) {
	if s.scratchFile, err = s.options.scheduler.OpenScratchFile(s.directory.getPath(RaftLogDirectoryName)); err != nil {
		return fmt.Errorf("create scratch file: %w", err)
	}
	s.cleanups = append(s.cleanups, s.scratchFile.Close)
	return nil
}

func (s *server) startRunQueueMeter() error {
	ctx, cancel := context.WithCancel(context.Background())
	s.addCleanup(cancel)
	go s.runQueue.run(ctx, s.options.scheduler.SetStealWait)
	return nil
}

func (s *server) writeScratchFile(loop *eventloop.Loop, byteCount int, done func()) {
	go func() {
		_ = s.scratchFile.WriteDurably(byteCount) // The logs report a full or failed disk.
		loop.PostUrgent(done)
	}()
}

func (s *server) probeDisk(loop *eventloop.Loop, byteCount int, done func(time.Duration, error)) {
	go func() {
		result, err := s.scratchFile.ProbeDisk(byteCount)
		loop.PostUrgent(func() { done(result, err) })
	}()
}

// handleHealthChange runs on each event loop.
func (s *server) handleHealthChange(loopIndex int, status health.Status) {
	s.gateway.AnnouncePlacement(loopIndex)
	if loopIndex != 0 {
		return
	}
	s.links.SetSlow(status.Level != health.Healthy)
	go func() { // The node's own log file may be on a frozen disk.
		if status.Level == health.Healthy {
			s.options.Logger.Info("node is no longer slow")
		} else {
			s.options.Logger.Warn("node is slow", "reason", status.Reason.String(), "score_percent", status.ScorePercent, "avoided", status.Level == health.Avoided)
		}
	}()
}
