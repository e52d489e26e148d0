package replication

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
)

// queryRound exists because reports are not simultaneous. One witness may report, then
// help the previous incarnation commit an entry with a leader that loses it before it reports.
type queryRound uint8

const (
	// roundRevoke makes every witness discard the previous incarnation's acknowledgments.
	roundRevoke queryRound = iota
	// roundCollect then finds all that those acknowledgments have decided.
	// Each higher value repeats it; see recovery.awaitsLaterReports.
	roundCollect
)

// isSamePhase reports whether q and other are both roundRevoke, or both collect rounds.
func (q queryRound) isSamePhase(other queryRound) bool {
	return (q == roundRevoke) == (other == roundRevoke)
}

// witnessSet decides which nodes a recovering replica must hear from, and collects their reports.
// They include every node to which it may have sent a vote or an acknowledgment.
type witnessSet struct {
	env      *environment
	log      *replicaLog
	peers    *peerSet
	override *Override
	// isGroupFound means that the replica has joined its group, so only voters remain witnesses.
	isGroupFound bool
	// branch is the one that this recovery has proposed, or zero.
	branch branch
}

func (w *witnessSet) hasProposedBranch() bool { return w.log.state.branches.hasBranch(w.branch.ID) }

// hasReported requires a replica to have adopted the proposed branch. It could otherwise reach that branch's term without it.
func (w *witnessSet) hasReported(node model.NodeID) bool {
	answer := w.peers.get(node).report
	return answer != nil && answer.QueryRound.isSamePhase(w.peers.round) && w.hasCurrentWatermark(answer) &&
		(answer.Incarnation == 0 || !w.hasProposedBranch() || answer.History.Log.Branches.hasBranch(w.branch.ID))
}

// hasCurrentWatermark is false for the answer to a query that preceded one of the branches of a replica which has not joined.
func (w *witnessSet) hasCurrentWatermark(answer *report) bool {
	if len(w.log.state.branches) == 0 || w.isGroupFound {
		return true
	}
	claim := w.peers.history.getHistoryClaim()
	return answer.Watermark.History == claim.computeWatermarkKey()
}

// skipsWitness reports whether only Override.LostNodes completes the round for a possible voter.
func (w *witnessSet) skipsWitness() bool {
	return !w.isOnlyLearner() && w.findMatchingToken() == nil && len(w.listAwaitedNodes()) > 0
}

// isSkipped reports whether node is listed as lost, and has not answered although it has had time to connect.
func (w *witnessSet) isSkipped(node model.NodeID) bool {
	return w.override.isLost(node) && w.peers.get(node).report == nil && w.env.tickCount >= creationDelayTicks
}

// listPossibleMemberships returns the newest committed membership, and all later ones in this replica's log or a reported log.
func (w *witnessSet) listPossibleMemberships() []membership {
	pending := slices.Clone(w.log.pendingMemberships)
	for _, remote := range w.peers.known {
		if remote.report != nil {
			pending = append(pending, remote.report.Pending...)
		}
	}
	return append(slices.DeleteFunc(pending, w.isSuperseded), w.log.state.newestMembership)
}

func (w *witnessSet) isSuperseded(pending membership) bool {
	return !pending.isNewerThan(&w.log.state.newestMembership)
}

func (w *witnessSet) mayUndoCommits() bool {
	return slices.ContainsFunc(w.listPossibleMemberships(), func(possible membership) bool { return w.override.mayUndoCommits(possible.Voters) })
}

// lacksPendingQuorum reports whether the listed nodes that cannot join leave no quorum in a membership that this log would put in force.
// Only its last two can be, and those differ by one voter. No quorum of either can therefore commit without this replica.
func (w *witnessSet) lacksPendingQuorum() bool {
	pending := w.log.pendingMemberships
	return slices.ContainsFunc(pending[max(len(pending)-2, 0):], func(next membership) bool {
		return !w.isSuperseded(next) && !hasQuorum(next.Voters, w.canJoin)
	})
}

// canJoin is false for a skipped node, and for a listed node without entries that still awaits a witness while this replica skips one.
// The latter has yet to collect this replica's report, so it can neither vote nor acknowledge without learning of a forced quorum.
func (w *witnessSet) canJoin(node model.NodeID) bool {
	if !w.override.isLost(node) || w.peers.get(node).report == nil {
		return !w.isSkipped(node)
	}
	answer := w.peers.get(node).report
	return answer.HasRevoked || isBehind(getInitialPosition(), answer.Last) || !slices.ContainsFunc(w.listPossibleVoters(), w.isSkipped)
}

func (w *witnessSet) listPossibleVoters() (voters []model.NodeID) {
	for _, possible := range w.listPossibleMemberships() {
		voters = append(voters, possible.Voters...)
	}
	slices.Sort(voters)
	return slices.Compact(voters)
}

