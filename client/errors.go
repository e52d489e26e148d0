package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
)

// Outcome is the code of an error, numbered as in the gRPC API.
type Outcome uint8

// String returns the name of the code, such as "DEADLOCK".
func (o Outcome) String() string { return model.Outcome(o).String() }

// There is one error per outcome code. Match them with errors.Is.
var (
	// ErrDeadlock means that the transaction was the victim of a cycle; see DeadlockError. Retryable.
	ErrDeadlock error = outcomeError(model.OutcomeDeadlock)
	// ErrLockTimeout means that the limit of WithLockTimeout passed; see LockConflictError. Retryable.
	ErrLockTimeout error = outcomeError(model.OutcomeLockTimeout)
	// ErrLockNotAvailable means that a call with WithNoWait found a conflict; see LockConflictError. Retryable.
	ErrLockNotAvailable error = outcomeError(model.OutcomeLockNotAvailable)
	// ErrCanceled means that the caller or an operator canceled. If a context ended,
	// the error also matches that context's error.
	ErrCanceled error = outcomeError(model.OutcomeCanceled)
	// ErrUnavailable means that a node or shard was unreachable. Nothing was committed. Retryable.
	ErrUnavailable error = outcomeError(model.OutcomeUnavailable)
	// ErrLockLost means that a leader change or a lost session ended the locks.
	// Nothing was committed. Retryable.
	ErrLockLost error = outcomeError(model.OutcomeLockLost)
	// ErrOverloaded means that the transaction was refused before it took any lock; see GetRetryAfter. Retryable.
	ErrOverloaded error = outcomeError(model.OutcomeOverloaded)
	// ErrOutcomeUnknown means that the commit may or may not have happened; see UnknownOutcomeError.
	ErrOutcomeUnknown error = outcomeError(model.OutcomeUnknown)
	// ErrInvalidArgument means that a call was malformed or over a limit; see LimitError.
	ErrInvalidArgument error = outcomeError(model.OutcomeInvalidArgument)
	// ErrConditionFailed means that a step of a pipelined call failed; see ConditionError.
	ErrConditionFailed error = outcomeError(model.OutcomeConditionFailed)
)

var (
	// ErrTxnDone is returned by calls after a successful Commit or a Rollback.
	ErrTxnDone = errors.New("transaction has already been committed or rolled back")
	// ErrClosed is returned by calls after Client.Close. It also matches ErrCanceled.
	ErrClosed = fmt.Errorf("%w: client is closed", ErrCanceled)
)

type outcomeError Outcome

func (e outcomeError) Error() string { return Outcome(e).String() }

// GetOutcome returns the outcome code of err, or zero if err has none.
func GetOutcome(err error) Outcome {
	code, _ := errors.AsType[outcomeError](err)
	return Outcome(code)
}

// IsRetryable reports whether err ended a transaction that committed nothing and
// may succeed if it is run again from the start.
func IsRetryable(err error) bool {
	switch model.Outcome(GetOutcome(err)) {
	case model.OutcomeDeadlock, model.OutcomeLockTimeout, model.OutcomeLockNotAvailable,
		model.OutcomeUnavailable, model.OutcomeLockLost, model.OutcomeOverloaded:
		return true
	default:
		return false
	}
}

// overloadError is ErrOverloaded with the node's hint.
type overloadError struct{ retryAfter time.Duration }

func (e overloadError) Error() string {
	return fmt.Sprintf("%v: the transaction's class has a backlog of about %v", ErrOverloaded, e.retryAfter)
}

func (e overloadError) Unwrap() error { return ErrOverloaded }

// GetRetryAfter returns the expected time until the backlog that caused an ErrOverloaded has started, or 0 if that is unknown.
func GetRetryAfter(err error) time.Duration {
	overload, _ := errors.AsType[overloadError](err)
	return overload.retryAfter
}

// CycleMember is one transaction of a cycle, and the row that it waited for.
type CycleMember struct {
	TxnID    string
	Label    string
	Priority uint8
	Shard    uint32
	Key      string
	// Exclusive is false for a wait in the shared or the increment mode.
	Exclusive bool
	// IsPrefix means that Key is the prefix of a scan.
	IsPrefix bool
}

// String describes the member and its wait, with the label and key quoted.
func (m CycleMember) String() string {
	if m.IsPrefix {
		return fmt.Sprintf("%s %q waits for the prefix %q on shard %d", m.TxnID, m.Label, m.Key, m.Shard)
	}
	return fmt.Sprintf("%s %q waits for %q on shard %d", m.TxnID, m.Label, m.Key, m.Shard)
}

