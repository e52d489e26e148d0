package replication

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/model"
)

// Override lets shards serve again that would otherwise wait for dead nodes. It is off
// by default because it can lose acknowledged commits. Set it for one start of each
// surviving node, once the lost nodes are certain to be stopped. See journal/replica-recovery.md.
type Override struct {
	// LostNodes are not awaited by a replica that recovers after a start. Risk: if this
	// node's disk was emptied or rolled back, commits that only it and a lost node held are undone.
	LostNodes []model.NodeID
	// ForceQuorum makes the most up-to-date survivor the only voter of each shard that has
	// no quorum without LostNodes. Risk: commits that only the lost nodes held are undone, also
	// in part if they span shards. A lost node may return only with an empty data directory.
	ForceQuorum bool
}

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

// forceQuorum implements Override.ForceQuorum: it appends a membership entry and declares the log committed.
func (r *replica) forceQuorum(witnesses []*peer) {
	override, voters := &r.host.options.Override, r.newestMembership.Voters
	if !override.ForceQuorum || !slices.Contains(voters, r.self) || !r.hasBestLog(witnesses) ||
		hasQuorum(voters, func(node model.NodeID) bool { return !override.isLost(node) }) {
		return
	}
	survivors := slices.DeleteFunc(slices.Clone(voters), override.isLost)
	forced := membership{Voters: []model.NodeID{r.self}, Learners: removeNode(survivors, r.self), Desired: survivors}
	entry := forced.buildEntry()
	entry.Term, entry.Index = r.hardState.Term+1, r.log.getLastIndex()+1
	r.raiseTerm(entry.Term)
	r.hardState.Commit = entry.Index
	r.writeLog([]raftpb.Entry{entry}, false)
	r.host.context.Logger.Warn("forced a quorum; acknowledged commits may be lost", "shard", r.shard, "index", entry.Index)
}

// hasBestLog reports whether no voter among witnesses has a better log. The lower node ID wins a tie.
func (r *replica) hasBestLog(witnesses []*peer) bool {
	last := r.log.getLastPosition()
	return !slices.ContainsFunc(witnesses, func(witness *peer) bool {
		isBetter := isBehind(last, witness.report.Last) || last == witness.report.Last && witness.node < r.self
		return isBetter && slices.Contains(r.newestMembership.Voters, witness.node)
	})
}
