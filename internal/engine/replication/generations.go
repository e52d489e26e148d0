package replication

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication/generation"
	"github.com/edgechase/edgechase/internal/storage"
)

// minSeal is the durableState.seal of a replica that has stopped itself.
const minSeal = 1

// claimRelation says how a slot may use a peer's query or report.
type claimRelation uint8

const (
	// relationSame also covers a peer without data, and a slot that stores nothing about the shard.
	relationSame claimRelation = iota
	// relationOutdated is a peer of a superseded generation.
	relationOutdated
	// relationUnadopted is a peer whose later generation the slot cannot take, at least not yet.
	relationUnadopted
	relationConflict
)

// reconcileClaim adopts a peer's history, generation and membership if the slot's own yield to them.
// It must precede any other use of the peer's message. It may close the replica, or restart its recovery.
func (s *slot) reconcileClaim(claim *historyClaim, committed *membership) claimRelation {
	own, other := &s.state.generation, &claim.Generation
	// A recovery that starts a shard empty may not know its historyID.Shard.
	isComparable := claim.IsBinding && s.getHistoryClaim().IsBinding && claim.ID.Cluster == s.state.history.Cluster &&
		(claim.ID == s.state.history || own.IsRecovered() || other.IsRecovered())
	switch {
	case isComparable && own.Supersedes(other):
		return relationOutdated
	case isComparable && other.Supersedes(own):
		if !other.IsRecovered() && s.state.isForeignFingerprint(claim.Fingerprint) {
			return relationConflict
		}
		if !s.adoptGeneration(claim, committed) {
			return relationUnadopted
		}
	case isComparable && !own.Equals(other):
		return relationConflict
	}
	if s.reconcileHistory(claim, committed) || s.replica != nil && claim.hasEntries() && s.replica.log.contradictsCommit(claim.Commit) {
		return relationConflict
	}
	if claim.IsBinding && claim.ID == s.state.history && !s.hasData() && !own.Equals(other) {
		s.setGeneration(other)
	}
	if s.isDisputedAtUpgrade(claim, committed) {
		s.sealReplica(minSeal)
	} else if claim.ID == s.state.history {
		s.learnClaimedMembership(claim, committed)
	}
	return relationSame
}

// adoptGeneration requires that the generation of claim supersedes the slot's.
func (s *slot) adoptGeneration(claim *historyClaim, committed *membership) (isAdopted bool) {
	next, r := &claim.Generation, s.replica
	if r != nil && r.phase == replicaInstalling {
		return false
	}
	fate := s.decideFate(claim)
	isObsolete := fate == generation.FateReplace || !committed.hasMember(s.env.self)
	// Until a peer shows entries and rows, all members of next may be lost, and this copy may be the last.
	if fate == generation.FateSeal || isObsolete && s.hasCopy() && claim.Content != contentEntriesAndRows {
		if !committed.hasMember(s.env.self) {
			s.state.laterGenerationMembers = committed.listMembers()
		}
		s.sealReplica(minSeal)
		return false
	}
	switch {
	case r == nil:
	case isObsolete:
		s.env.context.Logger.Warn("deleting a replica of a superseded generation", "shard", s.shard, "generation", next.Number)
		s.destroyReplica()
		s.state.fingerprints = nil
	case next.IsRecovered() || next.IsUnverified:
		r.restartRecovery()
	}
	if s.state.seal == minSeal && s.replica == nil {
		s.state.clearSeal()
	}
	s.state.history, s.state.newestMembership = claim.ID, *committed
	s.setGeneration(next)
	return true
}

func (s *slot) hasCopy() bool {
	return s.replica != nil && (!s.replica.log.isEmpty() || s.replica.log.hasUnusableEntries)
}

func (s *slot) decideFate(claim *historyClaim) generation.Fate {
	r, state := s.replica, &s.state
	if !s.hasCopy() {
		return generation.FateKeep
	}
	fate := claim.Generation.DecideFate(&generation.Copy{
		Node: s.env.self, Generation: &state.generation, Log: r.log.listTermEnds(),
		Commit: storage.LogPosition(r.log.getCommitPosition()), Membership: storage.LogPosition(state.newestMembership.Position),
	})
	if fate == generation.FateKeep && claim.ID != state.history {
		return generation.FateReplace
	}
	return fate
}

