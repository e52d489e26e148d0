// Package coordinator runs client transactions: it sends their lock requests, forwards
// probes to where they wait, and drives their commits. Its state is volatile. If it dies,
// clients resume their transactions on another coordinator, or shards finish or abort them.
//
// Requests are sent once, and again only after a link reset or a route change.
// Shards treat a repeated request as the same request.
//
// A Session validates a client's calls and passes them to the lockDriver or the commitDriver.
// Those move each transaction through the states in lifecycle.go, and the txnTable ends it.
package coordinator

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"github.com/edgechase/edgechase/deadlock"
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

// checkInterval is how often transactions are checked for unreachable shards and expiry.
// It is below model.LimitGracePeriod, so no call expires before its first check.
const checkInterval = 250 * time.Millisecond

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
	// predecessorExpiry is 0 until a shard has asked about an earlier incarnation. See handleLivenessQuery.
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
		replaced:      replacedTxns{context: context, retention: options.Cluster.Timers.Coordinator, counts: map[model.TxnID]int{}},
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
	}
	c.pipelines = pipelineDriver{txns: txns, locks: &c.locks, commits: &c.commits}
	c.locks.pipelines, c.commits.onPreparedAhead = &c.pipelines, c.pipelines.finishPrepare
	c.claims = claimDriver{routes: routes, txns: txns, locks: &c.locks}
	c.resumes = resumeDriver{context: context, routes: routes, txns: txns, claims: &c.claims, commits: &c.commits}
	c.cancels = cancelDriver{context: context, routes: routes, locks: &c.locks, pending: map[wire.RevocationRequest]*pendingCancel{}}
	c.holds = commitHolder{context: context, txns: txns, commits: &c.commits, holds: map[holdKey]commitHold{}}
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

// Deliver processes a message from a shard.
func (c *Coordinator) Deliver(from model.NodeID, envelope wire.Envelope) error {
	switch payload := envelope.Payload; envelope.Kind {
	case wire.KindLockReply:
		return wire.Handle(&c.codec, payload, &c.lockReply, c.locks.handleReply)
	case wire.KindStallNotice:
		return wire.Handle(&c.codec, payload, new(wire.StallNotice), c.locks.handleStallNotice)
	case wire.KindMark:
		return wire.Handle(&c.codec, payload, &c.mark, c.admitter.handleMark)
	case wire.KindWaiterNotice:
		return wire.Handle(&c.codec, payload, &c.waiterNotice, func(notice *wire.WaiterNotice) { c.admitter.handleWaiterNotice(from, notice) })
	case wire.KindWaitNotice:
		return wire.Handle(&c.codec, payload, &c.waitNotice, func(notice *wire.WaitNotice) { c.locks.handleWaitNotice(from, notice) })
	case wire.KindCommitReply:
		return wire.Handle(&c.codec, payload, &c.commitReply, c.commits.handleReply)
	case wire.KindClaimReply:
		return wire.Handle(&c.codec, payload, new(wire.ClaimReply), c.handleClaimReply)
	case wire.KindStagingCheck:
		return wire.Handle(&c.codec, payload, new(wire.StagingCheck), c.resumes.handleStagingCheck)
	case wire.KindRevocationReply:
		return wire.Handle(&c.codec, payload, new(wire.RevocationReply), c.cancels.handleReply)
	case wire.KindFailureReply:
		return wire.Handle(&c.codec, payload, new(wire.FailureReply), c.txns.failureLookups.handleReply)
	case wire.KindOutcomeReply:
		return wire.Handle(&c.codec, payload, new(wire.OutcomeReply), c.lookups.handleReply)
	case wire.KindCoordinatorDetection:
		return wire.Handle(&c.codec, payload, new(wire.CoordinatorDetection), c.handleDetection)
	case wire.KindLivenessQuery:
		return wire.Handle(&c.codec, payload, new(wire.LivenessQuery), func(query *wire.LivenessQuery) { c.handleLivenessQuery(from, query) })
	case wire.KindLivenessPing:
		return wire.Handle(&c.codec, payload, new(wire.LivenessPing), func(ping *wire.LivenessPing) { c.answerLivenessPing(from, ping) })
	case wire.KindBlockerQuery:
		return wire.Handle(&c.codec, payload, new(wire.BlockerQuery), func(query *wire.BlockerQuery) {
			c.Context.Send(from, wire.Route(query.Shard), c.txns.answerBlockerQuery(query))
		})
	case wire.KindCommitHold:
		return wire.Handle(&c.codec, payload, new(wire.CommitHold), func(hold *wire.CommitHold) { c.holds.handleHold(from, hold) })
	case wire.KindRepeatRequest:
		return wire.Handle(&c.codec, payload, new(wire.RepeatRequest), c.locks.handleRepeatRequest)
	default:
		return fmt.Errorf("unknown message kind %d", envelope.Kind)
	}
}

