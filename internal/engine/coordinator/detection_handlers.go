package coordinator

import (
	"github.com/edgechase/edgechase/deadlock"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func init() {
	setHandler(func(c *Coordinator, _ model.NodeID, message *wire.CoordinatorDetection) { c.handleDetection(message) })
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
