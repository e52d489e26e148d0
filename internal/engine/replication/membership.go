package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication/rejoin"
)

// membership is the replicated configuration of a group. Its slices are immutable.
// A replica's Raft ID is its node ID.
type membership struct {
	// Position is that of the log entry which holds the membership.
	Position position
	Voters   []model.NodeID
	Learners []model.NodeID
	// Desired is the set of voters that leaders work toward, in the order in which they campaign.
	Desired []model.NodeID
}

func (m *membership) isInitial() bool { return m.Position == getInitialPosition() }

func (m *membership) isValid() bool {
	return len(m.Voters) > 0 && isNodeSet(m.listMembers()) && isNodeSet(m.Desired)
}

// isNewerThan compares terms first, because a forced quorum may continue a log that ends before the previous membership.
func (m *membership) isNewerThan(other *membership) bool {
	return isBehind(other.Position, m.Position)
}

// maySkipVoter reports whether a restarted replica can join without the report of some voter.
func (m *membership) maySkipVoter() bool { return len(m.Voters) >= rejoin.MinSkippingVoterCount }

func (m *membership) listMembers() []model.NodeID { return slices.Concat(m.Voters, m.Learners) }

func (m *membership) hasMember(node model.NodeID) bool {
	return m.getChangeType(node) != raftpb.ConfChangeRemoveNode
}

// getChangeType returns the change that gives node its role in m.
func (m *membership) getChangeType(node model.NodeID) raftpb.ConfChangeType {
	switch {
	case slices.Contains(m.Voters, node):
		return raftpb.ConfChangeAddNode
	case slices.Contains(m.Learners, node):
		return raftpb.ConfChangeAddLearnerNode
	default:
		return raftpb.ConfChangeRemoveNode
	}
}

// getCampaignRank returns the index of node in Desired, or its length if node is absent.
func (m *membership) getCampaignRank(node model.NodeID) int {
	if index := slices.Index(m.Desired, node); index >= 0 {
		return index
	}
	return len(m.Desired)
}

func (m *membership) buildConfState() (state raftpb.ConfState) {
	for _, node := range m.Voters {
		state.Voters = append(state.Voters, uint64(node))
	}
	for _, node := range m.Learners {
		state.Learners = append(state.Learners, uint64(node))
	}
	return state
}

// isNodeSet reports whether nodes is a non-empty list of distinct, valid IDs.
func isNodeSet(nodes []model.NodeID) bool {
	for index, node := range nodes {
		if !isValidNode(node) || slices.Contains(nodes[:index], node) {
			return false
		}
	}
	return len(nodes) > 0
}

func isEmptyOrNodeSet(nodes []model.NodeID) bool { return len(nodes) == 0 || isNodeSet(nodes) }

// addNode returns a copy of nodes with node appended.
func addNode(nodes []model.NodeID, node model.NodeID) []model.NodeID {
	return append(slices.Clone(nodes), node)
}

// removeNode returns a copy of nodes without node.
func removeNode(nodes []model.NodeID, node model.NodeID) []model.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(other model.NodeID) bool { return other == node })
}
