package replication

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/credit"
	"github.com/edgechase/edgechase/internal/engine/replication/retention"
	"github.com/edgechase/edgechase/internal/storage"
)

// group implements Group.
type group struct {
	driver   *raftDriver
	registry ShardRegistry
}

func (g group) Propose(data []byte) {
	if leader := g.driver.leadership; leader != nil {
		g.driver.env.workingSets.prefetchReplica(g.driver.log.state.shard)
		leader.proposals.add(data)
	}
}

func (g group) FindCreditLimit(byteCount int) credit.Limit {
	if leader := g.driver.leadership; leader != nil {
		return leader.streams.findLimit(byteCount)
	}
	return credit.Limit{}
}

func (g group) ReserveCredit(byteCount int) {
	if leader := g.driver.leadership; leader != nil {
		leader.streams.reserveCredit(byteCount)
	}
}

func (g group) ExpediteProposals() {
	if leader := g.driver.leadership; leader != nil {
		leader.proposals.isUrgent = true
		leader.streams.flushAppends()
	}
}

// GetLeaseExpiry keeps a new shard from serving until its existence is on disk. A wipe could otherwise follow unnoticed.
func (g group) GetLeaseExpiry() time.Duration {
	if leader := g.driver.leadership; leader != nil && g.driver.applier.hasRows && g.registry.IsRecorded(g.driver.log.state.shard) {
		return leader.followers.getLeaseExpiry()
	}
	return 0
}

func (g group) ReportLeaseExtension(extension, timeoutExtension time.Duration) {
	if leader := g.driver.leadership; leader != nil {
		leader.followers.leaseExtension, leader.leaseExtension = extension, timeoutExtension
	}
}

func (g group) GetEarlierLeaseExpiry(longestLease time.Duration) time.Duration {
	return g.driver.earlierLeases.renewalTime + longestLease
}

func (g group) GetLeader() (node model.NodeID, term uint64) {
	return g.driver.election.leader, g.driver.log.getTerm()
}

func (g group) GetHistoryKey() uint64 { return g.driver.log.state.computeWatermarkKey() }

func (g group) GetGeneration() uint64 { return g.driver.log.state.generation.Number }

func (g group) GetReplicaNodes() []model.NodeID { return g.driver.log.membership.Voters }

func (g group) MayHaveIntactFollower() bool {
	leader := g.driver.leadership
	return leader != nil && leader.followers.selectNodes(g.GetReplicaNodes(), func(f *follower) bool { return f.damage == storage.DamageNone }) != nil
}

func (g group) HasSlowFollower() bool {
	leader := g.driver.leadership
	return leader != nil && leader.followers.selectNodes(g.GetReplicaNodes(), func(f *follower) bool { return !f.isResponsive() || f.isSlow() }) != nil
}

func (g group) MustLeaveNode() bool {
	leader := g.driver.leadership
	return leader != nil && leader.handovers.mustLeaveNode()
}

func (g group) NewAppliedReader(onRead func()) *retention.AppliedReader {
	return g.driver.log.retained.NewAppliedReader(func() uint64 {
		if !g.driver.applier.hasRows {
			return 0
		}
		return g.driver.log.applied.Index
	}, onRead)
}

func (g group) TransferLeadership(target model.NodeID) {
	if leader := g.driver.leadership; leader != nil {
		leader.transfer.start(target)
	}
}
