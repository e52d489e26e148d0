package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication/retention"
	"github.com/edgechase/edgechase/internal/storage"
)

// replicaLog is a replica's Raft log, in memory and on disk, with the memberships that its entries define.
//
//	memory.base <= applied <= state.hardState.Commit <= last index
type replicaLog struct {
	state  *durableState
	memory memoryLog
	// deferredCount entries at the end of memory are not yet written. Only a leader has any.
	deferredCount int
	// retained has entries through memory.base, while a hold needs them.
	retained *retention.Log

	applied position
	// membership is the one as of applied. Only a replica without rows, which has lost that one, uses a newer one.
	membership membership
	// pendingMemberships has one element for each membership entry after applied, oldest first.
	pendingMemberships []membership
	// settledMembership is the position of a membership that is known to have followed one of at least four voters.
	settledMembership position
	// replicatedIndex is held by all members that are caught up, and holds has what the others need.
	// Both are from the last leader. They are zero before its first heartbeat, and if it has no rows.
	replicatedIndex uint64
	holds           []memberHold
	// hasUnusableEntries means that the entries on disk do not continue memory.base. They stay there
	// until the replica joins its group or the log is near its size limit.
	hasUnusableEntries bool
	// detachedEntries are unusable entries that follow a gap after memory.base. Restored rows may make them usable.
	detachedEntries []raftpb.Entry
	// recoveredBytes is the size of the entries at start-up.
	recoveredBytes int
	// overlapEnd is minLogOverlap after the last copy, which has brought none of the earlier entries.
	overlapEnd time.Duration
}

// GetEntries implements retention.Memory.
func (l *replicaLog) GetEntries() (history uint64, entries storage.LogRange) {
	return l.state.history.Shard, storage.LogRange{Base: storage.LogPosition(l.memory.base), Entries: l.memory.entries}
}

func (l *replicaLog) getTerm() uint64 { return l.state.hardState.Term }

func (l *replicaLog) getCommitIndex() uint64 { return l.state.hardState.Commit }

func (l *replicaLog) getCommitPosition() position {
	term, _ := l.memory.getTerm(l.getCommitIndex())
	return position{Term: term, Index: l.getCommitIndex()}
}

// contradictsCommit reports whether the committed entries prove that this log never holds the position other.
func (l *replicaLog) contradictsCommit(other position) bool {
	if own := l.getCommitPosition(); other.Index > own.Index {
		return other.Term < own.Term
	}
	return other.Index >= l.memory.base.Index && !l.memory.hasPosition(other)
}

func (l *replicaLog) isEmpty() bool { return l.memory.getLastPosition() == getInitialPosition() }

// restore sets the log to the applied position and those stored entries that continue it.
func (l *replicaLog) restore(applied position, members membership, entries []raftpb.Entry) {
	switch {
	case len(entries) == 0 || entries[0].Index == applied.Index+1:
		l.memory = memoryLog{base: applied, entries: entries}
	case entries[0].Index == l.state.truncated.Index+1:
		l.memory = memoryLog{base: l.state.truncated, entries: entries}
	default:
		l.memory = memoryLog{base: getEntryPosition(&entries[0]), entries: entries[1:]}
	}
	l.memory.sizeBytes = sumEntryBytes(l.memory.entries)
	l.recoveredBytes = l.memory.sizeBytes
	if l.memory.base.Index > applied.Index { // a version 1 state does not record the truncation
		l.state.lost, l.detachedEntries = getUnknownPosition(), entries
	}
	l.moveTo(applied, members)
}

// moveTo continues from the checkpoint at applied. It keeps the entries if they include that position.
func (l *replicaLog) moveTo(applied position, members membership) {
	if !l.memory.hasPosition(applied) {
		l.memory, l.hasUnusableEntries = memoryLog{base: applied}, true
	}
	l.applied, l.membership, l.pendingMemberships = applied, members, nil
	l.recordPendingMemberships(l.memory.getEntriesAfter(applied.Index))
	l.state.raiseTerm(applied.Term)
	l.state.hardState.Commit = min(max(l.getCommitIndex(), applied.Index), l.memory.getLastIndex())
}

// discardUnusableEntries must precede the first append after moveTo.
func (l *replicaLog) discardUnusableEntries() {
	if l.hasUnusableEntries {
		l.hasUnusableEntries, l.detachedEntries = false, nil
		l.state.resetLog(l.memory.base)
	}
}

