package shard

import (
	"slices"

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
		if slices.Contains(t.replica.group.GetReplicaNodes(), peer) {
			t.intents.clearWitnesses()
		}
	}
	s.options.Router.ScheduleResetNotice(func() {
		for t := range s.listTables {
			s.options.Context.Send(peer, wire.RouteAllLoops, new(s.getLeaderInfo(t.env.shard)))
		}
	})
}

// HandleRouteReady repeats the probes that shard may have missed.
func (s *Set) HandleRouteReady(shard model.ShardID) {
	for t := range s.listTables {
		t.detector.RepairShard(shard)
	}
}
