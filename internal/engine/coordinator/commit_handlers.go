package coordinator

import (
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func init() {
	handlers[wire.KindCommitReply] = func(c *Coordinator, _ model.NodeID, payload []byte) error {
		return wire.Handle(&c.codec, payload, &c.commitReply, c.commits.handleReply)
	}
	setHandler(func(c *Coordinator, _ model.NodeID, message *wire.OutcomeReply) { c.lookups.handleReply(message) })
	setHandler(func(c *Coordinator, from model.NodeID, hold *wire.CommitHold) { c.holds.handleHold(from, hold) })
}
