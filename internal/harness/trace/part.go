package trace

import (
	"fmt"
	"strconv"
	"strings"
)

const maxPartCount = 10_000

// Part selects one process's share of a load. The zero value is the whole load.
// It implements pflag.Value, with the syntax I/N and I counted from 1.
type Part struct {
	index, lastIndex int
}

// Index returns the part's number, from 0.
func (p *Part) Index() int { return p.index }

// Count returns the number of parts.
func (p *Part) Count() int { return p.lastIndex + 1 }

// String returns "I/N".
func (p *Part) String() string { return fmt.Sprintf("%d/%d", p.index+1, p.Count()) }

// Type names the flag's syntax in usage text.
func (*Part) Type() string { return "I/N" }

// Set parses "I/N".
func (p *Part) Set(text string) error {
	indexText, countText, _ := strings.Cut(text, "/")
	index, indexErr := strconv.Atoi(indexText)
	count, countErr := strconv.Atoi(countText)
	if indexErr != nil || countErr != nil || index < 1 || index > count || count > maxPartCount {
		return fmt.Errorf("part %q is not I/N with 1 <= I <= N <= %d", text, maxPartCount)
	}
	*p = Part{index: index - 1, lastIndex: count - 1}
	return nil
}
