package replication

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/model"
)

// Override lets shards serve again that would otherwise wait for dead nodes or lost data. It is off
// by default because it can lose acknowledged commits. Set it for one start of each
// surviving node, once the lost nodes are certain to be stopped. It applies only to the replicas that
// exist at that start, until they have recovered. See journal/replica-recovery.md.
type Override struct {
	// LostNodes are not awaited by a replica that recovers after a start. Risk: if this
	// node's disk was emptied or rolled back, commits that only it and a lost node held are undone.
	LostNodes []model.NodeID
	// ForceQuorum makes the most up-to-date survivor the only voter of each shard that has
	// no quorum without LostNodes. Risk: commits that only the lost nodes held are undone, also
	// in part if they span shards. A lost node may return only with an empty data directory.
	ForceQuorum bool
	// AcceptDataLoss restarts each shard in which a majority of the voters has lost its log, or every member
	// all its rows, from the best remaining copy, or empty if there is none. Risk: all commits that this copy lacks are undone.
	AcceptDataLoss bool
}

// ErrDataLost tells an operator what ReplicaStatus.IsDataLost means.
var ErrDataLost = errors.New("too many replicas have lost committed data; restore their data directories, " +
	"check that cluster.yaml is current, or restart their nodes with --unsafe-accept-data-loss")

func (o *Override) validate(self model.NodeID) error {
	if o.isLost(self) {
		return fmt.Errorf("lost nodes %v include this node, %d", o.LostNodes, self)
	}
	if o.ForceQuorum && len(o.LostNodes) == 0 {
		return errors.New("forcing a quorum requires a list of lost nodes")
	}
	return nil
}

func (o *Override) isLost(node model.NodeID) bool { return slices.Contains(o.LostNodes, node) }

// mayUndoCommits reports whether AcceptDataLoss is set, or ForceQuorum applies to a group with these voters unless a lost node answers.
func (o *Override) mayUndoCommits(voters []model.NodeID) bool {
	return o.AcceptDataLoss || o.ForceQuorum && !hasQuorum(voters, func(node model.NodeID) bool { return !o.isLost(node) })
}

// lacksQuorum reports whether ForceQuorum applies to the surveyed group. It does not count a node as lost that has reported a log.
func (o *Override) lacksQuorum(reports *survey) bool {
	isSurvivor := func(node model.NodeID) bool { return !o.isLost(node) || reports.hasEntries(node) }
	return o.ForceQuorum && !hasQuorum(reports.voters, isSurvivor)
}

// newForcedMembership returns a membership in which voter needs no other node to commit.
func newForcedMembership(voter model.NodeID, desired []model.NodeID) *membership {
	return &membership{Voters: []model.NodeID{voter}, Learners: removeNode(desired, voter), Desired: desired}
}

// forceQuorum appends a membership with self as the only voter, and declares the log committed. Raft must be stopped.
func (o *Override) forceQuorum(self model.NodeID, log *replicaLog) {
	newest := &log.state.newestMembership
	desired := slices.DeleteFunc(slices.Clone(newest.Voters), o.isLost)
	if !slices.Contains(desired, self) { // a learner
		if desired = append(desired, self); len(desired) > len(newest.Desired) {
			desired = newest.Desired
		}
	}
	entry := encodeMembershipEntry(newForcedMembership(self, desired))
	entry.Term, entry.Index = log.getTerm()+1, log.memory.getLastIndex()+1
	log.state.raiseTerm(entry.Term)
	log.state.branches.recordBase(log.memory.getLastPosition(), entry.Term)
	log.state.hardState.Commit = entry.Index
	log.appendEntries([]raftpb.Entry{entry}, false)
}
