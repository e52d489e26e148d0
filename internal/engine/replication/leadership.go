package replication

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication/raftnode"
	"github.com/edgechase/edgechase/internal/storage"
)

// leadership is one term of this replica as the leader.
type leadership struct {
	env     *environment
	driver  *raftDriver
	raft    *raftnode.Node
	log     *replicaLog
	peers   *peerSet
	applier *applier

	proposals       proposalQueue
	streams         streamSet
	transfer        leaderTransfer
	followers       followerSet
	reconfiguration reconfiguration
	handovers       handoverPlanner
	rebuilder       rebuilder
	holds           holdPlanner
	snapshots       *snapshotSender
	hasSubmitted    bool
	// leaseExtension is the argument of the last Group.ReportLeaseExtension.
	leaseExtension time.Duration
	// announcementCount is the number of turns of replica.announceRecoveryInTurn.
	announcementCount int
}

func newLeadership(driver *raftDriver) *leadership {
	env, node, log, peers, applier := driver.env, driver.raft, driver.log, driver.peers, driver.applier
	l := &leadership{env: env, driver: driver, raft: node, log: log, peers: peers, applier: applier, snapshots: driver.snapshots}
	l.proposals = proposalQueue{env: env, raft: node, log: log, peers: peers}
	if pending := log.findPendingMembership(log.memory.getLastIndex()); pending != nil {
		l.proposals.barrierIndex = pending.Position.Index
	}
	peers.timeoutExtension = env.getTimeoutExtension()
	l.streams = streamSet{leader: l}
	l.transfer = leaderTransfer{
		env: env, raft: node, log: log, peers: peers, followers: &l.followers, streams: &l.streams, proposals: &l.proposals,
	}
	l.followers = followerSet{env: env, raft: node, log: log, previousCommitIndex: log.getCommitIndex()}
	l.followers.inheritSilences(peers.silences)
	l.reconfiguration = reconfiguration{
		env: env, peers: peers, log: log, followers: &l.followers, proposals: &l.proposals, getDamage: applier.getDamage,
		machine: applier.machine, barrierIndex: log.memory.getLastIndex() + 1,
	}
	l.handovers = handoverPlanner{
		env: env, log: log, applier: applier, followers: &l.followers, transfer: &l.transfer, reconfiguration: &l.reconfiguration,
		rebuilder: &l.rebuilder, electionTick: env.tickCount,
	}
	l.rebuilder = rebuilder{
		env: env, log: log, followers: &l.followers, reconfiguration: &l.reconfiguration, displacements: &peers.displacements, holds: &l.holds,
		lastZoneCheckTick: env.tickCount,
	}
	l.holds = holdPlanner{leader: l}
	return l
}

// canContinue reports whether a quorum responds and the disk works. A sole voter has no successor, so it always continues.
func (l *leadership) canContinue() bool {
	voters := l.log.membership.Voters
	isConnected := l.followers.hasQuorum(voters, func(f *follower) bool { return !l.hasTimedOut(f) })
	return isConnected && !l.env.isSuspended() && (!l.env.syncs.isStalled() || len(voters) == 1)
}

// isEveryCopyLost reports whether no member has rows from which to repair the others. A leader
// without rows sends no snapshot, so the rows of a follower that needs one can never become current.
func (l *leadership) isEveryCopyLost() bool {
	mayHaveRows := func(f *follower) bool {
		return !f.isResponsive() || f.damage != storage.DamageTotal && !f.isBehindLog || f.copy != copyProgress{}
	}
	return !l.applier.hasRows && l.applier.replay == nil && l.followers.selectNodes(l.log.membership.listMembers(), mayHaveRows) == nil
}

func (l *leadership) runTick() {
	l.peers.absentVoters, l.peers.silences = l.followers.listAbsentVoters(), l.followers.appendSilences(l.peers.silences[:0])
	l.peers.timeoutExtension = max(l.leaseExtension, l.env.getTimeoutExtension())
	l.peers.displacements.runTick(l.log.membership.Desired)
	l.streams.runTick()
	l.raft.SendHeartbeats()
	l.transfer.runTick()
	if !l.transfer.isActive() {
		l.reconfiguration.proposeNextStep()
	}
	l.snapshots.repairFollowers(&l.followers)
	l.notifyFormerInitialNodes()
}

// submitProposals sends the term's first, which opens the lock table, without waiting a round trip for the followers' first answers.
func (l *leadership) submitProposals() {
	if l.proposals.submit(); !l.hasSubmitted {
		l.hasSubmitted = true
		l.raft.ExtendProbes()
	}
}

// finishFlush runs when Raft has no more work.
func (l *leadership) finishFlush() {
	l.transfer.advance()
	l.followers.hasNewResponse = false
}

// resetFollower forgets which entries node holds.
func (l *leadership) resetFollower(node model.NodeID) {
	l.streams.remove(node)
	member := l.followers.get(node)
	*member = follower{node: node, unresponsiveTicks: member.unresponsiveTicks, heldIndex: member.heldIndex, copyHeldIndex: member.copyHeldIndex}
	member.rejoinTimeoutTick = l.env.tickCount + 2*l.env.electionTicks
	l.raft.ResetProgress(node, l.log.membership.getChangeType(node))
}

func (l *leadership) announceMembership(removedNodes []model.NodeID) {
	l.raft.SendHeartbeats() // followers apply the change without waiting for the next append
	for _, node := range removedNodes {
		l.snapshots.Cancel(node)
		l.streams.remove(node)
		*l.followers.get(node) = follower{node: node}
		l.peers.sendQuery(l.peers.get(node)) // makes the node destroy its replica
	}
}

// notifyFormerInitialNodes sends the membership, in a query, to the initial nodes that have left the group.
// With empty disks and the initial node list they would consider themselves its members. The queries also keep
// the links open, so such a node's restart is a link reset, after which the membership is sent at once.
func (l *leadership) notifyFormerInitialNodes() {
	const intervalTicks = 10
	shard, members := l.log.state.shard, &l.log.membership
	if (l.env.tickCount+int(shard))%intervalTicks != 0 || members.isInitial() {
		return
	}
	for _, node := range l.env.cluster.GetInitialReplicas(shard) {
		if _, isListed := l.env.cluster.FindNode(node); isListed && !members.hasMember(node) {
			l.peers.sendQuery(l.peers.get(node))
		}
	}
}
