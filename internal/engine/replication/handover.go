package replication

import (
	"cmp"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/health"
	"github.com/edgechase/edgechase/internal/storage"
)

const (
	// minHealthyTicks is how long a node must be healthy before leaders return to it.
	minHealthyTicks    = 30
	handoverRetryTicks = 10
	// nodesPerReturnTick spreads the returns in a large cluster, where each costs a packet on every node.
	nodesPerReturnTick = 10
)

// handoverPlanner moves a leadership away from an unfit replica, and toward the first healthy one of the desired replicas.
type handoverPlanner struct {
	env             *environment
	log             *replicaLog
	applier         *applier
	followers       *followerSet
	transfer        *leaderTransfer
	reconfiguration *reconfiguration

	nextAttemptTick int
}

type handoverPlan struct {
	target    model.NodeID // 0 if the leader stays
	isAvoided bool
	// isUrgent means that the leader drains, is damaged or is avoided. Any voter may then be the target.
	isUrgent bool
}

func (p *handoverPlanner) planHandover() (plan handoverPlan) {
	if p.transfer.isActive() || p.env.tickCount < p.nextAttemptTick {
		return plan
	}
	plan.isAvoided = p.env.health == health.Avoided && p.followers.hasBetterLeader()
	if !p.reconfiguration.isIdle() {
		return plan
	}
	members := &p.log.membership
	mustLeave := p.mustLeaveNode()
	plan.isUrgent = p.isUnfit() || plan.isAvoided
	candidates := members.Desired[:members.getPreference(p.env.self)]
	if plan.isUrgent {
		candidates = removeNode(slices.Concat(members.Desired, members.Voters), p.env.self)
	}
	if !mustLeave && !plan.isAvoided {
		plan.target = p.findPreferredVoter(candidates)
		return plan
	}
	plan.target = cmp.Or(
		p.findCaughtUpVoter(candidates, func(f *follower) bool { return f.healthyTicks > 0 && !f.isOccupied }),
		p.findCaughtUpVoter(candidates, func(f *follower) bool { return f.healthyTicks > 0 }))
	if plan.target == 0 && mustLeave {
		plan.target = p.findCaughtUpVoter(candidates, func(f *follower) bool { return f.eligibleTicks > 0 })
	}
	if plan.target == 0 {
		// Even a draining voter with less damage serves more rows, and an undamaged one repairs the others.
		plan.target = p.findCaughtUpVoter(candidates, func(f *follower) bool {
			return f.ineligibleTicks == 0 && isLessDamaged(f.damage, p.applier.getDamage())
		})
	}
	return plan
}

func (p *handoverPlanner) isUnfit() bool {
	return p.env.isDraining || p.applier.getDamage() != storage.DamageNone
}

func (p *handoverPlanner) mustLeaveNode() bool {
	return p.isUnfit() || !slices.Contains(p.log.membership.Desired, p.env.self)
}

// findPreferredVoter returns the first healthy voter of candidates once it is ready to lead, or 0. It passes over
// none that is merely not ready yet: a less preferred leader would count that voter's healthyTicks from 0 again.
func (p *handoverPlanner) findPreferredVoter(candidates []model.NodeID) model.NodeID {
	if p.env.hasSpareNodes() { // A move between two substitutes would balance nothing.
		candidates = candidates[:min(len(candidates), 1)]
	}
	minTicks := minHealthyTicks + int(p.log.state.shard)%max(len(p.env.cluster.Nodes)/nodesPerReturnTick, 1)
	for _, node := range candidates {
		if f := p.followers.get(node); f.healthyTicks > 0 && slices.Contains(p.log.membership.Voters, node) {
			if f.isCaughtUp && f.healthyTicks >= minTicks {
				return node
			}
			break
		}
	}
	return 0
}

func isLessDamaged(left, right storage.Damage) bool {
	return left != right && (left == storage.DamageNone || right == storage.DamageTotal)
}

// findCaughtUpVoter returns the first such node of candidates that satisfies isSuitable, or 0.
func (p *handoverPlanner) findCaughtUpVoter(candidates []model.NodeID, isSuitable func(*follower) bool) model.NodeID {
	for _, node := range candidates {
		if f := p.followers.get(node); f.isCaughtUp && isSuitable(f) && slices.Contains(p.log.membership.Voters, node) {
			return node
		}
	}
	return 0
}

func (p *handoverPlanner) startHandover(plan handoverPlan) {
	p.nextAttemptTick = p.env.tickCount + handoverRetryTicks
	p.env.stats.HandoversStarted++
	if p.applier.hasRows {
		p.applier.machine.BeginHandover(plan.target, plan.isAvoided)
	} else {
		p.transfer.start(plan.target) // the state machine does not lead, so it has no locks
	}
}
