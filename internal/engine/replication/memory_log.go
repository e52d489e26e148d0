package replication

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/bufferpool"
)

// entryOverheadBytes is the size of a raftpb.Entry without its data.
const entryOverheadBytes = 48

// maxSpareEntries is the capacity that an idle log keeps.
const maxSpareEntries = 256

// memoryLog is the suffix of a replica's log that is kept in memory, durable or not.
type memoryLog struct {
	base      position // precedes entries[0]; always committed
	entries   []raftpb.Entry
	sizeBytes int
	// lastAppended is the last entry of the latest appendEntries, or zero. It saves most readers of a term a cache miss.
	lastAppended position
	// termStartIndex, unless lastAppended is zero, is an index from which all entries have its term.
	termStartIndex uint64
	// firstOwnedIndex, unless it is 0, is that from which appendEntries has added all entries. Recovered ones may share their memory.
	firstOwnedIndex uint64
}

func (l *memoryLog) getLastIndex() uint64 { return l.base.Index + uint64(len(l.entries)) }

func (l *memoryLog) getLastPosition() position {
	if len(l.entries) == 0 {
		return l.base
	}
	return getEntryPosition(&l.entries[len(l.entries)-1])
}

// getEntriesAfter returns the entries that follow index, which must be in the log or its base.
func (l *memoryLog) getEntriesAfter(index uint64) []raftpb.Entry {
	return l.entries[index-l.base.Index:]
}

func (l *memoryLog) hasPosition(expected position) bool {
	term, err := l.getTerm(expected.Index)
	return err == nil && term == expected.Term
}

// appendEntries replaces the log from entries[0].Index on. It takes ownership of their data.
func (l *memoryLog) appendEntries(entries []raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	last := getEntryPosition(&entries[len(entries)-1])
	if last.Term != l.lastAppended.Term || entries[0].Index != l.lastAppended.Index+1 {
		l.termStartIndex = last.Index
	}
	if l.firstOwnedIndex == 0 || entries[0].Index < l.firstOwnedIndex {
		l.firstOwnedIndex = entries[0].Index
	}
	l.lastAppended = last
	keptCount := entries[0].Index - l.base.Index - 1
	l.sizeBytes += sumEntryBytes(entries) - sumEntryBytes(l.entries[keptCount:])
	l.entries = append(l.entries[:keptCount], entries...)
}

// findExcessIndex returns the last of the oldest entries without which the log has at most maxBytes, or the base.
func (l *memoryLog) findExcessIndex(maxBytes int) uint64 {
	count := 0
	for excessBytes := l.sizeBytes - maxBytes; excessBytes > 0; count++ {
		excessBytes -= getEntryBytes(&l.entries[count])
	}
	return l.base.Index + uint64(count)
}

// discardPrefix drops the entries through index. It invalidates the results of getEntriesAfter, and the data of those entries.
func (l *memoryLog) discardPrefix(index uint64) {
	if index <= l.base.Index {
		return
	}
	discardedCount := int(index - l.base.Index)
	l.base = getEntryPosition(&l.entries[discardedCount-1])
	l.sizeBytes -= sumEntryBytes(l.entries[:discardedCount])
	for offset := range discardedCount {
		if discarded := &l.entries[offset]; l.firstOwnedIndex != 0 && discarded.Index >= l.firstOwnedIndex {
			bufferpool.Release(discarded.Data)
		}
	}
	kept := l.entries[discardedCount:]
	if len(kept) > 2*discardedCount {
		clear(l.entries[:discardedCount])
		l.entries = kept
		return
	}
	if cap(l.entries) > 4*len(l.entries)+maxSpareEntries { // grown while a replica lagged
		l.entries = append([]raftpb.Entry(nil), kept...)
		return
	}
	// Moving a short suffix to the front lets the steady state append without allocating.
	copy(l.entries, kept)
	clear(l.entries[len(kept):])
	l.entries = l.entries[:len(kept)]
}

func getEntryBytes(entry *raftpb.Entry) int { return entryOverheadBytes + len(entry.Data) }

func sumEntryBytes(entries []raftpb.Entry) (sizeBytes int) {
	for index := range entries {
		sizeBytes += getEntryBytes(&entries[index])
	}
	return sizeBytes
}

// limitEntries returns the longest prefix of entries with at most maxBytes, or else the first entry.
func limitEntries(entries []raftpb.Entry, maxBytes int) []raftpb.Entry {
	count := 0
	for ; count < len(entries); count++ {
		if maxBytes -= getEntryBytes(&entries[count]); maxBytes < 0 && count > 0 {
			break
		}
	}
	return entries[:count:count]
}

func (l *memoryLog) getTerm(index uint64) (uint64, error) {
	switch {
	case index < l.base.Index:
		return 0, raft.ErrCompacted
	case index == l.base.Index:
		return l.base.Term, nil
	case index > l.getLastIndex():
		return 0, raft.ErrUnavailable
	case l.lastAppended.Term != 0 && index >= l.termStartIndex:
		return l.lastAppended.Term, nil
	default:
		return l.entries[index-l.base.Index-1].Term, nil
	}
}
