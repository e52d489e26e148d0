package health

import "github.com/edgechase/edgechase/internal/base/model"

const (
	// A node becomes slow when its scores above limitPercent add up to slowScoreSum: after a second at the limit, and sooner far above it.
	slowScoreSum = limitPercent * uint32(ticksPerSecond)
	// It is healthy again when its score has been under recoveredPercent for a probation period. A node may be
	// fast only while it is avoided, so that period doubles with each relapse within relapseTicks of its end.
	// A tick above recoveredPercent undoes only penaltyTicks of it, or a long probation would never end on a noisy machine.
	recoveredPercent  = 75
	penaltyTicks      = ticksPerSecond
	minProbationTicks = 8 * ticksPerSecond
	maxProbationTicks = 32 * minProbationTicks
	relapseTicks      = 30 * ticksPerSecond
)

// verdict turns the scores of successive ticks into a Status.
type verdict struct {
	status   Status
	scoreSum uint32
	// probationTicks is the length of the last probation period.
	probationTicks       int
	isProbationCompleted bool
	// remainingTicks is the rest of the probation of a slow node, or of relapseTicks for a healthy one.
	remainingTicks int
}

// addScore runs once per tick.
func (v *verdict) addScore(score uint32, reason Signal) {
	v.status.ScorePercent, v.remainingTicks = score, max(v.remainingTicks-1, 0)
	if v.status.Level == Healthy {
		switch {
		case score <= limitPercent: // A tick just under the limit is often the noise of a reference, so only one at recoveredPercent undoes a whole tick.
			v.scoreSum -= min(v.scoreSum, limitPercent, limitPercent*(limitPercent-score)/(limitPercent-recoveredPercent))
		case reason == Flapping: // It has accumulated already, and the next outage may come soon. One tick is too few, because its reference can lag.
			v.scoreSum += max(score, slowScoreSum/2)
		default:
			v.scoreSum += score
		}
		if v.scoreSum < slowScoreSum {
			return
		}
		v.becomeSlow(reason)
	}
	if score > limitPercent && reason == CPUWait { // Its effect on another signal may have reached the limit first.
		v.status.Reason = CPUWait
	}
	if !v.isRecovered() {
		v.remainingTicks = min(v.remainingTicks+penaltyTicks, v.probationTicks)
	}
}

func (v *verdict) isRecovered() bool { return v.status.ScorePercent < recoveredPercent }

// applyLimits sets the level of a slow node, given whether the limits on avoided nodes admit it.
func (v *verdict) applyLimits(mayBeAvoided bool) {
	switch {
	case v.remainingTicks > 0 && mayBeAvoided:
		v.status.Level = Avoided
	case !v.isRecovered():
		v.status.Level = Slow
	default: // A probation also ends if a peer needs this node in order to be avoided itself.
		v.isProbationCompleted = v.remainingTicks == 0
		v.status.Level, v.remainingTicks = Healthy, relapseTicks
	}
}

func (v *verdict) becomeSlow(reason Signal) {
	if isRelapse := v.remainingTicks > 0; !isRelapse {
		v.probationTicks = minProbationTicks
	} else if v.isProbationCompleted {
		v.probationTicks = min(2*v.probationTicks, maxProbationTicks)
	}
	v.status.Level, v.status.Reason, v.scoreSum, v.remainingTicks = Slow, reason, 0, v.probationTicks
}

// hasPrecedence reports whether node, rather than otherNode, is to be avoided if only one of them may be.
// An avoided node yields only once it has recovered or the other is much slower, so that two do not alternate.
func hasPrecedence(node model.NodeID, status Status, otherNode model.NodeID, other Status) bool {
	isMuchSlower := func(first, second Status) bool {
		return first.ScorePercent > limitPercent && (second.ScorePercent < recoveredPercent || first.ScorePercent > slowRatio*second.ScorePercent)
	}
	switch {
	case other.Level == Healthy || isMuchSlower(status, other):
		return true
	case isMuchSlower(other, status):
		return false
	case status.Level != other.Level:
		return status.Level == Avoided
	default:
		return node < otherNode
	}
}
