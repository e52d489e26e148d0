package replication

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/credit"
	"github.com/edgechase/edgechase/internal/engine/health"
	"github.com/edgechase/edgechase/internal/engine/replication/rejoin"
	"github.com/edgechase/edgechase/internal/engine/replication/retention"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/storage"
)

// maxCatchUpBytes bounds one append from a backlog, so that the streams to a node take turns.
const maxCatchUpBytes = 64 << 10

// maxOverdraftBytes bounds what a window's streams send without credit, of backlogs that block their shards. A link that is
// merely long carries that in one round trip, where a window that has shrunk would need dozens.
const maxOverdraftBytes = 4 << 20

// lagGraceTicks lets a member that has returned reach its full rate, before that can limit its shard.
const lagGraceTicks = 30

// backlogResult is the outcome of appendStream.sendBacklog.
type backlogResult uint8

const (
	backlogNotReady backlogResult = iota
	backlogLacksCredit
	backlogSent
)

// sentAppend is an append that holds credit.
type sentAppend struct {
	lastIndex   uint64
	byteCount   int
	sendTime    time.Duration
	traffic     credit.Traffic
	isLinkPaced bool
}

// appendStream carries a leader's entries to one member, which may be the leader itself, under the window of its node.
// The library takes every append for sent. Those without credit become a backlog, which is sent later from the log.
type appendStream struct {
	leader *leadership
	node   model.NodeID
	budget *credit.LagBudget
	window *credit.Window // of budget
	link   *credit.Link

	inFlight []sentAppend
	// reservedBytes is the credit of proposals that the next flush appends. lacksCredit means that one of them got none.
	reservedBytes int
	lacksCredit   bool
	// The backlog has the entries after sentIndex through backlogIndex, if backlogBytes is not 0.
	sentIndex, backlogIndex uint64
	backlogBytes            int
	// lacksCatchUpCredit means that only credit has kept the last flush from sending the backlog.
	lacksCatchUpCredit bool
	// graceTicks remain until the shard waits for a member that was absent.
	graceTicks  int
	isScheduled bool // the stream is in creditPool.backlogged
	batch       appendBatch
	// reader is nil until the backlog needs it, and search while the library sends the entries.
	reader *retention.Reader
	search *logSearch
}

func (s *appendStream) findCreditLimit(traffic credit.Traffic, byteCount int) credit.Limit {
	return cmp.Or(s.window.FindLimit(traffic, byteCount), s.link.FindTransferLimit(traffic, byteCount))
}

func (s *appendStream) findLimit(byteCount int) credit.Limit {
	limit := s.findCreditLimit(credit.Foreground, byteCount)
	if !limit.IsReached() && (s.lacksCredit || s.backlogBytes > 0) {
		return credit.Limit{Node: s.node, Resource: credit.ResourceFollowerLag}
	}
	return limit
}

// isLagBounded reports whether the shard slows down for the member once that has used up its budget. No leader leaves itself behind.
func (s *appendStream) isLagBounded() bool {
	return s.node == s.leader.env.self || s.graceTicks == 0 && !s.budget.IsSilent()
}

// runTick leaves a member behind that counts as failed. The retained log keeps its entries.
func (s *appendStream) runTick(member *follower) {
	switch {
	case !member.isResponsive() || s.budget.IsSilent() || member.isBehindLog || member.health == health.Avoided:
		s.graceTicks = lagGraceTicks
	case member.isCaughtUp:
		s.graceTicks = 0
	default:
		s.graceTicks = max(s.graceTicks-1, 0)
	}
	if member.unresponsiveTicks > s.leader.env.electionTicks { // The other replicas on its node may still work, and need the credit.
		s.restart()
	}
}

func (s *appendStream) reserveCredit(byteCount int) {
	s.reservedBytes += byteCount
	s.window.Acquire(credit.Foreground, byteCount)
}

func (s *appendStream) cancelReservation() {
	s.window.Release(credit.Foreground, s.reservedBytes)
	s.reservedBytes, s.lacksCredit = 0, false
}

