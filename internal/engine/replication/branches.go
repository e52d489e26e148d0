package replication

import (
	"cmp"
	"slices"

	"github.com/edgechase/edgechase/internal/base/codec"
)

// skipTermIncrement is added to the term of a group that knows of no loss. It is small, so that the
// lossTermIncrement of a replica which has missed many such branches still exceeds their terms.
const skipTermIncrement = 8

// branch marks where an Override has continued a log that may lack commits. Terms from Term on
// are comparable only between replicas that both have the branch. spec/overrides.pml models the rules.
type branch struct {
	ID   uint64
	Term uint64
	// Base is the last committed position before Term. It is zero until an entry of the branch is known to be committed.
	Base position
}

// branchList is ordered by term. It is empty in a shard that has never been overridden.
type branchList []branch

func (l branchList) findIndex(id uint64) int {
	return slices.IndexFunc(l, func(other branch) bool { return other.ID == id })
}

func (l branchList) hasBranch(id uint64) bool { return l.findIndex(id) >= 0 }

func (l branchList) hasSameIDs(other branchList) bool {
	return slices.EqualFunc(l, other, func(left, right branch) bool { return left.ID == right.ID })
}

// getLastTerm returns 0 for an empty list.
func (l branchList) getLastTerm() uint64 {
	if len(l) == 0 {
		return 0
	}
	return l[len(l)-1].Term
}

// addBranches also takes each Base that l lacks.
func (l *branchList) addBranches(others branchList) (isExtended bool) {
	for _, other := range others {
		if index := l.findIndex(other.ID); index >= 0 {
			(*l)[index].Base = cmp.Or((*l)[index].Base, other.Base)
		} else {
			*l, isExtended = append(*l, other), true
		}
	}
	slices.SortFunc(*l, func(left, right branch) int {
		return cmp.Or(cmp.Compare(left.Term, right.Term), cmp.Compare(left.ID, right.ID))
	})
	return isExtended
}

// recordBase records that a committed entry of nextTerm follows last.
func (l branchList) recordBase(last position, nextTerm uint64) {
	for index := range l {
		if last.Term < l[index].Term && l[index].Term <= nextTerm {
			l[index].Base = last
		}
	}
}

// excludesTerms reports whether a log that ends in lastTerm, and has the branches other, may repeat a term of l with different entries.
func (l branchList) excludesTerms(other branchList, lastTerm uint64) bool {
	return slices.ContainsFunc(l, func(own branch) bool { return own.Term <= lastTerm && !other.hasBranch(own.ID) })
}

// excludesCommit reports whether a branch has undone the committed position commit.
func (l branchList) excludesCommit(commit position) bool {
	return slices.ContainsFunc(l, func(own branch) bool {
		return own.Base != position{} && commit.Term < own.Term && (commit.Term > own.Base.Term || commit.Index > own.Base.Index)
	})
}

// selectUsed returns the branches that have an entry, here or on another replica, if this node knows of entries through boundTerm.
// Any other is only a proposal, which binds nobody.
func (l branchList) selectUsed(boundTerm uint64) branchList {
	return slices.DeleteFunc(slices.Clone(l), func(own branch) bool { return own.Term > boundTerm && own.Base == position{} })
}

// selectThrough returns the branches of the entries through term.
func (l branchList) selectThrough(term uint64) branchList {
	return slices.DeleteFunc(slices.Clone(l), func(own branch) bool { return own.Term > term })
}

// removeOutdated removes the branches above boundTerm whose term a log with the branches other has reached without them.
func (l *branchList) removeOutdated(boundTerm uint64, other branchList, otherTerm uint64) (isReduced bool) {
	count := len(*l)
	*l = slices.DeleteFunc(*l, func(own branch) bool {
		return own.Term > boundTerm && own.Base == position{} && own.Term <= otherTerm && !other.hasBranch(own.ID)
	})
	return len(*l) < count
}

// logSummary shows whether two slots of one history have diverged. Without a replica, it has only Branches and BoundTerm.
type logSummary struct {
	Branches branchList
	// LastTerm is the highest term of an entry that the replica holds or is importing. BoundTerm also covers the newest membership.
	LastTerm, BoundTerm uint64
	Commit              position
	HasRows, HasLeader  bool
}

func (m *logSummary) Code(c *codec.Codec) {
	codec.Slice(c, (*[]branch)(&m.Branches), func(c *codec.Codec, value *branch) {
		codec.Fixed64(c, &value.ID)
		codec.Int(c, &value.Term)
		codePosition(c, &value.Base)
	})
	codec.Int(c, &m.LastTerm)
	codec.Int(c, &m.BoundTerm)
	codePosition(c, &m.Commit)
	codec.Bool(c, &m.HasRows)
	codec.Bool(c, &m.HasLeader)
}

func (m *logSummary) hasReplica() bool { return m.LastTerm != 0 }

func (m *logSummary) hasEntries() bool { return m.LastTerm > getInitialPosition().Term }

// excludesLog exempts the commits of a replica without rows, because a rebase undoes those without contradicting its log.
func (m *logSummary) excludesLog(other *logSummary) bool {
	return m.Branches.selectUsed(m.BoundTerm).excludesTerms(other.Branches, other.BoundTerm) || other.HasRows && m.Branches.excludesCommit(other.Commit)
}

