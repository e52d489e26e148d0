package routing

import (
	"cmp"
	"maps"
	"time"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
)

const (
	// roundTripsPerSilence covers a planned leader move, in which no lock table answers for 3.5 round trips,
	// the search for the successor, and one request.
	roundTripsPerSilence = 6
	// roundTripProbeInterval is the least time between two probes of one node.
	roundTripProbeInterval = 250 * time.Millisecond
	maxRoundTripAge        = 3 * time.Second
	// sampleTimeout limits the wait for the answer to a probe.
	sampleTimeout = ticksBeforeSearch * tickInterval
)

// peerActivity has the times of the last message from a node, and of the last round trip probe to it.
type peerActivity struct {
	messageTime, probeTime time.Duration
	// sampleDeadline, unless it is 0, ends the wait for the answer to the first probe since the last sample.
	sampleDeadline time.Duration
}

type roundTripSample struct{ roundTrip, receivedAt time.Duration }

func (r *Router) getActivity(node model.NodeID) *peerActivity {
	if missingCount := int(node) + 1 - len(r.activities); missingCount > 0 {
		r.activities = append(r.activities, make([]peerActivity, missingCount)...)
	}
	return &r.activities[node]
}

// ObserveMessage reports that the event loop has received a message from node.
func (r *Router) ObserveMessage(node model.NodeID) { r.getActivity(node).messageTime = r.context.Now() }

// ObserveRoundTrip reports that node has answered a query on the control lane after roundTrip.
// A sudden increase is measured again at once, because a pause that has ended also causes one.
func (r *Router) ObserveRoundTrip(node model.NodeID, roundTrip time.Duration) {
	r.getActivity(node).sampleDeadline = 0
	if roundTrip > max(2*r.roundTrips[node].roundTrip, model.LimitGracePeriod/roundTripsPerSilence) {
		r.sendRoundTripProbe(node)
	}
	r.roundTrips[node] = roundTripSample{max(roundTrip, 1), r.context.Now()}
}

// MeasureRoundTrips refreshes the samples that GetSilenceTimeout uses for shard.
func (r *Router) MeasureRoundTrips(shard model.ShardID) {
	for node := range r.listMeasuredNodes(shard) {
		if r.context.Now() >= r.getActivity(node).probeTime+roundTripProbeInterval {
			r.sendRoundTripProbe(node)
		}
	}
}

func (r *Router) sendRoundTripProbe(node model.NodeID) {
	activity, now := r.getActivity(node), r.context.Now()
	activity.probeTime, activity.sampleDeadline = now, cmp.Or(activity.sampleDeadline, now+sampleTimeout)
	r.context.QueryClock(node)
}

// isSampleOverdue reports whether the round trip to the leader of shard may have outgrown GetSilenceTimeout: a probe has been
// unanswered for twice the round trip that it assumes. A younger probe shows nothing, and an overdue call sends one in each silence period.
func (r *Router) isSampleOverdue(shard model.ShardID) bool {
	remaining := r.getActivity(r.routes[shard].leader).sampleDeadline - r.context.Now()
	return remaining > 0 && sampleTimeout-remaining > 2*r.GetSilenceTimeout(shard)/roundTripsPerSilence
}

// listMeasuredNodes yields the leader of shard if that is another node, and otherwise the other replicas.
func (r *Router) listMeasuredNodes(shard model.ShardID) func(yield func(model.NodeID) bool) {
	return func(yield func(model.NodeID) bool) {
		route := &r.routes[shard]
		if route.leader != 0 && route.leader != r.context.Node {
			yield(route.leader)
			return
		}
		for _, node := range route.replicas {
			if node != r.context.Node && !yield(node) {
				return
			}
		}
	}
}

// GetSilenceTimeout returns how long a reachable leader of shard can be silent. It is at least model.LimitGracePeriod.
// Without a recent sample for shard, it assumes the shortest round trip to any node.
func (r *Router) GetSilenceTimeout(shard model.ShardID) time.Duration {
	var shortest time.Duration
	isExpired := func(_ model.NodeID, sample roundTripSample) bool {
		return r.context.Now() > sample.receivedAt+maxRoundTripAge
	}
	for node := range r.listMeasuredNodes(shard) {
		if sample, exists := r.roundTrips[node]; exists && !isExpired(node, sample) {
			shortest = min(cmp.Or(shortest, sample.roundTrip), sample.roundTrip)
		}
	}
	if shortest == 0 {
		maps.DeleteFunc(r.roundTrips, isExpired)
		for _, sample := range r.roundTrips {
			shortest = min(cmp.Or(shortest, sample.roundTrip), sample.roundTrip)
		}
	}
	return min(max(roundTripsPerSilence*shortest, model.LimitGracePeriod), config.MaxBreakTime)
}
