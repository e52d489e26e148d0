package generation

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func makePosition(term, index uint64) Position { return Position{Term: term, Index: index} }

func TestFindCommonReturnsTheEndOfTheLastSharedTerm(t *testing.T) {
	ends := TermEnds{makePosition(2, 10), makePosition(4, 20)}
	require.Equal(t, makePosition(4, 15), ends.FindCommon(TermEnds{makePosition(4, 15)}))
	require.Equal(t, makePosition(2, 10), ends.FindCommon(TermEnds{makePosition(2, 12), makePosition(3, 30)}))
	require.Zero(t, ends.FindCommon(TermEnds{makePosition(3, 30)}))
	require.Equal(t, TermEnds{makePosition(2, 7)}, ends.Truncate(makePosition(2, 7)))
}

func TestVerifiedDataSupersedesAnyBranch(t *testing.T) {
	branch := Generation{Number: 2000, ID: 7, IsUnverified: true}
	verified := new(Generation).Verify(makePosition(1, 1))
	require.True(t, verified.Supersedes(&branch))
	require.False(t, branch.Supersedes(&verified))
	other := new(Generation).Verify(makePosition(3, 9))
	require.False(t, verified.Equals(&other) || verified.Supersedes(&other) || other.Supersedes(&verified))
}

func TestDecideFate(t *testing.T) {
	lossless := Generation{Number: MinRecoveredNumber, ID: MinRecoveredNumber, FirstTerm: 1028, Base: TermEnds{makePosition(2, 10), makePosition(4, 20)}, HighestNode: 5}
	lossy := lossless
	lossy.AcceptsLoss = true
	unverified, sibling := &Generation{IsUnverified: true}, &Generation{Number: 9, ID: 9}
	branch := Generation{Number: 12, ID: 7, Base: TermEnds{makePosition(4, 20)}, IsUnverified: true}
	verified := unverified.Verify(makePosition(4, 20))
	makeCopy := func(last, commit Position) Copy {
		return Copy{Node: 1, Generation: new(Generation), Log: TermEnds{last}, Commit: commit, Membership: makePosition(1, 1)}
	}
	prefix, ahead := makeCopy(makePosition(2, 8), makePosition(2, 8)), makeCopy(makePosition(4, 30), makePosition(4, 25))
	for name, test := range map[string]struct {
		next     Generation
		old      Copy
		change   func(*Copy)
		expected Fate
	}{
		"prefix":                         {lossless, prefix, nil, FateKeep},
		"uncommitted tail":               {lossless, makeCopy(makePosition(4, 30), makePosition(4, 20)), nil, FateKeep},
		"commit that was given up":       {lossy, ahead, nil, FateReplace},
		"commit that was not given up":   {lossless, ahead, nil, FateSeal},
		"no shared term":                 {lossless, makeCopy(makePosition(3, 12), makePosition(3, 11)), nil, FateReplace},
		"term of the new generation":     {lossy, prefix, func(c *Copy) { c.Log = append(c.Log, makePosition(1028, 9)) }, FateReplace},
		"another parent":                 {lossy, prefix, func(c *Copy) { c.Generation = sibling }, FateReplace},
		"unverified prefix":              {lossy, prefix, func(c *Copy) { c.Generation = unverified }, FateReplace},
		"node that the plan has omitted": {lossy, ahead, func(c *Copy) { c.Node = 6 }, FateSeal},
		"prefix of a branch":             {branch, prefix, nil, FateKeep},
		"commit that a branch has lost":  {branch, ahead, nil, FateSeal},
		"agreed membership":              {verified, ahead, func(c *Copy) { c.Membership = makePosition(4, 20) }, FateKeep},
		"agreed membership in the log":   {verified, ahead, nil, FateKeep},
		"earlier membership":             {verified, prefix, nil, FateSeal},
		"undone membership":              {verified, ahead, func(c *Copy) { c.Membership = makePosition(4, 22) }, FateSeal},
	} {
		if test.change != nil {
			test.change(&test.old)
		}
		require.Equal(t, test.expected, test.next.DecideFate(&test.old), name)
	}
}