// appendEntries replaces the log from entries[0].Index on.
func (l *replicaLog) appendEntries(entries []raftpb.Entry, hasNewVote bool) {
	if !hasNewVote && len(entries) == 0 {
		return
	}
	assertInvariant(!l.hasUnusableEntries, "appended entries continue those on disk")
	assertInvariant(len(entries) == 0 || entries[0].Index > l.applied.Index, "an applied entry is never replaced")
	assertInvariant(len(entries) == 0 || l.deferredCount == 0, "entries are written in order")
	l.recordPendingMemberships(entries)
	// A membership entry is stored with the commit index, which covers the previous
	// one. Otherwise a restarted replica could campaign with a quorum two changes old.
	// The first entry is stored with the history that it makes binding.
	l.state.appendEntries(entries, hasNewVote || l.isEmpty() || len(l.pendingMemberships) > 0)
	l.memory.appendEntries(entries)
}

// deferEntries adds entries to the end of the memory only, unless appendEntries would store the state with them.
func (l *replicaLog) deferEntries(entries []raftpb.Entry) (isDeferred bool) {
	if l.isEmpty() || len(l.pendingMemberships) > 0 || slices.ContainsFunc(entries, func(entry raftpb.Entry) bool { return entry.Type != raftpb.EntryNormal }) {
		return false
	}
	l.memory.appendEntries(entries)
	l.deferredCount += len(entries)
	return true
}

// writeDeferredEntries takes the oldest of them.
func (l *replicaLog) writeDeferredEntries(entries []raftpb.Entry) {
	l.state.appendEntries(entries, false)
	l.deferredCount -= len(entries)
}

func (l *replicaLog) getWrittenIndex() uint64 {
	return l.memory.getLastIndex() - uint64(l.deferredCount)
}

// recordPendingMemberships updates pendingMemberships for entries, which replace the end of the log.
func (l *replicaLog) recordPendingMemberships(entries []raftpb.Entry) {
	if len(entries) > 0 && len(l.pendingMemberships) > 0 {
		isReplaced := func(pending membership) bool { return pending.Position.Index >= entries[0].Index }
		l.pendingMemberships = slices.DeleteFunc(l.pendingMemberships, isReplaced)
	}
	for index := range entries {
		if decoded := decodeMembershipEntry(&entries[index]); decoded != nil {
			l.pendingMemberships = append(l.pendingMemberships, *decoded)
		}
	}
}

// findPendingMembership returns the newest unapplied membership at or before maxIndex, or nil.
func (l *replicaLog) findPendingMembership(maxIndex uint64) *membership {
	for index := len(l.pendingMemberships) - 1; index >= 0; index-- {
		if pending := &l.pendingMemberships[index]; pending.Position.Index <= maxIndex {
			return pending
		}
	}
	return nil
}

// isMembershipCommitUnknown reports whether the log holds the newest committed membership beyond the commit index.
func (l *replicaLog) isMembershipCommitUnknown() bool {
	committed := l.state.newestMembership.Position
	return committed.Index > l.getCommitIndex() && l.memory.hasPosition(committed)
}

// isMembershipSettled is rejoin.Survey.IsSettled.
func (l *replicaLog) isMembershipSettled() bool {
	return l.settledMembership == l.state.newestMembership.Position
}

// isExcludedFromQuorum reports whether response is a vote or an acknowledgment of a voter whose uncommitted demotion or
// removal leaves the quorum size unchanged. Without those, each quorum is one of both memberships. Two of three voters could
// otherwise commit that change, or elect a leader, with only one witness among the two that remain.
func (l *replicaLog) isExcludedFromQuorum(response *raftpb.Message) bool {
	if len(l.pendingMemberships) == 0 {
		return false
	}
	isCounted := response.Type == raftpb.MsgAppResp && response.Term == l.getTerm() ||
		(response.Type == raftpb.MsgVoteResp || response.Type == raftpb.MsgPreVoteResp) && !response.Reject
	last, sender := &l.pendingMemberships[len(l.pendingMemberships)-1], model.NodeID(response.From)
	return isCounted && last.Position.Index > l.getCommitIndex() && len(last.Voters)%2 == 0 &&
		slices.Contains(l.membership.Voters, sender) && !slices.Contains(last.Voters, sender)
}
