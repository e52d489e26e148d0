package replication

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/recoveryplan"
	"github.com/edgechase/edgechase/internal/engine/replication/generation"
	"github.com/edgechase/edgechase/internal/engine/replication/rejoin"
)

// maxFirstTerm leaves room for elections below 2^24, because a lock token has 24 bits for its term.
const maxFirstTerm = 15 << 20

// HandleRecovery starts the part of request that concerns the Host's shards, and adds their state to result.
func (h *Host) HandleRecovery(request *recoveryplan.Request, result *recoveryplan.NodeReport) error {
	if len(request.Seals)+len(request.Orders) > 0 && (request.Generation < generation.MinRecoveredNumber || request.Generation >= 1<<62) {
		return fmt.Errorf("generation is %d, expected 2^40 to 2^62", request.Generation)
	}
	h.Flush()
	for _, seal := range request.Seals {
		if len(seal.Candidates) > int(model.MaxNodeID) || !isNodeSet(seal.Candidates) {
			return fmt.Errorf("the candidates for shard %d must be distinct node IDs", seal.Shard)
		}
		if s := h.findSlot(seal.Shard); s != nil && max(s.state.generation.Number, s.state.seal) < request.Generation && !s.isInstalling() {
			s.state.candidates = slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.state.candidates, seal.Candidates))))
			s.sealReplica(request.Generation)
		}
	}
	for index := range request.Orders {
		order := &request.Orders[index]
		if s := h.findSlot(order.Shard); s != nil && s.state.seal == request.Generation {
			if err := s.beginGeneration(order); err != nil {
				return fmt.Errorf("order for shard %d: %w", order.Shard, err)
			}
		}
	}
	for _, s := range h.slots {
		if s != nil && (s.replica != nil || s.state.history.isSet() || s.state.seal != 0) {
			result.Shards = append(result.Shards, s.buildShardReport())
		}
	}
	if h.env.context.OwnsShard(gossipShard) {
		result.ClusterHistory, result.Watermarks = h.env.history.GetCluster(), h.env.history.ListWatermarks()
		result.IsCreated = len(h.ListUncreatedShards()) < len(h.slots)
	}
	return nil
}

func (s *slot) isInstalling() bool {
	return s.replica != nil && s.replica.phase == replicaInstalling || s.state.isStartingGeneration()
}

func (s *slot) checkOrder(order *recoveryplan.Order) error {
	next := &order.Generation
	switch {
	case next.Number != s.state.seal || next.ID != next.Number || next.IsUnverified || len(next.Base) == 0 || len(next.Base) > maxTermEndCount:
		return fmt.Errorf("generation %d is malformed", next.Number)
	case next.FirstTerm <= s.state.hardState.Term || next.FirstTerm > maxFirstTerm:
		return fmt.Errorf("first term is %d, expected %d to %d", next.FirstTerm, s.state.hardState.Term+1, maxFirstTerm)
	case len(order.Desired) > config.MaxReplicationFactor || !isNodeSet(order.Desired) || order.Desired[0] != s.env.self:
		return fmt.Errorf("desired replicas %v must be 1 to %d distinct nodes that start with %d", order.Desired, config.MaxReplicationFactor, s.env.self)
	case order.History.Cluster == 0 || !s.env.history.BindCluster(order.History.Cluster):
		return ErrHistoryConflict
	}
	return nil
}

// beginGeneration makes the sealed slot the only voter of the order's generation. An empty start can take several calls.
func (s *slot) beginGeneration(order *recoveryplan.Order) error {
	if err := s.checkOrder(order); err != nil {
		return err
	}
	base := position(order.Generation.Base.GetLast())
	if base == getInitialPosition() {
		if r := s.replica; r != nil && (!r.log.isEmpty() || r.log.hasUnusableEntries || !r.applier.hasRows) {
			s.destroyReplica()
		}
		if s.isDestroying {
			return nil
		}
		if s.replica == nil {
			s.createEmptyReplica()
		}
	}
	r := s.replica
	if r == nil || r.phase != replicaQuerying || !r.log.memory.hasPosition(base) || base.Index < r.log.getCommitIndex() ||
		base != getInitialPosition() && s.state.generation.ID != order.Generation.Parent {
		s.sealReplica(s.state.seal + 1) // The replica has changed since its seal, so the run must end.
		return nil
	}
	members := membership{
		Position: position{Term: order.Generation.FirstTerm, Index: base.Index + 2},
		Voters:   order.Desired[:1], Learners: order.Desired[1:], Desired: order.Desired,
	}
	entries := []raftpb.Entry{{Data: r.applier.machine.EncodeGenerationStart(order)}, encodeMembershipEntry(&members)}
	for index := range entries {
		entries[index].Term, entries[index].Index = members.Position.Term, base.Index+1+uint64(index)
	}
	r.restartRecovery()
	r.log.discardUnusableEntries()
	state := &s.state
	state.history, state.generation, state.newestMembership = historyID(order.History), order.Generation, members
	state.clearSeal()
	state.raiseTerm(members.Position.Term)
	state.hardState.Commit = members.Position.Index
	r.log.appendEntries(entries, true)
	state.generationSync = s.env.syncs.requestSync()
	s.env.context.Logger.Warn("recovery begins a generation", "shard", s.shard, "generation", order.Generation.Number,
		"last_index", base.Index, "accepts_loss", order.Generation.AcceptsLoss)
	r.recovery.joinAsOnlyVoter()
	return nil
}

