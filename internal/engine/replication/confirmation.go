package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/model"
)

// confirmationQueue holds the callers of Group.ConfirmLeadership in one term, oldest first.
// It compares clock readings only for their order, so it holds after a hidden pause and under any drift.
type confirmationQueue struct {
	waiters []confirmationWaiter
	// roundTime is the send time of the last heartbeats that were sent for waiters. The periodic ones replace lost ones.
	roundTime time.Duration
	// fastestNode was the first to answer the heartbeats of latestSendTime, the latest that any follower has answered.
	fastestNode    model.NodeID
	latestSendTime time.Duration
}

type confirmationWaiter struct {
	requestTime time.Duration
	done        func()
}

func (g group) ConfirmLeadership(done func()) (isConfirmed bool) {
	d := g.driver
	if d.leadership == nil {
		return false
	}
	if len(d.log.membership.Voters) == 1 && len(d.log.pendingMemberships) == 0 {
		return true
	}
	d.confirmations.waiters = append(d.confirmations.waiters, confirmationWaiter{d.env.context.Now(), done})
	d.raft.RequestFlush()
	return false
}

// advance completes the confirmed waiters, and keeps one round of heartbeats in flight for the others.
// It reports whether it has done either.
func (q *confirmationQueue) advance(leader *leadership) (hasProgress bool) {
	if len(q.waiters) == 0 {
		return false
	}
	isAnswered := func(sendTime time.Duration) bool {
		return leader.followers.hasQuorum(leader.log.membership.Voters, func(f *follower) bool { return f.acknowledgedSendTime >= sendTime })
	}
	confirmedCount := 0
	for ; confirmedCount < len(q.waiters) && isAnswered(q.waiters[confirmedCount].requestTime); confirmedCount++ {
		q.waiters[confirmedCount].done()
	}
	q.waiters = slices.Delete(q.waiters, 0, confirmedCount)
	if len(q.waiters) > 0 && q.roundTime < q.waiters[0].requestTime && isAnswered(q.roundTime) {
		q.roundTime = leader.env.context.Now()
		q.sendHeartbeats(leader)
		return true
	}
	return confirmedCount > 0
}

func (q *confirmationQueue) recordResponse(node model.NodeID, sendTime time.Duration) {
	if sendTime > q.latestSendTime {
		q.fastestNode, q.latestSendTime = node, sendTime
	}
}

// sendHeartbeats saves half of the packets if fastestNode completes a quorum.
func (q *confirmationQueue) sendHeartbeats(leader *leadership) {
	mayContactFastest := q.fastestNode != 0 && !leader.followers.isContactSuspended(q.fastestNode)
	if mayContactFastest && leader.followers.hasQuorum(leader.log.membership.Voters, func(f *follower) bool { return f.node == q.fastestNode }) {
		heartbeat := raftpb.Message{Type: raftpb.MsgHeartbeat, To: uint64(q.fastestNode), Term: leader.log.getTerm()}
		leader.peers.sendHeartbeat(&heartbeat, leader.log)
	} else {
		leader.raft.SendHeartbeats()
	}
}
