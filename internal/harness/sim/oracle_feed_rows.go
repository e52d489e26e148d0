package sim

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
)

// rowHistory has the committed writes of one key, in serial order.
type rowHistory struct {
	initialValue model.Value
	writes       []committedWrite
}

type committedWrite struct {
	txn       model.TxnID
	startTime int64
	// An increment has delta instead of value.
	value       model.Value
	delta       int64
	isIncrement bool
	// rank ascends with the serial order. Consecutive increments share one, because they commute.
	rank int
}

func (h *rowHistory) addWrite(write committedWrite) {
	if count := len(h.writes); count > 0 {
		if write.rank = h.writes[count-1].rank; !write.isIncrement || !h.writes[count-1].isIncrement {
			write.rank++
		}
	}
	h.writes = append(h.writes, write)
}

func makeNumberValue(number int64) model.Value {
	return model.Value{Data: strconv.AppendInt(nil, number, 10), Exists: true}
}

func (w *committedWrite) applyTo(value model.Value) model.Value {
	if w.isIncrement {
		return makeNumberValue(parseNumber(value) + w.delta)
	}
	return w.value
}

// collectRowHistories takes the writes from the row oracle, and from the results of requests.
func (o *feedOracle) collectRowHistories(requests []*unaryRequest) map[string]*rowHistory {
	rows := map[string]*rowHistory{}
	for key, versions := range o.rows.versions {
		rows[key] = &rowHistory{initialValue: versions[0].value}
		for _, v := range versions[1:] {
			a := v.writer
			rows[key].addWrite(committedWrite{txn: a.Txn, startTime: a.StartTime, value: v.value, delta: a.pipeline.deltas[key], isIncrement: a.hasIncrementOf(key)})
		}
	}
	balances := map[string]int64{}
	for _, request := range requests {
		executeSteps(balances, request.source.GetSteps())
		for _, step := range request.source.GetSteps() {
			if key, result := string(step.GetKey()), request.results[0]; step.Minimum != nil && result.GetOutcome() == pb.Outcome_OUTCOME_COMMITTED {
				rows[key] = cmp.Or(rows[key], new(rowHistory))
				rows[key].addWrite(committedWrite{
					txn: parseTxnID(result.GetTxnId()), startTime: request.startTime, value: makeNumberValue(balances[key]),
					delta: step.GetDelta(), isIncrement: step.GetKind() == pb.StepKind_STEP_KIND_INCREMENT,
				})
			}
		}
	}
	return rows
}

// checkRows compares the consumer's changes and snapshot with rows. isComplete means that it has resolved all commits.
func (c *feedConsumer) checkRows(rows map[string]*rowHistory, isComplete bool) {
	changesByKey := map[string][]*pb.Change{}
	for key := range rows {
		changesByKey[key] = nil
	}
	for _, change := range c.changes {
		changesByKey[string(change.GetKey())] = append(changesByKey[string(change.GetKey())], change)
	}
	for _, key := range slices.Sorted(maps.Keys(changesByKey)) {
		if !c.isSelected(key) || model.IsRequestRecordKey([]byte(key)) {
			continue
		}
		snapshotRows, hasBase := c.baseRows[c.rows.findShard(key)]
		row := &copiedRow{
			feedConsumer: c, history: cmp.Or(rows[key], new(rowHistory)), changes: changesByKey[key], isComplete: isComplete,
			base: model.Value{Data: snapshotRows[key], Exists: snapshotRows[key] != nil}, hasBase: hasBase,
		}
		for _, findViolation := range []func() string{row.matchChanges, row.findMissingChange, row.findWrongValue, row.findNegativeValue} {
			if finding := findViolation(); finding != "" {
				c.reportViolation(FeedSafety, "for key %q, %s %s", key, c, finding)
				break
			}
		}
	}
}

// copiedRow is what one consumer has of one key. Each method returns "" or a finding, and relies on the preceding ones.
type copiedRow struct {
	*feedConsumer
	history    *rowHistory
	changes    []*pb.Change
	isComplete bool
	// base is the value in the snapshot. The consumer may not have read that.
	base    model.Value
	hasBase bool
	// received has the write of each of changes, and remaining all others.
	received, remaining []committedWrite
}

