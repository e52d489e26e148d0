package sim

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/verify"
)

// startWallTime is the true Unix time, in nanoseconds, at which every run starts.
const startWallTime = 1_800_000_000 * int64(time.Second)

// world is one simulated cluster with its clients.
type world struct {
	plan    plan
	limits  *resourcePlan // nil if bandwidth is unlimited
	random  randomSource
	cluster *config.Cluster
	now     time.Duration // true time, which no node can read
	events  timers.Queue

	nodes     []*node
	network   *network
	faults    *faultInjector
	locks     *lockOracle
	rows      *rowOracle
	feeds     *feedOracle
	retention *retentionOracle
	costs     *costOracle
	replicas  *replicaOracle
	// openAttempts have not learned their outcome.
	openAttempts attemptList
	// attemptEndTimes has Attempt.EndTime of the others.
	attemptEndTimes map[model.TxnID]int64
	// confirmedEnds has the results of recordReportedOutcome.
	confirmedEnds map[model.TxnID]model.Outcome

	// selectTimers, if set, replaces the timers of cluster at each start of a process.
	selectTimers func(model.NodeID, randomSource) config.Timers

	// onRecord and onBrokenCycle, if set, see each event record and the lifetime of each cycle.
	onRecord      func(*eventlog.Record)
	onBrokenCycle func(lifetime time.Duration)

	// snapshots have read at least one shard.
	snapshots []*snapshotReader
	// lastCommitResumeTime is when a client last resumed a commit call on another node.
	lastCommitResumeTime time.Duration
	// restoreEndTimestamp is the latest clock of any node when the restores had ended, or 0.
	restoreEndTimestamp model.Timestamp
	// hasHiddenPause means that a node's clocks have stood still, which the Clock rate assumption excludes.
	hasHiddenPause bool

	violations []Violation
	coverage   Coverage
	traits     traitTracker
	digest     *xxhash.Digest
	recording  *verify.Recording // nil unless the run is verified
	trace      io.Writer
}

func newWorld(p plan, random randomSource, options Options) *world {
	w := &world{
		plan: p, random: random, cluster: config.NewDefault(), coverage: Coverage{}, digest: xxhash.New(), trace: options.Trace,
		attemptEndTimes: map[model.TxnID]int64{}, confirmedEnds: map[model.TxnID]model.Outcome{}, traits: traitTracker{},
	}
	w.cluster.ShardCount = p.shardCount
	w.cluster.InitialNodeCount = p.nodeCount
	w.cluster.Replicas, w.cluster.InitialReplicaCount = p.replicaCount, p.replicaCount
	w.cluster.Detector = p.detector
	w.cluster.Timers = p.timers
	p.feed.setLimits(&w.cluster.Limits)
	for index := range p.nodeCount {
		id := model.NodeID(index + 1)
		w.cluster.Nodes = append(w.cluster.Nodes, config.Node{ID: id})
		w.nodes = append(w.nodes, newNode(w, id))
	}
	w.assignZones()
	w.network = newNetwork(w)
	w.faults = &faultInjector{world: w}
	w.locks = newLockOracle(w)
	w.rows = newRowOracle(w)
	w.retention = &retentionOracle{world: w, excusedIndexes: map[replicaKey]uint64{}}
	w.feeds = &feedOracle{world: w, timestamps: map[model.TxnID]model.Timestamp{}}
	w.costs = &costOracle{world: w}
	w.replicas = &replicaOracle{world: w, absenceTimes: map[model.ShardID]map[model.NodeID]time.Duration{}}
	if options.Verify && p.mode != ModeUnreliable {
		w.recording = &verify.Recording{ShardCount: p.shardCount, HasAlignedClocks: !p.keepsClockSteps}
	}
	return w
}

func (w *world) assignZones() {
	if err := config.AssignZones(w.cluster.Nodes, w.plan.zones); err != nil {
		panic(err)
	}
	w.cluster.InitialZones = config.ListZones(w.cluster.Nodes)
}

func (w *world) schedule(delay time.Duration, callback func()) *timers.Timer {
	return w.events.Schedule(w.now+delay, callback)
}

// runUntil advances time until isDone, which it checks after each event, and returns false after timeout.
func (w *world) runUntil(timeout time.Duration, isDone func() bool) bool {
	for deadline := w.now + timeout; !isDone(); w.events.Run(w.now) {
		w.now = w.events.GetNextDeadline()
		if w.now > deadline {
			w.now = deadline
			return false
		}
	}
	return true
}

func (w *world) runFor(duration time.Duration) {
	w.runUntil(duration, func() bool { return false })
}

// pollUntil is runUntil for a condition that is too expensive to check after each event.
func (w *world) pollUntil(timeout time.Duration, isDone func() bool) bool {
	const pollInterval = 50 * time.Millisecond
	for deadline := w.now + timeout; !isDone(); w.runFor(pollInterval) {
		if w.now >= deadline {
			return false
		}
	}
	return true
}

func (w *world) startCluster() {
	const creationTicks = 7 // a new group first waits for witnesses that it already exists
	var creationTime time.Duration
	for _, n := range w.nodes {
		n.startProcess()
		creationTime = max(creationTime, creationTicks*n.settings.cluster.Timers.Heartbeat)
	}
	if !w.pollUntil(creationTime+config.MaxBreakTime, func() bool { return w.countServingShards() == w.plan.shardCount }) {
		w.reportViolation(Liveness, "%d of %d shards serve after start-up", w.countServingShards(), w.plan.shardCount)
	}
	if w.plan.mode != ModeUnreliable {
		w.locks.checkCyclesPeriodically()
		w.costs.checkBoundPeriodically()
	}
}

func (w *world) countServingShards() (count int) {
	for l := range w.listLoops {
		count += len(l.engine.GetServingShards())
	}
	return count
}

// listLoops yields the event loops of all running nodes.
func (w *world) listLoops(yield func(*eventLoop) bool) {
	for _, n := range w.nodes {
		for _, l := range n.loops {
			if !yield(l) {
				return
			}
		}
	}
}

func (w *world) getNode(id model.NodeID) *node { return w.nodes[id-1] }

// getUnixMicroseconds returns the true time in the unit of package history.
func (w *world) getUnixMicroseconds() int64 {
	return (startWallTime + int64(w.now)) / int64(time.Microsecond)
}

func (w *world) reportViolation(promise verify.Promise, format string, arguments ...any) {
	w.reportClassifiedViolation(promise, false, format, arguments...)
}

// reportClassifiedViolation keeps the first finding of each promise that matches a known issue, and the first that does not.
func (w *world) reportClassifiedViolation(promise verify.Promise, matchesKnownIssue bool, format string, arguments ...any) {
	if !slices.ContainsFunc(w.violations, func(v Violation) bool { return v.Promise == promise && v.MatchesKnownIssue == matchesKnownIssue }) {
		message := fmt.Sprintf(format, arguments...)
		w.violations = append(w.violations, Violation{Promise: promise, Time: w.now, Message: message, MatchesKnownIssue: matchesKnownIssue})
		w.tracef("VIOLATION %s: %s", promise, message)
		for l := range w.listLoops {
			for _, status := range l.engine.Replication().GetReplicaStatuses() {
				w.tracef("node %d has replica %+v", l.id, status)
			}
		}
	}
}

func (w *world) tracef(format string, arguments ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%.6f %s\n", w.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

func deleteElement[T comparable](elements []T, element T) []T {
	return slices.DeleteFunc(elements, func(candidate T) bool { return candidate == element })
}
