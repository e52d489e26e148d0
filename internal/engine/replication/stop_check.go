package replication

import (
	"errors"
	"fmt"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication/rejoin"
)

// isCritical reports whether the replica's shard has a leader, and would have no quorum of usable voters without the replica.
func isCritical(r *replica) bool {
	voters := r.log.membership.Voters
	isRemaining := func(node model.NodeID) bool {
		return node != r.env.self && !slices.Contains(r.peers.absentVoters, node)
	}
	return r.election.leader != 0 && slices.Contains(voters, r.env.self) && !rejoin.HasQuorum(voters, isRemaining)
}

// JudgeStop updates IsCritical and AbsentVoters of the replica on self, given all nodes whose replicas are usable. The replica
// itself learns of a failure only from a leader. A shard that has neither a leader nor a quorum cannot be stopped any further.
func (s *ReplicaStatus) JudgeStop(self model.NodeID, usableNodes []model.NodeID) {
	isUsable := func(node model.NodeID) bool { return slices.Contains(usableNodes, node) }
	mayServe := s.Leader != 0 || rejoin.HasQuorum(s.Voters, isUsable)
	if !mayServe || !slices.Contains(s.Voters, self) || rejoin.HasQuorum(s.Voters, func(node model.NodeID) bool { return node != self && isUsable(node) }) {
		return
	}
	s.IsCritical = true
	s.AbsentVoters = slices.DeleteFunc(removeNode(s.Voters, self), isUsable)
}

// CheckStop returns an error if stopping the node with these replicas would stop a shard.
func CheckStop(replicas []ReplicaStatus) error {
	var shards []model.ShardID
	var absentVoters []model.NodeID
	for index := range replicas {
		if replica := &replicas[index]; replica.IsCritical {
			shards = append(shards, replica.Shard)
			// After a demotion from five voters, a restarted one skips the one that is absent.
			if len(replica.Voters) != rejoin.MinSkippingVoterCount || len(replica.Desired) <= len(replica.Voters) || len(replica.AbsentVoters) > 1 {
				absentVoters = append(absentVoters, replica.AbsentVoters...)
			}
		}
	}
	if shards == nil {
		return nil
	}
	message := fmt.Sprintf("stopping this node stops %d shards (first: shard %d)", len(shards), slices.Min(shards))
	slices.Sort(absentVoters)
	if nodes := slices.Compact(absentVoters); len(nodes) > 0 {
		message += fmt.Sprintf(", and after a crash they stay stopped until nodes %v run with usable replicas", nodes)
	}
	return errors.New(message)
}
