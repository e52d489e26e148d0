package replication

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/engine/health"
	"github.com/edgechase/edgechase/internal/engine/replication/raftnode"
	"github.com/edgechase/edgechase/internal/storage"
)

const (
	// voteGraceTicks is the time that a candidate has to win after this replica's vote is durable.
	voteGraceTicks = 3
	// fallbackDelayTicks delays the campaign of a replica that drains, is damaged or is on a slow node,
	// so that it leads only if no other can.
	fallbackDelayTicks = 3
	maxBackoffExponent = 3
)

// election decides when a replica campaigns and votes. It replaces the library's
// election timer, whose randomness cannot be seeded.
type election struct {
	env       *environment
	raft      *raftnode.Node
	log       *replicaLog
	peers     *peerSet
	recovery  *recovery
	getDamage func() storage.Damage
	flush     func()

	// role and leader are those of the last handled Ready, so a decision that depends on them needs a flush first.
	role   raft.StateType
	leader model.NodeID

	// nextCause is what the next candidacy reports, and lastLeader the last leader that was not 0.
	nextCause  ElectionCause
	lastLeader model.NodeID

	silentTicks      int           // since the last message from a leader
	lastContactTime  time.Duration // of that message
	leaderPeriod     time.Duration // the Timers.Heartbeat of the last heartbeat's sender
	extensionTicks   int           // the timeout extension of that heartbeat
	isLeaderExpired  bool          // expireLeader has advanced silentTicks since that message
	nextCampaignTick int
	backoffExponent  int    // grows with each candidacy that follows another
	voteSync         uint64 // sequence number of the sync that makes the last vote durable
	campaignTimer    *timers.Timer
	// isYielding abandons a pre-vote that has crossed one from a lower node ID, which would split
	// the vote. It is never set in two consecutive pre-votes, because that node may be unable to win.
	isYielding, wasYielding bool
	// yieldExpiryTick extends a yield after a lost candidacy, because a round trip may take longer than one pre-vote lasts.
	yieldExpiryTick int
}

func (e *election) recordRole(role raft.StateType, leader model.NodeID) {
	e.role, e.leader, e.lastLeader = role, leader, cmp.Or(leader, e.lastLeader)
	if role == raft.StateCandidate {
		// The timeout allows for slow disks on the voters. Lost requests and split votes do
		// not wait for it: requests are resent on each tick, and a rejection shortens it.
		e.reportCandidacy()
		e.backoffExponent = min(e.backoffExponent+1, maxBackoffExponent)
		e.postponeCampaign(e.env.electionTicks << e.backoffExponent)
	}
}

func (e *election) recordLeaderContact(term uint64) {
	if term >= e.log.getTerm() {
		e.silentTicks, e.lastContactTime, e.isLeaderExpired = 0, e.env.context.Now(), false
		e.nextCampaignTick, e.nextCause = 0, CauseLeaderSilent
		e.backoffExponent = 0
	}
}

func (e *election) recordVote() {
	e.voteSync = e.env.syncs.requestSync()
	e.postponeCampaign(voteGraceTicks)
}

// getTimeoutTicks exceeds Timers.Election while a leader with other timers sends its heartbeats too seldom for that, or has a timeout extension.
func (e *election) getTimeoutTicks() int {
	return max(e.env.electionTicks+e.extensionTicks, e.env.countTicks(config.MinHeartbeatsPerElection*e.leaderPeriod))
}

// hasLiveLeader expires two ticks before the election timeout, because the ticks of two nodes are not aligned.
func (e *election) hasLiveLeader() bool {
	return e.leader != 0 && e.silentTicks < max(e.getTimeoutTicks()-1, 2)
}

// canCampaign does not require rows: if only damaged replicas hold the newest entries, one of them must pass those on.
func (e *election) canCampaign() bool {
	return e.raft.IsRunning() && e.recovery.canCampaign() && !e.env.syncs.isStalled() &&
		slices.Contains(e.log.state.newestMembership.Voters, e.env.self)
}

func (e *election) acceptsLeadership() bool {
	const maxUnappliedEntries = 1000
	return e.canCampaign() && !e.env.isDraining && e.getDamage() == storage.DamageNone &&
		e.log.getCommitIndex() <= e.log.applied.Index+maxUnappliedEntries
}

// getTimeoutRemainder reports whether a campaign is due before the next tick, and the time until then.
// Only that last interval is measured by the clock, so a pause of this node cannot expire the timeout.
func (e *election) getTimeoutRemainder() (remainder time.Duration, isDue bool) {
	timeoutTicks := e.getTimeoutTicks()
	if e.env.isDraining || e.env.health != health.Healthy || e.getDamage() != storage.DamageNone {
		timeoutTicks += fallbackDelayTicks
	}
	if e.silentTicks == timeoutTicks && !e.isLeaderExpired {
		timeout := time.Duration(timeoutTicks) * e.env.cluster.Timers.Heartbeat
		remainder = max(e.lastContactTime+timeout-e.env.context.Now(), 0)
	}
	return remainder, e.silentTicks >= timeoutTicks && e.env.tickCount >= e.nextCampaignTick && e.canCampaign()
}

