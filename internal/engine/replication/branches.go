package replication

import (
	"cmp"
	"slices"

	"github.com/edgechase/edgechase/internal/base/codec"
)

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

// logSummary shows whether two replicas of one history have diverged. It is zero for a node without a replica.
type logSummary struct {
	Branches branchList
	// LastTerm is the highest term of an entry that the replica holds or is importing.
	LastTerm uint64
	Commit   position
	HasRows  bool
}

func (m *logSummary) Code(c *codec.Codec) {
	codec.Slice(c, (*[]branch)(&m.Branches), func(c *codec.Codec, value *branch) {
		codec.Fixed64(c, &value.ID)
		codec.Int(c, &value.Term)
		codePosition(c, &value.Base)
	})
	codec.Int(c, &m.LastTerm)
	codePosition(c, &m.Commit)
	codec.Bool(c, &m.HasRows)
}

func (m *logSummary) hasEntries() bool { return m.LastTerm > getInitialPosition().Term }

// excludesLog exempts the commits of a replica without rows, because a rebase undoes those without contradicting its log.
func (m *logSummary) excludesLog(other *logSummary) bool {
	return m.Branches.excludesTerms(other.Branches, other.LastTerm) || other.HasRows && m.Branches.excludesCommit(other.Commit)
}

func (r *replica) summarizeLog() logSummary {
	summary := logSummary{
		Branches: r.log.state.branches, LastTerm: r.log.memory.getLastPosition().Term, Commit: r.log.getCommitPosition(), HasRows: r.applier.hasRows,
	}
	if r.receiver.isActive() {
		summary.LastTerm = r.log.getTerm()
	}
	return summary
}

// hasDivergedFrom reports whether neither replica's log can continue the other's.
func (r *replica) hasDivergedFrom(remote *logSummary) bool {
	local := r.summarizeLog()
	return local.excludesLog(remote) || remote.excludesLog(&local) || r.log.contradictsCommit(remote.Commit)
}

// adoptBranches revokes all cookies if it adds a branch, so that Raft messages and snapshots pass only between replicas with the same ones.
func (p *peerSet) adoptBranches(others branchList) {
	if p.state.branches.addBranches(others) {
		p.state.save()
		p.revokeCookies()
	}
}

// newBranch returns a branch whose term is above knownTerm, the watermark and all known branches.
func (r *recovery) newBranch(knownTerm uint64) branch {
	term := max(knownTerm, r.getWatermark().Term, r.log.state.branches.getLastTerm()) + lossTermIncrement
	return branch{ID: r.env.generateID(), Term: term}
}

// proposeBranch restarts the survey; see witnessSet.hasReported.
func (r *recovery) proposeBranch(reports *survey) {
	r.witnesses.branch = r.newBranch(reports.term)
	r.witnesses.peers.adoptBranches(branchList{r.witnesses.branch})
	r.evaluateReports() // a sole survivor awaits no report
}
