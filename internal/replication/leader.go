package replication

import (
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/edgechase/edgechase/internal/config"
	"github.com/edgechase/edgechase/internal/model"
)

// leaderState is zero unless the replica leads.
type leaderState struct {
	isLeading   bool
	mayProbe    bool // a heartbeat response has arrived since the last flush
	proposals   []raftpb.Entry
	leaseExpiry time.Duration
	// previousCommit is the commit index at the last tick. A follower that holds it is caught up.
	previousCommit uint64
	// membershipBarrier is the index that must be applied before the next membership proposal.
	membershipBarrier uint64
	// proposalBarrier is the index of the last membership entry. Proposals wait until it is applied, so
	// that whoever holds an entry knows which voters committed it, and can name them in a report.
	proposalBarrier   uint64
	requestedReplicas []model.NodeID // from ChangeReplicas, until proposed
	transferState
}

// followerState is what a leader knows about a peer in the current term.
type followerState struct {
	acknowledgedSendTime time.Duration // of the latest heartbeat that the peer has answered
	unresponsiveTicks    int
	acceptsLeadership    bool
	eligibleTicks        int // consecutive ticks for which the peer was responsive and accepted leadership
	healthyTicks         int // consecutive ticks for which the peer was eligible and its disk was not degraded
	diskLatency          diskLatency
	peakRoundTrip        time.Duration // decays with each response
	nextProbeTick        int
	isCaughtUp           bool
	snapshot             *outgoingSnapshot
}

// maxResponseTicks is the silence after which a follower is unfit for a handover or a promotion.
const maxResponseTicks = 3

func (f *followerState) isResponsive() bool {
	return f.acknowledgedSendTime != 0 && f.unresponsiveTicks <= maxResponseTicks
}

// Propose implements Group.
func (r *replica) Propose(data []byte) {
	if r.isLeading {
		r.proposals = append(r.proposals, raftpb.Entry{Data: data})
		r.markTouched()
	}
}

// submitProposals passes the buffered proposals to the library as one message.
func (r *replica) submitProposals() {
	proposalCount := len(r.proposals)
	if r.transferTarget != 0 {
		proposalCount = r.precedingProposalCount
	}
	if proposalCount == 0 || r.applied.Index < r.proposalBarrier {
		return
	}
	r.host.stats.EntriesProposed += uint64(proposalCount)
	r.stepRaft(&raftpb.Message{Type: raftpb.MsgProp, From: uint64(r.self), Entries: r.proposals[:proposalCount]})
	r.proposals, r.precedingProposalCount = slices.Delete(r.proposals, 0, proposalCount), 0
}

// GetLeaseExpiry implements Group.
func (r *replica) GetLeaseExpiry() time.Duration {
	if r.isLeading && len(r.membership.Voters) == 1 {
		r.extendLease(r.host.context.Now())
	}
	return r.leaseExpiry
}

// extendLease requires that a quorum was in this term at or after sendTime, so no later leader was elected before it.
func (r *replica) extendLease(sendTime time.Duration) {
	duration := time.Duration(float64(r.host.timers.Lease) * (1 - config.MaxClockDrift))
	r.leaseExpiry = max(r.leaseExpiry, sendTime+duration)
}

func (r *replica) startLeading() {
	r.host.stats.ElectionsWon++
	r.leaderState = leaderState{isLeading: true, membershipBarrier: r.log.getLastIndex() + 1, previousCommit: r.hardState.Commit}
	for _, remote := range r.peers {
		remote.followerState = followerState{}
	}
	if pendingCount := len(r.pendingMemberships); pendingCount > 0 {
		r.proposalBarrier = r.pendingMemberships[pendingCount-1].Position.Index
	}
	r.recordLeaderContact(r.hardState.Term)
	r.sendHeartbeats()
	r.machine.StartLeading(r.hardState.Term)
}

func (r *replica) stopLeading() {
	if !r.isLeading {
		return
	}
	r.leaderState = leaderState{}
	for _, remote := range r.peers {
		remote.snapshot.finish()
	}
	r.machine.StopLeading()
}

func (r *replica) sendHeartbeats() {
	r.stepRaft(&raftpb.Message{Type: raftpb.MsgBeat, From: raft.LocalAppendThread})
}

