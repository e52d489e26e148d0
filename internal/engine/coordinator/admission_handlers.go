package coordinator

import (
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func init() {
	setHandler(func(c *Coordinator, _ model.NodeID, message *wire.StallNotice) { c.locks.handleStallNotice(message) })
	handlers[wire.KindMark] = func(c *Coordinator, _ model.NodeID, payload []byte) error {
		return wire.Handle(&c.codec, payload, &c.mark, c.admitter.handleMark)
	}
	handlers[wire.KindWaiterNotice] = func(c *Coordinator, from model.NodeID, payload []byte) error {
		return wire.Handle(&c.codec, payload, &c.waiterNotice, func(notice *wire.WaiterNotice) { c.admitter.handleWaiterNotice(from, notice) })
	}
}