// listNodes returns the other possible voters, and more nodes if none of those holds an entry. In a group that
// may have moved, they may be former members that lost the record of their removal. Any node may then host the
// current group, so all are witnesses. Otherwise the observers know whether the group is new.
// An override also asks all nodes before it skips a voter or replaces a group, because a former member would otherwise create a second one.
func (w *witnessSet) listNodes() []model.NodeID {
	nodes := removeNode(w.listPossibleVoters(), w.env.self)
	mayHoldEntries := func(node model.NodeID) bool {
		answer := w.peers.get(node).report
		return answer == nil || isBehind(getInitialPosition(), answer.Last)
	}
	maySkip := func(node model.NodeID) bool { return w.override.isLost(node) && w.peers.get(node).report == nil }
	isOverridden := slices.ContainsFunc(nodes, maySkip) || w.mayUndoCommits()
	if w.isGroupFound || !isOverridden && slices.ContainsFunc(nodes, mayHoldEntries) {
		return nodes
	}
	maxCount := maxObserverCount
	if len(nodes) == 0 || w.mayHaveMoved() || isOverridden {
		maxCount = len(w.env.cluster.Nodes)
	}
	for _, node := range selectOtherNodes(w.env.cluster, w.env.self, maxCount) {
		if !slices.Contains(nodes, node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func (w *witnessSet) listAwaitedNodes() []model.NodeID {
	return slices.DeleteFunc(w.listNodes(), w.hasReported)
}

// mayHaveMoved reports whether the shard is known to have moved, or an operator may have moved it. A rebuild
// needs no new node list. Its former members rely on the observers' registries, and on notifyFormerInitialNodes.
func (w *witnessSet) mayHaveMoved() bool {
	return !w.log.state.newestMembership.isInitial() || !w.env.cluster.HasInitialNodeList()
}

func (w *witnessSet) queryAll() {
	for _, node := range w.listNodes() {
		w.peers.sendQueryOncePerTick(w.peers.get(node))
	}
}

func (w *witnessSet) startCollectRound() {
	w.peers.round = max(w.peers.round+1, roundCollect) // an overflow skips roundRevoke
	for _, node := range w.listNodes() {
		w.peers.sendQuery(w.peers.get(node))
	}
}

// hasEarlierReport reports whether a log in reports answers a query from before the last startCollectRound.
func (w *witnessSet) hasEarlierReport(reports *survey) bool {
	return slices.ContainsFunc(reports.logs, func(log voterLog) bool {
		return log.node != w.env.self && w.peers.get(log.node).report.QueryRound != w.peers.round
	})
}

// searchForGroup queries one node per tick, in rotation. A former member with an old or empty
// disk thereby learns of its removal even if all the voters that it knows are gone.
func (w *witnessSet) searchForGroup() {
	if !w.isGroupFound && w.mayHaveMoved() {
		w.peers.queryNextNode()
	}
}

func (w *witnessSet) isOnlyLearner() bool {
	return !slices.Contains(w.listPossibleVoters(), w.env.self)
}

func (w *witnessSet) haveVotersRecovered() bool {
	return !slices.ContainsFunc(removeNode(w.log.state.newestMembership.Voters, w.env.self), func(node model.NodeID) bool {
		return !w.isSkipped(node) && (!w.hasReported(node) || !w.peers.get(node).report.IsRecovered)
	})
}

// mayRepeatTerm reports whether another voter's earlier incarnation can still be heard, while that voter or this one has lost its log.
// The two may have elected a leader whose term no disk records, and whose delayed appends would pass for those of a new one.
// A former member never revokes. It is exempt while a removal is pending, because the replica then joins only in a branch with a higher term.
func (w *witnessSet) mayRepeatTerm(reports *survey) bool {
	return !w.isOnlyLearner() && slices.ContainsFunc(reports.logs, func(log voterLog) bool {
		isRevoking := log.node != w.env.self && !w.override.isLost(log.node) && !w.peers.get(log.node).report.HasRevoked
		isFormerMember := isRevoking && w.peers.removal.isPending() && w.peers.get(log.node).report.Incarnation == 0
		return isRevoking && !isFormerMember && (reports.hasLostEntries(w.env.self) || reports.hasLostEntries(log.node))
	})
}

// findMatchingToken returns a restart token that was reported in the current round and matches the log, or nil.
func (w *witnessSet) findMatchingToken() *restartToken {
	for _, remote := range w.peers.known {
		answer := remote.report
		if answer != nil && answer.QueryRound.isSamePhase(w.peers.round) && answer.RestartToken != nil && answer.RestartToken.matchesLog(w.log) {
			return answer.RestartToken
		}
	}
	return nil
}

// isRoundComplete reports whether the reports of the current round suffice.
func (w *witnessSet) isRoundComplete() bool {
	if len(slices.DeleteFunc(w.listAwaitedNodes(), w.isSkipped)) == 0 {
		return true
	}
	// A token proves that this log is intact, and a quorum without a pending promotion that this replica is only
	// a learner. Either lets it join beside a dead voter, but not compare its log with all others.
	voters := w.log.state.newestMembership.Voters
	return !w.mayUndoCommits() && (w.findMatchingToken() != nil || w.isOnlyLearner() && hasQuorum(voters, w.hasReported))
}

// buildSurvey combines the reports of the current round with this replica's own state.
func (w *witnessSet) buildSurvey() *survey {
	state := w.log.state
	newest := &state.newestMembership
	result := &survey{voters: newest.Voters, learners: newest.Learners, term: max(state.hardState.Term, newest.Position.Term)}
	if token := w.findMatchingToken(); token != nil {
		result.term = max(result.term, token.Term) // an older disk can have the same log and an earlier term
	}
	result.addLog(w.env.self, w.log.memory.getLastPosition(), state.lost, w.log.getCommitPosition())
	for _, node := range w.listNodes() {
		if answer := w.peers.get(node).report; w.hasReported(node) {
			result.term = max(result.term, answer.Term, answer.Membership.Position.Term)
			result.hasLeader = result.hasLeader || answer.IsLeader
			result.addLog(node, answer.Last, answer.Lost, answer.History.Log.Commit)
		}
	}
	return result
}
