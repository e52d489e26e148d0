package serializability

import (
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify/findings"
	"github.com/edgechase/edgechase/internal/verify/report"
	"github.com/edgechase/edgechase/internal/verify/steady"
)

func hashNumber(number int64) uint64 {
	var digits [20]byte
	return xxhash.Sum64(strconv.AppendInt(digits[:0], number, 10))
}

// applyIncrement adds the delta of a committed increment to every value that the row may have, so that the next read checks the sum.
func (p *keyPartition) applyIncrement(row *rowState, a *access) {
	gap, delta := p.gaps[a.keyHash], a.increment.Delta
	if !row.isKnown && a.increment.IsInitialKnown {
		row.operand, row.valueHash, row.isKnown = addOperand{a.increment.InitialValue, true}, hashNumber(a.increment.InitialValue), true
		if gap != nil {
			gap.operand = row.operand
		}
		if p.replay.options.Survey.Clients.SnapshotKeys[a.keyHash] && p.recentVersions[a.keyHash] != nil {
			p.recentVersions[a.keyHash][0] = recentVersion{valueHash: row.valueHash, operand: row.operand}
		}
	}
	if row.isKnown {
		p.checkBounds(row, gap, a)
	} else {
		p.uncheckedIncrementCount++
	}
	sum := *a
	sum.operand = addOperand{row.operand.number + delta, row.operand.isValid}
	sum.valueHash = hashNumber(sum.operand.number)
	p.trackWrite(row, &sum)
	p.countWrite(row)
	row.operand, row.valueHash, row.source = sum.operand, sum.valueHash, a.txn
	if row.hasPossibleWrites {
		for index := range p.possibleWrites[a.keyHash] {
			write := &p.possibleWrites[a.keyHash][index]
			write.operand.number += delta
			write.valueHash = hashNumber(write.operand.number)
		}
	}
	if gap != nil {
		gap.operand.number, gap.hasIncrements = gap.operand.number+delta, true
	}
}

// checkBounds requires a known row. gap may be nil. Its commits without a reply count in favor of the increment.
func (p *keyPartition) checkBounds(row *rowState, gap *keyGap, a *access) {
	var shift shiftRange
	if gap != nil {
		shift = gap.getShiftRange(a.replyTime)
	}
	if row.hasPossibleWrites || shift.isUnbounded {
		return
	}
	step, value := a.increment, row.operand.number
	sum := value + step.Delta
	hasOverflow := (sum < value) != (step.Delta < 0) && shift == shiftRange{}
	if !row.operand.isValid || hasOverflow || sum+shift.highest < step.Minimum || sum+shift.lowest > step.Maximum {
		f := findings.NewViolation(report.P5, []model.TxnID{a.txn, row.source},
			"%s committed an increment of key %q by %d with bounds %d and %d, but the row had %s", a.txn, a.key, step.Delta, step.Minimum, step.Maximum, row.operand)
		p.reportUnlessWrittenOutside(f, row.source, *a)
	}
}

func (o addOperand) String() string {
	if !o.isValid {
		return "no decimal int64"
	}
	return strconv.FormatInt(o.number, 10)
}

// shiftRange bounds what some of the first writeCount of a gap's activeWrites add to its value.
type shiftRange struct {
	lowest, highest int64
	// isUnbounded is set by a write that may be a put.
	isUnbounded bool
	writeCount  int
}

// getShiftRange covers the writes that were called by endTime. It takes amortized constant time between two calls of findCandidates.
func (g *keyGap) getShiftRange(endTime int64) shiftRange {
	g.activateWrites(endTime)
	for s := &g.shift; s.writeCount < len(g.activeWrites); s.writeCount++ {
		write := g.activeWrites[s.writeCount]
		s.lowest, s.highest = s.lowest+min(write.operand.number, 0), s.highest+max(write.operand.number, 0)
		s.isUnbounded = s.isUnbounded || !write.isAdd
	}
	return g.shift
}

// checkIncrementedSnapshotRead is checkSnapshotRead for versions with an increment. Concurrent increments commute, so a snapshot
// can have any subset of those that overlap its begin. It must have each one that was acknowledged earlier.
func (p *keyPartition) checkIncrementedSnapshotRead(versions []recentVersion, read *access) {
	var sums sumSet
	var hashes []uint64
	isAnyValue, snapshot := false, read.snapshot
	for index, version := range versions {
		isRequired := index == 0 || version.isCertain && version.endTime < snapshot.startTime
		switch {
		case index > 0 && version.callTime > snapshot.endTime:
		case index > 0 && version.isIncrement && isRequired:
			sums, hashes = sumSet{}.mergeShifted(sums, version.delta), nil
		case index > 0 && version.isIncrement:
			sums = sums.mergeShifted(sums, version.delta)
		default:
			if isRequired {
				sums, hashes, isAnyValue = nil, nil, false
			}
			if hashes, isAnyValue = append(hashes, version.valueHash), isAnyValue || version.isAnyValue; version.operand.isValid {
				sums = sums.mergeShifted(newSumSet(0), version.operand.number)
			}
		}
		if len(sums) > maxSumRanges {
			p.replay.options.Findings.AddAt(steady.ConvertToTimestamp(snapshot.endTime), findings.NewUnverified(report.P5, nil,
				"%s read key %q beside concurrent increments that have too many possible sums", snapshot.name, read.key))
			return
		}
	}
	isSum := read.operand.isValid && sums.intersectsShifted(newSumSet(read.operand.number), 0)
	if !isAnyValue && !isSum && !slices.Contains(hashes, read.valueHash) {
		p.replay.reportSnapshot(snapshot, read.key, versions[len(versions)-1].writer,
			"read %s in key %q, which is no sum of the increments that it can have", read.operand, read.key)
	} else if !isAnyValue && isSum {
		p.observeIncrements(versions, read)
	}
}

// observeIncrements reports each increment that is in every sum which explains read, or in none, so that it is compared with its commit's other rows.
func (p *keyPartition) observeIncrements(versions []recentVersion, read *access) {
	const maxOptionalCount = 16 // The sums of more seldom identify one.
	var optional []recentVersion
	var writes []*unorderedWrite
	remainder, total := read.operand.number-versions[0].operand.number, int64(0)
	for _, version := range versions[1:] {
		switch {
		case version.callTime > read.snapshot.endTime:
		case !version.isIncrement && version.isCertain && version.endTime < read.snapshot.startTime:
			optional, writes, remainder, total = nil, nil, read.operand.number-version.operand.number, 0
		case !version.isIncrement || len(optional) == maxOptionalCount:
			return
		case version.endTime < read.snapshot.startTime:
			remainder -= version.delta
		default:
			optional, writes, total = append(optional, version), append(writes, &unorderedWrite{operand: addOperand{version.delta, true}}), total+version.delta
		}
	}
	mayBeVisible, _ := selectSummands(writes, remainder)
	mayBeInvisible, _ := selectSummands(writes, total-remainder)
	for index, write := range writes {
		if isVisible := slices.Contains(mayBeVisible, write); isVisible != slices.Contains(mayBeInvisible, write) {
			p.replay.observeVersion(read.snapshot, optional[index], observation{key: read.key, isVisible: isVisible})
		}
	}
}
