package shell

import (
	"context"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/edgechase/edgechase/client"
)

const (
	defaultLabel = "shell"
	// txnClass replaces the default class, which would show the names of internal functions in reports.
	txnClass = "shell"
)

var errNoTransaction = fmt.Errorf("%w: no transaction is open", ErrInvalidCommand)

var writeCommandNames = []string{"put", "delete", "add", "increment"}

type command struct {
	name, parameters           string
	minArguments, maxArguments int
	run                        func(s *Shell, ctx context.Context, arguments []string) error
	description                string
}

func (c command) formatUsage() string { return strings.TrimSpace(c.name + " " + c.parameters) }

func listCommands() []command {
	return []command{
		{
			"begin", "[LABEL [PRIORITY]]", 0, 2, (*Shell).runBegin,
			"start a transaction; a cycle loses its lowest PRIORITY (0 to 255)",
		},
		{"get", "KEY...", 1, math.MaxInt, (*Shell).runGet, "read rows under shared locks"},
		{"lock", "KEY...", 1, math.MaxInt, (*Shell).runLock, "read rows under exclusive locks"},
		{"put", "KEY VALUE", 2, 2, (*Shell).runPut, "lock and write a row"},
		{"delete", "KEY", 1, 1, (*Shell).runDelete, "lock and delete a row"},
		{"add", "KEY DELTA [MIN [MAX]]", 2, 4, (*Shell).runAdd, "add to a decimal integer, unless the sum is out of bounds"},
		{"increment", "KEY DELTA [MIN [MAX]]", 2, 4, (*Shell).runIncrement, "add without a result, and without waiting for other increments"},
		{"expect", "KEY [VALUE]", 1, 2, (*Shell).runExpect, "fail unless the row has VALUE or, without VALUE, is absent"},
		{"expect-exists", "KEY", 1, 1, (*Shell).runExpectExists, "fail unless the row exists, with any value"},
		{"pipeline", "", 0, 0, (*Shell).runPipeline, "queue the next commands, and send them with commit in one call"},
		{"snapshot", "[PREFIX]", 0, 1, (*Shell).runSnapshot, "start a read-only transaction, in which get and scan take no locks"},
		{"scan", "[PREFIX [LIMIT [AFTER]]]", 0, 3, (*Shell).runScan, "list rows in key order, from a snapshot; after begin, lock the {tag}PREFIX"},
		{"commit", "", 0, 0, (*Shell).runCommit, "apply the writes and release the locks"},
		{"rollback", "", 0, 0, (*Shell).runRollback, "discard the writes and release the locks"},
		{"timeout", "DURATION|nowait|none", 1, 1, (*Shell).runTimeout, "limit the lock waits of later commands"},
		{"help", "", 0, 0, (*Shell).runHelp, "show this text"},
		{"quit", "", 0, 0, (*Shell).runQuit, "roll back and exit, as Ctrl-D does"},
	}
}

// FormatHelp describes all commands.
func FormatHelp() string {
	var text strings.Builder
	for _, command := range listCommands() {
		fmt.Fprintf(&text, "  %-31s %s\n", command.formatUsage(), command.description)
	}
	text.WriteString(`
Outside a transaction, each command commits on its own. Ctrl-C cancels a wait.
Put a word with spaces or escapes in double quotes: put note "two\nlines".`)
	return text.String()
}

func (s *Shell) runBegin(_ context.Context, arguments []string) error {
	if s.snapshot != nil {
		return errReadOnly
	}
	if s.txn != nil && s.txn.Err() == nil {
		return fmt.Errorf("%w: a transaction is already open", ErrInvalidCommand)
	}
	options := client.TxnOptions{Label: defaultLabel, Class: txnClass}
	if len(arguments) > 0 {
		options.Label = arguments[0]
	}
	if len(arguments) > 1 {
		priority, err := strconv.ParseUint(arguments[1], 10, 8)
		if err != nil {
			return fmt.Errorf("%w: PRIORITY is %.40q, expected 0 to 255", ErrInvalidCommand, arguments[1])
		}
		options.Priority = uint8(priority)
	}
	s.forgetTxn()
	s.txn = s.store.Begin(options)
	return s.reportSuccess("OK", nil)
}

