package replication

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/storage"
)

// rebaseRequest makes a follower that is behind the retained log store its own rows as the checkpoint at Applied.
// The entries in between are lost. Only a leader without rows sends it, under Override.AcceptDataLoss.
type rebaseRequest struct {
	Cookie     uint64
	Term       uint64
	Applied    position
	Membership membership
}

func (*rebaseRequest) Kind() wire.Kind { return kindRebaseRequest }

func (m *rebaseRequest) isValid() bool { return m.Membership.isValid() }

func (m *rebaseRequest) Code(c *codec.Codec) {
	codec.Fixed64(c, &m.Cookie)
	codec.Int(c, &m.Term)
	codePosition(c, &m.Applied)
	codeMembership(c, &m.Membership)
}

// continueFromBestRows requires leadership.isEveryCopyLost. All leaders select the same follower, so only one copy is rebased.
func (r *replica) continueFromBestRows(leader *leadership) {
	hasRows := func(f *follower) bool { return f.damage != storage.DamageTotal }
	var copies survey
	for _, node := range leader.followers.selectNodes(r.log.membership.listMembers(), hasRows) {
		remote := r.peers.get(node)
		if remote.report == nil {
			r.peers.sendQueryOncePerTick(remote)
			return
		}
		copies.logs = append(copies.logs, voterLog{node: node, last: remote.report.Last})
	}
	if copies.logs == nil {
		r.env.context.Logger.Warn("accepted the loss of all rows", "shard", r.log.state.shard)
		r.receiver.installEmpty(&checkpoint{applied: r.log.applied, membership: r.log.membership, history: r.log.state.history})
		return
	}
	best := r.peers.get(copies.findBestLog().node)
	r.env.sendMessage(best.node, r.log.state.shard,
		&rebaseRequest{Cookie: best.outgoingCookie, Term: r.log.getTerm(), Applied: r.log.applied, Membership: r.log.membership})
}

// handleRebaseRequest acknowledges the position when the leader repeats its request after the checkpoint.
func (r *replica) handleRebaseRequest(sender *peer, request *rebaseRequest) {
	r.driver.flush()
	isCurrent := request.Cookie == sender.incomingCookie && request.Term == r.log.getTerm() && r.isFollowing(sender.node)
	switch {
	case !isCurrent || !r.applier.hasRows || r.checkpointer.isWriting:
	case r.checkpointer.durable == request.Applied:
		r.peers.sendRaftMessage(&raftpb.Message{Type: raftpb.MsgAppResp, To: uint64(sender.node), Term: request.Term, Index: request.Applied.Index})
	case !r.log.memory.hasPosition(request.Applied) && request.Applied.Index > r.log.getCommitIndex():
		r.rebaseRows(request)
	}
}

// rebaseRows first applies the rest of the log, because the stored commit index lags behind the acknowledged entries.
func (r *replica) rebaseRows(request *rebaseRequest) {
	r.env.context.Logger.Warn("accepted a loss of data; acknowledged commits may be undone",
		"shard", r.log.state.shard, "last_index", r.log.memory.getLastIndex(), "lost_through_index", request.Applied.Index)
	r.changePhase(replicaRunning, replicaInstalling)
	r.driver.stop()
	r.receiver.abort()
	for _, entry := range r.log.memory.getEntriesAfter(r.log.applied.Index) {
		if entry.Type == raftpb.EntryNormal && len(entry.Data) > 0 && entry.Index <= request.Applied.Index {
			r.applier.machine.Apply(entry.Index, entry.Data)
		}
	}
	rebased := &checkpoint{
		applied: request.Applied, membership: request.Membership, machineState: r.applier.machine.SaveState(), history: r.log.state.history,
	}
	r.applier.rows.Checkpoint(encodeCheckpoint(rebased), func() {
		if r.phase != replicaClosed {
			r.finishInstall(rebased)
		}
	})
}
