package wal

import (
	"bytes"
	"math"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
)

// salvagedShard replays one shard's records from a log with gaps, which are runs of unreadable batches.
type salvagedShard struct {
	state          []byte
	loss           storage.LogLoss
	truncatedIndex uint64
	// entries is the contiguous end of the log.
	entries []raftpb.Entry
	// missingIndex is the highest index that a gap has removed. While it is above
	// truncatedIndex, the usable entries are only those in prefix, which precede the gap.
	missingIndex uint64
	prefix       []raftpb.Entry
	// isUnverified means that the last gap may have held entries of this shard.
	isUnverified bool
}

func (s *salvagedShard) applyRecord(applied *record) {
	switch applied.kind {
	case kindEntry:
		s.addEntry(applied.Entry)
	case kindState:
		s.state = bytes.Clone(applied.Data)
	case kindReset:
		s.removeEntries()
	case kindTruncate:
		s.truncatedIndex = max(s.truncatedIndex, applied.Index)
		s.entries = s.entries[storage.CountEntriesBelow(s.entries, applied.Index+1):]
		s.prefix = s.prefix[storage.CountEntriesBelow(s.prefix, applied.Index+1):]
	case kindLoss:
		s.loss = storage.LogLoss{Term: applied.Term, Index: applied.Index}
	case kindLast:
		s.verifyEnd(applied.Term, applied.Index)
	case kindLink, kindCompressed:
	}
}

func (s *salvagedShard) removeEntries() { *s = salvagedShard{state: s.state, loss: s.loss} }

func (s *salvagedShard) hasMissingEntries() bool { return s.missingIndex > s.truncatedIndex }

// endsAt proves all entries correct if the position is, by Raft's log matching property.
func (s *salvagedShard) endsAt(term, index uint64) bool {
	count := len(s.entries)
	return count > 0 && s.entries[count-1].Term == term && s.entries[count-1].Index == index
}

func (s *salvagedShard) markMissingThrough(index uint64) {
	if !s.hasMissingEntries() {
		s.prefix = s.entries
	}
	s.entries, s.missingIndex = nil, index
}

func (s *salvagedShard) addEntry(entry raftpb.Entry) {
	s.entries = s.entries[:storage.CountEntriesBelow(s.entries, entry.Index)]
	s.missingIndex = min(s.missingIndex, entry.Index-1)
	if s.isUnverified && !s.endsAt(entry.Term, entry.Index-1) {
		s.markMissingThrough(entry.Index - 1)
	}
	entry.Data = bytes.Clone(entry.Data)
	s.entries, s.isUnverified = append(s.entries, entry), false
}

// verifyEnd compares the entries with the last position according to a summary.
func (s *salvagedShard) verifyEnd(term, index uint64) {
	switch {
	case !s.isUnverified || s.endsAt(term, index):
	case index == 0:
		s.removeEntries()
	default:
		s.markMissingThrough(index)
		s.truncatedIndex = 0                                   // The gap may have held a reset. The summary's next record has the value.
		s.entries = []raftpb.Entry{{Term: term, Index: index}} // has no data, and is truncated before it could be used
	}
	s.isUnverified = false
}

// appendRecords appends the records that replace the shard's log with its usable part.
func (s *salvagedShard) appendRecords(buffer []byte, shard model.ShardID) []byte {
	entries, loss := s.entries, s.loss
	if s.hasMissingEntries() {
		last := s.entries[len(s.entries)-1]
		entries, loss = s.prefix, storage.MaxLogLoss(loss, storage.LogLoss{Term: last.Term, Index: last.Index})
	}
	if s.isUnverified {
		loss = storage.LogLoss{Term: math.MaxUint64, Index: math.MaxUint64}
	}
	buffer = appendRecord(buffer, kindReset, shard, &raftpb.Entry{})
	buffer = appendRecord(buffer, kindState, shard, &raftpb.Entry{Data: s.state})
	buffer = appendRecord(buffer, kindLoss, shard, &raftpb.Entry{Term: loss.Term, Index: loss.Index})
	for index := range entries {
		buffer = appendRecord(buffer, kindEntry, shard, &entries[index])
	}
	return buffer
}
