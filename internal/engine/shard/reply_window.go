package shard

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const (
	// replyWindowBytes of large replies may be on their way from one event loop.
	replyWindowBytes = 2 << 20
	// markerIntervalBytes of large replies are followed by one marker, to the receiver of the last.
	markerIntervalBytes = 256 << 10
	// markerTimeout reopens the window after a lost marker, or if its receiver is paused.
	markerTimeout = 200 * time.Millisecond
)

// replyWindow bounds the large replies that their receivers have not processed. Heartbeats share
// their links and inboxes, so a backlog on a slow link or node would cause elections.
type replyWindow struct {
	lastSequence  uint64
	unmarkedBytes int
	pending       []pendingMarker
}

type pendingMarker struct {
	sequence  uint64
	byteCount int
	expiry    time.Duration
}

// addReply must follow the sending of values to coordinator.
func (w *replyWindow) addReply(context *loop.Context, coordinator uint32, values []model.Value) {
	byteCount := 0
	for _, value := range values {
		byteCount += len(value.Data)
	}
	if byteCount <= maxUnpacedBytes {
		return
	}
	if w.unmarkedBytes += byteCount; w.unmarkedBytes >= markerIntervalBytes {
		w.lastSequence++
		w.pending = append(w.pending, pendingMarker{w.lastSequence, w.unmarkedBytes, context.Now() + markerTimeout})
		w.unmarkedBytes = 0
		context.SendToCoordinator(coordinator, &wire.ReplyMarker{Sequence: w.lastSequence})
	}
}

func (w *replyWindow) isOpen(now time.Duration) bool {
	w.pending = slices.DeleteFunc(w.pending, func(marker pendingMarker) bool { return marker.expiry <= now })
	byteCount := 0
	for _, marker := range w.pending {
		byteCount += marker.byteCount
	}
	return byteCount < replyWindowBytes
}

// DeliverReplyMarker returns another loop's marker, or takes back one of this loop's.
func (s *Set) DeliverReplyMarker(from model.NodeID, envelope wire.Envelope) error {
	return wire.Handle(&s.buffers.codec, envelope.Payload, new(wire.ReplyMarker), func(marker *wire.ReplyMarker) {
		if window := &s.pacer.window; marker.IsReturned {
			window.pending = slices.DeleteFunc(window.pending, func(sent pendingMarker) bool { return sent.sequence == marker.Sequence })
		} else {
			marker.IsReturned = true
			s.options.Context.Send(from, wire.Route(envelope.SourceLoop), marker)
		}
	})
}
