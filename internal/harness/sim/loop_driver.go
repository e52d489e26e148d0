package sim

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// loopDriver is the scheduler.Driver and the scheduler.Machine of an eventLoop. It charges the CPU time of each step.
type loopDriver struct{ *eventLoop }

// ReadClock runs ahead of the simulated time by the cost of the iteration so far.
func (d loopDriver) ReadClock() time.Duration { return max(d.now, d.busyUntil) }

func (d loopDriver) UpdateTime() {
	d.updateTime()
	d.context.BusyTime = d.busyTime
}

func (d loopDriver) CollectInput(bool) { d.scheduler.TakeInput(d.inbox) }

func (d loopDriver) SendFrame(to model.NodeID, lane wire.Lane, frame []byte, _ bool) {
	d.useCPU(d.limits.computeByteCost(len(frame)))
	if lane == wire.LaneControl {
		d.heartbeats.RecordFrame(to, frame, d.now)
	}
	d.rows.observeSentFrame(frame)
	d.network.sendFrame(d.node, d.getNode(to), lane, frame)
}

func (d loopDriver) GetNetworkDelay() time.Duration { return d.queueDelay }

func (d loopDriver) Prefetch(envelopes []wire.Envelope) { d.engine.Prefetch(envelopes) }

func (d loopDriver) CanDeliverEarly(envelope wire.Envelope) bool {
	return d.engine.CanDeliverEarly(envelope)
}

func (d loopDriver) Deliver(from model.NodeID, envelope wire.Envelope) error {
	d.chargeInput(len(envelope.Payload))
	next := message{Envelope: envelope, from: from, to: d.id}
	if d.trace != nil && next.Kind < wire.FirstReplicationKind {
		d.tracef("  message %s", next)
	}
	if err := d.engine.Deliver(from, envelope); err != nil {
		d.reportViolation(Internal, "message %s was refused: %v", next, err)
	}
	return nil
}

// One flush in skippedFlushPeriod is left to the next iteration. A simulated iteration takes effect at
// once, so nothing else could happen between its urgent frames and its flush, as it can in a server.
const skippedFlushPeriod = 8

func (d loopDriver) Flush() {
	if d.random.IntN(skippedFlushPeriod) == 0 {
		d.wakeUp()
		return
	}
	d.engine.Flush()
	d.locks.finishRestatement()
}
