package replication

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication/replicacopy"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/storage"
)

// copyReply is a controlMessage.
type copyReply struct{ replicacopy.Reply }

func (m *copyReply) isValid() bool { return m.IsValid() }

// repairRetryTicks separates the snapshots that are offered to one damaged follower.
const repairRetryTicks = 10

// snapshotSender sends a replica's rows to the members whose next entry is no longer retained, and to those whose rows are damaged.
// Only a leader starts a transfer. It continues under later leaders, because the rows are committed.
// It implements replicacopy.Source.
type snapshotSender struct {
	replicacopy.Sender
	env    *environment
	driver *raftDriver
}

// enqueue sends nothing from damaged rows, whose export would fail, and replaces no copy from another replica.
func (s *snapshotSender) enqueue(receiver *follower) {
	switch node := receiver.node; {
	case s.HasTransfer(node):
	case !s.driver.log.membership.hasMember(node): // its silence is not counted, so the transfer would block others until its timeout
	case !receiver.isResponsive() || s.driver.applier.getDamage() != storage.DamageNone || receiver.copy.Index != 0 && receiver.copy.Sender != s.env.self:
		s.reportEnd(node)
	default:
		s.Enqueue(node, s.env.generateID())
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

// reportEnd lets the library probe node again, unless it waits for a logSearch.
func (s *snapshotSender) reportEnd(node model.NodeID) {
	if leader := s.driver.leadership; leader != nil && leader.streams.findSearching(node) == nil {
		leader.raft.ReportSnapshotEnd(node)
	}
}

func (s *snapshotSender) GetAppliedIndex() uint64 { return s.driver.log.applied.Index }

func (s *snapshotSender) OpenExport() (metadata []byte, rows storage.Export) {
	source := s.driver.applier
	metadata = source.saveMachine(source.log.applied, source.log.membership)
	return metadata, source.rows.OpenExport()
}

func (s *snapshotSender) SendPiece(node model.NodeID, piece *replicacopy.Piece) {
	piece.Cookie = s.driver.peers.get(node).outgoingCookie
	s.env.stats.SnapshotBytesSent += uint64(s.env.context.SendOnLane(node, wire.LaneBulk, wire.Route(s.driver.log.state.shard), piece))
}

func (s *snapshotSender) ShouldAbandon(node model.NodeID, silentTicks int, isComplete bool) bool {
	switch leader := s.driver.leadership; {
	case !s.driver.log.membership.hasMember(node): // Another leader may have removed it.
		return true
	case leader == nil:
		return silentTicks > s.env.syncs.stallTicks
	case isComplete:
		return leader.followers.get(node).unresponsiveTicks > s.env.syncs.stallTicks
	default:
		return leader.followers.get(node).unresponsiveTicks > s.env.electionTicks
	}
}

func (s *snapshotSender) FinishCopy(node model.NodeID, index uint64, isInstalled bool) {
	if isInstalled {
		s.recordInstalled(node, index)
	}
	s.reportEnd(node)
}
