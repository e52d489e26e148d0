package trace

import (
	"bufio"
	"context"
	"errors"
	"io"

	"github.com/go-faster/jx"
)

// Write writes every transaction of source to output, one per line.
func Write(ctx context.Context, output io.Writer, source Source) error {
	buffered := bufio.NewWriterSize(output, bufferBytes)
	var encoder jx.Encoder
	for ctx.Err() == nil {
		transaction, err := source.Next()
		if errors.Is(err, io.EOF) {
			return buffered.Flush()
		}
		if err != nil {
			return err
		}
		encoder.Reset()
		encodeTransaction(&encoder, transaction)
		if _, err := buffered.Write(append(encoder.Bytes(), '\n')); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func encodeTransaction(encoder *jx.Encoder, transaction *Transaction) {
	encoder.ObjStart()
	encodeString(encoder, "id", transaction.ID)
	encodeInteger(encoder, "start_us", transaction.Start.Microseconds())
	encodeInteger(encoder, "priority", int64(transaction.Priority))
	encodeInteger(encoder, "max_attempts", int64(transaction.MaxAttempts))
	if transaction.Deadline > 0 {
		encodeInteger(encoder, "deadline_us", transaction.Deadline.Microseconds())
	}
	if transaction.Class != "" {
		encoder.FieldStart("class")
		encoder.Str(transaction.Class)
	}
	encodeIfTrue(encoder, "batch_locks", transaction.BatchLocks)
	encodeIfTrue(encoder, "retry_barriers", transaction.RetryBarriers)
	encodeIfTrue(encoder, "retry_exclusive", transaction.RetryExclusive)
	encoder.FieldStart("steps")
	encoder.ArrStart()
	for index := range transaction.Steps {
		encodeStep(encoder, &transaction.Steps[index])
	}
	encoder.ArrEnd()
	encoder.ObjEnd()
}

func encodeStep(encoder *jx.Encoder, step *Step) {
	encoder.ObjStart()
	encodeString(encoder, "op", step.Op.String())
	switch step.Op {
	case OpLock:
		encodeString(encoder, "key", step.Key)
		encodeString(encoder, "mode", step.Mode.String())
		if step.Duration > 0 {
			encodeInteger(encoder, "timeout_us", step.Duration.Microseconds())
		}
		if step.CancelAfter > 0 {
			encodeInteger(encoder, "cancel_after_us", step.CancelAfter.Microseconds())
		}
	case OpAdd, OpIncrement:
		encodeString(encoder, "key", step.Key)
		encodeInteger(encoder, "delta", step.Delta)
		if step.ValueBytes > 0 {
			encodeInteger(encoder, "value_bytes", int64(step.ValueBytes))
		}
		encodeIfTrue(encoder, "insert", step.IsInsert)
		if step.Minimum != nil {
			encodeInteger(encoder, "minimum", *step.Minimum)
		}
		if step.Maximum != nil {
			encodeInteger(encoder, "maximum", *step.Maximum)
		}
	case OpExpectExists:
		encodeString(encoder, "key", step.Key)
	case OpSleep:
		encodeInteger(encoder, "duration_us", step.Duration.Microseconds())
	case OpBarrier:
		encodeString(encoder, "name", step.Key)
		encodeInteger(encoder, "parties", int64(step.Parties))
	case OpCommit, OpRollback:
	}
	encoder.ObjEnd()
}

func encodeString(encoder *jx.Encoder, name, value string) {
	encoder.FieldStart(name)
	encoder.Str(value)
}

func encodeIfTrue(encoder *jx.Encoder, name string, value bool) {
	if value {
		encoder.FieldStart(name)
		encoder.Bool(true)
	}
}

func encodeInteger(encoder *jx.Encoder, name string, value int64) {
	encoder.FieldStart(name)
	encoder.Int64(value)
}
