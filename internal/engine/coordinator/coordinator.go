// Package coordinator runs client transactions: it sends their lock requests, forwards
// probes to where they wait, and drives their commits. Its state is volatile; shards
// finish or abort its transactions if it dies.
//
// Requests are sent once, and again only after a link reset or a route change.
// Shards treat a repeated request as the same request.
package coordinator

import (
	"fmt"
	"time"

	"github.com/edgechase/edgechase/deadlock"
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/routing"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// checkInterval is how often pending requests are checked for unreachable shards.
const checkInterval = 250 * time.Millisecond

// Options are the dependencies of a Coordinator.
type Options struct {
	Context      *loop.Context
	Cluster      *config.Cluster
	Router       *routing.Router
	IsOverloaded func() bool
}

// Stats has the counters of a Coordinator.
type Stats struct {
	Outcomes  [model.OutcomeCount]uint64
	Detection wire.DetectionTraffic
}

// Coordinator runs the transactions of one event loop.
type Coordinator struct {
	Options
	id         uint32
	txns       map[uint64]*transaction // by TxnID.Sequence
	txnList    []*transaction          // the same transactions, in a deterministic order
	lookups    map[model.TxnID]*outcomeLookup
	checkTimer *timers.Timer
	stats      Stats
	window     commitWindow

	// Reused buffers. Nothing in them outlives one call.
	codec         codec.Codec
	lockRequest   wire.LockRequest
	lockReply     wire.LockReply
	commitRequest wire.CommitRequest
	commitReply   wire.CommitReply
	encoded       wire.Encoded
	writeShards   []model.ShardID
	replyBuffer   replyBuffer
}

// New returns a Coordinator with a new incarnation.
func New(options Options) *Coordinator {
	context := options.Context
	return &Coordinator{
		Options: options,
		id:      model.MakeCoordinatorID(context.Node, context.LoopIndex, context.Random.Uint32()),
		txns:    map[uint64]*transaction{},
		lookups: map[model.TxnID]*outcomeLookup{},
	}
}

// GetOpenCount returns the number of transactions that have not ended.
func (c *Coordinator) GetOpenCount() int { return len(c.txnList) }

// GetStats returns the current counters.
func (c *Coordinator) GetStats() Stats { return c.stats }

// Deliver processes a message from a shard.
func (c *Coordinator) Deliver(from model.NodeID, envelope wire.Envelope) error {
	switch payload := envelope.Payload; envelope.Kind {
	case wire.KindLockReply:
		return wire.Handle(&c.codec, payload, &c.lockReply, c.handleLockReply)
	case wire.KindCommitReply:
		return wire.Handle(&c.codec, payload, &c.commitReply, c.handleCommitReply)
	case wire.KindOutcomeReply:
		return wire.Handle(&c.codec, payload, new(wire.OutcomeReply), c.handleOutcomeReply)
	case wire.KindCoordinatorDetection:
		return wire.Handle(&c.codec, payload, new(wire.CoordinatorDetection), c.handleDetection)
	case wire.KindLivenessQuery:
		return wire.Handle(&c.codec, payload, new(wire.LivenessQuery), func(query *wire.LivenessQuery) {
			c.handleLivenessQuery(from, query)
		})
	default:
		return fmt.Errorf("unknown message kind %d", envelope.Kind)
	}
}

// HandleRouteReady sends the requests that shard has not received or may have lost.
func (c *Coordinator) HandleRouteReady(shard model.ShardID) {
	c.repeatRequests(func(candidate model.ShardID) bool { return candidate == shard })
}

// HandleLinkReset repeats the pending requests to shards that peer leads.
func (c *Coordinator) HandleLinkReset(peer model.NodeID) {
	c.repeatRequests(func(shard model.ShardID) bool { return c.Router.GetLeader(shard) == peer })
}

func (c *Coordinator) repeatRequests(isAffected func(model.ShardID) bool) {
	for txn := range c.listTxns {
		if txn.phase == phaseLocking && isAffected(txn.call.shard) {
			c.sendLockRequest(txn)
		} else if txn.isCommitting() {
			c.sendCommitRequests(txn, isAffected)
		}
	}
}

// listTxns yields every open transaction. The caller may end the one that it was given.
func (c *Coordinator) listTxns(yield func(*transaction) bool) {
	for index := len(c.txnList) - 1; index >= 0; index-- {
		if !yield(c.txnList[index]) {
			return
		}
	}
}

func (c *Coordinator) findTxn(id model.TxnID) *transaction {
	if id.Coordinator != c.id {
		return nil
	}
	return c.txns[id.Sequence]
}

func (c *Coordinator) handleDetection(detection *wire.CoordinatorDetection) {
	txn := c.findTxn(detection.GetTxn())
	if txn != nil && txn.detection.HandleMessage(detection.Message, c.sendDetection) {
		c.abort(txn, model.OutcomeLockLost)
	}
}

func (c *Coordinator) sendDetection(shard model.ShardID, message deadlock.Message) {
	c.stats.Detection.Count(message, c.Router.Send(shard, &wire.ShardDetection{Message: message}))
}

func (c *Coordinator) handleLivenessQuery(from model.NodeID, query *wire.LivenessQuery) {
	var reply wire.LivenessReply
	for _, id := range query.Txns {
		reply.Coordinator = id.Coordinator
		if c.findTxn(id) == nil {
			reply.Ended = append(reply.Ended, id)
		}
	}
	c.Context.Send(from, wire.Route(query.Shard), &reply)
}

func (c *Coordinator) scheduleCheck() {
	if !c.checkTimer.IsPending() && len(c.txnList) > 0 {
		c.checkTimer = c.Context.Schedule(checkInterval, c.checkPendingRequests)
	}
}

func (c *Coordinator) checkPendingRequests() {
	for txn := range c.listTxns {
		if txn.phase == phaseLocking {
			c.checkLockCall(txn)
		} else if txn.isCommitting() {
			c.checkCommit(txn)
		}
	}
	c.scheduleCheck()
}

// watchRoute has the router confirm the route of shard, and reports whether it is ready.
func (c *Coordinator) watchRoute(shard model.ShardID) bool {
	c.Router.Watch(shard)
	return c.Router.GetEpoch(shard) != 0
}

// trackReachability reports whether txn has now been without a route for Timers.Unavailable.
// It counts checks and not time, so that a pause of this node does not end transactions.
func (c *Coordinator) trackReachability(txn *transaction, isReachable bool) (isUnavailable bool) {
	txn.unreachableChecks++
	if isReachable {
		txn.unreachableChecks = 0
	}
	return time.Duration(txn.unreachableChecks)*checkInterval > c.Cluster.Timers.Unavailable
}
