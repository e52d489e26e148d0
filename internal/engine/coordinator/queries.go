package coordinator

import (
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/liveness"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// handleLivenessQuery leaves the clients of an earlier incarnation timers.coordinator to resume, however soon the node restarts (P9).
// It answers a shard's last query in that time again at predecessorExpiry, so that the locks do not stay until the next sweep.
func (c *Coordinator) handleLivenessQuery(from model.NodeID, query *wire.LivenessQuery) {
	c.abortLookedUpTxns(query)
	reply := c.txns.answerLivenessQuery(query)
	remaining := c.predecessorExpiry - c.Context.Now()
	reply.MayBeResumed = reply.IsFromSuccessor && !query.RequestsAbort && remaining > 0
	if reply.MayBeResumed && remaining <= c.Cluster.Timers.Coordinator/liveness.SweepsPerTimeout {
		c.Context.Schedule(remaining, func() { c.handleLivenessQuery(from, query) })
	}
	c.Context.Send(from, wire.Route(query.Shard), reply)
}

func (t *txnTable) answerLivenessQuery(query *wire.LivenessQuery) *wire.LivenessReply {
	reply := &wire.LivenessReply{Serial: t.nextSerial(), Coordinator: query.Coordinator, IsFromSuccessor: query.Coordinator != t.coordinatorID}
	for _, id := range query.Txns {
		if t.find(id) == nil && !t.replaced.contains(id) {
			reply.Ended = append(reply.Ended, id)
		}
	}
	return reply
}

func (c *Coordinator) answerLivenessPing(from model.NodeID, ping *wire.LivenessPing) {
	pong := &wire.LivenessPong{Coordinator: ping.Coordinator, IsFromSuccessor: ping.Coordinator != c.txns.coordinatorID}
	c.Context.SendOnLane(from, ping.GetLane(), wire.Route(ping.Shard), pong)
}

// answerBlockerQuery counts a withdrawing transaction as ended, because a client that cancels does not wait for the reply.
func (c *Coordinator) answerBlockerQuery(query *wire.BlockerQuery) *wire.BlockerReply {
	txn := c.txns.find(query.Blocker)
	if txn != nil && txn.client.isReplaced || txn == nil && c.txns.replaced.contains(query.Blocker) {
		return &wire.BlockerReply{Blocked: query.Blocked, Blocker: query.Blocker, HasSuccessor: true}
	}
	// No release is then on its way.
	mayBeResumed := txn == nil && !query.IsResumed && query.Blocker.Coordinator != c.txns.coordinatorID && c.Context.Now() < c.predecessorExpiry
	return &wire.BlockerReply{Blocked: query.Blocked, Blocker: query.Blocker, IsOpen: mayBeResumed || txn != nil && !txn.lifecycle.isWithdrawing()}
}

func (c *Coordinator) abortLookedUpTxns(query *wire.LivenessQuery) {
	if !query.RequestsAbort {
		return
	}
	for _, id := range query.Txns {
		if txn := c.txns.find(id); txn != nil {
			c.locks.abort(txn, model.OutcomeLockLost)
		}
	}
}
