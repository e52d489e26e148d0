// Package trace describes client traffic independently of any store, and reads and
// writes it as JSON Lines.
package trace

import (
	"math"
	"sync"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
)

// Op is the kind of a step.
type Op uint8

// Step kinds.
const (
	OpLock Op = iota + 1
	OpAdd
	OpSleep
	OpBarrier
	OpCommit
	OpRollback
	OpIncrement
	OpExpectExists
)

var opNames = [...]string{"", "lock", "add", "sleep", "barrier", "commit", "rollback", "increment", "expect_exists"}

// String returns the op as a trace spells it.
func (o Op) String() string { return opNames[o] }

// Step is one action of a transaction.
type Step struct {
	Op      Op
	Mode    model.Mode // of a lock
	Parties int32      // of a barrier
	// Key is the row of the step, or the name of a barrier.
	Key   string
	Delta int64
	// Minimum and Maximum, unless they are nil, bound the sum of an increment.
	Minimum, Maximum *int64
	// ValueBytes, if positive, makes an add write a document of that size instead of a decimal number.
	ValueBytes int
	// IsInsert makes an add fail if its row exists. A pipelined call can then write its document without a read.
	IsInsert bool
	// Duration is the length of a sleep, or the timeout of a lock (0 is unbounded).
	Duration time.Duration
	// CancelAfter is when the client cancels a lock call; 0 is never.
	CancelAfter time.Duration
}

// GetBounds returns Minimum and Maximum, or the limits of int64.
func (s *Step) GetBounds() (minimum, maximum int64) {
	minimum, maximum = math.MinInt64, math.MaxInt64
	if s.Minimum != nil {
		minimum = *s.Minimum
	}
	if s.Maximum != nil {
		maximum = *s.Maximum
	}
	return minimum, maximum
}

// Transaction is one line of a trace.
type Transaction struct {
	ID string
	// Class is client.TxnOptions.Class. All transactions without one share a class.
	Class string
	// Start is the arrival time from the start of the run.
	Start       time.Duration
	Priority    uint8
	MaxAttempts int
	// Deadline is the time from Start after which the client abandons the transaction; 0 is never.
	Deadline time.Duration
	// BatchLocks sends adjacent lock steps that differ only in their key as one call.
	BatchLocks bool
	// RetryBarriers makes a retry wait at barriers that are not yet open. It is not counted again.
	RetryBarriers bool
	// RetryExclusive makes the retry of a victim lock exclusively the rows that it has upgraded, as client.RunTransaction does.
	RetryExclusive bool
	Steps          []Step
}

// Source yields transactions in order of Start.
type Source interface {
	// Next returns a transaction that the caller owns, or io.EOF after the last.
	Next() (*Transaction, error)
}

// recycledTransactions keeps a generator's heap small. A growing one costs a page fault for every few transactions.
var recycledTransactions = sync.Pool{New: func() any { return new(Transaction) }}

// Clone returns a copy that shares no steps with t.
func (t *Transaction) Clone() *Transaction {
	clone, _ := recycledTransactions.Get().(*Transaction)
	steps := clone.Steps[:0]
	*clone = *t
	clone.Steps = append(steps, t.Steps...) //nolint:gocritic // steps is the earlier slice of clone.
	return clone
}

// Recycle lets a later Clone use the memory of t and its steps. The caller must keep no reference to them.
func (t *Transaction) Recycle() { recycledTransactions.Put(t) }