// runTick runs on a replica that does not lead.
func (e *election) runTick() {
	if timeoutTicks := e.getTimeoutTicks(); e.silentTicks > timeoutTicks && e.silentTicks%timeoutTicks == 1 {
		e.recovery.witnesses.queryAll() // the silence may mean that this replica was removed
	}
	e.silentTicks++
	if !e.env.syncs.isComplete(e.voteSync) {
		e.postponeCampaign(voteGraceTicks)
	}
	if e.role == raft.StateCandidate {
		last := e.log.memory.getLastPosition()
		e.peers.sendToAll(e.log.membership.Voters, &raftpb.Message{Type: raftpb.MsgVote, LogTerm: last.Term, Index: last.Index})
	}
	e.scheduleCampaign()
}

// expireLeader skips the rest of the election timeout, but not fallbackDelayTicks.
func (e *election) expireLeader() {
	e.silentTicks, e.isLeaderExpired = max(e.silentTicks, e.getTimeoutTicks()+1), true
	e.scheduleCampaign()
}

// scheduleCampaign starts a pre-vote if one is due, after a delay for each replica of a lower rank other than the silent leader.
// A replica on an occupied node is the last.
func (e *election) scheduleCampaign() {
	remainder, isDue := e.getTimeoutRemainder()
	if !isDue || e.campaignTimer.IsPending() {
		return
	}
	rank := e.log.membership.getCampaignRank(e.env.self)
	if e.log.membership.getCampaignRank(e.leader) < rank {
		rank--
	}
	if e.env.isOccupied {
		rank += len(e.log.membership.Desired) - 1
	}
	context, step := e.env.context, e.env.cluster.Timers.Heartbeat/3
	jitter := 1 + time.Duration(context.Random.Int64N(int64(step/2)))
	e.campaignTimer = context.Schedule(remainder+step*time.Duration(rank)+jitter, func() {
		e.flush()
		if remainder, isDue := e.getTimeoutRemainder(); isDue && remainder == 0 {
			if e.env.tickCount >= e.yieldExpiryTick {
				e.isYielding, e.wasYielding = false, e.isYielding
			}
			e.raft.StartPreVote(e.log.applied.Index)
		}
	})
}

func (e *election) postponeCampaign(tickCount int) {
	e.nextCampaignTick = max(e.nextCampaignTick, e.env.tickCount+tickCount)
}

func (e *election) shortenCandidacy() {
	if e.role == raft.StateCandidate {
		e.nextCampaignTick = min(e.nextCampaignTick, e.env.tickCount+1+e.env.context.Random.IntN(1<<e.backoffExponent))
	}
}

func (e *election) recordCompetingPreVote(message *raftpb.Message) {
	if message.Term > e.log.getTerm()+1 { // the sender ignores vote requests of this term
		e.shortenCandidacy()
	}
	if e.role == raft.StatePreCandidate && message.From < uint64(e.env.self) &&
		getCandidatePosition(message) == e.log.memory.getLastPosition() {
		if !e.isYielding && !e.wasYielding && e.backoffExponent > 0 {
			e.yieldExpiryTick = e.env.tickCount + e.env.electionTicks
		}
		e.isYielding = !e.wasYielding
	}
}

func getCandidatePosition(request *raftpb.Message) position {
	return position{Term: request.LogTerm, Index: request.Index}
}

// canVoteFor refuses a former voter, which may hold a vote that a restarted replica has forgotten.
// The query gives the newer membership to whichever of the two lacks it.
func (e *election) canVoteFor(request *raftpb.Message) bool {
	if candidate := model.NodeID(request.From); !slices.Contains(e.log.state.newestMembership.Voters, candidate) {
		e.peers.sendQueryOncePerTick(e.peers.get(candidate))
		return false
	}
	return e.recovery.canVoteFor(getCandidatePosition(request))
}

// admitMessage handles a message about an election, and reports whether the library is to see it too.
func (e *election) admitMessage(message *raftpb.Message) bool {
	switch message.Type {
	case raftpb.MsgPreVote:
		e.recordCompetingPreVote(message)
		return !e.hasLiveLeader() && e.canVoteFor(message)
	case raftpb.MsgPreVoteResp:
		return message.Reject || !e.isYielding
	case raftpb.MsgVote:
		return e.canVoteFor(message)
	case raftpb.MsgVoteResp:
		if message.Reject {
			e.shortenCandidacy()
		} else {
			e.peers.get(model.NodeID(message.From)).voteTerm = message.Term
		}
		return true
	case raftpb.MsgTimeoutNow:
		if message.Index != 0 && !e.log.memory.hasPosition(getCandidatePosition(message)) {
			return false
		}
		e.raft.ReportApplied(e.log.applied.Index)
		if e.canCampaign() && message.Term >= e.log.getTerm() {
			e.nextCause = CauseHandover
		}
		return e.canCampaign()
	case raftpb.MsgForgetLeader: // the sender has stepped down
		isCurrent := message.Term == e.log.getTerm()
		if isCurrent {
			e.nextCause = CauseStepDown
			e.expireLeader()
		}
		return isCurrent
	default:
		return false
	}
}
