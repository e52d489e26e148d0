package replication

import (
	"cmp"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/engine/replication/generation"
)

// position identifies a log entry.
type position struct {
	Term, Index uint64
}

// getInitialPosition returns the position of the empty state from which every shard starts.
func getInitialPosition() position { return position{Term: 1, Index: 1} }

// getUnknownPosition returns a position that every log is behind.
func getUnknownPosition() position { return position{Term: math.MaxUint64, Index: math.MaxUint64} }

func getEntryPosition(entry *raftpb.Entry) position {
	return position{Term: entry.Term, Index: entry.Index}
}

// isBehind reports whether a log that ends at left is less up to date than one that ends at right.
func isBehind(left, right position) bool {
	return generation.IsBehind(generation.Position(left), generation.Position(right))
}

func compareEntryTerm(entry raftpb.Entry, term uint64) int { return cmp.Compare(entry.Term, term) }

func containsPosition(entries []raftpb.Entry, expected position) bool {
	return slices.ContainsFunc(entries, func(entry raftpb.Entry) bool { return getEntryPosition(&entry) == expected })
}
