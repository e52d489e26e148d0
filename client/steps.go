package client

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
)

// StepKind is what a Step does. Each kind has a function that makes such a step.
type StepKind uint8

// Step kinds, numbered as in the gRPC API.
const (
	StepRead StepKind = iota + 1
	StepReadForUpdate
	StepPut
	StepDelete
	StepExpect
	StepExpectAbsent
	StepAdd
	StepIncrement
	StepExpectExists
)

func (k StepKind) isWrite() bool {
	return k == StepPut || k == StepDelete || k == StepAdd || k == StepIncrement
}

// Step is one action of a pipelined call on one row. It sees the transaction's earlier writes and steps.
type Step struct {
	Kind  StepKind
	Key   string
	Value []byte
	Delta int64
	// Minimum and Maximum, unless they are nil, bound the sum of StepAdd or StepIncrement.
	Minimum, Maximum *int64
}

// Read returns a step that reads key under a shared lock.
func Read(key string) Step { return Step{Kind: StepRead, Key: key} }

// ReadForUpdate returns a step that reads key under an exclusive lock.
func ReadForUpdate(key string) Step { return Step{Kind: StepReadForUpdate, Key: key} }

// Put returns a step that writes value to key.
func Put(key string, value []byte) Step { return Step{Kind: StepPut, Key: key, Value: value} }

// Delete returns a step that deletes key.
func Delete(key string) Step { return Step{Kind: StepDelete, Key: key} }

// Expect returns a step that fails unless key exists and has value.
func Expect(key string, value []byte) Step { return Step{Kind: StepExpect, Key: key, Value: value} }

// ExpectAbsent returns a step that fails if key exists.
func ExpectAbsent(key string) Step { return Step{Kind: StepExpectAbsent, Key: key} }

// ExpectExists returns a step that fails unless key exists, with any value.
func ExpectExists(key string) Step { return Step{Kind: StepExpectExists, Key: key} }

// Add returns a step that adds delta to the decimal int64 in key, which is 0 for an
// absent row. It fails if the row has another value, or if the sum overflows.
func Add(key string, delta int64) Step { return Step{Kind: StepAdd, Key: key, Delta: delta} }

// Increment is Add for a row that many transactions change at once. It returns no sum, and does not wait for other increments
// while its bounds hold whichever of them commit. Otherwise it waits for them, and fails only if an Add would.
// It also locks like an Add if the transaction uses the row in any other way.
func Increment(key string, delta int64) Step {
	return Step{Kind: StepIncrement, Key: key, Delta: delta}
}

// WithMinimum makes an Add or an Increment fail if its sum is below minimum.
func (s Step) WithMinimum(minimum int64) Step {
	s.Minimum = &minimum
	return s
}

// WithMaximum makes an Add or an Increment fail if its sum is above maximum.
func (s Step) WithMaximum(maximum int64) Step {
	s.Maximum = &maximum
	return s
}

// ConditionError names the step that failed. All that the transaction read was consistent
// and durable, and nothing was committed. It matches ErrConditionFailed.
type ConditionError struct {
	StepIndex int
	// Row is what the step found.
	Row Row

	detail string
}

// Error names the step, its key and the cause.
func (e *ConditionError) Error() string { return fmt.Sprintf("%v: %s", ErrConditionFailed, e.detail) }

// Unwrap returns ErrConditionFailed.
func (e *ConditionError) Unwrap() error { return ErrConditionFailed }

// makeConditionError copies from reply, which must have a row.
func makeConditionError(reply *pb.Reply) *ConditionError {
	index := len(reply.Rows) - 1
	return &ConditionError{index, Row{Value: bytes.Clone(reply.Rows[index].Value), Exists: reply.Rows[index].Exists}, strings.Clone(reply.Detail)}
}

func checkSteps(steps []Step) error {
	if len(steps) == 0 {
		return &LimitError{"the call has no steps"}
	}
	err, byteCount := checkLimit("step count", len(steps), MaxTxnLocks), 0
	for index := range steps {
		step := &steps[index]
		err = cmp.Or(err, checkKey(step.Key), checkLimit("value size in bytes", len(step.Value), MaxValueBytes))
		byteCount += len(step.Key) + len(step.Value)
	}
	return cmp.Or(err, checkLimit("size of the steps in bytes", byteCount, MaxStepBytes))
}

// addSteps turns a commit request into a pipelined one. It returns the key of the last step that writes, or "".
func (r *request) addSteps(steps []Step) (lastWriteKey string) {
	r.call.Operation = pb.Operation_OPERATION_COMMIT_STEPS
	r.call.Steps = slices.Grow(r.call.Steps, len(steps))[:len(steps)]
	for index := range steps {
		if r.call.Steps[index] == nil {
			r.call.Steps[index] = new(pb.Step)
		}
		step, encoded := &steps[index], r.call.Steps[index]
		encoded.Kind, encoded.Key, encoded.Value = pb.StepKind(step.Kind), r.copyKey(step.Key), step.Value
		encoded.Delta, encoded.Minimum, encoded.Maximum = step.Delta, step.Minimum, step.Maximum
		if step.Kind.isWrite() {
			lastWriteKey = step.Key
		}
	}
	return lastWriteKey
}