func (s *Shell) runGet(ctx context.Context, keys []string) error {
	if s.isPipelining {
		return s.queueReads(keys, client.Read)
	}
	if s.snapshot != nil {
		rows, err := s.snapshot.GetMany(ctx, keys)
		s.printValues(keys, rows)
		return err
	}
	return s.printRows(ctx, keys, func(txn *client.Txn) ([]client.Row, error) {
		return txn.GetMany(ctx, keys, s.lockOption)
	})
}

func (s *Shell) runLock(ctx context.Context, keys []string) error {
	if s.isPipelining {
		return s.queueReads(keys, client.ReadForUpdate)
	}
	return s.printRows(ctx, keys, func(txn *client.Txn) ([]client.Row, error) {
		return txn.GetManyForUpdate(ctx, keys, s.lockOption)
	})
}

func (s *Shell) runPut(ctx context.Context, arguments []string) error {
	if s.isPipelining {
		return s.queueSteps(client.Put(arguments[0], []byte(arguments[1])))
	}
	return s.reportSuccess("OK", s.runInTransaction(ctx, func(txn *client.Txn) error {
		return txn.Put(ctx, arguments[0], []byte(arguments[1]), s.lockOption)
	}))
}

func (s *Shell) runDelete(ctx context.Context, arguments []string) error {
	if s.isPipelining {
		return s.queueSteps(client.Delete(arguments[0]))
	}
	return s.reportSuccess("OK", s.runInTransaction(ctx, func(txn *client.Txn) error {
		return txn.Delete(ctx, arguments[0], s.lockOption)
	}))
}

func (s *Shell) runCommit(ctx context.Context, _ []string) error {
	if s.endSnapshot() {
		return s.reportSuccess("OK", nil)
	}
	if s.txn == nil {
		return errNoTransaction
	}
	defer s.forgetTxn()
	defer s.txn.Rollback(ctx) // A *client.LimitError leaves the transaction open.
	if len(s.steps) > 0 {
		return s.commitSteps(ctx, s.txn, s.steps)
	}
	return s.reportSuccess("COMMITTED", s.txn.Commit(ctx))
}

func (s *Shell) runRollback(ctx context.Context, _ []string) error {
	if s.endSnapshot() {
		return s.reportSuccess("OK", nil)
	}
	if s.txn == nil {
		return errNoTransaction
	}
	s.Close(ctx)
	return nil
}

func (s *Shell) runTimeout(_ context.Context, arguments []string) error {
	switch timeout, _ := time.ParseDuration(arguments[0]); {
	case timeout > 0 || arguments[0] == "none":
		s.lockOption = client.WithLockTimeout(timeout)
	case arguments[0] == "nowait":
		s.lockOption = client.WithNoWait()
	default:
		return fmt.Errorf("%w: timeout is %.40q, expected a duration such as 500ms, nowait or none",
			ErrInvalidCommand, arguments[0])
	}
	return s.reportSuccess("OK", nil)
}

func (s *Shell) runHelp(context.Context, []string) error { return s.reportSuccess(FormatHelp(), nil) }

func (s *Shell) runQuit(context.Context, []string) error { return errQuit }

// runInTransaction runs body in the current transaction, or in one of its own.
func (s *Shell) runInTransaction(ctx context.Context, body func(*client.Txn) error) error {
	if s.snapshot != nil {
		return errReadOnly
	}
	if s.txn != nil {
		return body(s.txn)
	}
	return s.store.RunTransaction(ctx, client.TxnOptions{Label: defaultLabel, Class: txnClass, MaxAttempts: 1}, body)
}

func (s *Shell) printRows(ctx context.Context, keys []string, read func(*client.Txn) ([]client.Row, error)) error {
	var rows []client.Row
	if err := s.runInTransaction(ctx, func(txn *client.Txn) (err error) {
		rows, err = read(txn)
		return err
	}); err != nil {
		return err
	}
	s.printValues(keys, rows)
	return nil
}

func (s *Shell) printValues(keys []string, rows []client.Row) {
	for index, row := range rows {
		if row.Exists {
			s.printRow(keys[index], row.Value)
		} else {
			fmt.Fprintf(s.output, "%q does not exist\n", keys[index])
		}
	}
}

func (s *Shell) printRow(key string, value []byte) { fmt.Fprintf(s.output, "%q = %q\n", key, value) }

// reportSuccess prints message if err is nil, and returns err.
func (s *Shell) reportSuccess(message string, err error) error {
	if err == nil {
		fmt.Fprintln(s.output, message)
	}
	return err
}
