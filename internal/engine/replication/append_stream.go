package replication

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/credit"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// maxCatchUpBytes bounds one append from a backlog, so that the streams to a node take turns.
const maxCatchUpBytes = 64 << 10

// maxOverdraftBytes bounds what a window's streams send without credit, of backlogs that block their shards. A link that is
// merely long carries that in one round trip, where a window that has shrunk would need dozens.
const maxOverdraftBytes = 4 << 20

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
	window *credit.Window
	link   *credit.Link

	inFlight []sentAppend
	// reservedBytes is the credit of proposals that the next flush appends. lacksCredit means that one of them got none.
	reservedBytes int
	lacksCredit   bool
	// The backlog has the entries after sentIndex through backlogIndex, if backlogBytes is not 0.
	sentIndex, backlogIndex uint64
	backlogBytes            int
	// lagCreditBytes may be proposed while the member lags.
	lagCreditBytes int
	isScheduled    bool // the stream is in creditPool.backlogged
	batch          appendBatch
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

// findHealthyLimit is findLimit for a member that the quorum does not need. One that catches up may lag.
func (s *appendStream) findHealthyLimit(byteCount int) credit.Limit {
	switch {
	case s.backlogBytes == 0 && !s.lacksCredit:
		return s.findCreditLimit(credit.Foreground, byteCount)
	case s.lagCreditBytes < 0 && s.isLagging():
		return credit.Limit{Node: s.node, Resource: credit.ResourceFollowerLag}
	default:
		return credit.Limit{}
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

// sendAppend sends an append of the library, or adds it to the backlog. New entries that asked for no credit need none.
func (s *appendStream) sendAppend(message *raftpb.Message) {
	isContinuation := message.Index == s.backlogIndex
	if !isContinuation { // the library has given up the earlier appends
		s.reset()
		s.sentIndex = message.Index
	}
	if s.backlogIndex = getLastIndex(message); isContinuation && s.deferAppend(message) {
		return
	}
	isNew := s.backlogIndex > s.leader.log.memory.getLastIndex()
	if isNew && s.backlogBytes == 0 && !s.lacksCredit && !s.leader.transfer.withholdsEntriesFrom(s.node) {
		s.transmitAppend(credit.Foreground, message)
		return
	}
	s.backlogBytes += sumEntryBytes(message.Entries)
	s.leader.env.credits.scheduleBacklog(s)
}

// sendEmptyAppend lets the member report lost appends. It must not take the backlog for one.
func (s *appendStream) sendEmptyAppend(message *raftpb.Message) {
	if s.backlogBytes > 0 {
		s.sendEntries(nil)
	} else {
		s.transmitAppend(credit.Foreground, message)
	}
}

// sendEntries sends entries, which follow sentIndex.
func (s *appendStream) sendEntries(entries []raftpb.Entry) {
	log := s.leader.log
	if term, err := log.memory.getTerm(s.sentIndex); err == nil {
		s.transmitAppend(credit.CatchUp, &raftpb.Message{
			Type: raftpb.MsgApp, To: uint64(s.node), Term: log.getTerm(),
			Index: s.sentIndex, LogTerm: term, Entries: entries, Commit: log.getCommitIndex(),
		})
	}
}

// sendBacklog sends one append if there is a backlog and credit for it. No Ready may be unhandled.
func (s *appendStream) sendBacklog() (isSent bool) {
	if s.backlogBytes == 0 || s.leader.transfer.withholdsEntriesFrom(s.node) {
		return false
	}
	maxBytes := min(max(s.window.GetFreeBytes(credit.CatchUp), 0), maxCatchUpBytes)
	mayOverdraw := s.isBacklogBlockingShard() && s.window.GetFreeBytes(credit.CatchUp) > -maxOverdraftBytes
	if mayOverdraw {
		maxBytes = maxCatchUpBytes
	}
	entries, err := raftStorage{s.leader.log}.Entries(s.sentIndex+1, s.backlogIndex+1, uint64(maxBytes))
	if err != nil { // the entries have left the memory, so the library has to start a snapshot
		s.restart()
		return false
	}
	byteCount := sumEntryBytes(entries)
	if !mayOverdraw && s.findCreditLimit(credit.CatchUp, byteCount).IsReached() {
		return false
	}
	s.sendEntries(entries)
	if s.backlogBytes -= byteCount; mayOverdraw {
		s.link.FlushAppends(wire.Route(s.leader.peers.state.shard))
	}
	s.leader.transfer.advance()
	return true
}

// isBacklogBlockingShard reports whether entries that need no credit wait for the backlog: fences, the opening of a lock
// table, or its handover. New values still wait for credit, so that happens only after a failure, an election or a transfer.
func (s *appendStream) isBacklogBlockingShard() bool {
	leader, voters := s.leader, s.leader.log.membership.Voters
	return s.node == leader.transfer.target || slices.Contains(voters, s.node) && !leader.followers.hasQuorum(voters, func(f *follower) bool {
		// A follower that neither has the entries nor is receiving them needs a replica copy.
		other := leader.streams.get(f.node)
		return f.isResponsive() && other.backlogBytes == 0 && (f.isCaughtUp || len(other.inFlight) > 0 && !f.isSlow())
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
		s.addLagCredit(sent.byteCount)
		if sent.lastIndex == index {
			s.window.AddSample(credit.Sample{
				ByteCount: sent.byteCount, SendTime: sent.sendTime, SyncDelay: receipt.Delay, SyncBytes: receipt.ByteCount, InputDelay: receipt.InputDelay,
				IsLinkPaced: sent.isLinkPaced,
			})
		}
	}
}

// getRelativeLag returns the backlog as a multiple of its target, a quarter of the entries that stay in memory.
func (s *appendStream) getRelativeLag() float64 {
	return 4 * float64(s.backlogBytes) / float64(min(s.leader.env.logShareBytes, maxReplicaLogBytes))
}

func (s *appendStream) isLagging() bool { return s.backlogBytes > 0 && s.getRelativeLag() > 0.5 }

// addLagCredit ties the shard's rate to that of a lagging member: equal at the target lag, and at least half of it beyond.
func (s *appendStream) addLagCredit(acknowledgedBytes int) {
	if s.isLagging() {
		s.lagCreditBytes += int(float64(acknowledgedBytes) * max(2-s.getRelativeLag(), 0.5))
	} else {
		s.lagCreditBytes = 0
	}
}

// restart makes the library send all unacknowledged entries again.
func (s *appendStream) restart() {
	s.reset()
	s.leader.raft.ReportUnreachable(s.node)
}

// reset drops the backlog, and returns the credit of the appends in flight.
func (s *appendStream) reset() {
	for _, sent := range s.inFlight {
		s.window.Release(sent.traffic, sent.byteCount)
	}
	s.inFlight, s.backlogIndex, s.backlogBytes, s.lagCreditBytes = s.inFlight[:0], 0, 0, 0
}
