package replication

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
)

// planDemotion makes a learner of one voter that has been silent for Timers.Demotion, so that a restarted replica no longer awaits it.
// A group that lacks a desired voter keeps all others. So does one that holds the silent voter's restart token,
// with which that voter can return and complete a quorum.
func (r *reconfiguration) planDemotion(next *membership) (isChanged bool) {
	delayTicks := r.env.countTicks(r.env.cluster.Timers.Demotion)
	if delayTicks == 0 || len(next.Voters) < max(len(next.Desired), config.ReplicationFactor) || r.getDamage() != storage.DamageNone {
		return false
	}
	isSilent := func(f *follower) bool {
		return f.getSilentTicks() > delayTicks && r.env.tickCount >= f.rejoinTimeoutTick
	}
	for _, node := range r.followers.selectNodes(next.Voters, isSilent) {
		remaining := removeNode(next.Voters, node)
		holdsToken := r.peers.findTokenIssuer() == node || r.followers.selectNodes(remaining, func(f *follower) bool { return f.tokenIssuer == node }) != nil
		if !holdsToken && r.followers.hasQuorum(remaining, func(f *follower) bool { return f.isCaughtUp && f.hasIntactCopy() }) {
			r.env.stats.Demotions++
			r.env.context.Logger.Info("demoting a silent voter", "shard", r.log.state.shard, "voter", node)
			next.Voters, next.Learners = remaining, slices.Concat([]model.NodeID{node}, next.Learners)
			return true
		}
	}
	return false
}
