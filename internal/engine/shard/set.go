package shard

import (
	"fmt"
	"slices"
	"time"

	"github.com/edgechase/edgechase/deadlock"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/prefetch"
	"github.com/edgechase/edgechase/internal/engine/admission"
	"github.com/edgechase/edgechase/internal/engine/credit"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/replication"
	"github.com/edgechase/edgechase/internal/engine/routing"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

// Options are the dependencies of a Set.
type Options struct {
	Context *loop.Context
	Cluster *config.Cluster
	Router  *routing.Router
	Links   *credit.Links
	Events  eventlog.Sink
}

// Set is the shard replicas of one event loop.
type Set struct {
	options  Options
	events   *restatingSink // also options.Events
	replicas []*replica     // indexed by shard; nil if not hosted here
	dirty    []*replica
	// recorders outlive their replicas, so that a node that has lost its replica can still report its aborts.
	recorders map[model.ShardID]*recorder
	// workingSets is indexed by shard, and is empty for one without a table.
	workingSets [][]prefetch.Region
	// lastShard got the previous message. Within its batch of bulk messages, its working set stays in the CPU cache.
	lastShard model.ShardID
	// nextWitnessCheck is the earliest time at which an intent makes the tables check their lists of witnesses.
	nextWitnessCheck time.Duration

	// The replicas share the remaining fields.
	stats         Stats
	largeReleases releaseQueue
	scheduler     *deadlock.Scheduler
	creditQueue   *credit.Queue
	cpu           admission.CPUMarker
	buffers       buffers
}

// NewSet returns a Set without replicas.
func NewSet(options Options) *Set {
	events := &restatingSink{Sink: options.Events, context: options.Context}
	options.Events = events
	s := &Set{
		options: options, events: events, replicas: make([]*replica, options.Cluster.ShardCount),
		recorders:     map[model.ShardID]*recorder{},
		workingSets:   make([][]prefetch.Region, options.Cluster.ShardCount),
		largeReleases: releaseQueue{context: options.Context},
		creditQueue:   credit.NewQueue(options.Context),
		scheduler:     deadlock.NewScheduler(func(delay time.Duration, callback func()) { options.Context.Schedule(delay, callback) }),
	}
	options.Context.SchedulePeriodic(options.Cluster.Timers.Heartbeat, s.checkLeases)
	return s
}

// AddReplica is replication.Options.NewStateMachine.
func (s *Set) AddReplica(shard model.ShardID, group replication.Group, rows storage.Rows) replication.StateMachine {
	context := s.options.Context
	if s.recorders[shard] == nil {
		s.recorders[shard] = &recorder{shard: shard, context: context, sink: s.events}
	}
	r := &replica{
		set: s, context: context, cluster: s.options.Cluster, buffers: &s.buffers,
		recorder: s.recorders[shard],
		id:       shard, group: group, rows: rows, state: newReplicatedState(rows), lastExpiryPass: context.Now(),
		views: snapshotViews{context: context, rows: rows}, commitsBehindClaims: map[model.TxnID][]deferredMessage{},
	}
	s.replicas[shard] = r
	return r
}

// Deliver processes a message to a shard, or redirects it if this node does not serve the shard.
func (s *Set) Deliver(from model.NodeID, envelope wire.Envelope) error {
	shard := model.ShardID(envelope.Route)
	if int(shard) >= len(s.replicas) {
		return fmt.Errorf("message for shard %d of %d", shard, len(s.replicas))
	}
	if shard != s.lastShard || !s.options.Context.IsDeliveringBulk {
		prefetch.LoadRegions(s.workingSets[shard])
	}
	s.lastShard = shard
	r := s.replicas[shard]
	switch {
	case envelope.Kind == wire.KindLeaderQuery:
		s.options.Router.AnswerQuery(from, envelope, s.getLeaderInfo)
	case envelope.Kind == wire.KindFailureQuery:
		return s.deliverFailureQuery(r, from, envelope)
	case envelope.Kind == wire.KindSnapshotRead:
		return s.deliverSnapshotRead(r, from, envelope)
	case r != nil && r.table != nil && r.table.snapshots.tryDefer(from, envelope):
	case r != nil && envelope.Kind == wire.KindIntentReportRequest:
		return wire.Handle(&s.buffers.codec, envelope.Payload, new(wire.IntentReportRequest),
			func(request *wire.IntentReportRequest) { r.reportIntents(from, request.Epoch) })
	case r != nil && envelope.Kind == wire.KindIntentReport:
		return wire.Handle(&s.buffers.codec, envelope.Payload, new(wire.IntentReport), r.handleIntentReport)
	case r != nil && envelope.Kind == wire.KindIntent:
		return wire.Handle(&s.buffers.codec, envelope.Payload, new(wire.Intent), func(intent *wire.Intent) { s.handleIntent(r, from, intent) })
	case r != nil && r.tryDeferForLease(from, envelope):
	case r != nil && envelope.Kind == wire.KindClaim && (r.opening != nil || r.isServing()):
		return wire.Handle(&s.buffers.codec, envelope.Payload, new(wire.Claim), r.receiveClaim)
	case r != nil && r.opening != nil:
		r.opening.deferMessage(from, envelope)
	case r != nil && r.table != nil && r.deferBehindLoad(deferredMessage{from, envelope}):
	case r != nil && r.isServing():
		return r.table.deliver(from, envelope)
	case r == nil || !r.deliverUnpin(envelope):
		s.redirect(from, envelope)
	}
	return nil
}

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

// GetServingShards returns the shards that this loop serves.
func (s *Set) GetServingShards() []model.ShardID {
	var shards []model.ShardID
	for t := range s.listTables {
		if t.replica.isServing() {
			shards = append(shards, t.env.shard)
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
	info := wire.LeaderInfo{Shard: shard, ClusterHistory: s.options.Context.ClusterHistory}
	r := s.replicas[shard]
	if r == nil {
		info.Leader = s.options.Router.GetLeader(shard)
		return info
	}
	info.Leader, info.Term = r.group.GetLeader()
	info.Replicas = r.group.GetReplicaNodes()
	if isAwaitingLease := r.isAwaitingLease(); isAwaitingLease || r.isServing() {
		info.Epoch, info.OpenIndex, info.IsOpening = r.table.epoch, r.table.openIndex, isAwaitingLease
	} else if r.opening != nil {
		info.Epoch, info.OpenIndex, info.IsOpening = r.term, r.opening.index, true
	}
	return info
}
