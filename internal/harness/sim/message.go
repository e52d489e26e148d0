package sim

import (
	"fmt"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// message is one envelope of a frame.
type message struct {
	wire.Envelope
	from, to  model.NodeID
	timestamp model.Timestamp
}

// decodePayload returns nil for a replication message.
func (m message) decodePayload() wire.Message {
	if payload := wire.NewMessage(m.Kind); payload != nil && codec.Unmarshal(m.Payload, payload) == nil {
		return payload
	}
	return nil
}

func (m message) String() string {
	payload := m.decodePayload()
	return fmt.Sprintf("%d->%d route %d %T %+v", m.from, m.to, m.Route, payload, payload)
}
