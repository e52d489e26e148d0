package coordinator

import (
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func init() {
	setHandler(func(c *Coordinator, _ model.NodeID, message *wire.ClaimReply) { c.handleClaimReply(message) })
	setHandler(func(c *Coordinator, _ model.NodeID, message *wire.StagingCheck) {
		c.resumes.handleStagingCheck(message)
	})
	setHandler(func(c *Coordinator, _ model.NodeID, message *wire.RevocationReply) { c.cancels.handleReply(message) })
	setHandler(func(c *Coordinator, _ model.NodeID, message *wire.FailureReply) {
		c.txns.failureLookups.handleReply(message)
	})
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
