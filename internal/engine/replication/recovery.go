package replication

import (
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/edgechase/edgechase/internal/base/model"
)

// queryRound exists because reports are not simultaneous. One witness may report, then
// help the previous incarnation commit an entry with a leader that loses it before it reports.
type queryRound uint8

const (
	// roundRevoke makes every witness discard the previous incarnation's acknowledgments.
	roundRevoke queryRound = iota
	// roundCollect then finds all that those acknowledgments have decided.
	roundCollect
)

// recoveryState protects a group from a disk that was emptied or rolled back, which a
// replica cannot detect. After every start it takes no part in Raft until its witnesses,
// the nodes to which it may have sent a vote or an acknowledgment, have reported their
// terms and logs. journal/replica-recovery.md has the safety argument.
type recoveryState struct {
	isQuerying bool
	round      queryRound
	// floor is the best reported log, or zero once the replica's own log has reached it.
	// Until then the replica does not campaign, and votes as if it held that log.
	floor position
	// catchUpSync is the sequence number of the sync that makes the log durable up to floor.
	catchUpSync uint64
}

func (r *replica) isRecovering() bool { return r.isQuerying || r.floor.Index != 0 }

func (r *replica) hasReported(remote *peer) bool {
	return remote.report != nil && remote.report.QueryRound == r.round
}

// listPossibleVoters returns the voters of the newest committed membership, and of
// all later ones in this replica's log or a reported log.
func (r *replica) listPossibleVoters() []model.NodeID {
	pending := slices.Clone(r.pendingMemberships)
	for _, remote := range r.peers {
		if remote.report != nil {
			pending = append(pending, remote.report.Pending...)
		}
	}
	voters := slices.Clone(r.newestMembership.Voters)
	for index := range pending {
		if pending[index].isNewerThan(&r.newestMembership) {
			voters = append(voters, pending[index].Voters...)
		}
	}
	slices.Sort(voters)
	return slices.Compact(voters)
}

// listWitnesses returns the other possible voters. If none of them holds an entry in a
// group that may have moved, they may be former members that lost the record of their
// removal. Any node may then host the current group, so all are witnesses.
func (r *replica) listWitnesses() []model.NodeID {
	nodes := removeNode(r.listPossibleVoters(), r.self)
	mayHoldEntries := func(node model.NodeID) bool {
		answer := r.getPeer(node).report
		return answer == nil || isBehind(getInitialPosition(), answer.Last)
	}
	if !r.isQuerying || slices.ContainsFunc(nodes, mayHoldEntries) || len(nodes) > 0 && !r.mayHaveMoved() {
		return nodes
	}
	for _, node := range r.host.options.Cluster.Nodes {
		if node.ID != r.self && !slices.Contains(nodes, node.ID) {
			nodes = append(nodes, node.ID)
		}
	}
	return nodes
}

// mayHaveMoved reports whether the shard's membership may differ from its initial one.
func (r *replica) mayHaveMoved() bool {
	return r.newestMembership.Position != getInitialPosition() || !r.host.options.Cluster.HasInitialNodeList()
}

// searchForGroup queries one node per tick, in rotation. A former member with an old or empty
// disk thereby learns of its removal even if all the voters that it knows are gone.
func (r *replica) searchForGroup() {
	if !r.isQuerying || !r.mayHaveMoved() {
		return
	}
	nodes := r.host.options.Cluster.Nodes
	if node := nodes[(int(r.shard)+r.host.tickCount)%len(nodes)].ID; node != r.self {
		r.sendQueryOncePerTick(r.getPeer(node))
	}
}

// notifyFormerInitialNodes sends the membership, in a query, to the initial nodes that have left the group.
// With empty disks and the initial node list they would create the group again. The queries also keep the
// links open, so such a node's restart is a link reset, after which the membership is sent at once.
func (r *replica) notifyFormerInitialNodes() {
	const intervalTicks = 10
	if (r.host.tickCount+int(r.shard))%intervalTicks != 0 || r.membership.Position == getInitialPosition() {
		return
	}
	cluster := r.host.options.Cluster
	for _, node := range cluster.GetInitialReplicas(r.shard) {
		if _, isListed := cluster.FindNode(node); isListed && !r.membership.hasMember(node) {
			r.sendQuery(r.getPeer(node))
		}
	}
}

func (r *replica) queryWitnesses() {
	for _, node := range r.listWitnesses() {
		r.sendQueryOncePerTick(r.getPeer(node))
	}
}

// collectWitnesses returns the witnesses that have reported, and whether they suffice.
func (r *replica) collectWitnesses() (witnesses []*peer, isComplete bool) {
	voters := r.listPossibleVoters()
	isComplete = true
	for _, node := range r.listWitnesses() {
		if remote := r.getPeer(node); r.hasReported(remote) {
			witnesses = append(witnesses, remote)
		} else if !r.host.options.Override.isLost(node) {
			isComplete = false
		}
	}
	if !isComplete && !slices.Contains(voters, r.self) {
		// A quorum without a pending promotion proves that this replica is only a
		// learner. That lets it replace a dead voter.
		isComplete = hasQuorum(r.newestMembership.Voters, func(node model.NodeID) bool { return r.hasReported(r.getPeer(node)) })
	}
	return witnesses, isComplete
}

// advanceRecovery evaluates the reports received so far.
func (r *replica) advanceRecovery() {
	if !r.isRecovering() {
		return
	}
	witnesses, isComplete := r.collectWitnesses()
	if !isComplete {
		return
	}
	if r.isQuerying {
		for _, witness := range witnesses {
			r.raiseTerm(witness.report.Term)
		}
	}
	if r.round == roundRevoke {
		r.startCollectRound()
		return
	}
	r.updateFloor(witnesses)
	if r.isQuerying {
		r.joinGroup(witnesses)
	}
}

func (r *replica) startCollectRound() {
	r.round = roundCollect
	for _, node := range r.listWitnesses() {
		r.sendQuery(r.getPeer(node))
	}
	r.advanceRecovery() // a sole voter awaits no report
}

func (r *replica) updateFloor(witnesses []*peer) {
	best := getInitialPosition()
	for _, witness := range witnesses {
		// A learner's log is no floor: it cannot campaign, so no voter might ever reach it.
		if slices.Contains(r.newestMembership.Voters, witness.node) && isBehind(best, witness.report.Last) {
			best = witness.report.Last
		}
	}
	// Every complete set of reports gives a safe floor. A later one is lower if a
	// witness lost unsynced entries, which no replica may then hold.
	if r.isQuerying || isBehind(best, r.floor) {
		r.floor = best
	}
	r.checkCatchUp()
}

// joinGroup starts Raft, without a vote in the highest reported term.
func (r *replica) joinGroup(witnesses []*peer) {
	hasLeader := slices.ContainsFunc(witnesses, func(witness *peer) bool { return witness.report.IsLeader })
	r.forceQuorum(witnesses)
	r.hardState.Vote = uint64(r.self) // never counted: a campaign starts a new term
	r.isQuerying = false
	r.saveLogState()
	r.startRaft()
	if !hasLeader && r.membership.getRank(r.self) == 0 {
		r.expireLeader()
	}
}

// raiseTerm must not be called while the replica has a RawNode.
func (r *replica) raiseTerm(term uint64) {
	if term > r.hardState.Term {
		r.hardState.Term, r.hardState.Vote = term, raft.None
	}
}

func (r *replica) checkCatchUp() {
	if r.floor.Index != 0 && !isBehind(r.log.getLastPosition(), r.floor) {
		r.floor, r.catchUpSync = position{}, r.host.syncs.requestSync()
	}
}
