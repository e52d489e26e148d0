package replication

import (
	"cmp"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/health"
	"github.com/edgechase/edgechase/internal/storage"
)

const handoverRetryTicks = 10

// handoverPlanner moves a leadership away from a replica that drains, is damaged, is avoided, is starved or is no longer desired.
type handoverPlanner struct {
	env             *environment
	log             *replicaLog
	applier         *applier
	followers       *followerSet
	transfer        *leaderTransfer
	reconfiguration *reconfiguration
	rebuilder       *rebuilder

	nextAttemptTick int
	electionTick    int
	// wasAvoided is handoverPlan.isAvoided of the last attempt.
	wasAvoided bool
}

type handoverPlan struct {
	target    model.NodeID // 0 if the leader stays
	isAvoided bool
}

// canStart awaits no commit of a leader without rows, whose quorum may need the snapshots that only its successor can send.
func (p *handoverPlanner) canStart() bool {
	return !p.transfer.isActive() && p.env.tickCount >= p.nextAttemptTick && (p.reconfiguration.isIdle() || !p.applier.hasRows)
}

func (p *handoverPlanner) planHandover() (plan handoverPlan) {
	mustLeave, members := p.mustLeaveNode(), &p.log.membership
	plan.isAvoided = p.env.health == health.Avoided && p.followers.hasBetterLeader()
	if plan.isAvoided && !p.wasAvoided { // An attempt of the balancer may have lacked a lease, and the ticks of a starved loop are rare.
		p.nextAttemptTick = 0
	}
	if !p.canStart() {
		return plan
	}
	if !mustLeave && !plan.isAvoided {
		return p.planForStealTime()
	}
	candidates := members.Desired
	if p.isUnfit() || plan.isAvoided {
		candidates = removeNode(slices.Concat(members.Desired, members.Voters), p.env.self)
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
	p.nextAttemptTick, p.wasAvoided = p.env.tickCount+handoverRetryTicks, plan.isAvoided
	p.env.stats.HandoversStarted++
	if p.applier.hasRows {
		p.applier.machine.BeginHandover(plan.target, plan.isAvoided)
	} else {
		p.transfer.start(plan.target) // the state machine does not lead, so it has no locks
	}
}