// recordHeartbeatResponse consumes the fields that this package adds to message.
func (r *replica) recordHeartbeatResponse(sender *peer, message *raftpb.Message) {
	sendTime := time.Duration(binary.LittleEndian.Uint64(message.Context))
	message.Context = nil
	if !r.isLeading || message.Term != r.hardState.Term || sendTime < sender.acknowledgedSendTime {
		return
	}
	sender.acknowledgedSendTime, sender.unresponsiveTicks, sender.acceptsLeadership = sendTime, 0, !message.Reject
	sender.diskLatency = readDiskLatency(message)
	sender.peakRoundTrip = max(r.host.context.Now()-sendTime, sender.peakRoundTrip-sender.peakRoundTrip/roundTripDecayDivisor)
	r.mayProbe = true
	if r.hasFollowerQuorum(r.membership.Voters, func(remote *peer) bool { return remote.acknowledgedSendTime >= sendTime }) {
		r.extendLease(sendTime)
	}
}

// admitHeartbeatResponse passes the library one response of this term per follower and tick. The library
// repeats a full append for each, and a follower that returns from a pause or a partition sends dozens at once.
func (r *replica) admitHeartbeatResponse(sender *peer, message *raftpb.Message) bool {
	if !r.isLeading || message.Term != r.hardState.Term {
		return true
	}
	isAdmitted := r.host.tickCount >= sender.nextProbeTick
	sender.nextProbeTick = r.host.tickCount + 1
	return isAdmitted
}

// hasFollowerQuorum reports whether this replica and the peers that satisfy isCounted are a quorum of voters.
func (r *replica) hasFollowerQuorum(voters []model.NodeID, isCounted func(*peer) bool) bool {
	return hasQuorum(voters, func(node model.NodeID) bool { return node == r.self || isCounted(r.getPeer(node)) })
}

// updateFollowers advances each followerState by one tick.
func (r *replica) updateFollowers() {
	r.replicatedIndex = r.applied.Index
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		r.replicatedIndex = min(r.replicatedIndex, progress.Match)
		if id == uint64(r.self) {
			return
		}
		remote := r.getPeer(model.NodeID(id))
		remote.unresponsiveTicks++
		remote.isCaughtUp = remote.isResponsive() && progress.Match >= r.previousCommit
		if remote.eligibleTicks++; !remote.isResponsive() || !remote.acceptsLeadership {
			remote.eligibleTicks = 0
		}
		if remote.healthyTicks++; remote.eligibleTicks == 0 || r.hasDegradedDisk(remote) {
			remote.healthyTicks = 0
		}
		if remote.snapshot != nil && remote.snapshot.isStarted {
			r.retentionExpiryTick = r.host.tickCount + snapshotRetentionTicks
		}
	})
	r.previousCommit = r.hardState.Commit
}

func (r *replica) runLeaderTick() {
	voters := r.membership.Voters
	isConnected := r.hasFollowerQuorum(voters, func(remote *peer) bool { return remote.unresponsiveTicks <= r.host.electionTicks+1 })
	if !isConnected || r.host.syncs.isStalled() && len(voters) > 1 {
		r.stepDown()
		return
	}
	r.sendHeartbeats()
	r.expireTransfer()
	r.proposeNextMembership()
}

// stepDown ends the leadership without raising the term, and lets the voters that
// still receive this node's messages campaign at once.
func (r *replica) stepDown() {
	r.host.stats.StepDowns++
	r.sendToVoters(&raftpb.Message{Type: raftpb.MsgForgetLeader})
	for range 2 { // the first check marks all followers inactive, so the second fails
		r.stepRaft(&raftpb.Message{Type: raftpb.MsgCheckQuorum, From: raft.LocalAppendThread})
	}
	r.flush()
}

// placeholderVoter is the Raft ID of a voter that acknowledges nothing.
const placeholderVoter = model.MaxNodeID + 1

// resetFollower forgets which entries remote holds. The library lowers a match index only
// for a new member, so remote is removed and added again, in this replica's memory only.
// The placeholder keeps the quorum from shrinking in between.
func (r *replica) resetFollower(remote *peer) {
	remote.snapshot.finish()
	remote.followerState = followerState{unresponsiveTicks: remote.unresponsiveTicks}
	r.changeRaftMember(placeholderVoter, raftpb.ConfChangeAddNode)
	r.changeRaftMember(remote.node, raftpb.ConfChangeRemoveNode)
	r.changeRaftMember(remote.node, r.membership.getChangeType(remote.node))
	r.changeRaftMember(placeholderVoter, raftpb.ConfChangeRemoveNode)
}
