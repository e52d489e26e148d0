package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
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

func (r *replica) runLeaderTick() {
	voters := r.membership.Voters
	isConnected := r.hasFollowerQuorum(voters,
		func(remote *peer) bool { return remote.unresponsiveTicks <= r.host.electionTicks+1 })
	if !isConnected || r.host.syncs.isStalled() && len(voters) > 1 {
		r.stepDown()
		return
	}
	r.sendHeartbeats()
	r.expireTransfer()
	r.proposeNextMembership()
	r.notifyFormerInitialNodes()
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
