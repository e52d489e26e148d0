package replication

import (
	"fmt"
	"io"
	"log"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/model"
)

// Flow control limits for each follower. They are small because all groups of a restarted
// node catch up at once, on the link that also carries heartbeats and lock requests.
const (
	maxAppendBytes     = 64 << 10
	maxInflightAppends = 1024
	maxInflightBytes   = 256 << 10
)

// replica is one incarnation of this node's member of a Raft group. It implements Group.
type replica struct {
	*slot
	self        model.NodeID
	incarnation uint64
	machine     StateMachine
	// raft is nil while the replica queries its witnesses or installs a snapshot, and once it is closed.
	raft      *raft.RawNode
	buffers   *readyBuffers
	log       memoryLog
	peers     []*peer
	isTouched bool
	isClosed  bool

	role       raft.StateType
	leader     model.NodeID
	applied    position
	membership membership // as of applied
	// pendingMemberships are those in the log after applied, oldest first.
	pendingMemberships []membership
	isApplyDeferred    bool

	leaderState
	electionState
	recoveryState
	checkpointState
	incomingSnapshot *incomingSnapshot
}

// GetLeader implements Group.
func (r *replica) GetLeader() (node model.NodeID, term uint64) { return r.leader, r.hardState.Term }

// GetReplicaNodes implements Group.
func (r *replica) GetReplicaNodes() []model.NodeID { return r.membership.Voters }

// startRaft creates the RawNode, as a follower, from hardState, log and membership.
func (r *replica) startRaft() {
	if r.isMembershipCommitUnknown() {
		r.hardState.Commit = r.newestMembership.Position.Index
	}
	node, err := raft.NewRawNode(&raft.Config{
		ID: uint64(r.self),
		// The library requires these two values, but is never ticked.
		HeartbeatTick:               1,
		ElectionTick:                2,
		Storage:                     &raftStorage{memoryLog: &r.log, replica: r},
		Applied:                     r.applied.Index,
		AsyncStorageWrites:          true,
		MaxCommittedSizePerReady:    1, // see applyCommitted
		MaxSizePerMsg:               maxAppendBytes,
		MaxInflightMsgs:             maxInflightAppends,
		MaxInflightBytes:            maxInflightBytes,
		PreVote:                     true,
		DisableProposalForwarding:   true,
		DisableConfChangeValidation: true, // see membershipBarrier
		StepDownOnRemoval:           true,
		Logger:                      &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	if err != nil {
		panic(fmt.Sprintf("create Raft node of shard %d: %v", r.shard, err))
	}
	r.raft, r.buffers, r.role, r.leader = node, newReadyBuffers(node), raft.StateFollower, 0
	r.markTouched()
}

// markTouched makes the next Host.Flush visit the replica.
func (r *replica) markTouched() {
	if !r.isTouched {
		r.isTouched = true
		r.host.touched = append(r.host.touched, r)
	}
}

// stepRaft passes message to the library. Its errors report a response from a
// non-member or a proposal after the end of a term, both of which are to be dropped.
func (r *replica) stepRaft(message *raftpb.Message) {
	if r.raft != nil && !r.isExcludedFromQuorum(message) {
		_ = r.raft.Step(*message)
		r.markTouched()
	}
}

func (r *replica) handleRaftMessage(sender *peer, message *raftpb.Message) {
	if r.raft == nil || r.host.syncs.isStalled() {
		return
	}
	switch message.Type {
	case raftpb.MsgAppResp:
	case raftpb.MsgApp:
		r.recordLeaderContact(message.Term)
	case raftpb.MsgHeartbeat:
		r.recordLeaderContact(message.Term)
		r.replicatedIndex = message.Index
		r.isSlowerThanLeader = r.host.getReportedLatency().isDegraded(readDiskLatency(message))
	case raftpb.MsgHeartbeatResp:
		r.recordHeartbeatResponse(sender, message)
		if !r.admitHeartbeatResponse(sender, message) {
			return
		}
	default:
		r.handleElectionMessage(message)
		return
	}
	r.stepRaft(message)
}

// runTick runs once per heartbeat interval, with no Ready unhandled.
func (r *replica) runTick() {
	r.checkIncomingSnapshot()
	if r.isRecovering() || r.isLeaderSilent() && r.silentTicks%r.host.electionTicks == 1 {
		r.queryWitnesses()
	}
	if r.raft == nil {
		r.searchForGroup()
		return
	}
	if r.isLeading {
		r.updateFollowers()
	}
	r.trimMemoryLog()
	if r.isLeading {
		r.runLeaderTick()
	} else {
		r.runElectionTick()
	}
}

func (r *replica) close() {
	r.stopLeading()
	r.abortIncomingSnapshot()
	r.raft, r.leader, r.isClosed = nil, 0, true
	r.machine.Close()
}
