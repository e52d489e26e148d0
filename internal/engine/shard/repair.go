package shard

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// HasProbeTarget reports whether the wait that a probe names, if any, is queued.
// A probe that overtook the lock request of that wait would be lost, and its cycle with it.
func (s *Set) HasProbeTarget(envelope wire.Envelope) bool {
	if int(envelope.Route) >= len(s.replicas) {
		return false
	}
	var detection wire.ShardDetection
	r := s.replicas[envelope.Route]
	return r != nil && r.isServing() && s.buffers.codec.Decode(envelope.Payload, &detection) == nil && r.table.detector.HasTarget(detection.Message)
}

// HandleLinkReset repeats what peer may have missed.
func (s *Set) HandleLinkReset(peer model.NodeID) {
	for t := range s.listTables {
		t.detector.Repair()
		t.auditor.requestAudits(func(node model.NodeID) bool { return node == peer })
		if slices.Contains(t.replica.group.GetReplicaNodes(), peer) {
			t.intents.clearWitnesses()
		}
	}
	for shard := range model.ShardID(len(s.replicas)) {
		if s.options.Router.GetLeader(shard) == peer {
			s.scheduleRepetition(shard)
		}
	}
	s.options.Router.ScheduleResetNotice(func() {
		for _, r := range s.replicas {
			if r != nil && (r.table != nil || r.opening != nil) { // The end of an opening is not announced.
				s.options.Context.Send(peer, wire.RouteAllLoops, new(s.getLeaderInfo(r.id)))
			}
		}
	})
}

// HandleRouteReady repeats what shard may have missed.
func (s *Set) HandleRouteReady(shard model.ShardID) {
	for t := range s.listTables {
		t.detector.RepairShard(shard)
	}
	s.scheduleRepetition(shard)
}

// repetitionDelay lets the routes that one fault has changed share a pass over the decisions.
const repetitionDelay = 5 * time.Millisecond

// scheduleRepetition has all tables repeat their unanswered decisions and decision queries to shard.
func (s *Set) scheduleRepetition(shard model.ShardID) {
	if s.staleShards == nil {
		s.staleShards = map[model.ShardID]bool{}
		s.options.Context.Schedule(repetitionDelay, func() {
			staleShards := s.staleShards
			s.staleShards = nil
			isStale := func(shard model.ShardID) bool { return staleShards[shard] }
			for t := range s.listTables {
				t.primary.repeatDecisions(isStale)
				t.auditor.repeatDecisionQueries(isStale)
			}
		})
	}
	s.staleShards[shard] = true
}
