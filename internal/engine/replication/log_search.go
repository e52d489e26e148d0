package replication

import (
	"go.etcd.io/raft/v3/raftpb"
)

// logSearch is the state of an appendStream whose member needs entries that have left the memory. The library then waits for
// a snapshot, and sends nothing. The stream finds the end of the member's log with empty appends, and sends what follows from
// the retained log. These are ordinary appends, and the library continues once it has seen the acknowledgment of memoryLog.base.
type logSearch struct {
	// isProbing means that the member is not known to hold the entry at sentIndex.
	isProbing, isProbeSent bool
	// acceptedIndex is the highest that the member has acknowledged during this search.
	acceptedIndex uint64
}

// startSearch handles the library's request for a snapshot.
func (s *appendStream) startSearch() {
	s.reset()
	s.search = new(logSearch)
	s.probeIndex(s.leader.log.memory.base.Index)
}

func (s *appendStream) probeIndex(index uint64) {
	s.releaseAppends()
	s.search.isProbing, s.search.isProbeSent, s.sentIndex = true, false, index
	s.extendSearchBacklog()
}

// extendSearchBacklog adds the entries that the library has withheld. Their size is not known before they are read.
func (s *appendStream) extendSearchBacklog() {
	s.backlogIndex = s.leader.log.memory.getLastIndex()
	if s.search.isProbing || s.sentIndex < s.backlogIndex {
		s.backlogBytes = maxReplicaLogBytes
		s.leader.env.credits.scheduleBacklog(s)
	} else {
		s.backlogBytes = 0
	}
}

// repeatSearchProbe runs once per heartbeat response. Its empty append also lets the member report lost ones.
func (s *appendStream) repeatSearchProbe() {
	s.search.isProbeSent = false
	if s.extendSearchBacklog(); !s.search.isProbing {
		s.sendEmptyBacklogAppend()
	}
}

// handleSearchResponse reports whether the library is to see response too.
func (s *appendStream) handleSearchResponse(response *raftpb.Message) (isAdmitted bool) {
	search, log := s.search, s.leader.log
	if response.Reject {
		s.handleSearchRejection(response.Index, response.RejectHint)
		return false
	}
	search.acceptedIndex = max(search.acceptedIndex, response.Index)
	switch {
	case response.Index >= log.memory.base.Index:
		s.reset()
	case response.Index >= s.sentIndex: // A member answers an append that precedes its commit index with that index.
		search.isProbing, s.sentIndex = false, response.Index
		s.leader.followers.get(s.node).isBehindLog = false
	}
	return true
}

// handleSearchRejection continues before rejectedIndex. The member's log matches at most through hintIndex.
func (s *appendStream) handleSearchRejection(rejectedIndex, hintIndex uint64) {
	search, baseIndex := s.search, s.leader.log.retained.GetBaseIndex()
	switch {
	case search.isProbing && rejectedIndex != s.sentIndex, rejectedIndex <= search.acceptedIndex: // outdated
	case search.acceptedIndex != 0: // An append is lost.
		s.probeIndex(search.acceptedIndex)
	case rejectedIndex <= baseIndex || hintIndex < baseIndex:
		s.requestSnapshot()
	case hintIndex < rejectedIndex:
		s.probeIndex(hintIndex)
	default: // The member has uncommitted entries of an earlier term. It answers this probe with its commit index.
		s.probeIndex(baseIndex)
	}
}

func (s *appendStream) requestSnapshot() {
	s.reset()
	s.leader.followers.get(s.node).isBehindLog = true
	s.leader.snapshots.enqueue(s.leader.followers.get(s.node))
}
