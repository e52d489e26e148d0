package node

import (
	"context"
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine"
	"github.com/edgechase/edgechase/internal/engine/replication"
	"github.com/edgechase/edgechase/internal/server/eventloop"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

const (
	recoveryPollInterval  = time.Second
	maxRecordedRecoveries = 1024
)

// startRecoveryRecord tells verify when each replica was missing from its quorum.
func (s *server) startRecoveryRecord() error {
	ctx, cancel := context.WithCancel(context.Background())
	var writer sync.WaitGroup
	writer.Go(func() { s.recordRecovery(ctx) })
	s.addCleanup(writer.Wait)
	s.addCleanup(cancel)
	return nil
}

// recordRecovery polls the replicas until the node stops, and writes the file after each change.
func (s *server) recordRecovery(ctx context.Context) {
	path := s.directory.getPath(filepath.Join(EventsDirectoryName, eventlog.RecoveriesFileName))
	tracker := recoveryTracker{node: s.options.Node, incarnation: s.events.GetIncarnation()}
	if content, err := os.ReadFile(path); err == nil && json.Unmarshal(content, &tracker.recoveries) != nil {
		tracker.recoveries = nil
	}
	startTime := time.Now()
	startDelay := time.Duration(startTime.UnixNano() - tracker.incarnation)
	for needsWrite := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(recoveryPollInterval):
		}
		pollTime := max(startDelay, 0) + time.Since(startTime)
		recovering, err := s.listRecoveringShards(ctx)
		if err != nil {
			return
		}
		if hasChanged := tracker.addPoll(pollTime, recovering); hasChanged || needsWrite {
			err := writeJSONFile(path, tracker.recoveries)
			if needsWrite = err != nil; needsWrite && hasChanged {
				s.options.Logger.Warn("cannot record the recovery of replicas", "error", err)
			}
		}
	}
}

// recoveryTracker derives the content of eventlog.RecoveriesFileName from the polls of one run.
type recoveryTracker struct {
	node        model.NodeID
	incarnation int64
	// recoveries includes those of earlier runs, oldest first.
	recoveries []eventlog.Recovery
	// lastPoll is the time from incarnation, or 0 before the first poll.
	lastPoll time.Duration
}

// shardsByFollower has the shards of recovering replicas by eventlog.Recovery.Follower.
type shardsByFollower map[model.NodeID][]model.ShardID

// addRecoveringVoters omits learners. No quorum needs them, and verify would take one for the voter that it later becomes.
func (s shardsByFollower) addRecoveringVoters(replica *replication.ReplicaStatus) {
	if replica.IsRecovering && replica.IsVoter {
		s[0] = append(s[0], replica.Shard)
	}
	for _, follower := range replica.SnapshotNodes {
		if slices.Contains(replica.Voters, follower) {
			s[follower] = append(s[follower], replica.Shard)
		}
	}
}

// addPoll changes recovering. It requires that pollTime is positive and increases.
func (t *recoveryTracker) addPoll(pollTime time.Duration, recovering shardsByFollower) (hasChanged bool) {
	for _, recovery := range t.recoveries {
		for shard, duration := range recovery.Durations {
			if duration != 0 || recovery.Incarnation != t.incarnation {
				continue
			}
			index := slices.Index(recovering[recovery.Follower], shard)
			switch hasChanged = hasChanged || index < 0; {
			case index >= 0:
				recovering[recovery.Follower] = slices.Delete(recovering[recovery.Follower], index, index+1)
			case recovery.StartOffset == t.lastPoll: // Only one poll has seen it, so its period is empty.
				delete(recovery.Durations, shard)
			default:
				recovery.Durations[shard] = t.lastPoll
			}
		}
	}
	for _, follower := range slices.Sorted(maps.Keys(recovering)) {
		added := eventlog.Recovery{Node: t.node, Incarnation: t.incarnation, Follower: follower, Durations: map[model.ShardID]time.Duration{}}
		if t.lastPoll != 0 || follower != 0 {
			added.StartOffset = pollTime
		}
		for _, shard := range recovering[follower] {
			added.Durations[shard], hasChanged = 0, true
		}
		t.recoveries = append(t.recoveries, added)
	}
	t.recoveries = slices.DeleteFunc(t.recoveries, func(recovery eventlog.Recovery) bool { return len(recovery.Durations) == 0 })
	t.recoveries, t.lastPoll = t.recoveries[max(len(t.recoveries)-maxRecordedRecoveries, 0):], pollTime
	return hasChanged
}

func (s *server) listRecoveringShards(ctx context.Context) (shardsByFollower, error) {
	shards := shardsByFollower{}
	err := s.VisitEngines(ctx, func(_ *eventloop.Loop, loopEngine *engine.Engine) {
		for _, replica := range loopEngine.Replication().GetReplicaStatuses() {
			shards.addRecoveringVoters(&replica)
		}
	})
	if err != nil { // The callback may still run.
		return nil, err
	}
	return shards, nil
}
