package engine

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// An iteration delivers up to baseProbeShare small probes, which take well under a millisecond, and one more for
// each of its other messages. With a fixed share, the long iterations of a busy loop would starve the search.
const baseProbeShare = 128

// probeQueue gives the search for cycles a bounded share of each loop iteration. Probes beyond it wait here, and not in
// the loop's input, where they would delay Raft, pins, fences and releases, and count as overload. A probe can be
// overtaken, but overtakes nothing: it must not arrive before the lock request that it follows.
type probeQueue struct {
	context *loop.Context
	deliver messageHandler
	queued  messageQueue
	// deliveredCost is the cost of this iteration's probes, and otherCount the number of its other messages.
	deliveredCost, otherCount int
}

func (q *probeQueue) countOtherMessage() { q.otherCount++ }

func (q *probeQueue) getRemainingShare() int {
	return scaleShare(q.context, baseProbeShare) + q.otherCount - q.deliveredCost
}

func (q *probeQueue) addProbe(from model.NodeID, envelope wire.Envelope) error {
	if q.queued.isEmpty() && q.getRemainingShare() > 0 {
		cost, err := deliverWithCost(q.context, q.deliver, from, envelope)
		q.deliveredCost += cost
		return err
	}
	q.queued.addMessage(from, envelope)
	return nil
}

// finishIteration delivers queued probes until the iteration has had its share.
func (q *probeQueue) finishIteration() {
	q.queued.deliverMessages(q.context, q.getRemainingShare(), q.deliver)
	q.deliveredCost, q.otherCount = 0, 0
	if !q.queued.isEmpty() {
		q.context.Schedule(time.Nanosecond, func() {}) // starts another iteration
	}
}
