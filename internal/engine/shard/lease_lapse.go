package shard

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/backbone"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// A leader's lease lapses when its heartbeats wait in a long packet queue. A redirect would then end the sender's route,
// whose search and repeated requests cost the leader several more packets for each coordinator, and so prolong the lapse.
// In a sparse backbone the leader therefore keeps its routes, and defers their messages until the lease is renewed.
// In a full mesh, redirects cost few packets, and leave the messages where they reach a successor soonest.
// There it defers them only for one heartbeat period: a round trip that has just grown causes such a lapse before each renewal.

// isAwaitingLease reports whether the table lacks only a lease, and has done so for less than getMaxLapse.
func (r *replica) isAwaitingLease() bool {
	if r.table == nil || r.handoverTarget != 0 {
		return false
	}
	now, expiry := r.context.Now(), r.table.lease.getExpiry()
	return now >= expiry && now < max(expiry, r.tableOpenTime)+r.getMaxLapse() && !r.recorder.sink.IsBacklogged()
}

func (r *replica) getMaxLapse() time.Duration {
	if len(r.cluster.Nodes) <= backbone.MaxFullMeshNodes {
		return r.cluster.Timers.Heartbeat
	}
	return 2 * r.cluster.Timers.Election
}

// tryDeferForLease keeps a message while isAwaitingLease, or while earlier ones are kept, and reports whether it did.
func (r *replica) tryDeferForLease(from model.NodeID, envelope wire.Envelope) bool {
	if len(r.lapseMessages) == 0 {
		if !r.isAwaitingLease() {
			return false
		}
		r.context.Schedule(leasePollInterval, r.checkLapse)
	}
	r.lapseMessages = append(r.lapseMessages, makeDeferredMessage(from, envelope))
	return true
}

func (r *replica) checkLapse() {
	if r.isAwaitingLease() {
		r.context.Schedule(leasePollInterval, r.checkLapse)
		return
	}
	messages := r.lapseMessages
	r.lapseMessages = nil
	r.deliverDeferred(messages)
}