// recordAppend takes the credit for entries, beginning with the reservation.
func (s *appendStream) recordAppend(traffic credit.Traffic, entries []raftpb.Entry) {
	byteCount, reservedBytes := sumEntryBytes(entries), 0
	if traffic == credit.Foreground {
		reservedBytes = min(s.reservedBytes, byteCount)
	}
	s.reservedBytes -= reservedBytes
	s.window.Acquire(traffic, byteCount-reservedBytes)
	s.sentIndex = entries[len(entries)-1].Index
	s.batch.recordSend(s.leader.env)
	s.inFlight = append(s.inFlight, sentAppend{s.sentIndex, byteCount, s.leader.env.context.Now(), traffic, false})
}

// transmitAppend sends message through the link, and takes the credit for its entries.
func (s *appendStream) transmitAppend(traffic credit.Traffic, message *raftpb.Message) {
	isDelayed, route := false, wire.Route(s.leader.peers.state.shard)
	if outbound := s.leader.peers.wrapRaftMessage(message); outbound != nil {
		s.leader.env.stats.MessagesSent++
		isDelayed = s.link.Send(route, traffic, outbound, sumEntryBytes(message.Entries))
		if isDelayed && (outbound.isUrgent || s.leader.proposals.isUrgent) {
			s.link.FlushAppends(route)
		}
	}
	if len(message.Entries) > 0 {
		s.recordAppend(traffic, message.Entries)
		s.inFlight[len(s.inFlight)-1].isLinkPaced = isDelayed
	}
}

// isWithheld reports whether all entries must wait in the backlog.
func (s *appendStream) isWithheld() bool {
	return s.leader.transfer.withholdsEntriesFrom(s.node) || s.leader.followers.isContactSuspended(s.node)
}

// sendAppend sends an append of the library, or adds it to the backlog. New entries that asked for no credit need none.
func (s *appendStream) sendAppend(message *raftpb.Message) {
	isContinuation := message.Index == s.backlogIndex && s.search == nil
	if !isContinuation { // the library has given up the earlier appends
		s.reset()
		s.sentIndex = message.Index
	}
	if s.backlogIndex = getLastIndex(message); isContinuation && s.deferAppend(message) {
		return
	}
	isNew := s.backlogIndex > s.leader.log.memory.getLastIndex()
	if isNew && s.backlogBytes == 0 && !s.lacksCredit && !s.isWithheld() {
		s.transmitAppend(credit.Foreground, message)
		return
	}
	s.backlogBytes += sumEntryBytes(message.Entries)
	s.leader.env.credits.scheduleBacklog(s)
}

// sendEmptyAppend lets the member report lost appends. It must not take the backlog for one.
func (s *appendStream) sendEmptyAppend(message *raftpb.Message) {
	if s.search != nil { // the library no longer waits for a snapshot
		s.reset()
	}
	if s.backlogBytes > 0 {
		s.sendEmptyBacklogAppend()
	} else {
		s.transmitAppend(credit.Foreground, message)
	}
}

func (s *appendStream) sendEmptyBacklogAppend() {
	if unsent, err := s.readUnsent(); err == nil {
		s.sendEntries(unsent.Base, nil)
	}
}

// readUnsent returns entries that follow sentIndex.
func (s *appendStream) readUnsent() (storage.LogRange, error) {
	if s.reader == nil {
		s.reader = s.leader.log.retained.NewReader(func() {}) // The next Host.Flush tries all backlogs.
	}
	return s.reader.Read(s.sentIndex)
}

func (s *appendStream) sendEntries(base storage.LogPosition, entries []raftpb.Entry) {
	log := s.leader.log
	if s.node == s.leader.env.self {
		s.writeOwnEntries(entries)
		return
	}
	s.transmitAppend(credit.CatchUp, &raftpb.Message{
		Type: raftpb.MsgApp, To: uint64(s.node), Term: log.getTerm(),
		Index: base.Index, LogTerm: base.Term, Entries: entries, Commit: log.getCommitIndex(),
	})
}