// DeadlockError is returned by a victim's blocked call and by all its later calls.
// It matches ErrDeadlock.
type DeadlockError struct {
	// CertificateID is the argument for "edgechase deadlocks show".
	CertificateID string
	// Cycle starts with the victim. Each member waits for the next, and the last for the first.
	Cycle []CycleMember
	// OmittedMemberCount is the number of members after Cycle, which has at most 15 MiB. The certificate has all.
	OmittedMemberCount int
}

// Error names the certificate and the first members of the cycle.
func (e *DeadlockError) Error() string {
	const maxListedMembers = 6
	var members []string
	for _, member := range e.Cycle[:min(len(e.Cycle), maxListedMembers)] {
		members = append(members, member.String())
	}
	if len(e.Cycle) > maxListedMembers {
		members = append(members, "...")
	}
	return fmt.Sprintf("%v: victim of a cycle of %d transactions (certificate %s): %s",
		ErrDeadlock, len(e.Cycle)+e.OmittedMemberCount, e.CertificateID, strings.Join(members, " -> "))
}

// Unwrap returns ErrDeadlock.
func (e *DeadlockError) Unwrap() error { return ErrDeadlock }

// LockConflictError names the row that a call did not get. It matches ErrLockTimeout or ErrLockNotAvailable.
type LockConflictError struct {
	// Key is the prefix if the call was a scan, or waited for one.
	Key string
	// HolderTxnID is a transaction that held the row or, if no open one did, was ahead in its queue.
	// It is the argument for "edgechase txn show", and empty if the row's shard did not answer, or the call was not admitted.
	HolderTxnID string
	HolderLabel string

	cause error
}

// Error names the outcome, the key and the holder.
func (e *LockConflictError) Error() string { return e.cause.Error() }

// Unwrap returns an error that matches ErrLockTimeout or ErrLockNotAvailable.
func (e *LockConflictError) Unwrap() error { return e.cause }

// UnknownOutcomeError is returned by a commit whose outcome could not be determined
// in time. Pass its fields to Client.LookUpOutcome. It matches ErrOutcomeUnknown.
type UnknownOutcomeError struct {
	TxnID         string
	FirstWriteKey string
}

// Error names the arguments of the lookup.
func (e *UnknownOutcomeError) Error() string {
	return fmt.Sprintf("%v: transaction %s with first write key %q may have committed",
		ErrOutcomeUnknown, e.TxnID, e.FirstWriteKey)
}

// Unwrap returns ErrOutcomeUnknown.
func (e *UnknownOutcomeError) Unwrap() error { return ErrOutcomeUnknown }

// makeReplyError converts a reply that ended its transaction without success.
func makeReplyError(reply *pb.Reply) error {
	if reply.Outcome == pb.Outcome_OUTCOME_DEADLOCK {
		err := &DeadlockError{CertificateID: reply.Deadlock.GetCertificateId(), OmittedMemberCount: int(reply.Deadlock.GetOmittedMemberCount())}
		for _, member := range reply.Deadlock.GetMembers() {
			err.Cycle = append(err.Cycle, CycleMember{
				TxnID: member.TxnId, Label: member.Label, Priority: uint8(member.Priority),
				Shard: member.Shard, Key: string(member.Key), Exclusive: member.Exclusive, IsPrefix: member.IsPrefix,
			})
		}
		return err
	}
	if reply.Outcome == pb.Outcome_OUTCOME_CONDITION_FAILED && len(reply.Rows) > 0 {
		return makeConditionError(reply)
	}
	if reply.Outcome == pb.Outcome_OUTCOME_OVERLOADED && reply.RetryAfterUs > 0 {
		return overloadError{time.Duration(min(reply.RetryAfterUs, math.MaxInt32)) * time.Microsecond}
	}
	if reply.Detail == "" {
		return outcomeError(reply.Outcome)
	}
	err := fmt.Errorf("%w: %s", outcomeError(reply.Outcome), reply.Detail)
	if conflict := reply.Conflict; conflict != nil {
		return &LockConflictError{
			Key: string(conflict.Key), HolderTxnID: conflict.HolderTxnId, HolderLabel: conflict.HolderLabel, cause: err,
		}
	}
	return err
}

// isConflict reports whether a lock timeout or a no-wait call caused err.
func isConflict(err error) bool {
	return errors.Is(err, ErrLockTimeout) || errors.Is(err, ErrLockNotAvailable)
}

// makeContextError converts the error of a context that has ended.
func makeContextError(ctx context.Context) error {
	return fmt.Errorf("%w: %w", ErrCanceled, ctx.Err())
}
