package replication

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
)

// minHealthyTicks is how long a voter must be healthy, in one term, before it is a target of package balancer. So a shard that has moved stays that long.
const minHealthyTicks = 30

// minUrgentHealthyTicks replaces minHealthyTicks if the leader needsUrgentHandovers, and the voter has no timeout extension.
const minUrgentHealthyTicks = 2

const (
	// A leader whose machine loses maxLeaderStolenShare of its time cannot absorb the backlog of a heal within config.MaxBreakTime.
	// The gap to maxTargetStolenShare keeps it from moving between equal machines.
	maxLeaderStolenShare, maxTargetStolenShare = 0.4, 0.3
	// minStarvedTenure bounds the rate of such moves, and lets most holders of a previous epoch reclaim their locks.
	minStarvedTenure = 1500 * time.Millisecond
	// From a NetworkDelay of urgentNetworkDelay on, cycles take precedence over a rebuild, and over a table that is not cheap to move.
	urgentNetworkDelay = 20 * time.Millisecond
)

// isStarvedTarget includes the latest sample, because a follower's average may lag behind that of a leader on the same host.
func (e *environment) isStarvedTarget() bool {
	return e.hasSpareNodes() && max(e.starvation.stolenShare, e.context.CPUUsage.StolenShare) >= maxTargetStolenShare
}

// planForStealTime moves a leader to a spare node with less steal time, however light its load is. Package balancer
// waits for a queue, behind which its offer and the handover then take over a second. See journal/starved-machines.md.
func (p *handoverPlanner) planForStealTime() handoverPlan {
	env := p.env
	if !env.hasSpareNodes() || env.starvation.stolenShare < maxLeaderStolenShare || env.tickCount < p.electionTick+env.countTicks(minStarvedTenure) {
		return handoverPlan{}
	}
	if env.context.NetworkDelay < urgentNetworkDelay && (p.rebuilder.isActive() || !p.applier.machine.IsCheapToMove()) {
		return handoverPlan{}
	}
	target := p.findCaughtUpVoter(p.log.membership.Desired, func(f *follower) bool {
		return f.healthyTicks >= minUrgentHealthyTicks && !f.isOccupied
	})
	return handoverPlan{target: target, isAvoided: target != 0}
}

// needsUrgentHandovers reports a starved node in a cluster of small machines. The backlog of a heal
// fills its packet queue at once, so its moves for the balancer take as few round trips as those of an avoided node.
func (e *environment) needsUrgentHandovers() bool {
	return e.hasSpareNodes() && e.getTimeoutExtension() > 0
}

// ListLedShards implements balancer.Replicas.
func (h *Host) ListLedShards(yield func(shard model.ShardID, targets []model.NodeID) bool) {
	for _, r := range h.replicas.open {
		if leader := r.driver.leadership; leader != nil && !yield(r.log.state.shard, leader.listBalancingTargets()) {
			return
		}
	}
}

// ListLeaderNodes implements balancer.Replicas.
func (h *Host) ListLeaderNodes() (nodes []model.NodeID) {
	for _, r := range h.replicas.open {
		if node := r.election.leader; node != 0 && node != h.env.self && !slices.Contains(nodes, node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// HandOver implements balancer.Replicas.
func (h *Host) HandOver(shard model.ShardID, target model.NodeID) (isStarted bool) {
	h.Flush()
	r := h.findReplica(shard)
	if r == nil || r.driver.leadership == nil || !slices.Contains(r.driver.leadership.listBalancingTargets(), target) {
		return false
	}
	r.driver.leadership.handovers.startHandover(handoverPlan{target: target, isAvoided: h.env.needsUrgentHandovers()})
	return true
}

func (l *leadership) listBalancingTargets() []model.NodeID {
	if !l.handovers.canStart() || l.rebuilder.isActive() {
		return nil
	}
	members := &l.log.membership
	return l.followers.selectNodes(members.Desired, func(f *follower) bool {
		minTicks := minHealthyTicks
		if l.env.needsUrgentHandovers() && f.timeoutExtension == 0 {
			minTicks = minUrgentHealthyTicks
		}
		return f.isCaughtUp && f.healthyTicks >= minTicks && slices.Contains(members.Voters, f.node)
	})
}
