package eventloop

import (
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// loopSet has bit i set for the event loop with index i.
type loopSet uint32

// routedFrame is a validated frame with the destination loops of its envelopes.
type routedFrame struct {
	from         model.NodeID
	timestamp    model.Timestamp
	envelopes    []wire.Envelope
	destinations []loopSet // parallel to envelopes
}

// parseFrame replaces the content of r, and returns the loops that have an envelope in frame.
func (r *routedFrame) parseFrame(from model.NodeID, frame []byte, context *loop.Context) (all loopSet, err error) {
	r.from, r.destinations = from, r.destinations[:0]
	r.timestamp, r.envelopes, err = wire.ParseFrame(frame, r.envelopes[:0])
	for _, envelope := range r.envelopes {
		loops := loopSet(1) << context.FindLoop(envelope.Route)
		if envelope.Route == wire.RouteAllLoops {
			loops = loopSet(1)<<context.LoopCount - 1
		}
		r.destinations = append(r.destinations, loops)
		all |= loops
	}
	return all, err
}
