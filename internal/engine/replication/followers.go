package replication

import (
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/edgechase/edgechase/internal/base/model"
)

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

// recordHeartbeatResponse consumes the fields that this package adds to message.
func (r *replica) recordHeartbeatResponse(sender *peer, message *raftpb.Message) {
	sendTime := time.Duration(binary.LittleEndian.Uint64(message.Context))
	message.Context = nil
	if !r.isLeading || message.Term != r.hardState.Term || sendTime < sender.acknowledgedSendTime {
		return
	}
	sender.acknowledgedSendTime = sendTime
	sender.unresponsiveTicks = 0
	sender.acceptsLeadership = !message.Reject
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
		remote.eligibleTicks++
		if !remote.isResponsive() || !remote.acceptsLeadership {
			remote.eligibleTicks = 0
		}
		remote.healthyTicks++
		if remote.eligibleTicks == 0 || r.hasDegradedDisk(remote) {
			remote.healthyTicks = 0
		}
		if remote.snapshot != nil && remote.snapshot.isStarted {
			r.retentionExpiryTick = r.host.tickCount + snapshotRetentionTicks
		}
	})
	r.previousCommit = r.hardState.Commit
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
