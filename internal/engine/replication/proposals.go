package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/engine/replication/raftnode"
)

// MinBurstEntryBytes is the size from which an entry of a mass resolution is worth expediting.
const MinBurstEntryBytes = 16 << 10

// minLargeEntryBytes is the size from which an entry must be applied before later ones are submitted.
const minLargeEntryBytes = 2 << 20

// proposalQueue buffers a leader's proposals, so that each flush sends them as one message.
type proposalQueue struct {
	env   *environment
	raft  *raftnode.Node
	log   *replicaLog
	peers *peerSet

	entries  []raftpb.Entry
	isUrgent bool
	// barrierIndex is that of the last membership entry. Proposals wait until it is applied, so
	// that whoever holds an entry knows which voters committed it, and can name them in a report.
	barrierIndex uint64
	// largeEntryIndex is that of the last large entry. Appending several in one flush
	// would stall the loop until clients take the node for failed.
	largeEntryIndex uint64
	// isHeld keeps the log from growing during a leaderTransfer, whose target could otherwise never
	// hold all of it. Only the first exemptCount entries, which were proposed earlier, are submitted.
	isHeld      bool
	exemptCount int
}

func (q *proposalQueue) add(data []byte) {
	q.entries = append(q.entries, raftpb.Entry{Data: data})
	q.raft.RequestFlush()
}

func (q *proposalQueue) hold() { q.isHeld, q.exemptCount = true, len(q.entries) }

func (q *proposalQueue) release() { q.isHeld, q.exemptCount = false, 0 }

func (q *proposalQueue) isBlocked() bool {
	return q.log.applied.Index < max(q.barrierIndex, q.largeEntryIndex)
}

func (q *proposalQueue) submit() {
	entryCount := len(q.entries)
	if q.isHeld {
		entryCount = q.exemptCount
	}
	if entryCount == 0 || q.isBlocked() {
		return
	}
	if index := slices.IndexFunc(q.entries[:entryCount], isLargeEntry); index >= 0 {
		entryCount = index + 1
		q.largeEntryIndex = q.log.memory.getLastIndex() + uint64(entryCount)
	}
	if q.isUrgent {
		q.peers.urgentIndex, q.isUrgent = q.log.memory.getLastIndex()+uint64(entryCount), false
	}
	q.env.stats.EntriesProposed += uint64(entryCount)
	q.raft.Propose(q.entries[:entryCount])
	q.entries, q.exemptCount = slices.Delete(q.entries, 0, entryCount), max(q.exemptCount-entryCount, 0)
}

func isLargeEntry(entry raftpb.Entry) bool { return len(entry.Data) >= minLargeEntryBytes }

// submitMembership returns the index of the new entry. No Ready may be unhandled.
func (q *proposalQueue) submitMembership(next *membership) (index uint64) {
	assertInvariant(q.log.applied.Index >= q.barrierIndex, "memberships change one at a time")
	q.barrierIndex = q.log.memory.getLastIndex() + 1
	q.raft.Propose([]raftpb.Entry{encodeMembershipEntry(next)})
	return q.barrierIndex
}
