package shell

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/edgechase/edgechase/client"
)

var errNoPipeline = fmt.Errorf("%w: inside a transaction, expect, expect-exists, add and increment must follow pipeline", ErrInvalidCommand)

func (s *Shell) runPipeline(context.Context, []string) error {
	switch {
	case s.snapshot != nil:
		return errReadOnly
	case s.isPipelining:
		return fmt.Errorf("%w: a pipeline is already open", ErrInvalidCommand)
	case s.txn == nil:
		s.txn = s.store.Begin(client.TxnOptions{Label: defaultLabel, Class: txnClass})
	}
	s.isPipelining = true
	return s.reportSuccess("OK", nil)
}

func (s *Shell) runExpect(ctx context.Context, arguments []string) error {
	if len(arguments) == 1 {
		return s.runStep(ctx, client.ExpectAbsent(arguments[0]))
	}
	return s.runStep(ctx, client.Expect(arguments[0], []byte(arguments[1])))
}

func (s *Shell) runExpectExists(ctx context.Context, arguments []string) error {
	return s.runStep(ctx, client.ExpectExists(arguments[0]))
}

func (s *Shell) runAdd(ctx context.Context, arguments []string) error {
	return s.runAddition(ctx, client.StepAdd, arguments)
}

func (s *Shell) runIncrement(ctx context.Context, arguments []string) error {
	return s.runAddition(ctx, client.StepIncrement, arguments)
}

func (s *Shell) runAddition(ctx context.Context, kind client.StepKind, arguments []string) error {
	var numbers [3]*int64
	for index, word := range arguments[1:] {
		number, err := strconv.ParseInt(word, 10, 64)
		if err != nil {
			return fmt.Errorf("%w: %s is %.40q, expected a decimal int64", ErrInvalidCommand, [...]string{"DELTA", "MIN", "MAX"}[index], word)
		}
		numbers[index] = &number
	}
	return s.runStep(ctx, client.Step{Kind: kind, Key: arguments[0], Delta: *numbers[0], Minimum: numbers[1], Maximum: numbers[2]})
}

// runStep queues step, or commits it on its own outside a transaction.
func (s *Shell) runStep(ctx context.Context, step client.Step) error {
	switch {
	case s.isPipelining:
		return s.queueSteps(step)
	case s.txn != nil:
		return errNoPipeline
	default:
		return s.runInTransaction(ctx, func(txn *client.Txn) error { return s.commitSteps(ctx, txn, []client.Step{step}) })
	}
}

func (s *Shell) queueSteps(steps ...client.Step) error {
	s.steps = append(s.steps, steps...)
	return s.reportSuccess("QUEUED", nil)
}

func (s *Shell) queueReads(keys []string, makeStep func(string) client.Step) error {
	steps := make([]client.Step, len(keys))
	for index, key := range keys {
		steps[index] = makeStep(key)
	}
	return s.queueSteps(steps...)
}

// commitSteps prints the rows of reads and adds.
func (s *Shell) commitSteps(ctx context.Context, txn *client.Txn, steps []client.Step) error {
	rows, err := txn.CommitSteps(ctx, steps, s.lockOption)
	for index := range rows {
		if kind := steps[index].Kind; kind == client.StepRead || kind == client.StepReadForUpdate || kind == client.StepAdd {
			s.printValues([]string{steps[index].Key}, rows[index:index+1])
		}
	}
	if errors.Is(err, client.ErrRowsLost) {
		fmt.Fprintln(s.output, "the reply with the rows was lost")
		err = nil
	}
	return s.reportSuccess("COMMITTED", err)
}

// forgetTxn follows a commit or rollback.
func (s *Shell) forgetTxn() { s.txn, s.steps, s.isPipelining = nil, nil, false }
