// Package generation orders the logs of a shard across runs of "edgechase recover". Terms and indexes are comparable
// only within one generation. Its functions are pure. spec/generations.pml models the rules.
package generation

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
)

// MinRecoveredNumber is the least Number that a recovery assigns. It exceeds every term, and so the numbers of earlier releases.
const MinRecoveredNumber = 1 << 40

// Position identifies a log entry.
type Position = storage.LogPosition

// IsBehind reports whether a log that ends at left is less up to date than one that ends at right.
func IsBehind(left, right Position) bool {
	return left.Term < right.Term || left.Term == right.Term && left.Index < right.Index
}

// TermEnds describes a log by the last position of each of its latest terms, oldest first.
type TermEnds []Position

// GetLast returns zero for an empty list.
func (e TermEnds) GetLast() Position {
	if len(e) == 0 {
		return Position{}
	}
	return e[len(e)-1]
}

// FindCommon returns the last position that both logs are known to hold, or zero. By Raft's log matching property, they are equal through it.
func (e TermEnds) FindCommon(other TermEnds) Position {
	for _, own := range slices.Backward(e) {
		if index := slices.IndexFunc(other, func(end Position) bool { return end.Term == own.Term }); index >= 0 {
			return Position{Term: own.Term, Index: min(own.Index, other[index].Index)}
		}
	}
	return Position{}
}

// Truncate describes the log through last, which it must hold.
func (e TermEnds) Truncate(last Position) TermEnds {
	return append(slices.DeleteFunc(slices.Clone(e), func(end Position) bool { return end.Term >= last.Term }), last)
}

// Generation is one continuation of a shard's log. The zero value is that of a new shard. Its slice is immutable.
type Generation struct {
	// Number orders generations. Below MinRecoveredNumber, it is the first term after an --unsafe flag of an earlier release, or 0.
	Number uint64
	// ID equals Number, except in data of an earlier release. Parent is the ID of the generation that Base belongs to.
	ID, Parent uint64
	// FirstTerm is above all terms of Parent that were known.
	FirstTerm uint64
	// Base is the log that the generation continues. In data of an earlier release, it has the last commit
	// before each --unsafe flag and, after Verify, the position of the membership at that time.
	Base TermEnds
	// HighestNode is the highest ID in the node list of the recovery. It has not accounted for a copy on any later node.
	HighestNode model.NodeID
	// AcceptsLoss means that the operator has given up the commits beyond Base.
	AcceptsLoss bool
	// IsUnverified marks data of an earlier release whose voters have not yet agreed. An --unsafe flag may have undone it without a trace.
	IsUnverified bool
}

// IsRecovered reports whether "edgechase recover" has begun g.
func (g *Generation) IsRecovered() bool { return g.Number >= MinRecoveredNumber }

// Verify returns the successor of an unverified generation whose voters have agreed on the membership at membershipPosition.
func (g *Generation) Verify(membershipPosition Position) Generation {
	return Generation{Number: g.Number, ID: g.ID, Parent: g.ID, Base: TermEnds{membershipPosition}}
}

// Equals is false for two generations of which neither supersedes the other, if they have diverged before an upgrade.
func (g *Generation) Equals(other *Generation) bool {
	return g.Number == other.Number && g.ID == other.ID && g.IsUnverified == other.IsUnverified &&
		(g.IsUnverified || g.Base.GetLast() == other.Base.GetLast())
}

// Supersedes reports whether a replica of other must take no further part in its group.
func (g *Generation) Supersedes(other *Generation) bool {
	if g.IsUnverified != other.IsUnverified {
		return other.IsUnverified
	}
	return g.Number > other.Number
}

// Copy is a replica with entries, of a superseded generation.
type Copy struct {
	Node       model.NodeID
	Generation *Generation
	Log        TermEnds
	Commit     Position
	// Membership is the position of the newest committed membership that its node knows.
	Membership Position
}

// Fate is what a generation does with a Copy.
type Fate uint8

const (
	// FateKeep makes the copy a part of the generation. Raft replaces its uncommitted entries.
	FateKeep Fate = iota
	// FateReplace deletes the copy, once a replica of the generation has shown entries.
	FateReplace
	// FateSeal stops the copy, because it may have commits that nobody has given up.
	FateSeal
)

// DecideFate requires that g supersedes the generation of old.
func (g *Generation) DecideFate(old *Copy) Fate {
	isParent := g.Parent == old.Generation.ID
	switch {
	case g.IsUnverified && g.continuesEarlierBranch(old), !g.IsUnverified && !g.IsRecovered() && isParent && g.hasAgreedWith(old):
		return FateKeep
	case !g.IsRecovered(), old.Node > g.HighestNode:
		return FateSeal
	case isParent && !old.Generation.IsUnverified && old.Log.GetLast().Term < g.FirstTerm && old.Log.FindCommon(g.Base).Index >= old.Commit.Index:
		return FateKeep // The terms of unverified data may repeat with other entries.
	case isParent && !g.AcceptsLoss && IsBehind(g.Base.GetLast(), old.Commit):
		return FateSeal
	default:
		return FateReplace
	}
}

// continuesEarlierBranch reports whether the first --unsafe flag that old has missed has undone none of its commits.
func (g *Generation) continuesEarlierBranch(old *Copy) bool {
	index := slices.IndexFunc(g.Base, func(base Position) bool { return base.Term >= old.Generation.Number })
	return index >= 0 && old.Log.GetLast().Term <= g.Base[index].Term && old.Commit.Index <= g.Base[index].Index
}

// hasAgreedWith reports whether old has the membership on which all voters have agreed in Verify, and no later one.
func (g *Generation) hasAgreedWith(old *Copy) bool {
	agreed := g.Base.GetLast()
	return old.Membership == agreed || IsBehind(old.Membership, agreed) && old.Log.FindCommon(g.Base) == agreed
}
