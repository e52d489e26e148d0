// Package changefeed compares what consumers of the change feed have received, and the rows of restored archives,
// with the commits in the histories and the event logs.
package changefeed

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify/history"
	"github.com/edgechase/edgechase/internal/verify/source"
	"github.com/edgechase/edgechase/internal/verify/steady"
	"github.com/edgechase/edgechase/internal/verify/survey"
)

// value is a row's content. Equal values are the same bytes, apart from hash collisions.
type value struct {
	// content is the number of a canonical decimal int64, and otherwise a hash.
	content int64
	kind    valueKind
}

type valueKind uint8

const (
	absentValue valueKind = iota
	numberValue
	otherValue
)

func newValue(stored model.Value) value {
	if !stored.Exists {
		return value{}
	}
	var digits [20]byte
	if number, err := strconv.ParseInt(string(stored.Data), 10, 64); err == nil && slices.Equal(strconv.AppendInt(digits[:0], number, 10), stored.Data) {
		return value{number, numberValue}
	}
	return value{int64(xxhash.Sum64(stored.Data)), otherValue}
}

// addDelta leaves a value that is no canonical number unchanged, so that it equals no sum.
func (v value) addDelta(delta int64) value {
	if v.kind == otherValue {
		return v
	}
	return value{v.content + delta, numberValue}
}

func (v value) String() string {
	switch v.kind {
	case absentValue:
		return "absent"
	case numberValue:
		return strconv.FormatInt(v.content, 10)
	}
	return "a value with hash " + strconv.FormatUint(uint64(v.content), 16)
}

// commitCall is an attempt that sent writes.
type commitCall struct {
	writes []write
	// period lasts from the attempt's start to its end, on the reference clock.
	period  steady.Interval
	outcome model.Outcome
	// isCommitted is also set for an unknown outcome that the event logs resolve.
	isCommitted bool
	// receivedCount and commitTimestamp come from the consumer that is being checked.
	receivedCount   int32
	commitTimestamp int64
}

// write is what an attempt did to one row: it put a value, added a delta, or both in that order.
type write struct {
	keyHash                               uint64
	readValue, putValue                   value
	delta                                 int64
	hasRead, hasPut, hasDelta, isReceived bool
}

func (w *write) applyTo(previous value) value {
	if w.hasPut {
		previous = w.putValue
	}
	if w.hasDelta {
		previous = previous.addDelta(w.delta)
	}
	return previous
}

func listWrites(attempt *history.Attempt) []write {
	writes := make([]write, 0, len(attempt.Writes)+len(attempt.Increments))
	reads := make(map[string]*history.LockCall)
	for index := range attempt.Locks {
		if call := &attempt.Locks[index]; call.Granted {
			reads[call.Key] = call
		}
	}
	for _, sent := range attempt.Writes {
		added := write{keyHash: xxhash.Sum64String(sent.Key), putValue: newValue(sent.Value), hasPut: true}
		if call := reads[sent.Key]; call != nil {
			added.readValue, added.hasRead = newValue(call.Value), true
		} else if attempt.IsPipelined && attempt.HasOnlyAddSteps {
			added.hasPut, added.hasDelta, added.delta = false, true, added.putValue.content
		}
		writes = append(writes, added)
	}
	for _, increment := range attempt.Increments {
		writes = append(writes, write{keyHash: xxhash.Sum64String(increment.Key), hasDelta: true, delta: increment.Delta})
	}
	slices.SortStableFunc(writes, func(a, b write) int { return compareKeyHash(a, b.keyHash) })
	merged := writes[:0]
	for _, next := range writes {
		if last := len(merged) - 1; last >= 0 && merged[last].keyHash == next.keyHash {
			merged[last].hasDelta, merged[last].delta = true, merged[last].delta+next.delta
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// clientRecords is what the histories have besides the consumers' records.
type clientRecords struct {
	mutex sync.Mutex
	calls map[model.TxnID]*commitCall
	// anonymousWrites counts, by the hash of their key, the writes of attempts that may have committed, and whose ID no reply named.
	anonymousWrites map[uint64]int
	restores        map[restoreID]map[string]value
}

// restoreID identifies the rows of an archive at one time.
type restoreID struct {
	label     string
	timestamp int64
}

func readClientRecords(ctx context.Context, surveyed *survey.Survey) (*clientRecords, error) {
	r := &clientRecords{calls: map[model.TxnID]*commitCall{}, anonymousWrites: map[uint64]int{}, restores: map[restoreID]map[string]value{}}
	return r, surveyed.Input.ScanAttempts(ctx, func(file *source.HistoryFile, attempt *history.Attempt) {
		if attempt.Finish == history.FinishFeed && attempt.Feed.Kind == history.RestoredRows {
			r.addRestoredRows(restoreID{attempt.Label, attempt.Feed.Timestamp}, attempt.Feed.Changes)
		} else if attempt.Finish == history.FinishCommit && len(attempt.Writes)+len(attempt.Increments) > 0 {
			r.addCall(attempt.Txn, &commitCall{
				writes: listWrites(attempt), period: convertPeriod(surveyed, file, attempt.StartTime, attempt.EndTime), outcome: attempt.Outcome,
				isCommitted: attempt.Outcome == model.OutcomeCommitted || surveyed.Clients.IsLoggedAsCommitted(attempt.Txn),
			})
		}
	})
}

// convertPeriod converts two times of file to the reference clock, and widens their interval by its uncertainty.
func convertPeriod(surveyed *survey.Survey, file *source.HistoryFile, startTime, endTime int64) steady.Interval {
	clock, margin := surveyed.Clocks.GetHostClock(file), int64(0)
	if surveyed.Input.HostCount > 1 {
		margin = clock.Uncertainty + surveyed.Input.ClockTolerance
	}
	return steady.Interval{Start: startTime*steady.Microsecond + clock.Shift - margin, End: (endTime+1)*steady.Microsecond + clock.Shift + margin}
}

func (r *clientRecords) addCall(txn model.TxnID, call *commitCall) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if txn != (model.TxnID{}) {
		r.calls[txn] = call
	} else if call.isCommitted || call.outcome == model.OutcomeUnknown {
		for _, sent := range call.writes {
			r.anonymousWrites[sent.keyHash]++
		}
	}
}

func (r *clientRecords) addRestoredRows(id restoreID, rows []history.Change) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.restores[id] == nil {
		r.restores[id] = map[string]value{}
	}
	addRows(r.restores[id], rows)
}

func addRows(target map[string]value, rows []history.Change) {
	for _, row := range rows {
		target[strings.Clone(row.Key)] = newValue(row.Value)
	}
}

func compareKeyHash(w write, keyHash uint64) int { return cmp.Compare(w.keyHash, keyHash) }
