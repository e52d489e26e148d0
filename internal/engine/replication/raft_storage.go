package replication

import (
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// raftStorage presents a replicaLog as a raft.Storage.
type raftStorage struct{ log *replicaLog }

func (s raftStorage) InitialState() (raftpb.HardState, raftpb.ConfState, error) {
	return s.log.state.hardState, s.log.membership.buildConfState(), nil
}

func (s raftStorage) FirstIndex() (uint64, error) { return s.log.memory.base.Index + 1, nil }

func (s raftStorage) LastIndex() (uint64, error) { return s.log.memory.getLastIndex(), nil }

func (s raftStorage) Term(index uint64) (uint64, error) { return s.log.memory.getTerm(index) }

func (s raftStorage) Entries(low, high, maxBytes uint64) ([]raftpb.Entry, error) {
	if low <= s.log.memory.base.Index {
		return nil, raft.ErrCompacted
	}
	return limitEntries(s.log.memory.getEntriesAfter(low - 1)[:high-low], int(min(maxBytes, math.MaxInt))), nil
}

// Snapshot only makes the library emit a MsgSnap, which starts a logSearch.
func (s raftStorage) Snapshot() (raftpb.Snapshot, error) {
	applied := s.log.applied
	return raftpb.Snapshot{Metadata: raftpb.SnapshotMetadata{Index: applied.Index, Term: applied.Term}}, nil
}
