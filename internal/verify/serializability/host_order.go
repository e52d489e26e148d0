package serializability

import (
	"cmp"
	"slices"
)

// keyStep is the accesses of one transaction to one key: its reads, then its writes.
type keyStep []access

func (s keyStep) getLast() *access { return &s[len(s)-1] }

func (s keyStep) hasLockedRead() bool { return s[0].kind <= accessExclusiveRead }

func (s keyStep) isReadOnly() bool { return s.getLast().kind <= accessExclusiveRead }

// mayPrecede reports whether the clocks' errors allow that s called commit before earlier received its lock.
func (s keyStep) mayPrecede(earlier keyStep) bool {
	own, other := &s[0], &earlier[0]
	if other.kind == accessSnapshotRead || own.kind == accessSharedRead && other.kind == accessSharedRead {
		return true
	}
	return own.host != other.host && own.commitTime-own.clockError <= other.replyTime+other.clockError
}

// replayByKey is replayBefore for several hosts, whose times may differ from the true order by up to maxError.
func (p *keyPartition) replayByKey(watermark, maxError int64) {
	p.sortByKey()
	var steps []keyStep
	kept := p.pending[:0]
	for rest := p.sorted; len(rest) > 0; {
		steps, rest = cutSteps(steps[:0], rest)
		waiting := steps
		for ; len(waiting) > 0 && waiting[0][0].commitTime < watermark-maxError; waiting = waiting[1:] {
			index := p.selectNextStep(waiting, maxError)
			next := waiting[index]
			copy(waiting[1:], waiting[:index])
			for index := range next {
				p.applyAccess(&next[index])
			}
		}
		for _, step := range waiting {
			kept = append(kept, step...)
		}
	}
	p.pending = kept
}

// sortByKey copies pending to sorted, ordered by key and time. The accesses of one step stay adjacent and in order.
func (p *keyPartition) sortByKey() {
	for index := range p.pending {
		p.order = append(p.order, accessOrder{p.pending[index].commitTime, index})
	}
	slices.SortFunc(p.order, func(a, b accessOrder) int {
		return cmp.Or(cmp.Compare(p.pending[a.index].keyHash, p.pending[b.index].keyHash), cmp.Compare(a.position, b.position), a.index-b.index)
	})
	p.sorted = p.sorted[:0]
	for _, next := range p.order {
		p.sorted = append(p.sorted, p.pending[next.index])
	}
}

// cutSteps appends the steps of the first key in sorted, and returns the accesses of the other keys.
func cutSteps(steps []keyStep, sorted []access) ([]keyStep, []access) {
	for keyHash := sorted[0].keyHash; len(sorted) > 0 && sorted[0].keyHash == keyHash; {
		first, size := &sorted[0], 1
		for size < len(sorted) && sorted[size].keyHash == keyHash && sorted[size].txn == first.txn && sorted[size].commitTime == first.commitTime {
			size++
		}
		steps, sorted = append(steps, sorted[:size]), sorted[size:]
	}
	return steps, sorted
}

// selectNextStep returns 0, unless another step may have been first and that order explains more reads.
func (p *keyPartition) selectNextStep(steps []keyStep, maxError int64) int {
	first := steps[0]
	if len(steps) == 1 || first[0].kind == accessSnapshotRead {
		return 0
	}
	readsCurrentValue := func(index int) bool {
		read := &steps[index][0]
		if rowIndex, exists := p.rowIndexes[read.keyHash]; exists && p.rows[rowIndex].isKnown {
			return p.rows[rowIndex].valueHash == read.valueHash ||
				slices.ContainsFunc(p.possibleWrites[read.keyHash], func(write access) bool { return write.valueHash == read.valueHash })
		}
		// The initial value is any that no concurrent step wrote.
		return !slices.ContainsFunc(steps[:min(len(steps), maxCandidateDistance)], func(other keyStep) bool {
			return other[0].txn != read.txn && !other.isReadOnly() && other.getLast().valueHash == read.valueHash &&
				(other[0].commitTime < read.commitTime || other.mayPrecede(steps[index]))
		})
	}
	// A read must go before the write that replaces its value. A write without a read fits any value, so it goes last.
	getRank := func(index int) int {
		switch step := steps[index]; {
		case !step.hasLockedRead():
			return 2
		case !readsCurrentValue(index):
			return 3
		case step.isReadOnly():
			return 0
		default:
			return 1
		}
	}
	if getRank(0) == 0 {
		return 0
	}
	return slices.MinFunc(findCandidates(steps, maxError), func(a, b int) int { return getRank(a) - getRank(b) })
}

// maxCandidateDistance bounds the work per step. A row passes between hosts less often within their clocks' largest error.
const maxCandidateDistance = 256

// findCandidates returns the indexes of the steps that may have preceded all the others.
func findCandidates(steps []keyStep, maxError int64) (candidates []int) {
	for index, step := range steps[:min(len(steps), maxCandidateDistance)] {
		if step[0].commitTime > steps[0][0].commitTime+maxError {
			break
		}
		if step[0].kind != accessSnapshotRead && !slices.ContainsFunc(steps[:index], func(earlier keyStep) bool { return !step.mayPrecede(earlier) }) {
			candidates = append(candidates, index)
		}
	}
	return candidates
}
