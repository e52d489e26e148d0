package coordinator

import (
	"fmt"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// handlers has the handler of each message kind. A feature sets its own in FEATURE_handlers.go.
var handlers [wire.KindCount]func(c *Coordinator, from model.NodeID, payload []byte) error

// setHandler makes handle the handler of the messages of type T. It may retain them.
func setHandler[T any, M wire.MessagePointer[T]](handle func(c *Coordinator, from model.NodeID, message M)) {
	handlers[M(new(T)).Kind()] = func(c *Coordinator, from model.NodeID, payload []byte) error {
		return wire.Handle(&c.codec, payload, M(new(T)), func(message M) { handle(c, from, message) })
	}
}

// Deliver processes a message from a shard.
func (c *Coordinator) Deliver(from model.NodeID, envelope wire.Envelope) error {
	handle := handlers[envelope.Kind]
	if handle == nil {
		return fmt.Errorf("unknown message kind %d", envelope.Kind)
	}
	return handle(c, from, envelope.Payload)
}
