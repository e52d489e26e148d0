package serializability

import (
	"math/bits"
	"slices"
	"strconv"

	"github.com/edgechase/edgechase/internal/base/model"
)

// maxCombinedWrites limits the writes of one gap whose subsets are enumerated. It is the width of a writeSet.
const maxCombinedWrites = 8

// writeSet has one bit per candidate of a gap.
type writeSet uint8

// addOperand is a value as an add sees it: an absent row is 0.
type addOperand struct {
	number  int64
	isValid bool
}

func parseOperand(value model.Value) addOperand {
	if !value.Exists {
		return addOperand{isValid: true}
	}
	number, err := strconv.ParseInt(string(value.Data), 10, 64)
	return addOperand{number, err == nil}
}

// selectPossibleWrites returns the candidates that can have taken effect in the gap if it led from the value of row to that of read.
// isPossible is false if no order of them explains read. A history does not say whether a write is a put or an add, so both are tried.
func (g *keyGap) selectPossibleWrites(candidates []*unorderedWrite, row *rowState, read *access) (possible []*unorderedWrite, isPossible bool) {
	hasNoValue := func(w *unorderedWrite) bool { return w.valueHash == absentValueHash }
	if len(candidates) > maxCombinedWrites || slices.ContainsFunc(candidates, hasNoValue) ||
		slices.ContainsFunc(candidates, func(w *unorderedWrite) bool { return w.valueHash == read.valueHash }) {
		return candidates, true
	}
	// required has the commits that fit in no other gap.
	var required, used writeSet
	for index, w := range candidates {
		if w.commit.isCommitted && w.earliestTime == noGapTime && w.commit.call.End < max(g.startTime, read.commitTime) {
			required |= 1 << index
		}
	}
	isPossible = required == 0 && row.valueHash == read.valueHash
	for number := 1; number < 1<<len(candidates) && read.operand.isValid && read.valueHash != absentValueHash; number++ {
		subset := writeSet(number)
		switch sum := sumWrites(candidates, subset); {
		case !sum.isValid:
		case sum.number == read.operand.number: // The first is a put, which may have overwritten all the others.
			return candidates, true
		case subset&required == required && g.operand.isValid && g.operand.number+sum.number == read.operand.number:
			used, isPossible = used|subset, true
		}
	}
	for index, w := range candidates {
		if used&(1<<index) != 0 {
			possible = append(possible, w)
		}
	}
	return possible, isPossible
}

func sumWrites(candidates []*unorderedWrite, subset writeSet) addOperand {
	sum := addOperand{isValid: true}
	for ; subset != 0; subset &= subset - 1 {
		operand := candidates[bits.TrailingZeros8(uint8(subset))].operand
		sum = addOperand{sum.number + operand.number, sum.isValid && operand.isValid}
	}
	return sum
}
