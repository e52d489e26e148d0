package node

import (
	"context"
	"fmt"
	"time"

	"github.com/edgechase/edgechase/internal/engine"
	"github.com/edgechase/edgechase/internal/engine/replication"
	"github.com/edgechase/edgechase/internal/server/eventloop"
)

const (
	drainPollInterval = 50 * time.Millisecond
	// drainStallTimeout is how long a drain waits for a peer that accepts a leadership.
	drainStallTimeout = time.Second
)

// leaderCounts classifies a node's replicas by the leader that they know.
type leaderCounts struct {
	local, remote, unknown int
	// movable counts the local leaderships that a peer would accept.
	movable int
}

// drainProgress decides when a drain ends.
type drainProgress struct {
	highestLocal, lowestLocal int
	lastProgress              time.Time
	lastRemoteLeader          time.Time
}

// isFinished records counts, and reports whether waiting any longer is of no use.
func (p *drainProgress) isFinished(now time.Time, counts leaderCounts, hasOpenTransactions bool) bool {
	mayProgress := p.lastProgress.IsZero() || counts.movable > 0
	p.highestLocal = max(p.highestLocal, counts.local)
	if mayProgress || counts.local < p.lowestLocal {
		p.lowestLocal, p.lastProgress = counts.local, now
	}
	if mayProgress || counts.remote > 0 || counts == (leaderCounts{}) {
		p.lastRemoteLeader = now
	}
	isStalled := now.Sub(p.lastProgress) >= drainStallTimeout
	// Peers that refuse most leaderships, or lead nothing, are stopping too.
	isClusterStopping := isStalled && 2*counts.local > p.highestLocal || now.Sub(p.lastRemoteLeader) >= drainStallTimeout
	return isClusterStopping || !hasOpenTransactions && (counts.local == 0 || isStalled)
}

// drain moves clients and leaderships to other nodes, so that stopping ends no transaction.
// It returns an error if Options.DrainTimeout expires or the node fails first.
func (s *server) drain() error {
	s.isDraining.Store(true)
	timeout := s.options.DrainTimeout
	s.options.Logger.Info("draining", "timeout", timeout)
	deadline := time.Now().Add(timeout)
	// The margin lets the last poll complete, so that the error can say what remains.
	ctx, cancel := context.WithDeadline(context.Background(), deadline.Add(drainStallTimeout))
	defer cancel()
	s.logStoppedShards(ctx)
	gatewayResult := make(chan error, 1)
	go func() { gatewayResult <- s.gateway.Drain(ctx) }()

	var progress drainProgress
	for len(s.failures) == 0 {
		hasOpenTransactions := len(gatewayResult) == 0
		counts, openCount, err := s.drainLeaders(ctx)
		switch now := time.Now(); {
		case err != nil:
			return fmt.Errorf("drain: %w", err)
		case progress.isFinished(now, counts, hasOpenTransactions):
			s.logDrainEnd(counts.local, openCount)
			s.issueRestartTokens()
			time.Sleep(drainPollInterval) // lets the last replies and frames leave their sockets
			return nil
		case now.After(deadline) && counts.local+openCount > 0:
			s.issueRestartTokens()
			return fmt.Errorf("drain timeout of %v expired: interrupting %d open transactions, and the lock holders of %d shards that this node still leads",
				timeout, openCount, counts.local)
		}
		time.Sleep(drainPollInterval)
	}
	return <-s.failures
}

func (s *server) logStoppedShards(ctx context.Context) {
	var replicas []replication.ReplicaStatus
	if s.VisitEngines(ctx, func(_ *eventloop.Loop, loopEngine *engine.Engine) {
		replicas = append(replicas, loopEngine.Replication().GetReplicaStatuses()...)
	}) != nil {
		return // drainLeaders reports the error
	}
	if err := replication.CheckStop(replicas); err != nil {
		s.options.Logger.Warn("shards have no majority without this node", "reason", err)
	}
}

func (s *server) logDrainEnd(ledShardCount, openCount int) {
	if ledShardCount+openCount == 0 {
		s.options.Logger.Info("drain finished")
		return
	}
	s.options.Logger.Warn("drain is incomplete because no other node can take over",
		"led_shards", ledShardCount, "open_transactions", openCount)
}

// drainLeaders makes every loop hand over its leaderships. It counts those that remain, and the open transactions.
func (s *server) drainLeaders(ctx context.Context) (leaderCounts, int, error) {
	var counts leaderCounts
	openCount := 0
	if err := s.VisitEngines(ctx, func(_ *eventloop.Loop, loopEngine *engine.Engine) {
		loopEngine.SetDraining(true)
		openCount += loopEngine.Coordinator().GetOpenCount()
		counts.movable += loopEngine.Replication().CountMovableLeaders()
		for _, replica := range loopEngine.Replication().GetReplicaStatuses() {
			switch replica.Leader {
			case s.options.Node:
				counts.local++
			case 0:
				counts.unknown++
			default:
				counts.remote++
			}
		}
	}); err != nil {
		return leaderCounts{}, 0, err
	}
	return counts, openCount, nil
}
