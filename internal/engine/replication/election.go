package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/timers"
)

const (
	// voteGraceTicks is the time that a candidate has to win after this replica's vote is durable.
	voteGraceTicks = 3
	// fallbackDelayTicks delays the campaign of a node that drains or has a slow disk, so that it leads only if no other can.
	fallbackDelayTicks = 3
	maxBackoffExponent = 3
)

// electionState replaces the library's election timer, whose randomness cannot be seeded.
type electionState struct {
	silentTicks      int // since the last message from a leader
	nextCampaignTick int
	backoffExponent  int    // grows with each candidacy that follows another
	voteSync         uint64 // sequence number of the sync that makes the last vote durable
	campaignTimer    *timers.Timer
	// isSlowerThanLeader compares the two disks as of the last heartbeat.
	isSlowerThanLeader bool
	// isYielding abandons a pre-vote that has crossed one from a lower node ID, which would split
	// the vote. It is never set in two consecutive pre-votes, because that node may be unable to win.
	isYielding, wasYielding bool
}

func (r *replica) recordLeaderContact(term uint64) {
	if term >= r.hardState.Term {
		r.silentTicks = 0
		r.nextCampaignTick = 0
		r.backoffExponent = 0
	}
}

func (r *replica) isLeaderSilent() bool { return r.silentTicks > r.host.electionTicks }

// hasLiveLeader expires two ticks before isLeaderSilent, because the ticks of two nodes are not aligned.
func (r *replica) hasLiveLeader() bool {
	return r.leader != 0 && r.silentTicks < max(r.host.electionTicks-1, 2)
}

func (r *replica) canCampaign() bool {
	return r.raft != nil && !r.isRecovering() && !r.host.syncs.isStalled() && slices.Contains(r.newestMembership.Voters, r.self)
}

func (r *replica) isLeadershipAccepted() bool {
	const maxUnappliedEntries = 1000
	return r.canCampaign() && !r.host.isDraining && r.hardState.Commit <= r.applied.Index+maxUnappliedEntries
}

func (r *replica) isCampaignDue() bool {
	if (r.host.isDraining || r.isSlowerThanLeader) && r.silentTicks <= r.host.electionTicks+fallbackDelayTicks {
		return false
	}
	return r.isLeaderSilent() && r.host.tickCount >= r.nextCampaignTick && r.canCampaign()
}

func (r *replica) runElectionTick() {
	r.silentTicks++
	if !r.host.syncs.isComplete(r.voteSync) {
		r.postponeCampaign(voteGraceTicks)
	}
	if r.role == raft.StateCandidate {
		last := r.log.getLastPosition()
		r.sendToVoters(&raftpb.Message{Type: raftpb.MsgVote, LogTerm: last.Term, Index: last.Index})
	}
	r.scheduleCampaign()
}

// sendToVoters sends message to the other voters, in the current term.
func (r *replica) sendToVoters(message *raftpb.Message) {
	for _, node := range removeNode(r.membership.Voters, r.self) {
		message.To, message.Term = uint64(node), r.hardState.Term
		r.sendRaftMessage(message)
	}
}

// expireLeader skips the rest of the election timeout.
func (r *replica) expireLeader() {
	r.silentTicks = max(r.silentTicks, r.host.electionTicks+1)
	r.scheduleCampaign()
}

// scheduleCampaign starts a pre-vote if one is due, after a delay that favors the preferred leader.
func (r *replica) scheduleCampaign() {
	if !r.isCampaignDue() || r.campaignTimer.IsPending() {
		return
	}
	context, step := r.host.context, r.host.timers.Heartbeat/3
	delay := step*time.Duration(r.membership.getRank(r.self)) + 1 + time.Duration(context.Random.Int64N(int64(step/2)))
	r.campaignTimer = context.Schedule(delay, func() {
		r.flush()
		if r.isCampaignDue() {
			r.isYielding, r.wasYielding = false, r.isYielding
			r.reportApplied()
			r.stepRaft(&raftpb.Message{Type: raftpb.MsgHup, From: raft.LocalAppendThread})
		}
	})
}

func (r *replica) postponeCampaign(tickCount int) {
	r.nextCampaignTick = max(r.nextCampaignTick, r.host.tickCount+tickCount)
}

func (r *replica) recordVote() {
	r.voteSync = r.host.syncs.requestSync()
	r.postponeCampaign(voteGraceTicks)
}

// recordCandidacy allows for slow disks on the voters. Lost requests and split votes do
// not wait for this timeout: requests are resent on each tick, and a rejection shortens it.
func (r *replica) recordCandidacy() {
	r.host.stats.ElectionsStarted++
	r.backoffExponent = min(r.backoffExponent+1, maxBackoffExponent)
	r.postponeCampaign(r.host.electionTicks << r.backoffExponent)
}

func (r *replica) shortenCandidacy() {
	if r.role == raft.StateCandidate {
		r.nextCampaignTick = min(r.nextCampaignTick, r.host.tickCount+1+r.host.context.Random.IntN(1<<r.backoffExponent))
	}
}

func (r *replica) recordCompetingPreVote(message *raftpb.Message) {
	if message.Term > r.hardState.Term+1 { // the sender ignores vote requests of this term
		r.shortenCandidacy()
	}
	if r.role == raft.StatePreCandidate && message.From < uint64(r.self) &&
		getCandidatePosition(message) == r.log.getLastPosition() {
		r.isYielding = !r.wasYielding
	}
}

func getCandidatePosition(request *raftpb.Message) position {
	return position{Term: request.LogTerm, Index: request.Index}
}

func (r *replica) handleElectionMessage(message *raftpb.Message) {
	r.flush()
	if r.raft == nil {
		return
	}
	isBelowFloor := isBehind(getCandidatePosition(message), r.floor)
	isAccepted := true
	switch message.Type {
	case raftpb.MsgPreVote:
		r.recordCompetingPreVote(message)
		isAccepted = !isBelowFloor && !r.hasLiveLeader()
	case raftpb.MsgPreVoteResp:
		isAccepted = message.Reject || !r.isYielding
	case raftpb.MsgVote:
		isAccepted = !isBelowFloor
	case raftpb.MsgVoteResp:
		if message.Reject {
			r.shortenCandidacy()
		}
	case raftpb.MsgTimeoutNow:
		r.reportApplied()
		isAccepted = r.canCampaign()
	case raftpb.MsgForgetLeader:
		isAccepted = message.Term == r.hardState.Term
		if isAccepted {
			r.expireLeader()
		}
	default:
	}
	if isAccepted {
		r.stepRaft(message)
	}
}
