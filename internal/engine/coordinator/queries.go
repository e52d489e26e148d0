package coordinator

import (
	"cmp"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// handleLivenessQuery leaves the clients of an earlier incarnation timers.coordinator to resume, however soon the node restarts (P9).
func (c *Coordinator) handleLivenessQuery(from model.NodeID, query *wire.LivenessQuery) {
	c.abortLookedUpTxns(query)
	reply := c.txns.answerLivenessQuery(query)
	if reply.IsFromSuccessor && !query.RequestsAbort {
		c.predecessorExpiry = cmp.Or(c.predecessorExpiry, c.Context.Now()+c.Cluster.Timers.Coordinator)
		reply.MayBeResumed = c.Context.Now() < c.predecessorExpiry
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
func (t *txnTable) answerBlockerQuery(query *wire.BlockerQuery) *wire.BlockerReply {
	txn := t.find(query.Blocker)
	if txn != nil && txn.client.isReplaced || txn == nil && t.replaced.contains(query.Blocker) {
		return &wire.BlockerReply{Blocked: query.Blocked, Blocker: query.Blocker, HasSuccessor: true}
	}
	// No release is then on its way.
	mayBeResumed := txn == nil && !query.IsResumed && query.Blocker.Coordinator != t.coordinatorID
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
