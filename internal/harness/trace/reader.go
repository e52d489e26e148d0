package trace

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/textinput"
)

const (
	maxLineBytes          = 16 << 20
	bufferBytes           = 256 << 10
	maxIncompleteBarriers = 1 << 20
)

// Error reports a trace that is malformed or cannot be read. It does not wrap Cause,
// which is io.EOF for some truncated lines and would pass for the end of the trace.
type Error struct {
	Line  int
	Cause error
}

func (e *Error) Error() string { return fmt.Sprintf("trace line %d: %v", e.Line, e.Cause) }

// Reader is a Source that parses and validates a trace.
type Reader struct {
	scanner    *bufio.Scanner
	parser     parser
	part       Part
	lineNumber int
	// recordCount counts the lines that are not blank.
	recordCount int
	lastStart   time.Duration
	ids         RecentNames

	incompleteBarriers map[string]*barrierDeclaration
	completeBarriers   RecentNames
}

// barrierDeclaration counts the transactions read so far that use one barrier.
type barrierDeclaration struct {
	name                 string
	firstLine            int
	parties, memberCount int32
}

// NewReader returns the transactions of input that belong to part. Those with a barrier
// all belong to the first part, and the rest go round robin. Other parts' lines are not parsed.
func NewReader(input io.Reader, part Part) *Reader {
	scanner := textinput.NewScanner(input, maxLineBytes)
	return &Reader{scanner: scanner, part: part, incompleteBarriers: map[string]*barrierDeclaration{}}
}

// Next implements Source. Any error other than io.EOF is an *Error.
func (r *Reader) Next() (*Transaction, error) {
	for r.scanner.Scan() {
		r.lineNumber++
		line := bytes.TrimSpace(r.scanner.Bytes())
		if len(line) == 0 {
			continue
		}
		r.recordCount++
		if !r.isInPart(line) {
			continue
		}
		transaction, err := r.parser.parseLine(line)
		if err == nil {
			err = r.checkSequence(transaction)
		}
		if err != nil {
			return nil, &Error{Line: r.lineNumber, Cause: err}
		}
		return transaction, nil
	}
	return nil, r.checkEnd()
}

func (r *Reader) isInPart(line []byte) bool {
	if r.part.Count() == 1 {
		return true
	}
	// A \u escape can spell "barrier" too.
	if bytes.Contains(line, []byte(`barrier"`)) || bytes.Contains(line, []byte(`\u00`)) {
		return r.part.Index() == 0
	}
	return (r.recordCount-1)%r.part.Count() == r.part.Index()
}

// checkSequence validates transaction against the lines before it.
func (r *Reader) checkSequence(transaction *Transaction) error {
	if transaction.Start < r.lastStart {
		return fmt.Errorf("start_us: %d is less than the previous transaction's %d; sort the trace by start_us",
			transaction.Start.Microseconds(), r.lastStart.Microseconds())
	}
	r.lastStart = transaction.Start
	if r.ids.Contains(transaction.ID) {
		return fmt.Errorf("id: %q is a duplicate", transaction.ID)
	}
	r.ids.Add(transaction.ID)
	for index := range transaction.Steps {
		if step := &transaction.Steps[index]; step.Op == OpBarrier && !r.completeBarriers.Contains(step.Key) {
			if err := r.addBarrierMember(step); err != nil {
				return fmt.Errorf("steps[%d].%w", index, err)
			}
		}
	}
	return nil
}

func (r *Reader) addBarrierMember(step *Step) error {
	barrier := r.incompleteBarriers[step.Key]
	if barrier == nil {
		if len(r.incompleteBarriers) == maxIncompleteBarriers {
			return fmt.Errorf("name: %d barriers lack parties, which is the limit", maxIncompleteBarriers)
		}
		barrier = &barrierDeclaration{name: step.Key, firstLine: r.lineNumber, parties: step.Parties}
		r.incompleteBarriers[step.Key] = barrier
	}
	if step.Parties != barrier.parties {
		return fmt.Errorf("parties: %d differs from %d on line %d", step.Parties, barrier.parties, barrier.firstLine)
	}
	barrier.memberCount++
	if barrier.memberCount == barrier.parties {
		delete(r.incompleteBarriers, step.Key)
		r.completeBarriers.Add(step.Key)
	}
	return nil
}

// checkEnd returns io.EOF if the input ended cleanly and every barrier can open.
func (r *Reader) checkEnd() error {
	if err := r.scanner.Err(); err != nil {
		if errors.Is(err, bufio.ErrTooLong) {
			err = fmt.Errorf("the line exceeds the limit of %d bytes", maxLineBytes)
		}
		return &Error{Line: r.lineNumber + 1, Cause: err}
	}
	if r.recordCount == 0 {
		return &Error{Line: 1, Cause: errors.New("the trace is empty")}
	}
	if len(r.incompleteBarriers) == 0 {
		return io.EOF
	}
	first := slices.MinFunc(slices.Collect(maps.Values(r.incompleteBarriers)), func(a, b *barrierDeclaration) int {
		return cmp.Or(cmp.Compare(a.firstLine, b.firstLine), cmp.Compare(a.name, b.name))
	})
	return &Error{Line: first.firstLine, Cause: fmt.Errorf(
		"parties: barrier %q expects %d transactions, but the trace has %d", first.name, first.parties, first.memberCount)}
}
