package coordinator

import (
	"cmp"
	"time"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/engine/admission"
	"github.com/edgechase/edgechase/internal/engine/credit"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/routing"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// Options are the dependencies of a Coordinator.
type Options struct {
	Context *loop.Context
	Cluster *config.Cluster
	Links   *credit.Links
	Router  *routing.Router
}

// Stats has the counters of a Coordinator.
type Stats struct {
	Outcomes  [model.OutcomeCount]uint64
	Detection wire.DetectionTraffic
	Admission admission.Stats
	// CommitLatencies run from a commit call until its reply, with any outcome.
	CommitLatencies loop.Histogram
	MaxAges         MaxAges
}

// Coordinator runs the transactions of one event loop.
type Coordinator struct {
	Options
	routes       shardRoutes
	txns         *txnTable
	admitter     *admitter
	locks        lockDriver
	commits      commitDriver
	lookups      lookupDriver
	pipelines    pipelineDriver
	claims       claimDriver
	resumes      resumeDriver
	cancels      cancelDriver
	holds        commitHolder
	peers        peerMonitor
	checkTimer   *timers.Timer
	maxAges      MaxAges // at the last check
	detection    wire.DetectionTraffic
	sessionCount uint64
	// predecessorExpiry is timers.coordinator after the start of this incarnation. See handleLivenessQuery.
	predecessorExpiry time.Duration
	// commitBacklogBytes is commitBacklog.loopByteCount, and bulkBacklogBytes that of the bulk inputs.
	commitBacklogBytes, bulkBacklogBytes int

	// Reused buffers. Nothing in them outlives one call.
	codec        codec.Codec
	lockReply    wire.LockReply
	waitNotice   wire.WaitNotice
	waiterNotice wire.WaiterNotice
	mark         wire.Mark
	commitReply  wire.CommitReply
	replyBuffer  replyBuffer
}

// New returns a Coordinator with a new incarnation.
func New(options Options) *Coordinator {
	context := options.Context
	routes := shardRoutes{Router: options.Router, cluster: options.Cluster}
	txns := &txnTable{
		context:       context,
		router:        options.Router,
		replaced:      replacedTxns{retention: options.Cluster.Timers.Coordinator, byID: map[model.TxnID]*replacedTxn{}},
		resumedShards: map[*transaction][]model.ShardID{},
		coordinatorID: model.MakeCoordinatorID(context.Node, context.LoopIndex, cmp.Or(context.Incarnation, context.Random.Uint32())),
		resumed:       map[model.TxnID]*transaction{},
		lastSerial:    wire.Serial(context.NextTimestamp()),
	}
	c := &Coordinator{
		Options: options,
		routes:  routes,
		txns:    txns,
		locks:   lockDriver{links: options.Links, context: context, routes: routes, txns: txns},
		commits: commitDriver{routes: routes, txns: txns, links: options.Links},
		lookups: lookupDriver{
			context: context, routes: routes,
			byQuery: map[model.Timestamp]*outcomeLookup{}, scans: map[model.TxnID]*outcomeLookup{},
		},
		predecessorExpiry: context.Now() + options.Cluster.Timers.Coordinator,
	}
	c.pipelines = pipelineDriver{txns: txns, locks: &c.locks, commits: &c.commits}
	c.locks.pipelines, c.commits.onPreparedAhead = &c.pipelines, c.pipelines.finishPrepare
	c.claims = claimDriver{routes: routes, txns: txns, locks: &c.locks}
	c.resumes = resumeDriver{context: context, routes: routes, txns: txns, claims: &c.claims, commits: &c.commits}
	c.cancels = cancelDriver{context: context, routes: routes, locks: &c.locks, pending: map[wire.RevocationRequest]*pendingCancel{}}
	c.holds = commitHolder{context: context, locks: &c.locks, txns: txns, commits: &c.commits, holds: map[holdKey]commitHold{}}
	txns.failureLookups = failureLookupDriver{context: context, routes: routes, txns: txns, byNumber: map[model.Timestamp]*transaction{}}
	c.admitter = newAdmitter(&c.locks)
	c.locks.admitter = c.admitter
	c.peers = peerMonitor{context: context, cluster: options.Cluster}
	return c
}

// GetOpenCount returns the number of transactions that have not ended.
func (c *Coordinator) GetOpenCount() int { return c.txns.getCount() }

// GetStats returns the current counters.
func (c *Coordinator) GetStats() Stats {
	return Stats{
		Outcomes: c.txns.outcomeCounts, Detection: c.detection, Admission: c.admitter.limiters.GetStats(),
		CommitLatencies: c.txns.commitLatencies, MaxAges: c.maxAges,
	}
}

// SetAvoided reports whether the cluster avoids this node as slow.
func (c *Coordinator) SetAvoided(isAvoided bool) { c.locks.isAvoided = isAvoided }
