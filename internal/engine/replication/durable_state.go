package replication

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication/generation"
	"github.com/edgechase/edgechase/internal/storage"
)

// durableState is a shard's state in storage.Log, and the only writer of that log.
// It outlives the shard's replicas.
type durableState struct {
	shard model.ShardID
	log   storage.Log
	syncs *syncQueue

	// hardState.Commit is written only with other changes and with membership entries.
	hardState raftpb.HardState
	// newestMembership is the newest committed membership that this node has received.
	// It may be ahead of the log. The node has a replica if and only if it is a member.
	newestMembership membership
	// unconfirmedRemoval is not stored. A restart thus equals the loss of the message that had it.
	unconfirmedRemoval membership
	// laterGenerationMembers are the members of a later generation that excludes this node, until it is adopted. They are not stored.
	laterGenerationMembers []model.NodeID
	// truncated is the last entry that the log may have dropped. A checkpoint at or after it has been
	// durable, so rows with an older one have lost data that this log cannot replay.
	truncated position
	// lost is an upper bound on the entries that this node acknowledged and knows that it no longer
	// holds: zero if there are none, and getUnknownPosition after a start without any state. It survives
	// restarts until the replica has caught up; otherwise an emptied replica would count as a copy.
	lost    position
	history historyID
	// fingerprints has at most one element per node. needsFingerprint means that the loaded state predates them.
	fingerprints     []upgradeFingerprint
	needsFingerprint bool
	// generation outlasts the replica, because newestMembership belongs to it.
	generation generation.Generation
	// seal, unless 0, keeps the replica out of its group. It is minSeal, or the number of the generation that a recovery is preparing.
	seal uint64
	// candidates are the nodes that may have begun a generation for a recovery that has sealed the replica. The slice is immutable.
	candidates []model.NodeID
	// sealSync and generationSync are the sequence numbers of the syncs that make the seal, and a generation that this node begins, durable.
	sealSync, generationSync uint64
	// termEnds has the last committed position of up to maxTermEndCount earlier terms, oldest first. It outlasts the entries.
	termEnds []position
}

const maxTermEndCount = 32

// recordTermEnd records that a committed entry of a later term follows last. That becomes durable with the truncation of those entries.
func (s *durableState) recordTermEnd(last position) {
	if count := len(s.termEnds); count == 0 || s.termEnds[count-1].Term < last.Term {
		s.termEnds = append(s.termEnds[max(count+1-maxTermEndCount, 0):], last)
	}
}

// load leaves the state unchanged if encoded is empty.
func (s *durableState) load(encoded []byte, entries []raftpb.Entry) error {
	var lastTerm uint64
	if len(entries) > 0 {
		lastTerm = entries[len(entries)-1].Term
	}
	if len(encoded) > 0 {
		if err := decodeState(encoded, lastTerm, s); err != nil {
			return err
		}
		s.needsFingerprint = encoded[0] < firstFingerprintVersion
	}
	if loss := s.log.GetLoss(s.shard); loss != (storage.LogLoss{}) {
		s.lost = position(storage.MaxLogLoss(storage.LogLoss(s.lost), loss))
		s.hardState.Commit = 0 // the remaining entries may end in some that the lost ones had replaced
	}
	return nil
}

func (s *durableState) save() {
	s.appendEntries(nil, true)
	s.syncs.requestSync()
}

func (s *durableState) appendEntries(entries []raftpb.Entry, includesState bool) {
	var encoded []byte
	if includesState {
		encoded = encodeState(s)
	}
	s.log.Append(s.shard, encoded, entries)
}

// resetLog removes all entries. The next one follows base.
func (s *durableState) resetLog(base position) {
	s.truncated = base
	s.log.Reset(s.shard, encodeState(s))
	s.syncs.requestSync()
}

// refersToEntries reports whether a truncation or a loss of entries is recorded.
func (s *durableState) refersToEntries() bool {
	return s.truncated != getInitialPosition() || s.log.GetLoss(s.shard) != storage.LogLoss{}
}

// forgetEntries empties the log of a removed member. The loss counts as unknown, because
// a node with an emptied disk may act on an outdated removal, and be a voter again.
func (s *durableState) forgetEntries() {
	s.hardState.Commit, s.lost = 0, getUnknownPosition()
	s.termEnds = nil
	s.resetLog(getInitialPosition())
	s.log.ClearLoss(s.shard)
}

// truncateLog requires a durable checkpoint at or after last.
func (s *durableState) truncateLog(last position) {
	if last.Index > s.truncated.Index {
		s.truncated = last
		s.appendEntries(nil, true)
	}
	s.log.Truncate(s.shard, s.truncated.Index)
}

func (s *durableState) getReclaimIndex() uint64 { return s.log.GetReclaimIndex(s.shard) }

// isLogDamaged reports whether damage has removed entries that are not yet replaced.
func (s *durableState) isLogDamaged() bool {
	return s.lost != position{} && s.lost != getUnknownPosition()
}

// clearLoss becomes durable after the entries that were appended before it.
func (s *durableState) clearLoss() {
	if s.lost != (position{}) {
		s.lost = position{}
		s.save() // first, because it replaces the commit index that load distrusted
		s.log.ClearLoss(s.shard)
	}
}

// raiseTerm must not be called while Raft runs.
func (s *durableState) raiseTerm(term uint64) {
	if term > s.hardState.Term {
		s.hardState.Term, s.hardState.Vote = term, raft.None
	}
}

// isStartingGeneration reports whether peers must not learn of the generation yet. They would give up their copies for one that a crash can still undo.
func (s *durableState) isStartingGeneration() bool { return !s.syncs.isComplete(s.generationSync) }

func (s *durableState) clearSeal() { s.seal, s.candidates = 0, nil }
