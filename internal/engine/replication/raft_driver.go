package replication

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/engine/replication/raftnode"
	"github.com/edgechase/edgechase/internal/engine/replication/rejoin"
	"github.com/edgechase/edgechase/internal/storage"
)

// raftDriver passes peers' messages to Raft, and distributes the work that Raft returns.
type raftDriver struct {
	env             *environment
	raft            *raftnode.Node
	log             *replicaLog
	peers           *peerSet
	applier         *applier
	election        *election
	recovery        *recovery
	snapshots       *snapshotSender
	getCopyProgress func() copyProgress
	learnMembership func(committed *membership) // may stop the driver

	// leadership is nil unless the last handled Ready made this replica the leader.
	// It is replaced in each term, so that no lease or proposal outlives its term.
	leadership    *leadership
	earlierLeases leaseBound
	confirmations confirmationQueue
	// lastReceivedIndex ends the last append, whose entries reach log only at the next flush.
	lastReceivedIndex uint64
}

// start starts or restarts Raft, as a follower.
func (d *raftDriver) start() {
	assertInvariant(d.leadership == nil, "a leader does not restart Raft")
	if state := d.log.state; d.log.isMembershipCommitUnknown() {
		state.hardState.Commit = state.newestMembership.Position.Index
	}
	d.earlierLeases.assumeRenewal()
	d.raft.Start(d.log.applied.Index)
	d.election.recordRole(raft.StateFollower, 0)
}

func (d *raftDriver) stop() {
	d.stopLeading()
	d.raft.Stop()
	d.election.recordRole(raft.StateFollower, 0)
}

func (d *raftDriver) startLeading() {
	assertInvariant(d.leadership == nil, "a term ends before the next one is won")
	assertInvariant(d.recovery.phase == rejoin.PhaseComplete, "a recovering replica does not lead")
	d.env.stats.ElectionsWon++
	d.env.context.ClusterHistory = d.log.state.history.Cluster
	d.leadership = newLeadership(d)
	d.election.recordLeaderContact(d.log.getTerm())
	d.raft.SendHeartbeats()
	if d.applier.hasRows {
		d.applier.machine.StartLeading(d.log.getTerm())
	}
}

func (d *raftDriver) stopLeading() {
	if d.leadership == nil {
		return
	}
	d.snapshots.CancelOffers() // Rows of a later term could be ahead of the receiver's term.
	d.leadership.streams.get(d.env.self).writeOwnBacklog()
	d.leadership.streams.removeAll()
	d.leadership, d.confirmations = nil, confirmationQueue{}
	d.earlierLeases.assumeRenewal()
	if d.applier.hasRows {
		d.applier.machine.StopLeading()
	}
}

// stepDown ends the leadership without raising the term, and lets the voters that
// still receive this node's messages campaign at once.
func (d *raftDriver) stepDown() {
	d.election.reportStepDown()
	d.peers.sendToAll(d.log.membership.Voters, &raftpb.Message{Type: raftpb.MsgForgetLeader})
	d.raft.StepDown()
	d.flush()
	if d.leadership != nil { // a sole voter is always its own quorum
		d.stop()
		d.start()
	}
}

