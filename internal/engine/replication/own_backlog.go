package replication

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/engine/credit"
)

// A leader's disk may lag like a follower, while the followers are a quorum. The backlog of its own appendStream is then
// in memory only. The leader acknowledges those entries to itself once it has written and synced them, as it does all others.

// appendOwnEntries handles a MsgStorageAppend of the leader, and reports whether its entries have joined the backlog.
func (s *appendStream) appendOwnEntries(entries []raftpb.Entry, hasNewVote bool) (isDeferred bool) {
	log := s.leader.log
	if (s.lacksCredit || s.backlogBytes > 0) && !hasNewVote && log.deferEntries(entries) {
		if s.backlogBytes == 0 {
			s.sentIndex = entries[0].Index - 1
		}
		s.backlogIndex, s.backlogBytes = log.memory.getLastIndex(), s.backlogBytes+sumEntryBytes(entries)
		s.leader.env.credits.scheduleBacklog(s)
		return true
	}
	s.writeOwnBacklog()
	log.appendEntries(entries, hasNewVote)
	s.recordAppend(credit.Foreground, entries)
	return false
}

// writeOwnBacklog needs no credit. It must precede any other append, and the end of the term.
func (s *appendStream) writeOwnBacklog() {
	if s.backlogBytes > 0 {
		s.backlogBytes = 0
		s.writeOwnEntries(s.leader.log.memory.getEntriesAfter(s.sentIndex))
	}
}

func (s *appendStream) writeOwnEntries(entries []raftpb.Entry) {
	leader, last := s.leader, getEntryPosition(&entries[len(entries)-1])
	leader.log.writeDeferredEntries(entries)
	s.recordAppend(credit.CatchUp, entries)
	leader.env.syncs.sendAfterSync(leader.driver, &raftpb.Message{Type: raftpb.MsgAppResp, To: uint64(s.node), Term: last.Term, Index: last.Index})
}
