package client

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/failover"
	"github.com/edgechase/edgechase/internal/base/model"
)

// minFailedAttemptCount is the number of most recent entries that failedAttempts always keeps.
const minFailedAttemptCount = 1 << 16

// previousAttempts describes attempts that a fault has ended. The fault may have hidden an operator's cancel of one. A retry
// therefore sends ids as pb.Call.PreviousTxnIds, and the shard that has recorded the cancel refuses it. Its slices are immutable.
type previousAttempts struct {
	ids []string
	// cancelShards may have recorded a cancel that no reply has reported. shardCount is that of the cluster, unless they are empty.
	cancelShards []model.ShardID
	shardCount   int
}

func (p previousAttempts) mergeAttempts(other previousAttempts) previousAttempts {
	shards := slices.Concat(p.cancelShards, other.cancelShards)
	slices.Sort(shards)
	return previousAttempts{ids: failover.MergeIDs(p.ids, other.ids), cancelShards: slices.Compact(shards), shardCount: cmp.Or(p.shardCount, other.shardCount)}
}

// failedAttempts passes previousAttempts to a retry that is known only by its TxnOptions.Age.
type failedAttempts struct {
	mutex             sync.Mutex
	current, previous map[uint64]previousAttempts
}

// addAttempts keeps the existing entry of age too, because two transactions can have the same age.
func (f *failedAttempts) addAttempts(age uint64, added previousAttempts) {
	if len(added.ids) == 0 {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.current == nil || len(f.current) >= minFailedAttemptCount {
		f.current, f.previous = map[uint64]previousAttempts{}, f.current
	}
	f.current[age] = f.current[age].mergeAttempts(added)
}

func (f *failedAttempts) takeAttempts(age uint64) previousAttempts {
	if age == 0 {
		return previousAttempts{}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	taken := f.previous[age].mergeAttempts(f.current[age])
	delete(f.current, age)
	delete(f.previous, age)
	return taken
}

func isFault(err error) bool { return errors.Is(err, ErrLockLost) || errors.Is(err, ErrUnavailable) }

// inheritAttempts must precede the first call.
func (a *attempt) inheritAttempts(previous previousAttempts) {
	a.previous = previous
	a.resume.SetPreviousIDs(previous.ids)
}

// recordOutcomeReply takes the reply, or nil, to the call that ends a. The caller's own cancel can hide an operator's:
// both cause the same outcomes, and either can follow a grant.
func (a *attempt) recordOutcomeReply(reply *pb.Reply) {
	outcome := reply.GetOutcome()
	a.hasOutcomeReply = outcome != pb.Outcome_OUTCOME_UNSPECIFIED && outcome != pb.Outcome_OUTCOME_CANCELED && outcome != pb.Outcome_OUTCOME_INVALID_ARGUMENT
}

// recordFailedAttempt sets a.previous to what a retry after a.err must name. It must precede leaveStream.
func (a *attempt) recordFailedAttempt() {
	err := a.err
	if errors.Is(err, ErrTxnDone) && a.stream != nil && !a.hasUnconfirmedRollback {
		a.inheritAttempts(previousAttempts{})
		return
	}
	var faultyID string
	isUnresolved := errors.Is(err, ErrOutcomeUnknown) // A retry may follow its lookup.
	if isFault(err) || isUnresolved || a.mayHideCancel(err) {
		faultyID = a.getKnownID()
	}
	ids := a.resume.ListIDsForRetry(faultyID)
	if len(ids) == 0 || !IsRetryable(err) && !isUnresolved && !a.isEndedByCaller(err) {
		a.inheritAttempts(previousAttempts{})
		return
	}
	if len(a.resume.GetPreviousIDs()) == 0 { // A grant has excluded the cancels of earlier attempts.
		a.previous = previousAttempts{}
	}
	added := previousAttempts{ids: ids}
	if !a.hasOutcomeReply || a.resume.GetGeneration() > 0 { // Otherwise its only coordinator would have reported a cancel.
		added.cancelShards, added.shardCount = a.firstCall.shards, a.firstCall.shardCount
	}
	a.previous = a.previous.mergeAttempts(added)
	var first model.TxnID
	if a.options.Age == 0 && first.UnmarshalText([]byte(ids[0])) == nil { // No reply has reported an age. An ID has the time of its begin.
		a.options.Age = first.Sequence
	}
	if !a.isRetriedByClient {
		a.client.failedAttempts.addAttempts(a.options.Age, a.previous)
	}
}

// isEndedByCaller reports whether mayHideCancel, or err ends an attempt that has sent nothing. Neither reports an operator's cancel.
func (a *attempt) isEndedByCaller(err error) bool {
	return a.mayHideCancel(err) || a.stream == nil && !errors.Is(err, ErrCanceled)
}

// mayHideCancel reports whether the caller has ended the attempt with err, and gets the same result after an operator's cancel.
func (a *attempt) mayHideCancel(err error) bool {
	return a.isCanceledByCaller(err) || a.hasUnconfirmedRollback || errors.Is(err, ErrInvalidArgument) || a.hasPanicked && errors.Is(err, ErrCanceled)
}

// isCanceledByCaller reports whether err follows the end of a context or AsyncTxn.Cancel.
func (a *attempt) isCanceledByCaller(err error) bool {
	return errors.Is(a.cancelErr, ErrCanceled) && errors.Is(err, ErrCanceled)
}
