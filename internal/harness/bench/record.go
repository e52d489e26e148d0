package bench

import (
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/trace"
	"github.com/edgechase/edgechase/internal/verify/history"
)

const inlineRowCount = 4

// record is one attempt.
type record struct {
	history.Attempt
	changes     []change
	valueBuffer []byte
	err         error
	// isAbandoned and isOutOfAttempts say why a last attempt was not retried.
	isAbandoned, isOutOfAttempts bool
	// inline backs the slices of a small attempt, which then touches one block of memory.
	inline struct {
		values     [16 * inlineRowCount]byte
		locks      [inlineRowCount]history.LockCall
		changes    [inlineRowCount]change
		increments [inlineRowCount]history.Increment
		writes     [inlineRowCount]model.Write
	}
}

// change is the effect of an attempt on one row.
type change struct {
	key                string
	oldValue, newValue int64
	valueBytes         int // as in trace.Step
}

// attemptResult is an attempt as the results file shows it. Times are Unix microseconds.
type attemptResult struct {
	txn                model.TxnID
	outcome            model.Outcome
	startTime, endTime int64
}

func (r *record) reset(transaction *trace.Transaction, startTime int64, isFinalRead bool) {
	r.Attempt = history.Attempt{
		Label: transaction.ID, Priority: transaction.Priority, StartTime: startTime, IsFinalRead: isFinalRead,
		Locks: r.inline.locks[:0], Writes: r.inline.writes[:0], Increments: r.inline.increments[:0],
	}
	r.changes, r.valueBuffer = r.inline.changes[:0], r.inline.values[:0]
}

// finishLockCalls completes the records of the call in progress. rows is empty if it failed.
// An intact document is recorded as its balance, which keeps the history small.
func (e *execution) finishLockCalls(rows []client.Row, isCanceled bool) {
	r, endTime := &e.record, e.loop.clock.getUnixMicro()
	calls := r.Locks[len(r.Locks)-e.keyCount:]
	for index := range calls {
		calls[index].EndTime, calls[index].Canceled = endTime, isCanceled
	}
	for index, row := range rows {
		start := len(r.valueBuffer)
		e.loop.callLimit.observeValue(len(row.Value))
		r.valueBuffer = append(r.valueBuffer, e.loop.decoder.Decode(calls[index].Key, row.Value)...)
		calls[index].Granted = true
		calls[index].Value = model.Value{Data: r.valueBuffer[start:], Exists: row.Exists}
	}
}

// findLock returns the latest call for key, or nil.
func (r *record) findLock(key string) *history.LockCall {
	for index := len(r.Locks) - 1; index >= 0; index-- {
		if r.Locks[index].Key == key {
			return &r.Locks[index]
		}
	}
	return nil
}

// applyStep applies an add or an expect_exists step, whose row is locked.
func (r *record) applyStep(step *trace.Step) error {
	if step.Op == trace.OpAdd {
		return r.addDelta(step)
	}
	if !r.findLock(step.Key).Value.Exists {
		return errConditionFailed
	}
	return nil
}

// addDelta applies an add step to a locked row, on top of the attempt's earlier changes to it.
func (r *record) addDelta(step *trace.Step) error {
	key, delta := step.Key, step.Delta
	index := slices.IndexFunc(r.changes, func(c change) bool { return c.key == key })
	if index < 0 {
		call := r.findLock(key)
		if step.IsInsert && call.Value.Exists {
			return fmt.Errorf("row %q exists, but the step is an insert; a second run needs another seed or table", key)
		}
		balance, err := parseBalance(call)
		if err != nil {
			return err
		}
		index = len(r.changes)
		r.changes = append(r.changes, change{key: key, oldValue: balance, newValue: balance})
	}
	value := r.changes[index].newValue
	if (value+delta < value) != (delta < 0) {
		return fmt.Errorf("row %q: %d plus delta %d overflows int64", key, value, delta)
	}
	if minimum, maximum := step.GetBounds(); value+delta < minimum || value+delta > maximum {
		return errConditionFailed
	}
	r.changes[index].newValue += delta
	r.changes[index].valueBytes = step.ValueBytes
	return nil
}

func parseBalance(call *history.LockCall) (int64, error) {
	if !call.Value.Exists {
		return 0, nil
	}
	balance, err := strconv.ParseInt(string(call.Value.Data), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("row %q: value %.40q is not a decimal int64 or an intact document", call.Key, call.Value.Data)
	}
	return balance, nil
}

// encodeWrites converts the changes to Writes.
func (r *record) encodeWrites() {
	for _, changed := range r.changes {
		start := len(r.valueBuffer)
		r.valueBuffer = strconv.AppendInt(r.valueBuffer, changed.newValue, 10)
		r.Writes = append(r.Writes, model.Write{Key: changed.key, Value: model.Value{Data: r.valueBuffer[start:], Exists: true}})
	}
}

// setResult stores the attempt's ID, its error, and the cycle that a deadlock error names.
func (r *record) setResult(txnID string, err error) {
	r.Txn, r.err = parseTxnID(txnID), err
	if deadlock, isDeadlock := errors.AsType[*client.DeadlockError](err); isDeadlock {
		r.CertificateID, r.OmittedMemberCount = deadlock.CertificateID, deadlock.OmittedMemberCount
		for _, member := range deadlock.Cycle {
			r.Cycle = append(r.Cycle, parseTxnID(member.TxnID))
		}
	}
}

// parseTxnID returns the zero ID for an attempt that no reply has named.
func parseTxnID(text string) model.TxnID {
	var id model.TxnID
	if text == "" || id.UnmarshalText([]byte(text)) != nil {
		return model.TxnID{}
	}
	return id
}
