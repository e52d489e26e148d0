package node

import (
	"context"
	"time"

	"github.com/edgechase/edgechase/internal/engine"
	"github.com/edgechase/edgechase/internal/engine/replication"
	"github.com/edgechase/edgechase/internal/server/eventloop"
)

// issueRestartTokens stops the node's replicas so that, after a restart, they need not wait for a dead voter.
// It only logs a failure, after which the next start recovers as from a crash.
func (s *server) issueRestartTokens() {
	// The engines finish within two election timeouts. This timeout is for a blocked event loop.
	ctx, cancel := context.WithTimeout(context.Background(), 4*s.options.Cluster.Timers.Election)
	defer cancel()
	err := s.VisitEngines(ctx, func(_ *eventloop.Loop, loopEngine *engine.Engine) { loopEngine.Replication().IssueRestartTokens() })
	var stats replication.Stats
	for isIssuing := true; err == nil && isIssuing; {
		time.Sleep(drainPollInterval)
		isIssuing, stats = false, replication.Stats{}
		err = s.VisitEngines(ctx, func(_ *eventloop.Loop, loopEngine *engine.Engine) {
			isIssuing = isIssuing || loopEngine.Replication().IsIssuingRestartTokens()
			stats.Add(new(loopEngine.Replication().GetStats()))
		})
	}
	if err != nil {
		s.options.Logger.Warn("cannot issue restart tokens", "error", err)
		return
	}
	s.options.Logger.Info("issued restart tokens", "tokens", stats.RestartTokensIssued, "replicas", stats.Replicas)
}