// handleMessage handles a message from the current incarnation of a peer.
func (d *raftDriver) handleMessage(received *raftMessage) {
	if !d.raft.IsRunning() || d.env.syncs.isStalled() {
		return
	}
	message, heartbeat := &received.Message, &received.Heartbeat
	isAdmitted := true
	switch message.Type {
	case raftpb.MsgAppResp:
		isAdmitted = !d.log.isExcludedFromQuorum(message)
		d.returnCredit(message, received.Receipt)
		if stream := d.findSearchingStream(message); stream != nil && isAdmitted {
			isAdmitted = stream.handleSearchResponse(message)
		}
	case raftpb.MsgApp:
		d.earlierLeases.assumeRenewal()
		d.election.recordLeaderContact(message.Term)
		if d.lastReceivedIndex = getLastIndex(message); received.isUrgent {
			d.peers.urgentIndex = d.lastReceivedIndex
		}
	case raftpb.MsgHeartbeat:
		d.earlierLeases.assumeRenewal()
		d.election.recordLeaderContact(message.Term)
		heartbeat.convertTicks(d.env.cluster.Timers.Heartbeat)
		if message.Term >= d.log.getTerm() {
			d.election.leaderPeriod, d.election.extensionTicks = heartbeat.Period, d.env.countExtensionTicks(heartbeat.TimeoutExtension)
			d.log.replicatedIndex, d.log.holds = heartbeat.ReplicatedIndex, heartbeat.Holds
			d.peers.displacements = append(d.peers.displacements[:0], heartbeat.Displacements...)
		}
		d.peers.absentVoters, d.peers.silences = heartbeat.AbsentVoters, append(d.peers.silences[:0], heartbeat.Silences...)
		d.env.reportedLags.add(model.NodeID(message.From), heartbeat.Lag)
	case raftpb.MsgHeartbeatResp:
		sendTime := takeSendTime(message)
		if len(d.confirmations.waiters) > 0 { // the library may not see the response
			d.raft.RequestFlush()
		}
		if d.leadership != nil && message.Term == d.log.getTerm() {
			d.confirmations.recordResponse(model.NodeID(message.From), sendTime)
			isAdmitted = d.leadership.followers.handleHeartbeatResponse(model.NodeID(message.From), sendTime, heartbeat) &&
				!d.leadership.repeatProbe(model.NodeID(message.From))
		}
		if stream := d.findSearchingStream(message); stream != nil && isAdmitted {
			stream.repeatSearchProbe()
		}
	default:
		// A vote that arrives after the election was not in its quorum, and its renewal may be that of this leader's own lease.
		if message.Type == raftpb.MsgVoteResp && d.leadership == nil {
			d.earlierLeases.recordRenewal(received.RenewalAge)
		}
		d.flush()
		isAdmitted = d.raft.IsRunning() && !d.log.isExcludedFromQuorum(message) && d.election.admitMessage(message)
	}
	if isAdmitted {
		d.raft.Step(message)
	}
	if message.Type == raftpb.MsgTimeoutNow {
		d.flush() // before an append of the old leader can replace the cause of the election
	}
	if received.isUrgent {
		d.env.context.NeedsEarlyFlush = true
	}
}

// findSearchingStream returns the stream to the sender of response if that has a logSearch in the term of response, or nil.
func (d *raftDriver) findSearchingStream(response *raftpb.Message) *appendStream {
	if d.leadership == nil || response.Term != d.log.getTerm() {
		return nil
	}
	return d.leadership.streams.findSearching(model.NodeID(response.From))
}

// flush does all work that Raft has for the replica. The replica may be closed afterwards.
func (d *raftDriver) flush() {
	for d.raft.IsRunning() {
		if d.leadership != nil {
			d.leadership.submitProposals()
		}
		switch {
		case d.raft.HasReady():
			ready := d.raft.TakeReady()
			d.handleReady(&ready)
			d.raft.ReleaseReady()
			// This does not wait for a backlog to be applied: a replica must durably know
			// of a membership before it acknowledges the entries proposed under it.
			if committed := d.log.findPendingMembership(d.log.getCommitIndex()); committed != nil {
				d.learnMembership(committed)
			}
		case d.applier.canApply():
			d.applier.applyCommitted()
		case d.confirmations.advance(d.leadership):
		default:
			if d.leadership != nil {
				d.leadership.finishFlush()
			}
			return
		}
	}
}

func (d *raftDriver) handleReady(ready *raft.Ready) {
	hardState, hasNewVote := &d.log.state.hardState, false
	if ready.Term != 0 {
		hasNewVote = ready.Term != hardState.Term || ready.Vote != hardState.Vote
		*hardState = ready.HardState
	}
	if ready.SoftState != nil {
		d.election.recordRole(ready.RaftState, model.NodeID(ready.Lead))
		if ready.RaftState == raft.StateLeader {
			d.startLeading()
		} else {
			d.stopLeading()
		}
	}
	if hasNewVote && hardState.Vote != raft.None {
		d.election.recordVote()
	}
	for index := range ready.Messages {
		switch message := &ready.Messages[index]; {
		case message.Type == raftpb.MsgStorageAppend:
			d.handleStorageAppend(message, hasNewVote)
		case message.Type == raftpb.MsgStorageApply: // the applier reads the log directly
		case message.To != raftnode.PlaceholderID:
			d.sendMessage(message)
		}
	}
}

