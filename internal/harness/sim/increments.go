package sim

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"strconv"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify"
	"github.com/edgechase/edgechase/internal/verify/history"
)

// incrementUnit is the step of the random part of a delta. Below it, each delta has one bit, which
// differs from those of the row's neighboring increments. A sum therefore shows which of them it has.
const incrementUnit, incrementTagCount = 1 << 40, 38

var (
	counterRefusedIncrements   = declareCounter("increment: did not fit, and took the exclusive mode")
	counterCommittedIncrements = declareCounter("increment: committed")
	counterFailedIncrements    = declareCounter("increment: failed its bound")
)

// drawIncrement returns a withdrawal with the minimum 0, or a deposit that may have a maximum. No row thus becomes negative.
func (a *attempt) drawIncrement(key string) history.Increment {
	a.rows.incrementCounts[key]++
	tag, unitCount := int64(1)<<(a.rows.incrementCounts[key]%incrementTagCount), int64(a.random.drawInt(1, 3))
	increment := history.Increment{Key: key, Delta: unitCount*incrementUnit + tag, Minimum: math.MinInt64, Maximum: math.MaxInt64}
	if a.random.drawBool(45) {
		increment.Delta, increment.Minimum = tag-unitCount*incrementUnit, 0
	} else if a.random.drawBool(30) {
		increment.Maximum = int64(a.random.drawInt(4, 16)) * incrementUnit
	}
	return increment
}

// addIncrementStep replaces the read of lock, which must be the attempt's only one of its key.
func (a *attempt) addIncrementStep(lock *history.LockCall, increment history.Increment) *pb.Step {
	increment.InitialValue, increment.IsInitialKnown = parseNumber(a.rows.getLatest(lock.Key).value), true // The oracle has executed nothing yet.
	lock.Mode, a.Increments, a.primaryKey = model.Increment, append(a.Increments, increment), lock.Key
	a.Writes, a.pipeline.deltas[lock.Key] = append(a.Writes, model.Write{Key: lock.Key}), increment.Delta
	return &pb.Step{
		Kind: pb.StepKind_STEP_KIND_INCREMENT, Key: []byte(lock.Key), Delta: increment.Delta, Minimum: &increment.Minimum, Maximum: &increment.Maximum,
	}
}

// selectIncrement returns false unless the pipelined call current increments the row of lock without reading it.
func (a *attempt) selectIncrement(current *step, lock *history.LockCall) (increment history.Increment, isSelected bool) {
	if index := slices.IndexFunc(current.increments, func(scripted history.Increment) bool { return scripted.Key == lock.Key }); index >= 0 {
		return current.increments[index], true
	}
	lockCount := 0
	for _, other := range a.Locks {
		if other.Key == lock.Key {
			lockCount++
		}
	}
	if lockCount > 1 || lock.Mode != model.Exclusive || a.mayHaveLargeValue(lock.Key) || current.incrementPercent == 0 || !a.random.drawBool(current.incrementPercent) {
		return increment, false
	}
	return a.drawIncrement(lock.Key), true
}

func (a *attempt) hasIncrementOf(key string) bool {
	return slices.ContainsFunc(a.Increments, func(increment history.Increment) bool { return increment.Key == key })
}

func parseNumber(value model.Value) int64 {
	number, _ := strconv.ParseInt(string(value.Data), 10, 64)
	return number
}

// checkConditions requires that a has committed exactly if its conditions hold at its position in the serial order.
func (o *rowOracle) checkConditions(a *attempt) {
	failedKey := a.pipeline.absentKey
	if failedKey != "" && !o.getLatest(failedKey).value.Exists {
		failedKey = ""
	}
	for _, increment := range a.Increments {
		if sum := parseNumber(o.getLatest(increment.Key).value) + increment.Delta; sum < increment.Minimum || sum > increment.Maximum {
			failedKey = increment.Key
			o.coverage[counterFailedIncrements]++
		}
		o.coverage.incrementIf(a.Outcome == model.OutcomeCommitted, counterCommittedIncrements)
	}
	if isCommitted := a.Outcome == model.OutcomeCommitted; isCommitted && failedKey != "" {
		o.reportViolation(verify.P5, "%s ended as %s, which its condition on key %q contradicts", a.Txn, a.Outcome, failedKey)
	} else if !isCommitted && failedKey == "" {
		o.reportViolation(verify.P5, "%s ended as %s, but all its conditions hold", a.Txn, a.Outcome)
	}
}

