package engine

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// An iteration delivers up to baseProbeShare probes, which take well under a millisecond, and one more for
// each of its other messages. With a fixed share, the long iterations of a busy loop would starve the search.
const baseProbeShare = 128

// probeQueue gives the search for cycles a bounded share of each loop iteration. Probes beyond it wait here, and not in
// the loop's input, where they would delay Raft, pins, fences and releases, and count as overload. A probe can be
// overtaken, but overtakes nothing: it must not arrive before the lock request that it follows.
type probeQueue struct {
	context *loop.Context
	deliver messageHandler
	queued  messageQueue
	// deliveredCount and otherCount count this iteration's probes and other messages.
	deliveredCount, otherCount int
}

func (q *probeQueue) countOtherMessage() { q.otherCount++ }

func (q *probeQueue) getRemainingShare() int { return baseProbeShare + q.otherCount - q.deliveredCount }

func (q *probeQueue) addProbe(from model.NodeID, envelope wire.Envelope) error {
	if q.queued.isEmpty() && q.getRemainingShare() > 0 {
		q.deliveredCount++
		return q.deliver(from, envelope)
	}
	q.queued.addMessage(from, envelope)
	return nil
}

// finishIteration delivers queued probes until the iteration has had its share.
func (q *probeQueue) finishIteration() {
	q.queued.deliverMessages(q.context, q.getRemainingShare(), q.deliver)
	q.deliveredCount, q.otherCount = 0, 0
	if !q.queued.isEmpty() {
		q.context.Schedule(time.Nanosecond, func() {}) // starts another iteration
	}
}
