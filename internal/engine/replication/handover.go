package replication

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/edgechase/edgechase/internal/base/model"
)

const (
	// minHealthyTicks is how long a node must be healthy before leaders return to it.
	minHealthyTicks    = 30
	handoverRetryTicks = 10
	// Handovers that a Host starts per tick.
	maxBalancingHandovers = 2
	maxUrgentHandovers    = 32
)

// transferState is a leadership transfer. It replaces the library's, which drops proposals.
type transferState struct {
	transferTarget         model.NodeID // later proposals are buffered while this is set
	transferExpiryTick     int
	isTimeoutNowSent       bool
	precedingProposalCount int // buffered proposals that were made before the transfer
	nextHandoverTick       int
}

// SetDraining makes the Host hand over all leaderships and refuse new ones. A draining
// replica still campaigns, after a delay, if its shard has no leader.
func (h *Host) SetDraining(isDraining bool) { h.isDraining = isDraining }

// CountMovableLeaders returns the number of shards that the Host leads and another voter would accept.
func (h *Host) CountMovableLeaders() (shardCount int) {
	for _, r := range h.replicas {
		if r.isLeading && len(r.excludePeers(r.membership.Voters,
			func(remote *peer) bool { return remote.eligibleTicks == 0 })) > 0 {
			shardCount++
		}
	}
	return shardCount
}

// startHandovers moves leaders toward the first healthy node of their desired replicas.
func (h *Host) startHandovers() {
	startedCount := 0
	for _, r := range h.replicas {
		if !r.isLeading || r.transferTarget != 0 || h.tickCount < r.nextHandoverTick {
			continue
		}
		isDiskSlow, maxCount := r.isDiskSlow(), maxBalancingHandovers
		if isDiskSlow {
			h.disk.holdExpiryTick = h.tickCount + slowHoldTicks
		}
		if isDiskSlow || h.isDraining {
			maxCount = maxUrgentHandovers
		}
		if target := r.findHandoverTarget(isDiskSlow); target != 0 && startedCount < maxCount {
			r.nextHandoverTick = h.tickCount + handoverRetryTicks
			h.stats.HandoversStarted++
			startedCount++
			r.machine.BeginHandover(target, isDiskSlow)
		}
	}
}

// findHandoverTarget returns a voter that should lead instead of this replica, or 0.
func (r *replica) findHandoverTarget(isDiskSlow bool) model.NodeID {
	if r.requestedReplicas != nil || r.applied.Index < r.membershipBarrier {
		return 0
	}
	desired := r.membership.Desired
	candidates := desired[:r.membership.getRank(r.self)]
	isLeaving := r.host.isDraining || !slices.Contains(desired, r.self)
	if !isLeaving && !isDiskSlow {
		return r.findCaughtUpVoter(candidates, func(remote *peer) bool { return remote.healthyTicks >= minHealthyTicks })
	}
	if r.host.isDraining || isDiskSlow {
		candidates = removeNode(slices.Concat(desired, r.membership.Voters), r.self)
	}
	target := r.findCaughtUpVoter(candidates, func(remote *peer) bool {
		return remote.healthyTicks > 0 && (!isDiskSlow || r.hasFasterDisk(remote))
	})
	if target == 0 && isLeaving {
		return r.findCaughtUpVoter(candidates, func(remote *peer) bool { return remote.eligibleTicks > 0 })
	}
	return target
}

// findCaughtUpVoter returns the first such node of candidates that satisfies isSuitable, or 0.
func (r *replica) findCaughtUpVoter(candidates []model.NodeID, isSuitable func(*peer) bool) model.NodeID {
	for _, node := range candidates {
		if remote := r.getPeer(node); remote.isCaughtUp && isSuitable(remote) && slices.Contains(r.membership.Voters, node) {
			return node
		}
	}
	return 0
}

// TransferLeadership implements Group.
func (r *replica) TransferLeadership(target model.NodeID) {
	if !r.isLeading || target == r.self || !slices.Contains(r.membership.Voters, target) {
		return
	}
	r.precedingProposalCount = len(r.proposals)
	r.transferTarget, r.isTimeoutNowSent = target, false
	r.transferExpiryTick = r.host.tickCount + r.host.electionTicks
	r.markTouched()
}

// advanceTransfer tells the target to campaign once it holds the whole log.
func (r *replica) advanceTransfer() {
	if r.transferTarget == 0 || r.isTimeoutNowSent || r.precedingProposalCount > 0 {
		return
	}
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == uint64(r.transferTarget) && progress.Match == r.log.getLastIndex() {
			r.isTimeoutNowSent = true
			// The heartbeat lets the target apply all committed entries before it leads.
			r.handleOutgoingMessage(&raftpb.Message{
				Type: raftpb.MsgHeartbeat, To: id, Term: r.hardState.Term, Commit: r.hardState.Commit,
			})
			r.sendRaftMessage(&raftpb.Message{Type: raftpb.MsgTimeoutNow, To: id, Term: r.hardState.Term})
		}
	})
}

func (r *replica) expireTransfer() {
	if r.host.tickCount >= r.transferExpiryTick {
		r.transferTarget = 0
	}
}
