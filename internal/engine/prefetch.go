package engine

import "github.com/edgechase/edgechase/internal/engine/wire"

// Prefetch is a hint that envelopes are about to be delivered. It overlaps their cache misses.
func (e *Engine) Prefetch(envelopes []wire.Envelope) {
	e.shards.Prefetch(envelopes)
	e.coordinator.Prefetch(envelopes)
}
