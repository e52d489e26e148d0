package client

import (
	"errors"
	"sync"

	"github.com/edgechase/edgechase/internal/base/model"
)

// minFailedAttemptCount is the number of most recent entries that failedAttempts always keeps.
const minFailedAttemptCount = 1 << 16

// failedAttempts has, by TxnOptions.Age, the IDs of attempts that a fault has ended. The fault may have hidden an operator's
// cancel of one. A retry therefore sends them as pb.Call.PreviousTxnIds, and the shard that has recorded the cancel refuses it.
type failedAttempts struct {
	mutex             sync.Mutex
	current, previous map[uint64][]string
}

func (f *failedAttempts) addIDs(age uint64, ids []string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.current == nil || len(f.current) >= minFailedAttemptCount {
		f.current, f.previous = map[uint64][]string{}, f.current
	}
	f.current[age] = ids
}

func (f *failedAttempts) takeIDs(age uint64) []string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	ids, exists := f.current[age]
	if !exists {
		ids = f.previous[age]
	}
	delete(f.current, age)
	delete(f.previous, age)
	return ids
}

func isFault(err error) bool { return errors.Is(err, ErrLockLost) || errors.Is(err, ErrUnavailable) }

// inheritFailedAttempts must precede the first call.
func (t *Txn) inheritFailedAttempts() {
	if t.options.Age != 0 {
		t.resume.SetPreviousIDs(t.client.failedAttempts.takeIDs(t.options.Age))
	}
}

// recordFailedAttempt keeps the IDs that a retry after err must name. It must precede the removal from t.stream.
func (t *Txn) recordFailedAttempt(err error) {
	var faultyID string
	isUnresolved := errors.Is(err, ErrOutcomeUnknown) && !errors.Is(err, ErrRowsLost) // A retry may follow its lookup.
	if isFault(err) || isUnresolved {
		faultyID = t.getKnownID()
	}
	ids := t.resume.ListIDsForRetry(faultyID)
	if len(ids) == 0 || !IsRetryable(err) && !isUnresolved {
		return
	}
	var first model.TxnID
	if t.options.Age == 0 && first.UnmarshalText([]byte(ids[0])) == nil { // No reply has reported an age. An ID has the time of its begin.
		t.options.Age = first.Sequence
	}
	t.client.failedAttempts.addIDs(t.options.Age, ids)
}
