package replication

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/health"
	"github.com/edgechase/edgechase/internal/engine/replication/raftnode"
	"github.com/edgechase/edgechase/internal/engine/replication/rejoin"
	"github.com/edgechase/edgechase/internal/storage"
)

const (
	// maxResponseTicks is the silence after which a follower is unfit for a handover or a promotion.
	maxResponseTicks = 3
	// maxLagDuration is the time without being caught up after which a voter is not usable.
	maxLagDuration = time.Second
	// The target of a failed transfer is ineligible for a time that doubles with each failure. An attempt closes the shard for a second.
	minTransferBackoffTicks, maxTransferBackoffTicks = 20, 640
)

// follower is what a leader knows about another member in the current term.
type follower struct {
	node                 model.NodeID
	acknowledgedSendTime time.Duration // of the latest heartbeat that it has answered
	unresponsiveTicks    int
	timeoutExtension     time.Duration // of that answer
	inheritedSilentTicks int           // see silence
	isLinkBlocked        bool          // since that answer; see Host.HandleStalledLink
	suspension           contactSuspension
	acceptsLeadership    bool
	isOccupied           bool // environment.isOccupied, or isStarvedTarget
	damage               storage.Damage
	eligibleTicks        int // consecutive ticks for which it was responsive and accepted leadership
	healthyTicks         int // consecutive ticks for which it was eligible and its node was healthy
	health               health.Level
	nextResponseTick     int // the first tick in which the library sees another heartbeat response
	nextRepairTick       int
	isCaughtUp           bool
	wasCaughtUp          bool   // at any tick of this term
	laggingTicks         int    // consecutive ticks for which it was not caught up
	isBehindLog          bool   // it needs an entry that the leader no longer has
	matchIndex           uint64 // as of the last tick
	copy                 copyProgress
	tokenIssuer          model.NodeID // see peerSet.findTokenIssuer
	// rejoinTimeoutTick delays the demotion of a member that has just started, and so answers no heartbeat yet.
	rejoinTimeoutTick int
	lagTrend          lagTrend
	// The indexes of its memberHolds. copyHeldIndex is 0 if it has only one.
	heldIndex, copyHeldIndex uint64
	// ineligibleTicks is what remains of transferBackoffTicks.
	transferBackoffTicks, ineligibleTicks int
}

func (f *follower) recordFailedTransfer() {
	f.transferBackoffTicks = min(max(2*f.transferBackoffTicks, minTransferBackoffTicks), maxTransferBackoffTicks)
	f.ineligibleTicks, f.eligibleTicks, f.healthyTicks = f.transferBackoffTicks, 0, 0
}

func (f *follower) isResponsive() bool {
	return f.acknowledgedSendTime != 0 && f.unresponsiveTicks <= maxResponseTicks
}

func (f *follower) isSlow() bool { return f.health != health.Healthy }

func (f *follower) hasIntactCopy() bool { return f.isResponsive() && f.damage == storage.DamageNone }

// followerSet derives the followers' health and the leader's lease from heartbeat responses.
type followerSet struct {
	env  *environment
	raft *raftnode.Node
	log  *replicaLog

	// leaseExpiry counts from the send time of a heartbeat, never from a response's arrival: a quorum was
	// in this term at or after that time, so no later leader was elected before it.
	leaseExpiry time.Duration
	// leaseExtension is how much longer than leaseExpiry a successor may have to wait.
	leaseExtension time.Duration
	// renewalTime ends the wait of mayRenewLease.
	renewalTime    time.Duration
	hasNewResponse bool // a heartbeat response has arrived since the last flush
	// previousCommitIndex is the commit index at the last tick. A follower that holds it is caught up.
	previousCommitIndex uint64
	leastMatchIndex     uint64 // of all members, at the last tick
	known               []*follower
}

// get returns the follower on node, which it adds if necessary.
func (s *followerSet) get(node model.NodeID) *follower {
	index := slices.IndexFunc(s.known, func(f *follower) bool { return f.node == node })
	if index < 0 {
		index, s.known = len(s.known), append(s.known, &follower{node: node})
		s.known[index].inheritHolds(s.log)
	}
	return s.known[index]
}

// hasQuorum reports whether the leader and the followers that satisfy isCounted are a quorum of voters.
func (s *followerSet) hasQuorum(voters []model.NodeID, isCounted func(*follower) bool) bool {
	return rejoin.HasQuorum(voters, func(node model.NodeID) bool { return node == s.env.self || isCounted(s.get(node)) })
}

// selectNodes returns those of nodes, other than the leader, that satisfy isSelected.
func (s *followerSet) selectNodes(nodes []model.NodeID, isSelected func(*follower) bool) (selected []model.NodeID) {
	for _, node := range nodes {
		if node != s.env.self && isSelected(s.get(node)) {
			selected = append(selected, node)
		}
	}
	return selected
}

