package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/storage"
)

// rebaseIndexGap puts rebased rows beyond every log, including the few entries that
// members without rows append meanwhile. Only a snapshot can then bring a replica up to date.
const rebaseIndexGap = 1024

// rebaseRequest makes a follower that is behind the retained log continue the shard from its own rows, as the only voter.
// The entries that it lacks are lost. Only a leader without rows sends it, under Override.AcceptDataLoss.
type rebaseRequest struct {
	Cookie    uint64
	Term      uint64
	LastIndex uint64
	Desired   []model.NodeID
	// Commits are committed positions. An entry is committed if one of them has its term, and at least its index.
	Commits []position
}

func (*rebaseRequest) Kind() wire.Kind { return kindRebaseRequest }

func (m *rebaseRequest) isValid() bool { return isNodeSet(m.Desired) }

func (m *rebaseRequest) Code(c *codec.Codec) {
	codec.Fixed64(c, &m.Cookie)
	codec.Int(c, &m.Term)
	codec.Int(c, &m.LastIndex)
	codec.Slice(c, &m.Desired, codec.Int[model.NodeID])
	codec.Slice(c, &m.Commits, codePosition)
}

func (m *rebaseRequest) provesCommit(entry *raftpb.Entry) bool {
	return slices.ContainsFunc(m.Commits, func(commit position) bool { return commit.Term == entry.Term && commit.Index >= entry.Index })
}

// continueFromBestRows requires leadership.isEveryCopyLost. A rebased replica answers no earlier leader, so only one copy is rebased.
func (r *replica) continueFromBestRows(leader *leadership) {
	request := &rebaseRequest{
		Term: r.log.getTerm(), LastIndex: r.log.memory.getLastIndex(), Desired: r.log.membership.Desired,
		Commits: append(slices.Clone(r.log.state.termEnds), r.log.memory.base),
	}
	hasRows := func(f *follower) bool { return f.isResponsive() && f.damage != storage.DamageTotal }
	var copies survey
	for _, node := range leader.followers.selectNodes(r.log.membership.listMembers(), hasRows) {
		remote := r.peers.get(node)
		if remote.report == nil {
			r.peers.sendQueryOncePerTick(remote)
			return
		}
		copies.logs = append(copies.logs, voterLog{node: node, last: remote.report.Last})
		request.Commits = append(request.Commits, remote.report.History.Log.Commit)
	}
	if copies.logs == nil {
		r.env.context.Logger.Warn("accepted the loss of all rows", "shard", r.log.state.shard)
		r.receiver.installEmpty(r.newRebasedCheckpoint(request, getInitialPosition()))
		return
	}
	best := r.peers.get(copies.findBestLog().node)
	request.Cookie = best.outgoingCookie
	r.env.sendMessage(best.node, r.log.state.shard, request)
}

// newRebasedCheckpoint returns the start of a branch whose rows hold the entries through base. It lacks the machine state.
func (r *replica) newRebasedCheckpoint(request *rebaseRequest, base position) *checkpoint {
	added := r.recovery.newBranch(request.Term, lossTermIncrement)
	added.Base = base
	members := newForcedMembership(r.env.self, request.Desired)
	members.Position = position{Term: added.Term, Index: max(request.LastIndex, r.log.memory.getLastIndex()) + rebaseIndexGap}
	return &checkpoint{
		applied: members.Position, membership: *members, history: r.log.state.history, branches: append(slices.Clone(r.log.state.branches), added),
	}
}

func (r *replica) handleRebaseRequest(sender *peer, request *rebaseRequest) {
	r.driver.flush()
	isCurrent := request.Cookie == sender.incomingCookie && request.Term == r.log.getTerm() && r.isFollowing(sender.node)
	if isCurrent && r.applier.hasRows && !r.checkpointer.isWriting {
		r.rebaseRows(request)
	}
}

// applyProvenEntries applies the entries that are known to be committed, and returns the last. The stored commit index lags behind those.
// It omits the rest of the log, which a later leader may have replaced, and whose transactions may then have been reported as aborted.
func (r *replica) applyProvenEntries(request *rebaseRequest) (last position) {
	entries := r.log.memory.getEntriesAfter(r.log.applied.Index)
	count := len(entries)
	for count > 0 && entries[count-1].Index > r.log.getCommitIndex() && !request.provesCommit(&entries[count-1]) {
		count--
	}
	last = r.log.applied
	for _, entry := range entries[:count] {
		if last = getEntryPosition(&entry); entry.Type == raftpb.EntryNormal && len(entry.Data) > 0 {
			r.applier.machine.Apply(entry.Index, entry.Data)
		}
	}
	return last
}

func (r *replica) rebaseRows(request *rebaseRequest) {
	r.changePhase(replicaRunning, replicaInstalling)
	r.stopRaft()
	r.receiver.abort()
	last := r.applyProvenEntries(request)
	r.env.context.Logger.Warn("accepted a loss of data; acknowledged commits may be undone",
		"shard", r.log.state.shard, "last_index", last.Index, "lost_through_index", request.LastIndex)
	rebased := r.newRebasedCheckpoint(request, last)
	rebased.machineState = r.applier.machine.SaveState()
	r.applier.rows.Checkpoint(encodeCheckpoint(rebased), func() {
		if r.phase != replicaClosed {
			r.finishInstall(rebased)
		}
	})
}
