package engine

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// maxProbesPerIteration takes well under a millisecond.
const maxProbesPerIteration = 128

// probeQueue gives the search for cycles a bounded share of each loop iteration. Probes beyond it wait here, and not in
// the loop's input, where they would delay Raft, pins, fences and releases, and count as overload. A probe can be
// overtaken, but overtakes nothing: it must not arrive before the lock request that it follows.
type probeQueue struct {
	context *loop.Context
	deliver func(from model.NodeID, envelope wire.Envelope) error
	queued  []queuedProbe
	// deliveredCount counts this iteration's probes.
	deliveredCount int
}

type queuedProbe struct {
	from     model.NodeID
	envelope wire.Envelope
}

func (q *probeQueue) addProbe(from model.NodeID, envelope wire.Envelope) error {
	if len(q.queued) == 0 && q.deliveredCount < maxProbesPerIteration {
		q.deliveredCount++
		return q.deliver(from, envelope)
	}
	envelope.Payload = slices.Clone(envelope.Payload)
	q.queued = append(q.queued, queuedProbe{from, envelope})
	return nil
}

// finishIteration delivers queued probes until the iteration has had its share.
func (q *probeQueue) finishIteration() {
	count := min(len(q.queued), maxProbesPerIteration-q.deliveredCount)
	for _, probe := range q.queued[:count] {
		if err := q.deliver(probe.from, probe.envelope); err != nil {
			q.context.Logger.Error("discarding malformed probe", "peer", probe.from, "error", err)
		}
	}
	clear(q.queued[:count])
	q.queued, q.deliveredCount = q.queued[count:], 0
	if len(q.queued) > 0 {
		q.context.Schedule(time.Nanosecond, func() {}) // starts another iteration
	}
}
