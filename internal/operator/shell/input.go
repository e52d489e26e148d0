package shell

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/chzyer/readline"

	"github.com/edgechase/edgechase/client"
)

// maxLineBytes fits the largest value with every byte written as a 4-byte escape.
const maxLineBytes = 5 * client.MaxValueBytes

// RunScript runs the lines of input, and stops at the first error.
func (s *Shell) RunScript(ctx context.Context, input io.Reader) error {
	cancelableInput := readline.NewCancelableStdin(input)
	defer cancelableInput.Close()
	defer context.AfterFunc(ctx, func() { _ = cancelableInput.Close() })()
	scanner := bufio.NewScanner(cancelableInput)
	scanner.Buffer(nil, maxLineBytes)
	isUnterminated := false
	scanner.Split(func(data []byte, atEOF bool) (int, []byte, error) {
		isUnterminated = atEOF && !bytes.ContainsRune(data, '\n')
		// After a read error or a cancellation, the bytes without a newline are only part of a line.
		return bufio.ScanLines(data, atEOF && cmp.Or(scanner.Err(), ctx.Err()) == nil)
	})
	lineNumber := 1
	for ; scanner.Scan(); lineNumber++ {
		// A pipe whose writer dies inside a line also ends with io.EOF.
		if isUnterminated && s.isAutocommitWrite(scanner.Text()) && !isRegularFile(input) {
			return fmt.Errorf("line %d: %w: a write without a newline may be truncated; add the newline, or redirect the file with <",
				lineNumber, ErrInvalidCommand)
		}
		if err := s.runLine(ctx, scanner.Text()); errors.Is(err, errQuit) {
			return nil
		} else if err != nil {
			return fmt.Errorf("line %d: %w", lineNumber, err)
		}
	}
	if errors.Is(scanner.Err(), bufio.ErrTooLong) {
		return fmt.Errorf("line %d: %w: longer than %d bytes", lineNumber, ErrInvalidCommand, maxLineBytes)
	}
	return cmp.Or(scanner.Err(), ctx.Err())
}

// isAutocommitWrite reports whether line would change a row in a transaction of its own.
func (s *Shell) isAutocommitWrite(line string) bool {
	words, _ := splitWords(line)
	return s.txn == nil && len(words) > 0 && slices.Contains(writeCommandNames, strings.ToLower(words[0]))
}

func isRegularFile(input io.Reader) bool {
	file, isFile := input.(*os.File)
	if !isFile {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode().IsRegular()
}

// RunTerminal runs lines from a line editor until quit, end of input or the end of
// ctx. It writes prompts and errors to terminal. SIGINT cancels the current line.
func (s *Shell) RunTerminal(ctx context.Context, input io.Reader, terminal io.Writer) error {
	guardedInput := &terminalInput{reader: input}
	editor, err := readline.NewEx(&readline.Config{Stdin: readline.NewCancelableStdin(guardedInput), Stdout: terminal})
	if err != nil {
		return err
	}
	defer editor.Close()
	defer context.AfterFunc(ctx, func() { _ = editor.Close() })()
	for ctx.Err() == nil {
		switch err := s.runEditedLine(ctx, editor, guardedInput); {
		case errors.Is(err, io.EOF) || errors.Is(err, errQuit):
			return nil
		case err != nil && !errors.Is(err, readline.ErrInterrupt):
			fmt.Fprintln(terminal, err)
		}
	}
	return nil
}

func (s *Shell) runEditedLine(ctx context.Context, editor *readline.Instance, input *terminalInput) error {
	editor.SetPrompt(s.formatPrompt())
	line, err := editor.Readline()
	switch {
	case input.hasEnded.Load() || ctx.Err() != nil: // The editor returns a partial line then.
		return io.EOF
	case err != nil:
		return err
	case strings.ContainsRune(line, utf8.RuneError): // The editor substitutes it for each invalid byte.
		return fmt.Errorf(`%w: the line is not UTF-8, or has U+FFFD; write \xNN or \ufffd in a quoted word`, ErrInvalidCommand)
	}
	ctx, stop := signal.NotifyContext(ctx, os.Interrupt)
	defer stop()
	return s.runLine(ctx, line)
}