// hasIncrementConflict reports whether one of two transactions increments a row that the other locks in another mode.
func hasIncrementConflict(first, second *attempt) bool {
	locksIncrementedRow := func(holder, incrementer *attempt) bool {
		return len(incrementer.Increments) > 0 && slices.ContainsFunc(holder.Locks, func(lock history.LockCall) bool {
			return lock.Mode != model.Increment && incrementer.hasIncrementOf(lock.Key)
		})
	}
	return locksIncrementedRow(first, second) || locksIncrementedRow(second, first)
}

// splitIncrements finds the increments that a snapshot has, if it read the version before run and some of run. Those commute,
// so it need not have a prefix of them. omitted has only the ones that overlap or precede its begin.
func splitIncrements(reader *snapshotReader, read model.Write, base model.Value, run []*version) (included, omitted []*attempt, isFound bool) {
	var optional []*attempt
	remainder := parseNumber(read.Value) - parseNumber(base)
	for _, v := range run {
		if v.writer.EndTime < reader.StartTime {
			included, remainder = append(included, v.writer), remainder-v.writer.pipeline.deltas[read.Key]
		} else if v.writer.StartTime <= reader.FinishTime {
			optional = append(optional, v.writer)
		}
	}
	getTag := func(a *attempt) int { return bits.TrailingZeros64(uint64(a.pipeline.deltas[read.Key])) }
	slices.SortStableFunc(optional, func(left, right *attempt) int { return cmp.Compare(getTag(left), getTag(right)) })
	var search func(rest []*attempt, remainder int64) bool
	search = func(rest []*attempt, remainder int64) bool {
		if len(rest) == 0 || bits.TrailingZeros64(uint64(remainder)) < getTag(rest[0]) {
			return remainder == 0
		}
		if search(rest[1:], remainder) {
			omitted = append(omitted, rest[0])
			return true
		}
		isIncluded := search(rest[1:], remainder-rest[0].pipeline.deltas[read.Key])
		if isIncluded {
			included = append(included, rest[0])
		}
		return isIncluded
	}
	isFound = search(optional, remainder)
	return included, omitted, isFound && (len(included) > 0 && read.Value.Exists || len(included) == 0 && areValuesEqual(base, read.Value))
}

// findSeenWriters returns the last writers of read.Key that the snapshot has, and the first ones that it lacks. It ignores the versions of excluded writers.
func (o *rowOracle) findSeenWriters(reader *snapshotReader, read model.Write, excluded map[*attempt]bool) (visible, later []*attempt, isFound bool) {
	versions := o.versions[read.Key]
	runEnd := len(versions)
	for index, v := range slices.Backward(versions) {
		if v.writer != nil && v.writer.hasIncrementOf(read.Key) {
			continue
		}
		if !excluded[v.writer] && (v.writer == nil || v.writer.StartTime <= reader.FinishTime) {
			if visible, later, isFound = splitIncrements(reader, read, v.value, versions[index+1:runEnd]); isFound {
				if runEnd < len(versions) {
					later = append(later, versions[runEnd].writer)
				}
				return append(visible, v.writer), later, true
			}
		}
		runEnd = index
	}
	return nil, nil, false
}

// makeHistoryRecord leaves to the oracle the reads beside more increments than package verify can enumerate sums of, if their deltas are so large.
func (r *snapshotReader) makeHistoryRecord() history.Attempt {
	const maxConcurrentCount = 14
	concurrentCounts := map[string]int{}
	for _, a := range r.rows.ended {
		if a.EndTime >= r.StartTime && a.StartTime <= r.FinishTime {
			for _, increment := range a.Increments {
				concurrentCounts[increment.Key]++
			}
		}
	}
	record := r.Attempt
	record.Reads = slices.DeleteFunc(slices.Clone(r.Reads), func(read model.Write) bool { return concurrentCounts[read.Key] > maxConcurrentCount })
	return record
}