// matchChanges requires that each change is a committed write, once and in serial order, which its timestamp and sequence also give.
func (r *copiedRow) matchChanges() string {
	r.remaining = slices.Clone(r.history.writes)
	compareCommits := func(left, right *pb.Change) int {
		return cmp.Or(cmp.Compare(left.GetCommitTimestamp(), right.GetCommitTimestamp()),
			cmp.Compare(r.sequences[parseTxnID(left.GetTxnId())], r.sequences[parseTxnID(right.GetTxnId())]))
	}
	var latest, latestConflicting *pb.Change
	rank := -1
	for _, change := range r.changes {
		txn := parseTxnID(change.GetTxnId())
		index := slices.IndexFunc(r.remaining, func(write committedWrite) bool { return write.txn == txn })
		if index < 0 {
			return fmt.Sprintf("got a change of %s, which is a duplicate or not a committed write", txn)
		}
		write := r.remaining[index]
		if write.rank < rank {
			return fmt.Sprintf("got the change of %s after a later one", txn)
		} else if write.rank > rank {
			rank, latestConflicting = write.rank, latest
		}
		if latestConflicting != nil && compareCommits(change, latestConflicting) <= 0 {
			return fmt.Sprintf("got a timestamp and a sequence of %s that do not follow those of %s", txn, latestConflicting.GetTxnId())
		}
		if latest == nil || compareCommits(change, latest) > 0 {
			latest = change
		}
		r.received, r.remaining = append(r.received, write), slices.Delete(r.remaining, index, index+1)
	}
	return ""
}

// findMissingChange requires that each remaining write can belong to the snapshot, or may still arrive.
func (r *copiedRow) findMissingChange() string {
	firstRank, lastRank := math.MaxInt, -1
	if len(r.received) > 0 {
		firstRank, lastRank = r.received[0].rank, r.received[len(r.received)-1].rank
	}
	for _, write := range r.remaining {
		timestamp, isKnown := r.feeds.timestamps[write.txn]
		_, hasOtherChange := r.sequences[write.txn]
		followsSnapshot := write.rank > firstRank || write.startTime > r.snapshot.FinishTime || timestamp > r.sealBound || hasOtherChange
		isDue := r.isComplete || write.rank < lastRank || isKnown && timestamp <= r.resolved
		if followsSnapshot && isDue {
			return fmt.Sprintf("has missed the change of %s", write.txn)
		}
	}
	return ""
}

// findWrongValue requires that the snapshot has exactly the remaining writes, and that each change has the value of the copy after it.
func (r *copiedRow) findWrongValue() string {
	if r.isComplete {
		expected := r.history.initialValue
		for _, write := range r.remaining {
			expected = write.applyTo(expected)
		}
		if r.hasBase && !areValuesEqual(r.base, expected) {
			return fmt.Sprintf("has value %.32q in its snapshot, but the writes that its changes omit give %.32q", r.base.Data, expected.Data)
		}
		r.base, r.hasBase = expected, true
	}
	value, isKnown := r.base, r.hasBase
	for index, write := range r.received {
		change := r.changes[index]
		actual, expected := model.Value{Data: change.GetValue(), Exists: !change.GetDeleted()}, write.applyTo(value)
		if (isKnown || !write.isIncrement) && !areValuesEqual(actual, expected) {
			return fmt.Sprintf("got value %.32q from %s; expected %.32q", actual.Data, write.txn, expected.Data)
		}
		if change.Delta != nil && change.GetDelta() != write.delta {
			return fmt.Sprintf("got delta %d from %s; expected %d", change.GetDelta(), write.txn, write.delta)
		}
		value, isKnown = actual, true
	}
	return ""
}

// findNegativeValue restores the row to each valid time. Every withdrawal of the workloads has the minimum 0.
func (r *copiedRow) findNegativeValue() string {
	sorted := slices.SortedStableFunc(slices.Values(r.changes), func(left, right *pb.Change) int {
		return cmp.Compare(left.GetCommitTimestamp(), right.GetCommitTimestamp())
	})
	number := parseNumber(r.base)
	for index, change := range sorted {
		if number += change.GetDelta(); change.Delta == nil {
			number = parseNumber(model.Value{Data: change.GetValue()})
		}
		until := max(model.Timestamp(change.GetCommitTimestamp()), r.sealBound)
		isLast := index == len(sorted)-1 || model.Timestamp(sorted[index+1].GetCommitTimestamp()) > until
		if r.hasBase && isLast && until <= r.resolved && number < 0 {
			return fmt.Sprintf("restores the value %d at timestamp %d", number, until)
		}
	}
	return ""
}
