package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/credit"
	"github.com/edgechase/edgechase/internal/storage"
)

// repairRetryTicks separates the snapshots that are offered to one damaged follower.
const repairRetryTicks = 10

// snapshotSender sends a replica's rows to the members whose next entry is no longer retained, and to those whose rows are damaged.
// Only a leader starts a transfer. It continues under later leaders, because the rows are committed.
type snapshotSender struct {
	env       *environment
	driver    *raftDriver
	scheduler *snapshotScheduler

	// transfers has at most one element per member. Each is also in scheduler.outgoing.
	transfers []*outgoingSnapshot
}

func (s *snapshotSender) findTransfer(node model.NodeID) *outgoingSnapshot {
	for _, transfer := range s.transfers {
		if transfer.receiver.node == node {
			return transfer
		}
	}
	return nil
}

// findCopyIndex returns copyProgress.Index of the transfer to node, or 0 if none has started.
func (s *snapshotSender) findCopyIndex(node model.NodeID) uint64 {
	if transfer := s.findTransfer(node); transfer != nil {
		return transfer.chunk.Index
	}
	return 0
}

// enqueue sends nothing from damaged rows, whose export would fail, and replaces no copy from another replica.
func (s *snapshotSender) enqueue(receiver *follower) {
	switch node := receiver.node; {
	case s.findTransfer(node) != nil:
	case !s.driver.log.membership.hasMember(node): // its silence is not counted, so the transfer would block others until its timeout
	case !receiver.isResponsive() || s.driver.applier.getDamage() != storage.DamageNone || receiver.copy.Index != 0 && receiver.copy.Sender != s.env.self:
		s.reportEnd(node)
	default:
		transfer := &outgoingSnapshot{
			sender: s, receiver: s.driver.peers.get(node), credit: credit.NewBulk(s.env.context, node), chunk: snapshotChunk{Transfer: s.env.generateID()},
		}
		s.transfers = append(s.transfers, transfer)
		s.scheduler.add(transfer)
	}
}

func (s *snapshotSender) repairFollowers(followers *followerSet) {
	for _, f := range followers.known {
		if f.damage != storage.DamageNone && s.env.tickCount >= f.nextRepairTick {
			f.nextRepairTick = s.env.tickCount + repairRetryTicks
			s.enqueue(f)
		}
	}
}

// recordInstalled records that node durably holds all entries through index.
func (s *snapshotSender) recordInstalled(node model.NodeID, index uint64) {
	s.env.stats.SnapshotsSent++
	leader := s.driver.leadership
	if leader == nil {
		return
	}
	leader.followers.get(node).nextRepairTick = s.env.tickCount + repairRetryTicks // its reported damage is outdated
	response := raftpb.Message{Type: raftpb.MsgAppResp, From: uint64(node), Term: leader.log.getTerm(), Index: index}
	if !leader.log.isExcludedFromQuorum(&response) {
		leader.raft.Step(&response)
	}
}

// finish ends transfer, complete or not.
func (s *snapshotSender) finish(transfer *outgoingSnapshot) {
	transfer.close()
	isFinished := func(other *outgoingSnapshot) bool { return other == transfer }
	s.transfers = slices.DeleteFunc(s.transfers, isFinished)
	s.scheduler.outgoing = slices.DeleteFunc(s.scheduler.outgoing, isFinished)
	s.reportEnd(transfer.receiver.node)
}

// reportEnd lets the library probe node again, unless it waits for a logSearch.
func (s *snapshotSender) reportEnd(node model.NodeID) {
	if leader := s.driver.leadership; leader != nil && leader.streams.findSearching(node) == nil {
		leader.raft.ReportSnapshotEnd(node)
	}
}

// cancelOffers ends the transfers that have no export yet. Rows of a later term could be ahead of the receiver's term.
func (s *snapshotSender) cancelOffers() {
	for _, transfer := range slices.Clone(s.transfers) {
		if transfer.export == nil {
			s.finish(transfer)
		}
	}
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
