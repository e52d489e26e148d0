package coordinator

import (
	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func init() {
	handlers[wire.KindLockReply] = func(c *Coordinator, _ model.NodeID, payload []byte) error {
		return wire.Handle(&c.codec, payload, &c.lockReply, c.locks.handleReply)
	}
	handlers[wire.KindWaitNotice] = func(c *Coordinator, from model.NodeID, payload []byte) error {
		return wire.Handle(&c.codec, payload, &c.waitNotice, func(notice *wire.WaitNotice) { c.handleWaitNotice(from, notice) })
	}
	setHandler(func(c *Coordinator, _ model.NodeID, message *wire.RepeatRequest) {
		c.locks.handleRepeatRequest(message)
	})
	setHandler(func(c *Coordinator, from model.NodeID, query *wire.BlockerQuery) {
		c.Context.Send(from, wire.Route(query.Shard), c.answerBlockerQuery(query))
	})
}

func (c *Coordinator) handleWaitNotice(from model.NodeID, notice *wire.WaitNotice) {
	c.locks.handleWaitNotice(from, notice)
	if txn := c.locks.findPendingRequest(notice.Wait); txn != nil {
		sendWaitNotice(txn, pb.WaitCause_WAIT_CAUSE_ROW, txn.call.shard)
	}
}

// HandleRedirectedRequest processes a lock request that a node returned unprocessed.
func (c *Coordinator) HandleRedirectedRequest(request *wire.LockRequest) {
	c.locks.handleRedirect(request)
}