// supersedesLog reports whether the replica with the log other must stop. A recovered replica that has restarted
// cannot lead until its witnesses answer without a conflict, so a committed branch suffices unless other excludes it too.
func (m *logSummary) supersedesLog(other *logSummary) bool {
	if m.HasLeader {
		return m.excludesLog(other)
	}
	committed := logSummary{Branches: m.Branches.selectUsed(0)} // those with a Base
	return m.hasEntries() && committed.excludesLog(other) && !other.excludesLog(m)
}

func (m *logSummary) isIncompatible(other *logSummary) bool {
	return m.excludesLog(other) || other.excludesLog(m)
}

func (s *slot) summarizeLog() *logSummary {
	summary := &logSummary{Branches: s.state.branches}
	if r := s.replica; r != nil {
		summary.LastTerm, summary.Commit = r.log.memory.getLastPosition().Term, r.log.getCommitPosition()
		summary.HasRows, summary.HasLeader = r.applier.hasRows, r.driver.leadership != nil || r.election.hasLiveLeader()
		if r.receiver.isActive() {
			summary.LastTerm = r.log.getTerm()
		}
	}
	summary.BoundTerm = max(summary.LastTerm, s.state.newestMembership.Position.Term)
	return summary
}

// hasDivergedFrom reports whether neither replica's log can continue the other's. A follower also sides with its
// leader, because it could otherwise adopt a branch that excludes the entries which it has not received yet.
func (s *slot) hasDivergedFrom(remote *logSummary) bool {
	r := s.replica
	if leader := r.peers.find(r.election.leader); leader != nil && leader.report != nil && r.election.hasLiveLeader() &&
		leader.report.History.Log.isIncompatible(remote) {
		return true
	}
	return s.summarizeLog().isIncompatible(remote) || r.log.contradictsCommit(remote.Commit)
}

// yieldBranches gives up what protects no entry of the slot, and would conflict with claim, which is of the slot's history.
// A slot that has neither entries nor a part in a group starts again from claim. It may close the replica.
func (s *slot) yieldBranches(claim *historyClaim, committed *membership) {
	local, r := s.summarizeLog(), s.replica
	if local.isIncompatible(&claim.Log) {
		if s.isWithoutEntries() && claim.Log.hasEntries() {
			s.forgetHistory(committed)
			s.adoptHistory(claim.ID)
			s.state.branches = claim.Log.Branches.selectUsed(claim.Log.BoundTerm)
			s.state.save()
		}
		return
	}
	isRunning := r != nil && r.phase == replicaRunning
	canRaiseTerm := r == nil || r.phase == replicaQuerying || isRunning
	if !canRaiseTerm || !s.state.branches.removeOutdated(local.BoundTerm, claim.Log.Branches, claim.Log.BoundTerm) {
		return
	}
	if isRunning {
		r.driver.stop()
		defer r.driver.start()
	}
	// Without the branch, only a higher term keeps later entries from passing for those of the peer.
	if claim.Log.BoundTerm > s.state.hardState.Term {
		s.state.raiseTerm(claim.Log.BoundTerm)
		s.state.hardState.Vote = uint64(s.env.self) // never counted: that term has had its leader
	}
	s.state.save()
	if r != nil {
		r.peers.revokeCookies()
	}
}

// mergeBranches requires a claim without a conflict. It reports whether the peer then has the replica's history and branches.
func (s *slot) mergeBranches(claim *historyClaim) (isEqual bool) {
	if s.replica == nil || claim.ID != s.state.history || !claim.Log.hasReplica() || s.summarizeLog().isIncompatible(&claim.Log) {
		return false
	}
	offered := slices.Clone(claim.Log.Branches)
	offered.removeOutdated(claim.Log.BoundTerm, s.state.branches, s.summarizeLog().BoundTerm)
	s.replica.peers.adoptBranches(offered)
	return s.state.branches.hasSameIDs(claim.Log.Branches)
}

// adoptBranches revokes all cookies if it adds a branch, so that Raft messages and snapshots pass only between replicas with the same ones.
func (p *peerSet) adoptBranches(others branchList) {
	if p.state.branches.addBranches(others) {
		p.state.save()
		p.revokeCookies()
	}
}

// newBranch returns a branch whose term is above knownTerm, the watermark and all known branches.
func (r *recovery) newBranch(knownTerm, increment uint64) branch {
	term := max(knownTerm, r.getWatermark().Term, r.log.state.branches.getLastTerm()) + increment
	return branch{ID: r.env.generateID(), Term: term}
}

// proposeBranch restarts the survey; see witnessSet.hasReported.
func (r *recovery) proposeBranch(reports *survey, isLoss bool) {
	increment := uint64(skipTermIncrement)
	if isLoss {
		increment = lossTermIncrement
	}
	r.witnesses.branch = r.newBranch(reports.term, increment)
	r.witnesses.peers.adoptBranches(branchList{r.witnesses.branch})
	r.evaluateReports() // a sole survivor awaits no report
}
