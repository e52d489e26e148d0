package replication

import (
	"time"

	"github.com/edgechase/edgechase/internal/engine/health"
)

// A failover loses the leader's lock table, so it must not follow a stall that the node is known to have (P9). Each heartbeat and
// each response therefore has a timeout extension: how much longer than Timers.Election its sender may be silent. No lease depends on it.
// journal/starved-machines.md has the alternatives.

const (
	// A hypervisor that takes minStarvedShare of a machine's time also stops it for hundreds of milliseconds.
	minStarvedShare = 0.25
	// stolenShareWeight is that of one tick in the moving average, so one stolen time slice of an idle node stays under minStarvedShare.
	stolenShareWeight = 0.3
	// starvationHoldTime joins the bursts of steal time.
	starvationHoldTime = 5 * time.Second
)

// starvation tracks the steal time of this node.
type starvation struct {
	stolenShare float64
	expiryTick  int
}

func (s *starvation) runTick(env *environment) {
	if s.stolenShare += stolenShareWeight * (env.context.CPUUsage.StolenShare - s.stolenShare); s.stolenShare >= minStarvedShare {
		s.expiryTick = env.tickCount + env.countTicks(starvationHoldTime)
	}
}

// getTimeoutExtension returns the timeout extension of all replicas of this node.
func (e *environment) getTimeoutExtension() time.Duration {
	hasLateHeartbeats := e.health != health.Healthy && (e.slowReason == health.CPUWait || e.slowReason == health.RoundTrip)
	if hasLateHeartbeats || e.tickCount < e.starvation.expiryTick {
		return e.cluster.Timers.GetMaxLeaseExtension()
	}
	return 0
}

// countExtensionTicks bounds a peer's extension by this node's timers, so that a failover ends within config.MaxBreakTime.
func (e *environment) countExtensionTicks(extension time.Duration) int {
	return e.countTicks(min(max(extension, 0), e.cluster.Timers.GetMaxLeaseExtension()))
}

// hasTimedOut reports whether f no longer counts toward the quorum that keeps this leader from stepping down.
func (l *leadership) hasTimedOut(f *follower) bool {
	return f.isLinkBlocked || f.unresponsiveTicks > l.env.electionTicks+1+l.env.countExtensionTicks(max(l.peers.timeoutExtension, f.timeoutExtension))
}
