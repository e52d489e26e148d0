package engine

import (
	"fmt"
	"time"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/balancer"
	"github.com/edgechase/edgechase/internal/engine/coordinator"
	"github.com/edgechase/edgechase/internal/engine/credit"
	"github.com/edgechase/edgechase/internal/engine/feed"
	"github.com/edgechase/edgechase/internal/engine/health"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/replication"
	"github.com/edgechase/edgechase/internal/engine/routing"
	"github.com/edgechase/edgechase/internal/engine/shard"
	"github.com/edgechase/edgechase/internal/engine/snapshot"
	"github.com/edgechase/edgechase/internal/engine/unary"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

// Options are the dependencies of an Engine.
type Options struct {
	Context *loop.Context
	// Cluster is read on the loop. Only the loop may replace its Nodes.
	Cluster      *config.Cluster
	Log          storage.Log
	Store        storage.Store
	RetainedLogs storage.RetainedLogs
	Registry     replication.ShardRegistry
	// History is shared by all loops of the node.
	History replication.NodeHistory
	Events  eventlog.Sink
	// OnClusterTime, if not nil, is called once Context.HasClusterTime. No transaction may begin before:
	// its ID would have an old Timestamp, and its commit record would expire at once.
	OnClusterTime func()
	// WriteScratchFile, ProbeDisk, GetRowProbeTime and GetRunQueueWait are those of health.Options.
	WriteScratchFile func(byteCount int, done func())
	ProbeDisk        func(byteCount int, done func(result time.Duration, err error))
	GetRowProbeTime  func() time.Duration
	GetRunQueueWait  func() health.RunQueueWait
	// GetMissTime is that of balancer.Options.
	GetMissTime func() time.Duration
	// OnHealthChange, if not nil, is called when the node's health.Level has changed.
	OnHealthChange func(health.Status)
}

// Engine is everything that one event loop runs.
type Engine struct {
	router      *routing.Router
	links       *credit.Links
	coordinator *coordinator.Coordinator
	shards      *shard.Set
	replication *replication.Host
	snapshots   *snapshot.Driver
	changes     *feed.Driver
	unary       *unary.Runner
	clockSync   *clockSync
	health      *health.Agent
	healthLevel health.Level
	balancer    *balancer.Agent
	codec       codec.Codec
	history     replication.NodeHistory
	leaderInfo  wire.LeaderInfo
}

// New restores the loop's replicas from options.Log and options.Store. The Context must have its time set.
func New(options Options) (*Engine, error) {
	e := &Engine{history: options.History}
	context, cluster := options.Context, options.Cluster
	// After a clock step, the wall clock alone could order new records before those of the last run.
	context.RestartClock(options.Events.GetRecoveredTimestamp())
	e.router = routing.New(context, cluster, func(id model.ShardID) {
		e.coordinator.HandleRouteReady(id)
		e.shards.HandleRouteReady(id)
		e.snapshots.HandleRouteReady(id)
		e.changes.HandleRouteReady(id)
	})
	e.links = credit.NewLinks(context, cluster.Timers.Coordinator)
	e.snapshots = snapshot.NewDriver(context, cluster, e.router, e.links)
	e.changes = feed.NewDriver(context, cluster, e.router)
	e.coordinator = coordinator.New(coordinator.Options{
		Context: context, Cluster: cluster, Router: e.router, Links: e.links,
	})
	events := startEventLogMonitor(options)
	e.shards = shard.NewSet(shard.Options{
		Context: context, Cluster: cluster, Router: e.router, Links: e.links, Events: events,
	})
	var err error
	e.replication, err = replication.NewHost(replication.Options{
		Context: context, Cluster: cluster, Log: options.Log, Store: options.Store, NewStateMachine: e.shards.AddReplica,
		IsDiskStalled: events.isStalled, Registry: options.Registry,
		History: options.History, Links: e.links, RetainedLogs: options.RetainedLogs,
	})
	if err != nil {
		return nil, fmt.Errorf("restore replicas of event loop %d: %w", context.LoopIndex, err)
	}
	e.unary = unary.StartRunner(e.coordinator, e.shards)
	e.clockSync = startClockSync(options, e.replication)
	e.startHealthAgent(options, events)
	e.balancer = balancer.StartAgent(balancer.Options{
		Context: context, Cluster: cluster, Replicas: e.replication, Tables: e.shards, GetMissTime: options.GetMissTime,
	})
	return e, nil
}

func (e *Engine) startHealthAgent(options Options, events *eventLogMonitor) {
	e.health = health.StartAgent(health.Options{
		Context: options.Context, Cluster: options.Cluster, RaftLogSyncs: e.replication.GetSyncTimer(), EventLogSyncs: &events.timer,
		ListRaftPeers: e.replication.ListPeers, GetLogBytes: options.Log.GetSyncedBytes, WriteScratchFile: options.WriteScratchFile,
		GetRunQueueWait: options.GetRunQueueWait, ProbeDisk: options.ProbeDisk, OnPeerAvoided: e.coordinator.EndCongestionAt,
		OnRoundTrip: e.shards.SetRoundTrip, GetRowProbeTime: options.GetRowProbeTime, GetLag: e.replication.GetAttributedLag,
		OnChange: func(status health.Status) {
			e.healthLevel = status.Level
			e.coordinator.SetAvoided(e.IsAvoided())
			e.replication.SetHealth(status)
			if options.OnHealthChange != nil {
				options.OnHealthChange(status)
			}
		},
	})
}

// SetDraining makes the loop hand over its leaderships, and end the transactions that have been resumed elsewhere.
func (e *Engine) SetDraining(isDraining bool) {
	e.replication.SetDraining(isDraining)
	e.coordinator.SetDraining(isDraining)
	e.unary.SetDraining(isDraining)
}

// IsAvoided reports whether this node has the level health.Avoided.
func (e *Engine) IsAvoided() bool { return e.healthLevel == health.Avoided }

// Deliver processes one message. It does not retain the payload. An error means that the message was malformed.
func (e *Engine) Deliver(from model.NodeID, envelope wire.Envelope) error {
	e.coordinator.ObserveMessage(from, envelope.Kind)
	e.router.ObserveMessage(from)
	if context := e.coordinator.Context; from != context.Node && !envelope.Kind.IsHealth() {
		context.Usage.MessageBytes += int64(wire.EnvelopeHeaderBytes + len(envelope.Payload))
	}
	return e.dispatchMessage(from, envelope)
}

// CanDeliverEarly reports whether an urgent message may overtake all undelivered ones.
func (e *Engine) CanDeliverEarly(envelope wire.Envelope) bool {
	switch {
	case envelope.Kind >= wire.FirstReplicationKind:
		return e.replication.CanDeliverEarly(envelope)
	case envelope.Kind == wire.KindShardDetection && envelope.IsProbe():
		return e.shards.HasProbeTarget(envelope)
	default:
		return true
	}
}

func (e *Engine) dispatchMessage(from model.NodeID, envelope wire.Envelope) error {
	switch kind := envelope.Kind; {
	case kind >= wire.FirstReplicationKind:
		e.balancer.ObserveMessage(envelope)
		return e.replication.Deliver(from, envelope)
	case kind < wire.FirstCoordinatorKind:
		e.balancer.ObserveMessage(envelope)
		return e.shards.Deliver(from, envelope)
	case kind.IsBalancer():
		return e.balancer.Deliver(from, envelope)
	case kind.IsHealth():
		return e.health.Deliver(from, envelope)
	case kind == wire.KindLeaderInfo:
		return wire.Handle(&e.codec, envelope.Payload, &e.leaderInfo, func(info *wire.LeaderInfo) {
			e.handleLeaderInfo(from, info)
		})
	case kind == wire.KindClockReading:
		return wire.Handle(&e.codec, envelope.Payload, new(wire.ClockReading), func(reading *wire.ClockReading) {
			if !reading.IsQuery {
				e.coordinator.ObserveAnswer(from)
			}
			if !reading.IsQuery && reading.QueryTime != 0 {
				e.router.ObserveRoundTrip(from, e.coordinator.Context.Now()-reading.QueryTime)
			}
			e.clockSync.handleReading(from, envelope.SourceLoop, reading)
		})
	case kind == wire.KindCallReply:
		return wire.Handle(&e.codec, envelope.Payload, new(wire.CallReply), e.snapshots.HandleReply)
	case kind == wire.KindFeedPage:
		return wire.Handle(&e.codec, envelope.Payload, new(wire.FeedPage), e.changes.HandlePage)
	case kind == wire.KindCreditMarker || kind == wire.KindFragment:
		return e.links.Deliver(from, envelope, e.dispatchMessage)
	case kind == wire.KindLateLoopNotice:
		return wire.Handle(&e.codec, envelope.Payload, new(wire.LateLoopNotice), func(*wire.LateLoopNotice) { e.router.HandleLateLoop(from) })
	case kind == wire.KindRedirect:
		return e.handleRedirect(from, envelope.Payload)
	default:
		return e.coordinator.Deliver(from, envelope)
	}
}

func (e *Engine) handleRedirect(from model.NodeID, payload []byte) error {
	var redirect wire.Redirect
	if err := e.codec.Decode(payload, &redirect); err != nil {
		return fmt.Errorf("decode redirect: %w", err)
	}
	e.handleLeaderInfo(from, &redirect.Info)
	if redirect.Message.PayloadKind == wire.KindLockRequest {
		return wire.Handle(&e.codec, redirect.Message.Payload, new(wire.LockRequest), e.coordinator.HandleRedirectedRequest)
	}
	e.router.Send(redirect.Info.Shard, &redirect.Message)
	return nil
}

// HandleLinkReset reports that the link to peer works again, and that frames in either direction may have been lost.
func (e *Engine) HandleLinkReset(peer model.NodeID) {
	e.clockSync.handleLinkReset(peer)
	e.links.HandleLinkReset(peer)
	e.replication.HandleLinkReset(peer)
	e.router.HandleLinkReset(peer)
	e.coordinator.HandleLinkReset(peer)
	e.shards.HandleLinkReset(peer)
}

// Flush ends a loop iteration.
func (e *Engine) Flush() {
	e.shards.RunQueuedWork()
	e.shards.Flush()
	e.replication.Flush()
	for e.shards.Flush() { // applied entries can release locks and add proposals
		e.replication.Flush()
	}
	e.snapshots.Flush()
	e.changes.Flush()
	e.links.Flush()
	e.shards.FlushEvents()
}

// GetServingShards returns the shards whose lock table this loop serves.
func (e *Engine) GetServingShards() []model.ShardID { return e.shards.GetServingShards() }

// Coordinator returns the loop's coordinator.
func (e *Engine) Coordinator() *coordinator.Coordinator { return e.coordinator }

// Snapshots returns the loop's driver of snapshots and restores.
func (e *Engine) Snapshots() *snapshot.Driver { return e.snapshots }

// Changes returns the loop's driver of streams of changes.
func (e *Engine) Changes() *feed.Driver { return e.changes }

// UnaryCalls returns the loop's runner of StoreService.RunSteps.
func (e *Engine) UnaryCalls() *unary.Runner { return e.unary }

// Shards returns the loop's shard replicas.
func (e *Engine) Shards() *shard.Set { return e.shards }

// Balancer returns the loop's part of the load balancer.
func (e *Engine) Balancer() *balancer.Agent { return e.balancer }

// Replication returns the loop's Raft groups.
func (e *Engine) Replication() *replication.Host { return e.replication }