func (d *raftDriver) handleStorageAppend(message *raftpb.Message, hasNewVote bool) {
	entries, responses := message.Entries, message.Responses
	if d.leadership == nil || len(entries) == 0 {
		d.log.appendEntries(entries, hasNewVote)
	} else if d.leadership.streams.get(d.env.self).appendOwnEntries(entries, hasNewVote) {
		responses = slices.DeleteFunc(responses, func(response raftpb.Message) bool {
			return response.Type == raftpb.MsgAppResp && response.To == uint64(d.env.self)
		})
	}
	d.applier.appendedBytes += sumEntryBytes(entries[:storage.CountEntriesBelow(entries, d.log.getCommitIndex()+1)])
	d.recovery.checkCatchUp()
	d.scheduleResponses(responses)
}

// scheduleResponses delays only the responses that promise durability. In particular the library
// is told at once that entries are stable, so it applies those that a quorum of other replicas holds.
func (d *raftDriver) scheduleResponses(responses []raftpb.Message) {
	for index := range responses {
		switch response := &responses[index]; {
		case response.Type == raftpb.MsgStorageAppendResp:
			d.raft.Step(response)
		case response.Reject || response.Type == raftpb.MsgPreVoteResp || seededbug.IsActive(seededbug.AckBeforeSync):
			d.routeResponse(response)
		default:
			d.env.syncs.sendAfterSync(d, response)
		}
	}
}

func (d *raftDriver) routeResponse(response *raftpb.Message) {
	response.From = uint64(d.env.self)
	if response.To != response.From {
		d.env.outbound.RenewalAge, d.env.outbound.Receipt = d.earlierLeases.getRenewalAge(), d.env.syncs.receipt
		d.peers.sendRaftMessage(response)
		return
	}
	d.returnCredit(response, d.env.syncs.receipt)
	if !d.log.isExcludedFromQuorum(response) {
		d.raft.Step(response)
		if d.peers.isUrgent(response) {
			d.env.context.NeedsEarlyFlush = true
		}
	}
}

func (d *raftDriver) returnCredit(response *raftpb.Message, receipt syncReceipt) {
	if d.leadership != nil && response.Type == raftpb.MsgAppResp && !response.Reject && response.Term == d.log.getTerm() {
		d.leadership.streams.get(model.NodeID(response.From)).handleAcknowledgment(response.Index, receipt)
	}
}

// sendMessage filters and completes a message of the library. A leader's messages
// are dropped if the same Ready has ended its term, except for appends with entries.
func (d *raftDriver) sendMessage(message *raftpb.Message) {
	switch leader := d.leadership; message.Type {
	case raftpb.MsgApp:
		// An empty append only announces a commit index, which the next append or heartbeat
		// also carries. After a heartbeat response it instead detects lost appends.
		switch hasEntries := len(message.Entries) > 0; {
		case hasEntries && (leader == nil || message.Term != d.log.getTerm()):
			d.peers.sendRaftMessage(message)
		case hasEntries:
			leader.streams.get(model.NodeID(message.To)).sendAppend(message)
		case leader != nil && leader.followers.hasNewResponse:
			leader.streams.get(model.NodeID(message.To)).sendEmptyAppend(message)
		}
	case raftpb.MsgSnap:
		if leader != nil && d.log.membership.hasMember(model.NodeID(message.To)) {
			leader.streams.get(model.NodeID(message.To)).startSearch()
		}
	case raftpb.MsgHeartbeat:
		if leader != nil && !leader.followers.isContactSuspended(model.NodeID(message.To)) {
			d.peers.sendHeartbeat(message, d.log)
		}
	case raftpb.MsgHeartbeatResp:
		d.peers.sendHeartbeatResponse(message, d.election.acceptsLeadership(), d.applier.getDamage(), d.getCopyProgress())
	default:
		d.peers.sendRaftMessage(message)
	}
}

// applyMembership makes Raft use the membership of the entry that is being applied.
func (d *raftDriver) applyMembership(next *membership) {
	previous := d.log.membership
	d.log.membership = *next
	if previous.maySkipVoter() {
		d.log.settledMembership = next.Position
	}
	d.env.stats.MembershipChanges++
	for _, node := range next.listMembers() {
		if changeType := next.getChangeType(node); changeType != previous.getChangeType(node) {
			d.raft.ChangeMember(node, changeType)
		}
	}
	removedNodes := slices.DeleteFunc(previous.listMembers(), next.hasMember)
	for _, node := range removedNodes {
		d.raft.ChangeMember(node, raftpb.ConfChangeRemoveNode)
	}
	d.learnMembership(next)
	if d.leadership != nil {
		d.leadership.announceMembership(removedNodes)
	}
}
