package serializability

import (
	"slices"
	"strconv"

	"github.com/edgechase/edgechase/internal/base/model"
)

// gapVerdict says whether some order of a gap's candidates explains the next read.
type gapVerdict uint8

const (
	gapExplained gapVerdict = iota
	gapUnexplained
	// gapUndecided means that the candidates' sums exceed maxSumRanges.
	gapUndecided
)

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
// A write that is not known to be an add is also tried as a put. The list is valid only with gapExplained.
func (g *keyGap) selectPossibleWrites(candidates []*unorderedWrite, row *rowState, read *access) ([]*unorderedWrite, gapVerdict) {
	if slices.ContainsFunc(candidates, func(w *unorderedWrite) bool {
		return w.valueHash == absentValueHash || !w.isAdd && w.valueHash == read.valueHash
	}) {
		return candidates, gapExplained
	}
	// required has the commits that fit in no other gap.
	var required, optional []*unorderedWrite
	remainder := addOperand{read.operand.number - g.operand.number, g.operand.isValid}
	for _, w := range candidates {
		if w.commit.isCommitted && w.earliestTime == noGapTime && w.commit.call.End < max(g.startTime, read.commitTime) {
			required, remainder = append(required, w), addOperand{remainder.number - w.operand.number, remainder.isValid && w.operand.isValid}
		} else if w.operand.isValid {
			optional = append(optional, w)
		}
	}
	var used []*unorderedWrite
	putVerdict, addVerdict := gapUnexplained, gapUnexplained
	if read.operand.isValid && read.valueHash != absentValueHash {
		if putVerdict = judgePutAndAdds(candidates, read.operand.number); putVerdict == gapExplained {
			return candidates, gapExplained // The put may have overwritten all the others.
		}
		if remainder.isValid {
			used, addVerdict = selectSummands(optional, remainder.number)
		}
	}
	switch {
	case putVerdict == gapUndecided || addVerdict == gapUndecided:
		return nil, gapUndecided
	case addVerdict == gapExplained && len(required)+len(used) > 0:
		return append(required, used...), gapExplained
	case len(required) == 0 && row.valueHash == read.valueHash:
		return nil, gapExplained
	default:
		return nil, gapUnexplained
	}
}

// judgePutAndAdds decides whether a put, followed by any of the other writes as adds, gives target.
func judgePutAndAdds(writes []*unorderedWrite, target int64) gapVerdict {
	if !slices.ContainsFunc(writes, func(w *unorderedWrite) bool { return !w.isAdd }) {
		return gapUnexplained
	}
	allSums, sumsWithPut := newSumSet(0), sumSet{}
	for _, w := range writes {
		if !w.operand.isValid {
			continue
		}
		if w.isAdd {
			sumsWithPut = sumsWithPut.mergeShifted(sumsWithPut, w.operand.number)
		} else {
			sumsWithPut = sumsWithPut.mergeShifted(allSums, w.operand.number)
		}
		if allSums = allSums.mergeShifted(allSums, w.operand.number); len(allSums) > maxSumRanges {
			return gapUndecided
		}
	}
	if sumsWithPut.intersectsShifted(newSumSet(target), 0) {
		return gapExplained
	}
	return gapUnexplained
}

// selectSummands returns the writes that are in some subset whose sum is target. The empty subset explains a target of 0.
func selectSummands(writes []*unorderedWrite, target int64) (summands []*unorderedWrite, _ gapVerdict) {
	prefixSums := []sumSet{newSumSet(0)}
	for index, w := range writes {
		if prefixSums = append(prefixSums, prefixSums[index].mergeShifted(prefixSums[index], w.operand.number)); len(prefixSums[index+1]) > maxSumRanges {
			return nil, gapUndecided
		}
	}
	// remainders are target minus the sums of the subsets of the writes after index.
	remainders := newSumSet(target)
	if !prefixSums[len(writes)].intersectsShifted(remainders, 0) {
		return nil, gapUnexplained
	}
	for index, w := range slices.Backward(writes) {
		if remainders.intersectsShifted(prefixSums[index], w.operand.number) {
			summands = append(summands, w)
		}
		if remainders = remainders.mergeShifted(remainders, -w.operand.number); len(remainders) > maxSumRanges {
			return nil, gapUndecided
		}
	}
	return summands, gapExplained
}
