package shard

import "github.com/edgechase/edgechase/internal/base/model"

// maxCheapLockCount locks take a few milliseconds to encode and to restore, during which the shard serves no call.
const maxCheapLockCount = 20_000

// IsCheapToMove implements balancer.Tables.
func (s *Set) IsCheapToMove(shard model.ShardID) bool {
	r := s.replicas[shard]
	return r != nil && r.IsCheapToMove()
}

// IsCheapToMove implements replication.StateMachine.
func (r *replica) IsCheapToMove() bool {
	return r.hasLeasedTable() && !r.table.claims.period.isActive() && r.table.locks.GetLockCount() <= maxCheapLockCount
}

// IsResolving implements balancer.Tables.
func (s *Set) IsResolving(shard model.ShardID) bool {
	r := s.replicas[shard]
	return r != nil && r.table != nil && r.table.detector.IsResolving()
}

// TakeMissCount implements balancer.Tables.
func (s *Set) TakeMissCount(shard model.ShardID) (count int) {
	if r := s.replicas[shard]; r != nil && r.table != nil {
		count, r.table.env.missCount = r.table.env.missCount, 0
	}
	return count
}

func (p *reclaimPeriod) isActive() bool { return p.grantedModes != nil }
