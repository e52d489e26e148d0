package replication

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/storage"
)

// slot is what a Host keeps for a shard with or without a replica. It creates and destroys the replica.
type slot struct {
	logState
	host         *Host
	shard        model.ShardID
	replica      *replica        // nil if this node is not a member
	rows         storage.Replica // nil until first used
	isDestroying bool
}

// load restores the slot from disk at start-up.
func (s *slot) load() error {
	state, entries := s.host.options.Log.Recover(s.shard)
	s.newestMembership = s.getInitialMembership()
	if err := decodeVersioned(state, &s.logState); err != nil {
		return fmt.Errorf("decode log state: %w", err)
	}
	if len(state) == 0 && !s.isMember() {
		return nil
	}
	return s.openReplica(entries)
}

func (s *slot) getInitialMembership() membership {
	nodes := s.host.options.Cluster.GetInitialReplicas(s.shard)
	return membership{Position: getInitialPosition(), Voters: nodes, Desired: nodes}
}

func (s *slot) isMember() bool { return s.newestMembership.hasMember(s.host.context.Node) }

// openReplica starts a replica from the stored checkpoint and entries, or finishes an interrupted removal.
func (s *slot) openReplica(entries []raftpb.Entry) error {
	var metadata []byte
	if s.rows == nil {
		s.rows, metadata = s.host.options.Store.OpenReplica(s.shard)
	}
	stored := checkpoint{applied: getInitialPosition(), membership: s.getInitialMembership()}
	if err := decodeVersioned(metadata, &stored); err != nil {
		return fmt.Errorf("decode checkpoint: %w", err)
	}
	if stored.membership.isNewerThan(&s.newestMembership) {
		s.newestMembership = stored.membership
	}
	if !s.isMember() {
		if metadata != nil {
			s.destroyReplica()
		}
		return nil
	}
	r := &replica{
		slot: s, self: s.host.context.Node, incarnation: s.host.generateID(), recoveryState: recoveryState{isQuerying: true},
	}
	r.machine = s.host.options.NewStateMachine(s.shard, r, s.rows)
	s.replica = r
	s.host.replicas = append(s.host.replicas, r)
	if metadata != nil {
		if err := r.machine.RestoreState(stored.machineState); err != nil {
			return fmt.Errorf("restore checkpoint at index %d: %w", stored.applied.Index, err)
		}
	}
	r.restoreLog(&stored, entries)
	r.queryWitnesses()
	r.advanceRecovery()
	return nil
}

// destroyReplica removes the replica's rows and entries. The log state remains, so
// that the slot can tell former members about the newest membership.
func (s *slot) destroyReplica() {
	if r := s.replica; r != nil {
		r.close()
		s.replica = nil
		s.host.replicas = slices.DeleteFunc(s.host.replicas, func(other *replica) bool { return other == r })
	}
	s.hardState.Commit = 0
	s.resetLog()
	s.isDestroying = true
	s.rows.Destroy(func() { s.isDestroying = false })
}

// discardUnusableReplica destroys a replica whose state cannot be loaded. The leader's next query recreates it.
func (s *slot) discardUnusableReplica(err error) {
	s.host.context.Logger.Error("discarding unusable replica", "shard", s.shard, "error", err)
	s.destroyReplica()
}

// learnMembership records a committed membership, and destroys the replica if that excludes this node.
func (s *slot) learnMembership(committed *membership) {
	if !committed.isNewerThan(&s.newestMembership) {
		return
	}
	s.newestMembership = *committed
	s.saveLogState()
	if s.replica != nil && !s.isMember() {
		s.host.context.Logger.Debug("replica removed", "shard", s.shard)
		s.destroyReplica()
	}
}

func (s *slot) saveLogState() {
	s.host.options.Log.Append(s.shard, encodeVersioned(&s.logState), nil)
	s.host.syncs.requestSync()
}

func (s *slot) resetLog() {
	s.host.options.Log.Reset(s.shard, encodeVersioned(&s.logState))
	s.host.syncs.requestSync()
}

func (s *slot) send(node model.NodeID, message wire.Message) {
	s.host.stats.MessagesSent++
	s.host.context.Send(node, wire.Route(s.shard), message)
}
