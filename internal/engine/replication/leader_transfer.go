package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/health"
	"github.com/edgechase/edgechase/internal/engine/replication/raftnode"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// maxSlowTransferTicks extends a transfer over a slow link, on which another attempt would only queue behind the first.
const maxSlowTransferTicks = 30

// leaderTransfer passes the Raft leadership to another voter. It replaces the library's transfer, which drops proposals.
type leaderTransfer struct {
	env       *environment
	raft      *raftnode.Node
	log       *replicaLog
	peers     *peerSet
	followers *followerSet
	streams   *streamSet
	proposals *proposalQueue

	// target is 0 unless a transfer is active. Proposals are held for exactly that time.
	target                                  model.NodeID
	expiryTick                              int
	isTimeoutNowSent, isEarlyTimeoutNowSent bool
}

func (t *leaderTransfer) isActive() bool { return t.target != 0 }

func (t *leaderTransfer) start(target model.NodeID) {
	if target == t.env.self || !slices.Contains(t.log.membership.Voters, target) {
		return
	}
	t.target, t.isTimeoutNowSent, t.isEarlyTimeoutNowSent = t.replaceSilentTarget(target), false, false
	t.expiryTick = t.env.tickCount + t.env.electionTicks
	if t.env.needsUrgentHandovers() {
		t.expiryTick += t.env.countExtensionTicks(t.env.getTimeoutExtension())
	}
	t.proposals.hold()
	t.raft.RequestFlush()
}

// replaceSilentTarget returns a healthy voter instead of a target that has failed. The shard is closed meanwhile,
// and an avoided leader would reopen it only to move it again.
func (t *leaderTransfer) replaceSilentTarget(target model.NodeID) model.NodeID {
	if t.env.health != health.Avoided || t.followers.get(target).isResponsive() {
		return target
	}
	return append(t.followers.selectNodes(t.log.membership.Voters, func(f *follower) bool { return f.healthyTicks > 0 }), target)[0]
}

// advance tells the target to campaign once it holds the whole log.
func (t *leaderTransfer) advance() {
	if !t.isActive() || t.isTimeoutNowSent || t.proposals.exemptCount > 0 {
		return
	}
	t.raft.VisitMatchIndexes(func(node model.NodeID, matchIndex uint64) {
		if node != t.target {
			return
		}
		if matchIndex != t.log.memory.getLastIndex() {
			t.streams.get(node).link.FlushAppends(wire.Route(t.log.state.shard)) // The closed shard waits for these fragments.
			t.sendEarlyTimeoutNow()
			return
		}
		t.isTimeoutNowSent = true
		// The heartbeat lets the target apply all committed entries before it leads.
		t.peers.sendHeartbeat(&raftpb.Message{
			Type: raftpb.MsgHeartbeat, To: uint64(node), Term: t.log.getTerm(), Commit: t.log.getCommitIndex(),
		}, t.log)
		t.peers.sendRaftMessage(&raftpb.Message{Type: raftpb.MsgTimeoutNow, To: uint64(node), Term: t.log.getTerm()})
	})
}

// sendEarlyTimeoutNow saves a round trip. The message follows the last append on its lane, and counts only if that has arrived.
func (t *leaderTransfer) sendEarlyTimeoutNow() {
	if last := t.log.memory.getLastPosition(); !t.isEarlyTimeoutNowSent && t.streams.get(t.target).backlogBytes == 0 {
		t.isEarlyTimeoutNowSent = true
		t.peers.sendRaftMessage(&raftpb.Message{
			Type: raftpb.MsgTimeoutNow, To: uint64(t.target), Term: t.log.getTerm(), LogTerm: last.Term, Index: last.Index,
		})
	}
}

// withholdsEntriesFrom reports whether node is left to the next leader, so that the lock table crosses a slow link only once.
func (t *leaderTransfer) withholdsEntriesFrom(node model.NodeID) bool {
	return t.isWaitingForSlowLink() && node != t.target && node != t.env.self
}

// isWaitingForSlowLink reports whether this node is avoided, and the healthy target lacks entries.
func (t *leaderTransfer) isWaitingForSlowLink() bool {
	return t.isActive() && !t.isTimeoutNowSent && t.env.health == health.Avoided && t.followers.get(t.target).healthyTicks > 0
}

func (t *leaderTransfer) runTick() {
	if t.isActive() && t.replaceSilentTarget(t.target) != t.target {
		t.start(t.target)
	}
	expiryTick := t.expiryTick
	if t.isWaitingForSlowLink() {
		expiryTick += maxSlowTransferTicks
	}
	if t.isActive() && t.env.tickCount >= expiryTick {
		t.followers.get(t.target).recordFailedTransfer()
		t.target = 0
		t.proposals.release()
	}
}