// listAbsentVoters returns the voters that are silent, lag or are damaged.
func (s *followerSet) listAbsentVoters() []model.NodeID {
	maxLaggingTicks := max(int(maxLagDuration/s.env.cluster.Timers.Heartbeat), maxResponseTicks)
	return s.selectNodes(s.log.membership.Voters, func(f *follower) bool {
		isLagging := f.laggingTicks > maxLaggingTicks || !f.wasCaughtUp && f.laggingTicks > maxResponseTicks
		return f.unresponsiveTicks > maxResponseTicks || isLagging || f.damage != storage.DamageNone
	})
}

// handleHeartbeatResponse handles a response of this term, and reports whether the library is to see it too.
// That is once per follower and tick: the library repeats a full append for each response, and a follower
// that returns from a pause or a partition sends dozens at once.
func (s *followerSet) handleHeartbeatResponse(node model.NodeID, sendTime time.Duration, fields *heartbeatFields) bool {
	sender := s.get(node)
	if sendTime >= sender.acknowledgedSendTime {
		sender.acknowledgedSendTime = sendTime
		sender.unresponsiveTicks, sender.timeoutExtension, sender.isLinkBlocked = 0, fields.TimeoutExtension, false
		sender.acceptsLeadership = fields.AcceptsLeadership
		sender.isOccupied = fields.IsOccupied
		sender.damage, sender.copy = fields.Damage, fields.Copy
		sender.health, sender.tokenIssuer = fields.Health, fields.TokenIssuer
		s.hasNewResponse = true
		if s.hasQuorum(s.log.membership.Voters, func(f *follower) bool { return f.acknowledgedSendTime >= sendTime }) && s.mayRenewLease(sendTime) {
			s.extendLease(sendTime)
		}
	}
	isAdmitted := s.env.tickCount >= sender.nextResponseTick
	sender.nextResponseTick = s.env.tickCount + 1
	return isAdmitted
}

// mayRenewLease makes a quorum that has been paused as a whole wait for an election timeout, unless all nodes have answered.
// An operator may have recovered the shard on any other node, member or not, which then ends this leadership.
func (s *followerSet) mayRenewLease(sendTime time.Duration) bool {
	timers := &s.env.cluster.Timers
	if s.leaseExpiry == 0 || sendTime < s.leaseExpiry+3*timers.Election {
		return true
	}
	if s.renewalTime < s.leaseExpiry {
		s.renewalTime = sendTime + timers.Election
	}
	answeredNodes := s.selectNodes(s.log.membership.listMembers(), func(f *follower) bool { return f.acknowledgedSendTime >= sendTime })
	return sendTime >= s.renewalTime || len(answeredNodes)+1 >= len(s.env.cluster.Nodes)
}

func (s *followerSet) getLeaseExpiry() time.Duration {
	s.renewLeaseOfOnlyVoter()
	return s.leaseExpiry
}

func (s *followerSet) renewLeaseOfOnlyVoter() {
	if now := s.env.context.Now(); len(s.log.membership.Voters) == 1 && s.mayRenewLease(now) {
		s.extendLease(now)
	}
}

func (s *followerSet) extendLease(sendTime time.Duration) {
	duration := time.Duration(float64(s.env.cluster.Timers.Lease) * (1 - config.MaxClockDrift))
	s.leaseExpiry = max(s.leaseExpiry, sendTime+duration)
}

func (s *followerSet) runTick() {
	s.renewLeaseOfOnlyVoter()
	s.leastMatchIndex = s.log.applied.Index
	s.raft.VisitMatchIndexes(func(node model.NodeID, matchIndex uint64) {
		s.leastMatchIndex = min(s.leastMatchIndex, matchIndex)
		if node == s.env.self {
			return
		}
		f := s.get(node)
		if !s.isContactSuspended(node) || f.isLinkBlocked { // Otherwise it has no heartbeat to answer.
			f.unresponsiveTicks++
		}
		f.matchIndex = matchIndex
		f.isBehindLog = f.isBehindLog && matchIndex < s.log.memory.base.Index
		f.ineligibleTicks = max(f.ineligibleTicks-1, 0)
		f.isCaughtUp = f.isResponsive() && matchIndex >= s.previousCommitIndex
		if f.laggingTicks++; f.isCaughtUp {
			f.wasCaughtUp, f.laggingTicks = true, 0
		}
		s.env.avoidances.recordFollower(f, s.env.tickCount)
		f.lagTrend.runTick(f, s.previousCommitIndex)
		f.eligibleTicks++
		f.healthyTicks++
		if !f.isResponsive() || !f.acceptsLeadership || f.ineligibleTicks > 0 {
			f.eligibleTicks = 0
		}
		if f.eligibleTicks == 0 || f.isSlow() {
			f.healthyTicks = 0
		}
	})
	s.previousCommitIndex = s.log.getCommitIndex()
}

// hasBetterLeader reports whether the shard gains from leaving this slow node. Lock requests, probes and pins then no longer
// wait for it, even if the next quorum does. A slow disk delays only that quorum, and would also delay each step of the move.
func (s *followerSet) hasBetterLeader() bool {
	voters := s.log.membership.Voters
	healthyCount := len(s.selectNodes(voters, func(f *follower) bool { return f.isResponsive() && !f.isSlow() }))
	return healthyCount > len(voters)/2 || healthyCount > 0 && !s.env.slowReason.IsDisk()
}