// setGeneration revokes all cookies, so that Raft messages and snapshots pass only between replicas of one generation.
func (s *slot) setGeneration(next *generation.Generation) {
	s.state.unconfirmedRemoval, s.state.laterGenerationMembers = membership{}, nil
	if s.state.generation = *next; next.IsRecovered() && s.state.seal <= next.Number {
		s.state.clearSeal()
	}
	s.state.save()
	if r := s.replica; r != nil {
		r.peers.revokeCookies()
	}
}

// sealReplica durably takes the replica, if there is one, out of its group until it adopts a later generation.
// The replica must not be installing a snapshot.
func (s *slot) sealReplica(seal uint64) {
	if seal <= s.state.seal {
		return
	}
	if s.state.seal == 0 && s.replica != nil {
		s.env.context.Logger.Warn(`replica is stopped, and keeps its data until it meets a later generation; see "edgechase recover"`, "shard", s.shard)
		s.replica.restartRecovery()
	}
	s.state.seal = seal
	s.state.save()
	s.state.sealSync = s.env.syncs.requestSync()
}

// isDisputedAtUpgrade reports whether unverified data may not share its log with a peer. An --unsafe flag of an earlier
// release may have undone a membership that this log lacks, and left no record of that.
func (s *slot) isDisputedAtUpgrade(claim *historyClaim, committed *membership) bool {
	r := s.replica
	if r == nil || !s.state.generation.IsUnverified || r.log.isEmpty() || r.phase == replicaInstalling || claim.ID != s.state.history {
		return false
	}
	return committed.isNewerThan(&s.state.newestMembership) && !r.log.memory.hasPosition(committed.Position) || r.log.mayOverwrite(claim.LastEntry)
}

// verifyGeneration requires the reports of all voters.
func (s *slot) verifyGeneration() {
	if own := &s.state.generation; own.IsUnverified {
		s.setGeneration(new(own.Verify(storage.LogPosition(s.state.newestMembership.Position))))
	}
}

// announceGeneration needs no answer.
func (s *slot) announceGeneration(node model.NodeID) {
	if r := s.replica; r != nil {
		r.peers.sendQuery(r.peers.get(node))
	} else {
		s.env.sendMessage(node, s.shard, &query{History: s.getHistoryClaim(), Membership: s.state.newestMembership})
	}
}

// announceRecovery tells a node outside the group that this leader continues a recovered log. The voters of an
// undone membership may all be such nodes, and would otherwise serve as a second group.
func (r *replica) announceRecovery(node model.NodeID) {
	if state := r.log.state; state.generation.ID != 0 && !state.newestMembership.hasMember(node) && node != r.env.self {
		r.env.sendMessage(node, state.shard, &query{History: r.history.getHistoryClaim(), Membership: state.newestMembership})
	}
}

// announceRecoveryInTurn runs on each tick of a leader. It takes one node per tick in the first round, and then one per gossipRepeatTicks.
func (r *replica) announceRecoveryInTurn(leader *leadership) {
	nodes := r.env.cluster.Nodes
	if leader.announcementCount < len(nodes) || r.env.tickCount%gossipRepeatTicks == 0 {
		leader.announcementCount++
		r.announceRecovery(nodes[(int(r.log.state.shard)+leader.announcementCount)%len(nodes)].ID)
	}
}

// listTermEnds describes the whole log. It reads one entry per term.
func (l *replicaLog) listTermEnds() (ends generation.TermEnds) {
	base := l.memory.base
	if begun := &l.state.generation; begun.IsRecovered() && base.Term >= begun.FirstTerm { // A crash or a snapshot can leave termEnds without these.
		ends = slices.Clone(begun.Base)
	}
	for _, end := range l.state.termEnds {
		if ends.GetLast().Term < end.Term && end.Term < base.Term {
			ends = append(ends, storage.LogPosition(end))
		}
	}
	last := base
	for entries := l.memory.entries; len(entries) > 0; {
		if entries[0].Term != last.Term {
			ends = append(ends, storage.LogPosition(last))
		}
		count, _ := slices.BinarySearchFunc(entries, entries[0].Term+1, compareEntryTerm)
		last, entries = getEntryPosition(&entries[count-1]), entries[count:]
	}
	ends = append(ends, storage.LogPosition(last))
	return ends[max(len(ends)-maxTermEndCount, 0):]
}
