package credit

import (
	"fmt"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// Links has an event loop's Link to each node, its own included.
type Links struct {
	context *loop.Context
	timeout time.Duration
	byNode  []*Link
	// active has the links with queued work or a due marker.
	active          []*Link
	partialMessages map[messageKey]*partialMessage

	// Reused buffers.
	codec  codec.Codec
	marker wire.CreditMarker
}

// NewLinks returns links that take values for lost if their marker has not returned after timeout.
func NewLinks(context *loop.Context, timeout time.Duration) *Links {
	return &Links{context: context, timeout: timeout, partialMessages: map[messageKey]*partialMessage{}}
}

// Get returns the link to node.
func (s *Links) Get(node model.NodeID) *Link {
	if missingCount := int(node) + 1 - len(s.byNode); missingCount > 0 {
		s.byNode = append(s.byNode, make([]*Link, missingCount)...)
	}
	if s.byNode[node] == nil {
		s.byNode[node] = &Link{links: s, node: node, window: NewWindow(s.context, node), queue: Queue{context: s.context}}
		s.byNode[node].fragmenter.link = s.byNode[node]
	}
	return s.byNode[node]
}

// Flush runs the work that has credit, and sends the due markers. Call it at the end of each loop iteration.
func (s *Links) Flush() {
	for index := 0; index < len(s.active); index++ { // Work can activate further links.
		s.active[index].queue.RunReady()
	}
	s.active = slices.DeleteFunc(s.active, func(link *Link) bool {
		if link.isMarkerDue() {
			link.sendMarker()
		}
		link.isActive = !link.queue.IsEmpty()
		return !link.isActive
	})
}

// Deliver processes a wire.CreditMarker or a wire.Fragment. It passes a message that has become complete to deliverMessage.
func (s *Links) Deliver(from model.NodeID, envelope wire.Envelope, deliverMessage func(model.NodeID, wire.Envelope) error) error {
	if envelope.Kind == wire.KindCreditMarker {
		return wire.Handle(&s.codec, envelope.Payload, &s.marker, func(marker *wire.CreditMarker) { s.HandleMarker(from, envelope.SourceLoop, marker) })
	}
	var fragment wire.Fragment
	if err := s.codec.Decode(envelope.Payload, &fragment); err != nil {
		return fmt.Errorf("decode fragment: %w", err)
	}
	payload, err := s.addFragment(from, envelope.SourceLoop, &fragment)
	if payload == nil {
		return err
	}
	envelope.Kind, envelope.Payload = fragment.MessageKind, payload
	return deliverMessage(from, envelope)
}

// HandleMarker returns the marker of sourceLoop on node from, or takes back one of this loop's.
func (s *Links) HandleMarker(from model.NodeID, sourceLoop uint8, marker *wire.CreditMarker) {
	if marker.IsReturned {
		s.Get(from).handleReturnedMarker(marker)
	} else {
		marker.IsReturned, marker.InputDelay = true, s.context.GetCPUDelay()
		s.context.Send(from, wire.Route(sourceLoop), marker)
	}
}

// HandleLinkReset returns the credit of all values that may have been lost on the way to peer.
func (s *Links) HandleLinkReset(peer model.NodeID) {
	link := s.Get(peer)
	link.releaseMarkers(len(link.inFlight))
}

// GetStats describes the queued work of all links.
func (s *Links) GetStats() (stats Stats) {
	for _, link := range s.byNode {
		if link != nil {
			stats.Add(link.queue.GetStats())
		}
	}
	return stats
}
