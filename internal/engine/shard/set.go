package shard

import (
	"time"

	"github.com/edgechase/edgechase/deadlock"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/engine/admission"
	"github.com/edgechase/edgechase/internal/engine/credit"
	"github.com/edgechase/edgechase/internal/engine/feed"
	"github.com/edgechase/edgechase/internal/engine/liveness"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/replication"
	"github.com/edgechase/edgechase/internal/engine/routing"
	"github.com/edgechase/edgechase/internal/engine/waitstats"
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
	// workingSets is indexed by shard.
	workingSets []workingSet
	// roundCount counts the calls of FlushEvents.
	roundCount uint64
	// nextWitnessCheck is the earliest time at which an intent makes the tables check their lists of witnesses.
	nextWitnessCheck time.Duration
	sweepTimer       *timers.Timer
	// staleShards may have missed a decision, or a query for one. See scheduleRepetition.
	staleShards map[model.ShardID]bool

	// The replicas share the remaining fields.
	stats         Stats
	waitHistory   waitstats.History
	coordinators  *liveness.Monitor
	largeReleases releaseQueue
	scheduler     *deadlock.Scheduler
	creditQueue   *credit.Queue
	cpu           admission.CPUMarker
	buffers       buffers
	feedSources   feed.Sources
}

// NewSet returns a Set without replicas.
func NewSet(options Options) *Set {
	events := &restatingSink{Sink: options.Events, context: options.Context}
	options.Events = events
	s := &Set{
		options: options, events: events, replicas: make([]*replica, options.Cluster.ShardCount),
		recorders:     map[model.ShardID]*recorder{},
		workingSets:   make([]workingSet, options.Cluster.ShardCount),
		largeReleases: releaseQueue{context: options.Context},
		feedSources:   feed.Sources{Context: options.Context},
		coordinators:  liveness.NewMonitor(options.Context),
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
