package replication

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication/replicacopy"
	"github.com/edgechase/edgechase/internal/engine/replication/retention"
	"github.com/edgechase/edgechase/internal/storage"
)

// slot is what a Host keeps for a shard with or without a replica. It creates and destroys the replica.
type slot struct {
	env       *environment
	options   *Options
	replicas  *replicaSet
	snapshots *replicacopy.Scheduler
	shard     model.ShardID

	state    durableState
	retained *retention.Log
	replica  *replica        // nil if this node is not a member
	rows     storage.Replica // nil until first used
	// isDestroying delays a new replica, whose rows the pending storage.Replica.Destroy would remove.
	isDestroying bool
	// adoptionExpiryTick is in the future while the slot has no data, and a peer has recently shown data of its history.
	adoptionExpiryTick int
}

// load restores the slot from disk at start-up.
func (s *slot) load() error {
	encoded, entries := s.options.Log.Recover(s.shard)
	s.state = durableState{
		shard: s.shard, log: s.options.Log, syncs: &s.env.syncs,
		newestMembership: s.getInitialMembership(), truncated: getInitialPosition(), lost: getUnknownPosition(),
	}
	if err := s.state.load(encoded, entries); err != nil {
		return fmt.Errorf("decode log state: %w", err)
	}
	s.retained = retention.NewLog(retention.Options{
		Shard: s.shard, Stored: s.options.RetainedLogs.OpenRetainedLog(s.shard), Logger: s.env.context.Logger, Stats: &s.env.retentionStats,
	})
	if len(encoded) == 0 && !s.isMember() {
		s.retained.Detach()
		return nil
	}
	return s.openReplica(entries)
}

func (s *slot) getInitialMembership() membership {
	nodes := s.env.cluster.GetInitialReplicas(s.shard)
	return membership{Position: getInitialPosition(), Voters: nodes, Desired: nodes}
}

func (s *slot) isMember() bool { return s.state.newestMembership.hasMember(s.env.self) }

// openReplica starts a replica from the stored checkpoint and entries, or finishes an interrupted removal.
// After an error the replica, if any, runs without rows.
func (s *slot) openReplica(entries []raftpb.Entry) error {
	assertInvariant(s.replica == nil && !s.isDestroying, "a slot has at most one replica")
	var metadata []byte
	if s.rows == nil {
		s.rows, metadata = s.options.Store.OpenReplica(s.shard)
	}
	stored := checkpoint{applied: getInitialPosition(), membership: s.getInitialMembership()}
	var err error
	if metadata != nil {
		err = decodeCheckpoint(metadata, &stored)
	}
	if conflict := s.state.loadHistory(&stored, len(entries) > 0); conflict != nil {
		return conflict
	}
	s.recordOwnFingerprint(entries, metadata)
	isSuperseded := s.state.isSupersededCheckpoint(&stored)
	if !isSuperseded && stored.membership.isNewerThan(&s.state.newestMembership) {
		s.state.newestMembership = stored.membership
	}
	hasRows := err == nil && s.rows.GetDamage() != storage.DamageTotal &&
		(!isSuperseded || stored.applied == s.state.truncated || containsPosition(entries, stored.applied))
	if !s.isMember() {
		s.retained.Detach()
		if err == nil && (metadata != nil || !hasRows || len(entries) > 0 || s.state.refersToEntries()) {
			s.destroyReplica()
		}
		return err
	}
	return errors.Join(err, s.createReplica(&stored, entries, hasRows))
}

func (s *slot) createReplica(stored *checkpoint, entries []raftpb.Entry, hasRows bool) error {
	s.replica = newReplica(replicaDependencies{
		env: s.env, options: s.options, state: &s.state, retained: s.retained, rows: s.rows, history: s,
		replicas: s.replicas, snapshots: s.snapshots, learnMembership: s.learnMembership,
	})
	s.replicas.open = append(s.replicas.open, s.replica)
	return s.replica.open(stored, entries, hasRows)
}

// destroyReplica removes the rows and entries of a former member, or of a superseded generation. The durable
// state remains, so that the slot can tell others about the newest membership.
func (s *slot) destroyReplica() {
	if r := s.replica; r != nil {
		r.close()
		s.replica = nil
		s.replicas.open = slices.DeleteFunc(s.replicas.open, func(other *replica) bool { return other == r })
	}
	s.state.forgetEntries()
	s.retained.Detach()
	s.isDestroying = true
	s.rows.Destroy(func() { s.isDestroying = false })
}

// learnMembership records a committed membership, and destroys the replica if that excludes this node.
func (s *slot) learnMembership(committed *membership) {
	if !committed.isNewerThan(&s.state.newestMembership) {
		return
	}
	s.state.newestMembership = *committed
	s.state.save()
	if s.replica != nil && !s.isMember() {
		if s.state.seal == minSeal { // That of a recovery proves that this node has begun no generation.
			s.state.clearSeal()
		}
		s.env.context.Logger.Debug("replica removed", "shard", s.shard)
		s.destroyReplica()
	}
}

func (s *slot) handleQuery(from model.NodeID, message *query) {
	if s.replica != nil {
		s.replica.driver.flush()
	}
	if s.state.isStartingGeneration() {
		return
	}
	relation := s.reconcileClaim(&message.History, &message.Membership)
	isConflict := relation == relationConflict
	if s.replica != nil {
		s.recordConflict(s.replica.peers.get(from), isConflict)
	}
	if s.replica == nil && s.isMember() && !s.isDestroying {
		if err := s.openReplica(nil); err != nil {
			s.env.context.Logger.Error("cannot load the checkpoint", "shard", s.shard, "error", err)
		}
	}
	if relation == relationOutdated {
		s.announceGeneration(from)
	}
	// Without the report of a sealed voter, no restarted one continues its generation. A later generation may only await its node.
	isOutsider := relation == relationUnadopted && !message.Membership.hasMember(s.env.self)
	if !isConflict && !isOutsider && (relation != relationSame || s.replica != nil && s.state.seal != 0) {
		return
	}
	answer := report{
		QueryIncarnation: message.Incarnation, QueryRound: message.Round,
		Term: s.state.hardState.Term, Lost: s.state.lost, Membership: s.state.newestMembership,
		IsCreated: s.options.Registry.Contains(s.shard),
		History:   s.getHistoryClaim(), ClusterHistory: s.env.history.GetCluster(), IsConflict: isConflict,
		Watermark: s.env.history.GetWatermark(s.shard, computeWatermarkKey(message.History.ID, &message.History.Generation)),
	}
	if removal := s.state.findUnconfirmedRemoval(); removal != nil {
		answer.Membership = *removal
	} else if s.replica != nil && !isConflict && !isOutsider {
		s.replica.answerQuery(from, message, &answer)
	}
	s.env.sendMessage(from, s.shard, &answer)
}

func (s *slot) handleLinkReset(node model.NodeID) {
	if s.replica != nil {
		s.replica.handleLinkReset(node)
	} else if newest := &s.state.newestMembership; !newest.isInitial() && newest.hasMember(node) && node != s.env.self {
		// If all members have lost their disks, only former members know where the shard belongs.
		s.announceGeneration(node)
	}
}
