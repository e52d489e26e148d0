package serializability

import (
	"cmp"
	"slices"
)

// maxSumRanges bounds the work for one gap. The sums of 16 arbitrary numbers fit, and those of any count of small ones.
const maxSumRanges = 1 << 16

// sumRange includes both bounds.
type sumRange struct{ first, last int64 }

// sumSet is a set of integers as sorted ranges that neither overlap nor touch.
type sumSet []sumRange

func newSumSet(value int64) sumSet { return sumSet{{value, value}} }

// mergeShifted returns s and the elements of other plus delta.
func (s sumSet) mergeShifted(other sumSet, delta int64) sumSet {
	ranges := append(make(sumSet, 0, len(s)+len(other)), s...)
	for _, r := range other {
		ranges = append(ranges, sumRange{r.first + delta, r.last + delta})
	}
	slices.SortFunc(ranges, func(left, right sumRange) int { return cmp.Compare(left.first, right.first) })
	merged := ranges[:0]
	for _, r := range ranges {
		if index := len(merged) - 1; index >= 0 && (r.first <= merged[index].last || r.first-1 == merged[index].last) {
			merged[index].last = max(merged[index].last, r.last)
		} else {
			merged = append(merged, r)
		}
	}
	return merged
}

// intersectsShifted reports whether s has an element of other plus delta.
func (s sumSet) intersectsShifted(other sumSet, delta int64) bool {
	return slices.ContainsFunc(other, func(r sumRange) bool {
		index, _ := slices.BinarySearchFunc(s, r.first+delta, func(own sumRange, value int64) int { return cmp.Compare(own.last, value) })
		return index < len(s) && s[index].first <= r.last+delta
	})
}
