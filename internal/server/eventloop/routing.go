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
	frame        []byte
	envelopes    []wire.Envelope
	destinations []loopSet // parallel to envelopes
	urgentLoops  loopSet
}

// parseFrame replaces the content of r, and returns the loops that have an envelope in frame.
func (r *routedFrame) parseFrame(from model.NodeID, frame []byte, context *loop.Context) (all loopSet, err error) {
	r.from = from
	r.frame = frame
	r.destinations, r.urgentLoops = r.destinations[:0], 0
	_, r.envelopes, err = wire.ParseFrame(frame, r.envelopes[:0])
	for _, envelope := range r.envelopes {
		loops := loopSet(1) << context.FindLoop(envelope.Route)
		if envelope.Route == wire.RouteAllLoops {
			loops = loopSet(1)<<context.LoopCount - 1
		}
		r.destinations = append(r.destinations, loops)
		all |= loops
		if envelope.IsUrgent() {
			r.urgentLoops |= loops
		}
	}
	return all, err
}

// appendFrame appends a frame with only the envelopes for loopIndex, or only the urgent ones among them.
func (r *routedFrame) appendFrame(buffer []byte, loopIndex int, isUrgentOnly bool) []byte {
	start := wire.FrameHeaderBytes
	buffer = append(buffer, r.frame[:start]...)
	for index, loops := range r.destinations {
		end := start + wire.EnvelopeHeaderBytes + len(r.envelopes[index].Payload)
		if loops&(1<<loopIndex) != 0 && (!isUrgentOnly || r.envelopes[index].IsUrgent()) {
			buffer = append(buffer, r.frame[start:end]...)
		}
		start = end
	}
	return buffer
}