// sendBacklog sends one append if there is a backlog and credit for it. No Ready may be unhandled.
func (s *appendStream) sendBacklog() backlogResult {
	if s.backlogBytes == 0 || s.isWithheld() {
		return backlogNotReady
	}
	unsent, err := s.readUnsent()
	switch {
	case errors.Is(err, retention.ErrPending):
		return backlogNotReady
	case s.search != nil && err != nil:
		s.requestSnapshot()
		return backlogNotReady
	case err != nil:
		s.restart()
		return backlogNotReady
	case s.search != nil && s.search.isProbing:
		if !s.search.isProbeSent {
			s.search.isProbeSent = true
			s.sendEntries(unsent.Base, nil)
		}
		return backlogNotReady
	}
	lagBytes := s.budget.GetOverdraft()
	maxBytes := min(max(s.window.GetFreeBytes(credit.CatchUp), lagBytes, 0), maxCatchUpBytes)
	mayOverdraw := s.isBacklogBlockingShard() && s.window.GetFreeBytes(credit.CatchUp) > -maxOverdraftBytes
	if mayOverdraw {
		maxBytes = maxCatchUpBytes
	}
	entries := limitEntries(unsent.Entries[:storage.CountEntriesBelow(unsent.Entries, s.backlogIndex+1)], maxBytes)
	byteCount := sumEntryBytes(entries)
	lacksWindow := s.window.FindLimit(credit.CatchUp, byteCount).IsReached() && lagBytes <= 0
	if !mayOverdraw && (lacksWindow || s.link.FindTransferLimit(credit.CatchUp, byteCount).IsReached()) {
		return backlogLacksCredit
	}
	if s.sendEntries(unsent.Base, entries); mayOverdraw {
		s.link.FlushAppends(wire.Route(s.leader.peers.state.shard))
	}
	if s.search != nil {
		s.extendSearchBacklog()
	} else {
		s.backlogBytes -= byteCount
	}
	s.leader.transfer.advance()
	return backlogSent
}

// isBacklogBlockingShard reports whether entries that need no credit wait for the backlog: fences, the opening of a lock
// table, or its handover. New values still wait for credit, so that happens only after a failure, an election or a transfer.
func (s *appendStream) isBacklogBlockingShard() bool {
	leader, voters := s.leader, s.leader.log.membership.Voters
	return s.node == leader.transfer.target || slices.Contains(voters, s.node) && !rejoin.HasQuorum(voters, func(node model.NodeID) bool {
		other := leader.streams.get(node)
		if node == leader.env.self || other.backlogBytes > 0 {
			return other.backlogBytes == 0
		}
		// A follower that neither has the entries nor is receiving them needs a replica copy.
		f := leader.followers.get(node)
		return f.isResponsive() && (f.isCaughtUp || len(other.inFlight) > 0 && !f.isSlow())
	})
}

// handleAcknowledgment returns the credit of the entries through index.
func (s *appendStream) handleAcknowledgment(index uint64, receipt syncReceipt) {
	s.window.SetDebt(receipt.Debt)
	s.batch.recordAcknowledgment(index, s.leader.env.context.Now())
	for len(s.inFlight) > 0 && s.inFlight[0].lastIndex <= index {
		sent := s.inFlight[0]
		s.inFlight = removeFirst(s.inFlight)
		s.window.Release(sent.traffic, sent.byteCount)
		s.budget.Acknowledge(sent.byteCount)
		if sent.lastIndex == index {
			s.window.AddSample(credit.Sample{
				ByteCount: sent.byteCount, SendTime: sent.sendTime, SyncDelay: receipt.Delay, SyncBytes: receipt.ByteCount, InputDelay: receipt.InputDelay,
				IsLinkPaced: sent.isLinkPaced,
			})
		}
	}
}

// restart makes the library send all unacknowledged entries again.
func (s *appendStream) restart() {
	if s.search != nil {
		s.leader.raft.ReportSnapshotEnd(s.node)
	}
	s.reset()
	s.leader.raft.ReportUnreachable(s.node)
}

// reset drops the backlog, and returns the credit of the appends in flight.
func (s *appendStream) reset() {
	s.releaseAppends()
	s.backlogIndex, s.backlogBytes, s.reader, s.search = 0, 0, nil, nil
}

func (s *appendStream) releaseAppends() {
	for _, sent := range s.inFlight {
		s.window.Release(sent.traffic, sent.byteCount)
	}
	s.inFlight = s.inFlight[:0]
}