// createEmptyReplica requires a slot whose rows and log are empty, as after destroyReplica or on a node that has never been a member.
func (s *slot) createEmptyReplica() {
	if s.rows == nil {
		s.rows, _ = s.options.Store.OpenReplica(s.shard)
	}
	if err := s.createReplica(&checkpoint{applied: getInitialPosition(), membership: s.getInitialMembership()}, nil, true); err != nil {
		s.env.context.Logger.Error("cannot create the replica", "shard", s.shard, "error", err)
	}
}

// joinAsOnlyVoter needs no witness, because no other replica has the generation yet.
func (r *recovery) joinAsOnlyVoter() {
	r.advancePhase(rejoin.PhaseCollecting)
	r.witnesses.peers.round = roundCollect
	r.startCatchingUp(&rejoin.Survey{Self: rejoin.Report{Node: r.env.self}, Voters: r.log.state.newestMembership.Voters})
}

func convertMembership(members *membership) recoveryplan.Membership {
	return recoveryplan.Membership{Position: generation.Position(members.Position), Voters: members.Voters, Learners: members.Learners, Desired: members.Desired}
}

func (s *slot) buildShardReport() recoveryplan.ShardReport {
	state := &s.state
	result := recoveryplan.ShardReport{
		Node: s.env.self, Shard: s.shard, History: recoveryplan.History(state.history), Generation: state.generation, Seal: state.seal, Candidates: state.candidates,
		Term: state.hardState.Term, Membership: convertMembership(&state.newestMembership), Lost: generation.Position(state.lost),
	}
	if state.isStartingGeneration() {
		result.Seal, result.Generation = state.generation.Number, generation.Generation{}
	} else if !s.env.syncs.isComplete(state.sealSync) {
		result.Seal = minSeal
	}
	if s.replica != nil {
		s.replica.completeShardReport(&result)
	}
	return result
}

func (r *replica) completeShardReport(result *recoveryplan.ShardReport) {
	log := &r.log
	for index := range log.pendingMemberships {
		result.Pending = append(result.Pending, convertMembership(&log.pendingMemberships[index]))
	}
	result.Log, result.Commit = log.listTermEnds(), generation.Position(log.getCommitPosition())
	result.FirstIndex = min(log.retained.GetBaseIndex(), log.memory.base.Index)
	if r.recovery.hasTokenMismatch && r.recovery.phase != rejoin.PhaseComplete {
		result.Lost = generation.Position(getUnknownPosition())
	}
	result.HasRows, result.IsDamaged, result.IsStopped = r.applier.hasRows || r.applier.replay != nil, isDamaged(r), isDataLost(r)
	result.IsServing = group{&r.driver, r.recovery.registry}.GetLeaseExpiry() > r.env.context.Now()
	result.AwaitedNodes = r.listAwaitedNodes()
	if r.applier.hasRows && r.phase != replicaInstalling && (result.IsServing || r.election.leader == 0) {
		var unapplied [][]byte
		for _, entry := range log.memory.getEntriesAfter(log.applied.Index) {
			if entry.Type == raftpb.EntryNormal && !result.IsServing {
				unapplied = append(unapplied, entry.Data)
			}
		}
		result.State = r.applier.machine.DescribeState(unapplied)
	}
}

func (r *replica) listAwaitedNodes() []model.NodeID {
	if r.phase != replicaQuerying || r.log.state.seal != 0 {
		return nil
	}
	return r.recovery.witnesses.listAwaitedNodes()
}
