package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/credit"
	"github.com/edgechase/edgechase/internal/engine/replication/raftnode"
	"github.com/edgechase/edgechase/internal/storage"
)

// repairRetryTicks separates the snapshots that are offered to one damaged follower.
const repairRetryTicks = 10

// snapshotSender decides which followers of a leader get a snapshot: those whose
// next entry is no longer in memory, and those whose rows are damaged.
type snapshotSender struct {
	env       *environment
	raft      *raftnode.Node
	log       *replicaLog
	peers     *peerSet
	applier   *applier
	followers *followerSet
	scheduler *snapshotScheduler

	// transfers has at most one element per follower. Each is also in scheduler.outgoing.
	transfers []*outgoingSnapshot
	// hasOverrun means that the writes during the last transfer have exceeded the log in memory, so that it must be repeated.
	hasOverrun bool
	// lastDurationTicks is the duration of that transfer. writeWindow counts the writes since its end, and restarts at maxSnapshotWriteBytes.
	lastDurationTicks int
	writeWindow       snapshotWriteBudget
}

func (s *snapshotSender) findTransfer(node model.NodeID) *outgoingSnapshot {
	for _, transfer := range s.transfers {
		if transfer.receiver.node == node {
			return transfer
		}
	}
	return nil
}

// isSending includes the entries that follow a snapshot.
func (s *snapshotSender) isSending() bool {
	return slices.ContainsFunc(s.followers.known, func(f *follower) bool { return f.needsEntriesAfterSnapshot }) ||
		slices.ContainsFunc(s.transfers, func(transfer *outgoingSnapshot) bool { return transfer.phase != snapshotQueued })
}

// enqueue sends nothing from damaged rows, whose export would fail.
func (s *snapshotSender) enqueue(node model.NodeID) {
	s.followers.get(node).needsEntriesAfterSnapshot = false
	switch {
	case s.findTransfer(node) != nil:
	case !s.log.membership.hasMember(node): // its silence is not counted, so the transfer would block others until its timeout
	case !s.followers.get(node).isResponsive() || s.applier.getDamage() != storage.DamageNone || s.wouldOverrun(node):
		s.raft.ReportSnapshotEnd(node)
	default:
		transfer := &outgoingSnapshot{
			sender: s, receiver: s.peers.get(node), credit: credit.NewBulk(s.env.context, node), chunk: snapshotChunk{Transfer: s.env.generateID()},
		}
		s.transfers = append(s.transfers, transfer)
		s.scheduler.add(transfer)
	}
}

func (s *snapshotSender) repairFollowers() {
	for _, f := range s.followers.known {
		if f.damage != storage.DamageNone && s.env.tickCount >= f.nextRepairTick {
			f.nextRepairTick = s.env.tickCount + repairRetryTicks
			s.enqueue(f.node)
		}
	}
}

// recordInstalled records that node durably holds all entries through index.
func (s *snapshotSender) recordInstalled(node model.NodeID, index uint64) {
	s.env.stats.SnapshotsSent++
	s.followers.get(node).nextRepairTick = s.env.tickCount + repairRetryTicks // its reported damage is outdated
	response := raftpb.Message{Type: raftpb.MsgAppResp, From: uint64(node), Term: s.log.getTerm(), Index: index}
	if !s.log.isExcludedFromQuorum(&response) {
		s.raft.Step(&response)
	}
}

// finish ends transfer, complete or not.
func (s *snapshotSender) finish(transfer *outgoingSnapshot) {
	transfer.close()
	if transfer.budget.log != nil {
		s.hasOverrun = transfer.budget.getWrittenBytes() > maxReplicaLogBytes
		s.lastDurationTicks, s.writeWindow = s.env.tickCount-transfer.budget.startTick, newSnapshotWriteBudget(s.log, s.env.tickCount)
	}
	s.followers.get(transfer.receiver.node).needsEntriesAfterSnapshot = transfer.chunk.Type == chunkLastRows
	isFinished := func(other *outgoingSnapshot) bool { return other == transfer }
	s.transfers = slices.DeleteFunc(s.transfers, isFinished)
	s.scheduler.outgoing = slices.DeleteFunc(s.scheduler.outgoing, isFinished)
	s.raft.ReportSnapshotEnd(transfer.receiver.node)
}

func (s *snapshotSender) cancel(node model.NodeID) {
	if transfer := s.findTransfer(node); transfer != nil {
		s.finish(transfer)
	}
}

func (s *snapshotSender) cancelAll() {
	for len(s.transfers) > 0 {
		s.finish(s.transfers[0])
	}
}
