package node

import (
	"context"
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine"
	"github.com/edgechase/edgechase/internal/server/eventloop"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

const (
	recoveryPollInterval  = time.Second
	maxRecordedRecoveries = 32
)

// startRecoveryRecord tells verify for how long after this start each replica was missing from its quorum.
func (s *server) startRecoveryRecord() error {
	ctx, cancel := context.WithCancel(context.Background())
	var writer sync.WaitGroup
	writer.Go(func() { s.recordRecovery(ctx) })
	s.addCleanup(writer.Wait)
	s.addCleanup(cancel)
	return nil
}

// recordRecovery returns once no replica has been recovering at every poll.
func (s *server) recordRecovery(ctx context.Context) {
	path := s.directory.getPath(filepath.Join(EventsDirectoryName, eventlog.RecoveriesFileName))
	var earlier []eventlog.Recovery
	if content, err := os.ReadFile(path); err == nil && json.Unmarshal(content, &earlier) != nil {
		earlier = nil
	}
	earlier = earlier[max(len(earlier)+1-maxRecordedRecoveries, 0):]
	current := eventlog.Recovery{Node: s.options.Node, Incarnation: s.events.GetIncarnation()}
	startTime := time.Now()
	startDelay := time.Duration(startTime.UnixNano() - current.Incarnation)
	for lastPoll, isPending := time.Duration(0), true; isPending; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(recoveryPollInterval):
		}
		pollTime := max(startDelay, 0) + time.Since(startTime)
		recovering, err := s.listRecoveringShards(ctx)
		if err != nil || current.Durations == nil && len(recovering) == 0 {
			return
		}
		if current.Durations == nil {
			current.Durations = maps.Clone(recovering)
		}
		isPending, lastPoll = endRecoveries(current.Durations, recovering, lastPoll), pollTime
		if err := writeJSONFile(path, append(earlier, current)); err != nil {
			s.options.Logger.Warn("cannot record the recovery of replicas", "error", err)
		}
	}
}

// endRecoveries sets each duration of 0 whose shard is not in recovering to lastPoll. It reports whether any is still 0.
func endRecoveries(durations, recovering map[model.ShardID]time.Duration, lastPoll time.Duration) (isPending bool) {
	for shard, duration := range durations {
		if _, isRecovering := recovering[shard]; duration == 0 && isRecovering {
			isPending = true
		} else if duration == 0 {
			durations[shard] = lastPoll
		}
	}
	return isPending
}

// listRecoveringShards returns eventlog.Recovery.Durations for recoveries that have not ended.
func (s *server) listRecoveringShards(ctx context.Context) (map[model.ShardID]time.Duration, error) {
	shards := map[model.ShardID]time.Duration{}
	err := s.VisitEngines(ctx, func(_ *eventloop.Loop, loopEngine *engine.Engine) {
		for _, replica := range loopEngine.Replication().GetReplicaStatuses() {
			if replica.IsRecovering {
				shards[replica.Shard] = 0
			}
		}
	})
	return shards, err
}
