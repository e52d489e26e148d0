package shard

import (
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func init() {
	setHandlers[wire.KindLeaderQuery] = func(s *Set, _ *replica, from model.NodeID, envelope wire.Envelope) error {
		s.options.Router.AnswerQuery(from, envelope, s.getLeaderInfo)
		return nil
	}
}

func (s *Set) redirect(from model.NodeID, envelope wire.Envelope) {
	redirect := wire.Redirect{
		Info:    s.getLeaderInfo(model.ShardID(envelope.Route)),
		Message: wire.Encoded{PayloadKind: envelope.Kind, Payload: envelope.Payload},
	}
	if r := s.replicas[envelope.Route]; r != nil {
		r.announceDeparture(from, &redirect.Info)
	}
	s.options.Context.Send(from, wire.Route(envelope.SourceLoop), &redirect)
}

func (s *Set) getLeaderInfo(shard model.ShardID) wire.LeaderInfo {
	info := wire.LeaderInfo{Shard: shard, ClusterHistory: s.options.Context.ClusterHistory, Time: s.options.Context.NextTimestamp()}
	r := s.replicas[shard]
	if r == nil {
		info.Leader = s.options.Router.GetLeader(shard)
		return info
	}
	info.Leader, info.Term = r.group.GetLeader()
	info.Replicas, info.Generation = r.group.GetReplicaNodes(), r.group.GetGeneration()
	if isAwaitingLease := r.isAwaitingLease(); isAwaitingLease || r.isServing() {
		info.Epoch, info.OpenIndex, info.IsOpening = r.table.epoch, r.table.openIndex, isAwaitingLease
	} else if r.opening != nil {
		info.Epoch, info.OpenIndex, info.IsOpening = r.term, r.opening.index, true
	}
	return info
}
