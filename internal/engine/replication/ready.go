package replication

import (
	"encoding/binary"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
)

// flush does all work that the library has for the replica. The replica may be closed afterwards.
func (r *replica) flush() {
	for r.raft != nil {
		r.submitProposals()
		switch {
		case r.raft.HasReady():
			ready := r.raft.Ready()
			r.handleReady(&ready)
			r.buffers.recycleArrays()
			r.learnCommittedMembership()
		case r.canApply():
			r.applyCommitted()
		default:
			r.advanceTransfer()
			r.mayProbe = false
			return
		}
	}
}

func (r *replica) handleReady(ready *raft.Ready) {
	hasNewVote := false
	if ready.Term != 0 {
		hasNewVote = ready.Term != r.hardState.Term || ready.Vote != r.hardState.Vote
		r.hardState = ready.HardState
	}
	if ready.SoftState != nil {
		r.changeRole(ready.SoftState)
	}
	for index := range ready.Messages {
		switch message := &ready.Messages[index]; message.Type {
		case raftpb.MsgStorageAppend:
			r.writeLog(message.Entries, hasNewVote)
			r.scheduleResponses(message.Responses)
		case raftpb.MsgStorageApply: // see applyCommitted
		default:
			r.handleOutgoingMessage(message)
		}
	}
}

func (r *replica) changeRole(state *raft.SoftState) {
	r.role, r.leader = state.RaftState, model.NodeID(state.Lead)
	if r.role == raft.StateLeader {
		r.startLeading()
		return
	}
	r.stopLeading()
	if r.role == raft.StateCandidate {
		r.recordCandidacy()
	}
}

func (r *replica) writeLog(entries []raftpb.Entry, hasNewVote bool) {
	if !hasNewVote && len(entries) == 0 {
		return
	}
	r.recordPendingMemberships(entries)
	var state []byte
	// A membership entry is stored with the commit index, which covers the previous
	// one. Otherwise a restarted replica could campaign with a quorum two changes old.
	if hasNewVote || len(r.pendingMemberships) > 0 {
		state = encodeVersioned(&r.logState)
	}
	if hasNewVote && r.hardState.Vote != raft.None {
		r.recordVote()
	}
	r.host.options.Log.Append(r.shard, state, entries)
	r.log.appendEntries(entries)
	r.checkCatchUp()
}

// scheduleResponses delays only the responses that promise durability. In particular the library
// is told at once that entries are stable, so it applies those that a quorum of other replicas holds.
func (r *replica) scheduleResponses(responses []raftpb.Message) {
	for index := range responses {
		switch response := &responses[index]; {
		case response.Type == raftpb.MsgStorageAppendResp:
			r.stepRaft(response)
		case response.Reject || response.Type == raftpb.MsgPreVoteResp || seededbug.IsActive(seededbug.AckBeforeSync):
			r.routeResponse(response)
		default:
			r.host.syncs.sendAfterSync(r, response)
		}
	}
}

func (r *replica) routeResponse(response *raftpb.Message) {
	if response.To == uint64(r.self) {
		response.From = response.To
		r.stepRaft(response)
	} else if !r.isClosed {
		r.sendRaftMessage(response)
	}
}

// handleOutgoingMessage filters a message of the library, and adds the fields listed at raftMessage.
func (r *replica) handleOutgoingMessage(message *raftpb.Message) {
	switch message.Type {
	case raftpb.MsgApp:
		// An empty append only announces a commit index, which the next append or heartbeat
		// also carries. After a heartbeat response it instead detects lost appends.
		if len(message.Entries) == 0 && !r.mayProbe || message.To == placeholderVoter {
			return
		}
	case raftpb.MsgSnap:
		r.enqueueSnapshot(model.NodeID(message.To))
		return
	case raftpb.MsgHeartbeat:
		message.Index = r.replicatedIndex
		message.Context = binary.LittleEndian.AppendUint64(nil, uint64(r.host.context.Now()))
		writeDiskLatency(message, r.host.getReportedLatency())
	case raftpb.MsgHeartbeatResp:
		message.Reject = !r.isLeadershipAccepted()
		writeDiskLatency(message, r.host.getReportedLatency())
	default:
	}
	r.sendRaftMessage(message)
}

func (r *replica) sendRaftMessage(message *raftpb.Message) {
	receiver := r.getPeer(model.NodeID(message.To))
	if receiver.outgoingToken == 0 {
		r.sendQueryOncePerTick(receiver)
		return
	}
	outbound := &r.host.outbound
	outbound.Token, outbound.Message = receiver.outgoingToken, *message
	r.send(receiver.node, outbound)
}
