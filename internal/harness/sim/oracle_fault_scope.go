package sim

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication"
)

// trackedFault is a fault that is not planned. Without nodes, it affects all.
type trackedFault struct {
	nodes   []*node
	isOver  bool
	endTime time.Duration
}

// leadership is a period in which a node led a shard, or in which none did.
type leadership struct {
	leader    *eventLoop
	startTime time.Duration
}

// faultScope says which transactions the faults that were active at or after startTime can have affected.
type faultScope struct {
	*world
	startTime time.Duration
	// isGlobal replaces faultyNodes.
	isGlobal    bool
	faultyNodes map[model.NodeID]bool
	// voters and attempts are filled at their first use.
	voters   map[model.ShardID][]model.NodeID
	attempts map[model.TxnID]*attempt
	// leaderVoters has the voters that each leader now lists. It is filled with voters.
	leaderVoters map[model.ShardID][]model.NodeID
}

func (w *world) newFaultScope(startTime time.Duration) *faultScope {
	s := &faultScope{world: w, startTime: startTime, faultyNodes: map[model.NodeID]bool{}}
	for _, fault := range w.faults.trackedFaults {
		if !fault.isOver || fault.endTime >= startTime {
			s.isGlobal = s.isGlobal || len(fault.nodes) == 0
			for _, n := range fault.nodes {
				s.faultyNodes[n.id] = true
			}
		}
	}
	return s
}

func (s *faultScope) hasFault() bool { return s.isGlobal || len(s.faultyNodes) > 0 }

// affectsTxn is affectsAttempt. Any fault affects a transaction whose ID no client knows.
func (s *faultScope) affectsTxn(txn model.TxnID) bool {
	if !s.hasFault() {
		return false
	}
	if s.attempts == nil {
		s.attempts = map[model.TxnID]*attempt{}
		for _, a := range slices.Concat(s.rows.ended, s.openAttempts.listAttempts()) {
			s.attempts[a.Txn] = a
		}
	}
	return s.attempts[txn] == nil || s.affectsAttempt(s.attempts[txn])
}

// affectsAttempt reports whether a fault hit one of the attempt's coordinators or shards.
func (s *faultScope) affectsAttempt(a *attempt) bool {
	if !s.hasFault() {
		return false
	}
	if s.isGlobal || s.locks.hasLostRead(a.Txn) || slices.ContainsFunc(a.coordinatorNodes, func(n *node) bool { return s.faultyNodes[n.id] }) {
		return true
	}
	for index := range a.Locks {
		if s.affectsShard(model.FindShard(a.Locks[index].Key, s.plan.shardCount)) {
			return true
		}
	}
	return false
}

// affectsShard reports whether a fault hit a leader of shard, half of its voters, or any voter while it had no leader.
func (s *faultScope) affectsShard(shard model.ShardID) bool {
	table, wasLeaderless := s.locks.tables[shard], false
	for _, period := range slices.Backward(table.leaderships) {
		if period.leader != nil && s.faultyNodes[period.leader.id] {
			return true
		}
		hasCrashed := period.leader != nil && !slices.Contains(period.leader.loops, period.leader)
		wasLeaderless = wasLeaderless || period.leader == nil || hasCrashed
		if period.leader != nil && period.startTime < s.startTime {
			break
		}
	}
	voters, faultyCount := s.listVoters(shard), 0
	for id := range s.faultyNodes {
		if slices.Contains(voters, id) {
			faultyCount++
		}
	}
	if current := s.leaderVoters[shard]; len(current) == 2 && (s.faultyNodes[current[0]] || s.faultyNodes[current[1]]) { // The third is demoted.
		return true
	}
	if s.plan.replicaCount == config.MaxReplicationFactor && s.replicas.absenceTimes[shard] == nil {
		return faultyCount > 2 || faultyCount > 0 && wasLeaderless
	}
	return faultyCount > 1 || faultyCount == 1 && (wasLeaderless || len(s.nodes) < 3)
}

// listVoters returns the nodes that a table record of shard has listed as voters, or that a replica now lists.
func (s *faultScope) listVoters(shard model.ShardID) []model.NodeID {
	if s.voters == nil {
		s.voters, s.leaderVoters = map[model.ShardID][]model.NodeID{}, map[model.ShardID][]model.NodeID{}
		for l := range s.listLoops {
			for _, status := range l.engine.Replication().GetReplicaStatuses() {
				s.voters[status.Shard] = append(s.voters[status.Shard], status.Voters...)
				if status.Role == replication.RoleLeader && s.locks.tables[status.Shard].leader == l.sink {
					s.leaderVoters[status.Shard] = status.Voters
				}
			}
		}
	}
	return slices.Concat(s.voters[shard], s.locks.tables[shard].voters)
}
