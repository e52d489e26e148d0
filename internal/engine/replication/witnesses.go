package replication

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication/rejoin"
)

// queryRound exists because reports are not simultaneous. One witness may report, then
// help the previous incarnation commit an entry with a leader that loses it before it reports.
type queryRound uint8

const (
	// roundRevoke makes every witness discard the previous incarnation's acknowledgments.
	roundRevoke queryRound = iota
	// roundCollect then finds all that those acknowledgments have decided.
	// Each higher value repeats it; see rejoin.RepeatCollecting.
	roundCollect
)

// isSamePhase reports whether q and other are both roundRevoke, or both collect rounds.
func (q queryRound) isSamePhase(other queryRound) bool {
	return (q == roundRevoke) == (other == roundRevoke)
}

// witnessSet decides which nodes a recovering replica must hear from, and collects their reports.
// They include every node to which it may have sent a vote or an acknowledgment.
type witnessSet struct {
	env   *environment
	log   *replicaLog
	peers *peerSet
	// isGroupFound means that the replica has joined its group, so only voters remain witnesses.
	isGroupFound bool
}

func (w *witnessSet) hasReported(node model.NodeID) bool {
	answer := w.peers.get(node).report
	return answer != nil && answer.QueryRound.isSamePhase(w.peers.round)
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
func (w *witnessSet) listNodes() []model.NodeID {
	nodes := removeNode(w.listPossibleVoters(), w.env.self)
	mayHoldEntries := func(node model.NodeID) bool {
		answer := w.peers.get(node).report
		return answer == nil || isBehind(getInitialPosition(), answer.Last)
	}
	if w.isGroupFound || slices.ContainsFunc(nodes, mayHoldEntries) {
		return nodes
	}
	maxCount := maxObserverCount
	if len(nodes) == 0 || w.mayHaveMoved() {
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

func (w *witnessSet) listSilentObservers() []model.NodeID {
	return slices.DeleteFunc(selectOtherNodes(w.env.cluster, w.env.self, maxObserverCount), func(node model.NodeID) bool {
		return w.peers.find(node) != nil && w.hasReported(node)
	})
}

// updateUnheardVoters runs until the replica joins. A group of three skips no voter, and so needs no relays.
func (w *witnessSet) updateUnheardVoters() {
	if w.isGroupFound {
		return
	}
	w.peers.unheardVoters = nil
	if slices.ContainsFunc(w.listPossibleMemberships(), func(possible membership) bool { return possible.maySkipVoter() }) {
		w.peers.unheardVoters = slices.DeleteFunc(w.listPossibleVoters(), func(node model.NodeID) bool {
			return node == w.env.self || w.peers.get(node).report != nil
		})
	}
}

func (w *witnessSet) queryAll() { w.queryNodes(w.listNodes()) }

func (w *witnessSet) queryNodes(nodes []model.NodeID) {
	for _, node := range nodes {
		w.peers.sendQueryOncePerTick(w.peers.get(node))
	}
}

func (w *witnessSet) startCollectRound() {
	w.peers.round = max(w.peers.round+1, roundCollect) // an overflow skips roundRevoke
	for _, node := range w.listNodes() {
		w.peers.sendQuery(w.peers.get(node))
	}
}

// searchForGroup queries one node per tick, in rotation. A former member with an old or empty
// disk thereby learns of its removal even if all the voters that it knows are gone.
func (w *witnessSet) searchForGroup() {
	if !w.isGroupFound && w.mayHaveMoved() {
		w.peers.queryNextNode()
	}
}

func (w *witnessSet) haveVotersRecovered() bool {
	return !slices.ContainsFunc(removeNode(w.log.state.newestMembership.Voters, w.env.self), func(node model.NodeID) bool {
		return !w.hasReported(node) || !w.peers.get(node).report.IsRecovered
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

// buildSurvey combines the reports of the current round with this replica's own state.
func (w *witnessSet) buildSurvey() *rejoin.Survey {
	state := w.log.state
	newest := &state.newestMembership
	survey := &rejoin.Survey{
		Self: rejoin.Report{
			Node: w.env.self, Term: max(state.hardState.Term, newest.Position.Term),
			Last: rejoin.Position(w.log.memory.getLastPosition()), Commit: rejoin.Position(w.log.getCommitPosition()), Lost: rejoin.Position(state.lost),
		},
		Voters: newest.Voters, Learners: newest.Learners, UnheardVoters: w.peers.unheardVoters, IsSettled: w.log.isMembershipSettled(),
	}
	for _, possible := range w.listPossibleMemberships() {
		if possible.isNewerThan(newest) {
			survey.PendingVoters = append(survey.PendingVoters, possible.Voters)
		}
	}
	if token := w.findMatchingToken(); token != nil {
		survey.HasToken, survey.Self.Term = true, max(survey.Self.Term, token.Term) // an older disk can have the same log and an earlier term
	}
	for _, node := range w.listNodes() {
		if !w.hasReported(node) {
			survey.AwaitedNodes = append(survey.AwaitedNodes, node)
			continue
		}
		answer := w.peers.get(node).report
		survey.Reports = append(survey.Reports, rejoin.Report{
			Node: node, Term: max(answer.Term, answer.Membership.Position.Term),
			Last: rejoin.Position(answer.Last), Commit: rejoin.Position(answer.History.Commit), Lost: rejoin.Position(answer.Lost),
			IsRecovered: answer.IsRecovered, HasRevoked: answer.HasRevoked, IsLeader: answer.IsLeader,
			IsEarlier: answer.QueryRound != w.peers.round, RelayTargets: answer.QueryUnheardVoters,
		})
	}
	return survey
}