// HandleRouteReady sends the requests that shard has not received or may have lost.
func (c *Coordinator) HandleRouteReady(shard model.ShardID) {
	c.repeatRequests(getShardBit(shard), func(candidate model.ShardID) bool { return candidate == shard })
}

// SetAvoided reports whether the cluster avoids this node as slow.
func (c *Coordinator) SetAvoided(isAvoided bool) { c.locks.isAvoided = isAvoided }

// HandleLinkReset repeats the pending requests to shards that peer leads.
func (c *Coordinator) HandleLinkReset(peer model.NodeID) {
	c.repeatRequests(math.MaxUint64, func(shard model.ShardID) bool { return c.Router.GetLeader(shard) == peer })
}

func (c *Coordinator) repeatRequests(shardMask uint64, isAffected func(model.ShardID) bool) {
	for txn := range c.txns.listTxnsOn(shardMask) {
		if txn.lifecycle.isResuming() {
			c.resumes.sendClaims(txn, isAffected)
			continue
		}
		c.claims.reclaimLocks(txn, isAffected)
		switch {
		case txn.isAwaitingRoute() && isAffected(txn.call.shard):
			c.admitter.handleRouteReady(txn)
		case txn.isTrying():
			c.locks.sendTries(txn, isAffected)
		case txn.lifecycle.hasLockCall() && isAffected(txn.call.shard):
			c.locks.repeatRequest(txn)
		case txn.lifecycle.hasCommitRequests():
			c.commits.sendRequests(txn, isAffected)
		}
	}
}

// HandleRedirectedRequest processes a lock request that a node returned unprocessed.
func (c *Coordinator) HandleRedirectedRequest(request *wire.LockRequest) {
	c.locks.handleRedirect(request)
}

func (c *Coordinator) handleClaimReply(reply *wire.ClaimReply) {
	c.Router.MarkAlive(reply.Shard)
	switch txn := c.txns.find(reply.Txn); {
	case txn == nil || txn.owner != reply.Owner:
	case txn.lifecycle.isResuming():
		c.resumes.checkReusedVotes(txn, reply)
		c.resumes.handleReply(txn, reply)
	default:
		c.claims.handleReply(txn, reply)
	}
}

func (c *Coordinator) handleDetection(detection *wire.CoordinatorDetection) {
	txn := c.txns.find(detection.GetTxn())
	if txn != nil && txn.detection.HandleMessage(detection.Message, c.sendDetection) {
		c.locks.abort(txn, model.OutcomeLockLost)
	}
}

func (c *Coordinator) sendDetection(shard model.ShardID, message deadlock.Message) {
	c.detection.Count(message, c.Router.Send(shard, &wire.ShardDetection{Message: message}))
}

func (c *Coordinator) scheduleCheck() {
	if !c.checkTimer.IsPending() && c.txns.getCount() > 0 {
		c.checkTimer = c.Context.Schedule(checkInterval, c.checkPendingRequests)
		c.peers.start(c.txns)
	}
}

func (c *Coordinator) checkPendingRequests() {
	c.maxAges = MaxAges{}
	for txn := range c.txns.listTxns {
		if txn.lifecycle.isResuming() {
			c.resumes.checkResume(txn)
		} else {
			c.claims.checkClaims(txn)
		}
		if txn.lifecycle.hasLockCall() || txn.isAwaitingRoute() {
			c.locks.checkCall(txn)
		} else if txn.lifecycle.hasCommitRequests() {
			c.commits.checkCommit(txn)
		}
		c.locks.scheduleOverdueCheck(txn)
		c.scheduleExpiry(txn)
		c.maxAges.addTxn(txn, c.Context.Now())
	}
	c.scheduleCheck()
}
