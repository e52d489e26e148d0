// Package shell interprets the commands of "edgechase shell".
package shell

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/edgechase/edgechase/client"
)

var (
	// ErrInvalidCommand is wrapped by errors in the command line itself.
	ErrInvalidCommand = errors.New("invalid command")
	// errQuit is returned by the quit command.
	errQuit = errors.New("quit")
)

// Shell runs one transaction at a time.
type Shell struct {
	store  *client.Client
	output *checkedWriter
	// txn is nil outside begin and commit or rollback. A transaction that has failed
	// stays here, so that its remaining commands do not commit on their own.
	txn *client.Txn
	// isPipelining means that commands are queued in steps until the commit of txn.
	isPipelining bool
	steps        []client.Step
	// snapshot is nil unless one is open instead of a transaction.
	snapshot   *client.Snapshot
	lockOption client.LockOption
}

// New returns a shell that writes its results to output.
func New(store *client.Client, output io.Writer) *Shell {
	return &Shell{store: store, output: &checkedWriter{writer: output}}
}

// formatPrompt returns a prompt that shows the state of the transaction.
func (s *Shell) formatPrompt() string {
	switch {
	case s.snapshot != nil:
		return "edgechase (snapshot)> "
	case s.txn == nil:
		return "edgechase> "
	case s.txn.Err() != nil:
		return "edgechase (aborted)> "
	case s.isPipelining:
		return "edgechase (pipeline)> "
	case s.txn.ID() == "":
		return "edgechase (open)> "
	default:
		return "edgechase (" + s.txn.ID() + ")> "
	}
}

// runLine runs one command. Canceling ctx ends its wait and its transaction.
func (s *Shell) runLine(ctx context.Context, line string) error {
	words, err := splitWords(line)
	if err != nil || len(words) == 0 {
		return err
	}
	name, arguments := strings.ToLower(words[0]), words[1:]
	commands := listCommands()
	index := slices.IndexFunc(commands, func(candidate command) bool { return candidate.name == name })
	if index < 0 {
		return fmt.Errorf("%w: %.40q is unknown; see help", ErrInvalidCommand, name)
	}
	found := commands[index]
	if len(arguments) < found.minArguments || len(arguments) > found.maxArguments {
		return fmt.Errorf("%w: expected %q", ErrInvalidCommand, found.formatUsage())
	}
	err = found.run(s, ctx, arguments)
	return errors.Join(err, s.output.takeError())
}

// Close rolls back a transaction that is still open.
func (s *Shell) Close(ctx context.Context) {
	s.endSnapshot()
	if s.txn != nil {
		s.txn.Rollback(ctx)
		s.forgetTxn()
		fmt.Fprintln(s.output, "ROLLED_BACK")
	}
}

// splitWords splits line at white space. A word that starts with a double quote is
// a Go string literal. A line that starts with # has no words.
func splitWords(line string) (words []string, err error) {
	line = strings.TrimSpace(line)
	if strings.HasPrefix(line, "#") {
		return nil, nil
	}
	for line != "" {
		word, length := line, len(line)
		if line[0] == '"' {
			literal, err := strconv.QuotedPrefix(line)
			if err != nil {
				return nil, fmt.Errorf("%w: word %d has no closing quote or an invalid escape", ErrInvalidCommand, len(words)+1)
			}
			if !utf8.ValidString(literal) { // Unquote would replace each invalid byte with U+FFFD.
				return nil, fmt.Errorf(`%w: quoted word %d is not UTF-8; write other bytes as \xNN`, ErrInvalidCommand, len(words)+1)
			}
			word, _ = strconv.Unquote(literal)
			length = len(literal)
		} else if end := strings.IndexFunc(line, unicode.IsSpace); end >= 0 {
			word, length = line[:end], end
		}
		words = append(words, word)
		line = strings.TrimSpace(line[length:])
	}
	return words, nil
}
