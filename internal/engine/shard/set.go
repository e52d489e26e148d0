// Package shard implements a shard replica: the replicated state that every replica applies,
// and the lock table, detector and commit protocol that its leader runs.
//
// Ordering rules:
//   - A leader grants, pins, validates and answers only under its lease, with its table open.
//   - A commit or prepare is acknowledged only after its Raft entry is applied.
//   - A deadlock is reported only after its certificate is applied and its abort record is durable.
package shard

import (
	"fmt"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/replication"
	"github.com/edgechase/edgechase/internal/engine/routing"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

// Options are the dependencies of a Set.
type Options struct {
	Context      *loop.Context
	Cluster      *config.Cluster
	Router       *routing.Router
	Events       eventlog.Sink
	IsOverloaded func() bool
}

// Set is the shard replicas of one event loop.
type Set struct {
	Options
	replicas []*replica // indexed by shard; nil if not hosted here
	dirty    []*replica
	stats    Stats
	// largeReleases is the queue of queueLargeRelease.
	largeReleases []func()
	pacer         readPacer

	// Reused buffers. Nothing in them outlives one call.
	codec         codec.Codec
	record        eventlog.Record
	lockRequest   wire.LockRequest
	lockReply     wire.LockReply
	commitRequest wire.CommitRequest
	commitReply   wire.CommitReply
	commandBody   commandBody
	values        []model.Value
	valueBytes    []byte
}

// NewSet returns a Set without replicas.
func NewSet(options Options) *Set {
	return &Set{
		Options: options, replicas: make([]*replica, options.Cluster.ShardCount), pacer: readPacer{context: options.Context},
	}
}

// AddReplica is replication.Options.NewStateMachine.
func (s *Set) AddReplica(shard model.ShardID, group replication.Group, rows storage.Rows) replication.StateMachine {
	r := &replica{Set: s, id: shard, group: group, rows: rows, state: newReplicatedState(), lastExpiryPass: s.Context.Now()}
	s.replicas[shard] = r
	return r
}

// Deliver processes a message to a shard, or redirects it if this node does not serve the shard.
func (s *Set) Deliver(from model.NodeID, envelope wire.Envelope) error {
	shard, source := model.ShardID(envelope.Route), wire.Route(envelope.SourceLoop)
	if int(shard) >= len(s.replicas) {
		return fmt.Errorf("message for shard %d of %d", shard, len(s.replicas))
	}
	r := s.replicas[shard]
	switch {
	case envelope.Kind == wire.KindLeaderQuery:
		s.Context.Send(from, source, new(s.getLeaderInfo(shard)))
	case r != nil && r.isServing():
		return r.table.deliver(from, envelope)
	case r == nil || !r.deliverUnpin(envelope):
		s.redirect(from, envelope)
	}
	return nil
}

func (s *Set) redirect(from model.NodeID, envelope wire.Envelope) {
	s.Context.Send(from, wire.Route(envelope.SourceLoop), &wire.Redirect{
		Info:    s.getLeaderInfo(model.ShardID(envelope.Route)),
		Message: wire.Encoded{PayloadKind: envelope.Kind, Payload: envelope.Payload},
	})
}

func (t *table) deliver(from model.NodeID, envelope wire.Envelope) error {
	c, payload := &t.codec, envelope.Payload
	switch envelope.Kind {
	case wire.KindLockRequest:
		return wire.Handle(c, payload, &t.lockRequest, func(request *wire.LockRequest) {
			if request.Epoch == t.epoch {
				t.handleLockRequest(request)
			} else {
				t.redirect(from, envelope)
			}
		})
	case wire.KindCommitRequest:
		return wire.Handle(c, payload, &t.commitRequest, t.handleCommitRequest)
	case wire.KindWithdrawal:
		return wire.Handle(c, payload, new(wire.Withdrawal), t.handleWithdrawal)
	case wire.KindRelease:
		return wire.Handle(c, payload, new(wire.Release), t.handleRelease)
	case wire.KindLivenessReply:
		return wire.Handle(c, payload, new(wire.LivenessReply), t.handleLivenessReply)
	case wire.KindDecision:
		return wire.Handle(c, payload, new(wire.Decision), t.handleDecision)
	case wire.KindDecisionAck:
		return wire.Handle(c, payload, new(wire.DecisionAck), t.handleDecisionAck)
	case wire.KindDecisionQuery:
		return wire.Handle(c, payload, new(wire.DecisionQuery), t.handleDecisionQuery)
	case wire.KindOutcomeQuery:
		return wire.Handle(c, payload, new(wire.OutcomeQuery), func(query *wire.OutcomeQuery) {
			t.handleOutcomeQuery(query.Txn, from, wire.Route(envelope.SourceLoop))
		})
	case wire.KindShardDetection:
		return wire.Handle(c, payload, new(wire.ShardDetection), func(detection *wire.ShardDetection) {
			t.detector.HandleMessage(detection.Message)
		})
	default:
		return fmt.Errorf("unknown message kind %d", envelope.Kind)
	}
}

// Flush grants the locks that have become free and proposes buffered commands.
// It reports whether there was anything to do.
func (s *Set) Flush() bool {
	hadWork := len(s.dirty) > 0
	for index := 0; index < len(s.dirty); index++ {
		r := s.dirty[index]
		r.isDirty = false
		if r.table != nil {
			r.table.flush()
		}
	}
	s.dirty = s.dirty[:0]
	return hadWork
}

// HandleLinkReset repeats what peer may have missed.
func (s *Set) HandleLinkReset(peer model.NodeID) {
	for t := range s.listTables {
		t.detector.Repair()
		s.Context.Send(peer, wire.RouteAllLoops, new(s.getLeaderInfo(t.id)))
	}
}

// HandleRouteReady repeats the probes that shard may have missed.
func (s *Set) HandleRouteReady(shard model.ShardID) {
	for t := range s.listTables {
		t.detector.RepairShard(shard)
	}
}

// GetServingShards returns the shards that this loop serves.
func (s *Set) GetServingShards() []model.ShardID {
	var shards []model.ShardID
	for t := range s.listTables {
		if t.isServing() {
			shards = append(shards, t.id)
		}
	}
	return shards
}

func (s *Set) listTables(yield func(*table) bool) {
	for shard := range s.replicas {
		if r := s.replicas[shard]; r != nil && r.table != nil && !yield(r.table) {
			return
		}
	}
}

func (s *Set) getLeaderInfo(shard model.ShardID) wire.LeaderInfo {
	info := wire.LeaderInfo{Shard: shard}
	r := s.replicas[shard]
	if r == nil {
		info.Leader = s.Router.GetLeader(shard)
		return info
	}
	info.Leader, info.Term = r.group.GetLeader()
	info.Replicas = r.group.GetReplicaNodes()
	if r.isServing() {
		info.Epoch, info.OpenIndex = r.table.epoch, r.table.openIndex
	}
	return info
}
