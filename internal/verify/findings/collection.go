package findings

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify/history"
	"github.com/edgechase/edgechase/internal/verify/report"
	"github.com/edgechase/edgechase/internal/verify/source"
	"github.com/edgechase/edgechase/internal/verify/steady"
)

const (
	// maxListedFindings bounds the violations, and the unverified entries, that a report lists per promise.
	maxListedFindings = 100
	// maxSuspects bounds the findings per promise that wait for their review.
	maxSuspects = 100_000
)

type findingClass struct {
	promise  report.Promise
	severity severity
}

// Collection is a bounded collection that is safe for concurrent use.
type Collection struct {
	// CheckedRange excludes the findings outside it. Set it before any concurrent use.
	CheckedRange steady.TimestampRange
	// Faults are the causes by which findings are grouped. Set it before any concurrent use.
	Faults []history.Fault

	mutex         sync.Mutex
	kept          []*Finding
	keptCounts    map[findingClass]int
	omittedCounts map[findingClass]int
	groups        groupSet
}

// NewCollection returns an empty collection for all time.
func NewCollection() *Collection {
	return &Collection{
		CheckedRange: steady.TimestampRange{Last: steady.MaxTimestamp}, keptCounts: make(map[findingClass]int), omittedCounts: make(map[findingClass]int),
		groups: make(groupSet),
	}
}

// IsChecked reports whether a Timestamp from first to last lies in the checked range.
func (c *Collection) IsChecked(first, last model.Timestamp) bool {
	return c.CheckedRange.Overlaps(steady.TimestampRange{First: first, Last: last})
}

// AddAt is AddDuring for one instant.
func (c *Collection) AddAt(timestamp model.Timestamp, f *Finding) {
	c.AddDuring(timestamp, timestamp, f)
}

// AddDuring adds a finding about the period from first to last, unless that is outside the checked range.
func (c *Collection) AddDuring(first, last model.Timestamp, f *Finding) {
	if c.IsChecked(first, last) {
		f.startTimestamp = first
		c.Add(f)
	}
}

// Add adds a finding that concerns any time.
func (c *Collection) Add(f *Finding) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	class, limit := findingClass{f.Promise, f.Severity}, maxListedFindings
	if f.Review != nil {
		limit = maxSuspects
	}
	if c.keptCounts[class] >= limit {
		if f.Review != nil { // Its review might have withdrawn it.
			f.Severity, class.severity = SeveritySuspect, SeveritySuspect
		}
		c.omittedCounts[class]++
		c.groups.addFinding(f, c.Faults)
		return
	}
	c.keptCounts[class]++
	c.kept = append(c.kept, f)
}

// ReviewFindings reads all input again for the findings' records, and fills in the report's findings.
func (c *Collection) ReviewFindings(ctx context.Context, input *source.Input, result *report.Report) error {
	e, err := c.collectEvidence(ctx, input)
	if err != nil {
		return err
	}
	for _, f := range c.kept {
		if f.Review != nil {
			f.Review(f, e)
		}
	}
	slices.SortFunc(c.kept, func(a, b *Finding) int {
		return cmp.Or(cmp.Compare(a.Promise, b.Promise),
			slices.CompareFunc(a.Transactions, b.Transactions, model.TxnID.Compare), cmp.Compare(a.Message, b.Message))
	})
	for class, count := range c.omittedCounts {
		if class.severity == SeveritySuspect {
			c.kept = append(c.kept, NewUnverified(class.promise, nil,
				"%d possible violations exceed the limit of %d that are reviewed", count, maxSuspects))
		}
	}
	for _, f := range c.kept {
		c.groups.addFinding(f, c.Faults)
	}
	result.ViolationGroups, result.UnverifiedGroups = c.groups.listGroups(SeverityViolation), c.groups.listGroups(SeverityUnverified)
	result.Violations, result.ViolationCounts = c.listFindings(SeverityViolation, e)
	result.Unverified, result.UnverifiedCounts = c.listFindings(SeverityUnverified, e)
	return nil
}

func (c *Collection) listFindings(selected severity, e *Evidence) ([]report.Finding, map[report.Promise]int) {
	listed, counts := []report.Finding{}, make(map[report.Promise]int)
	for _, f := range c.kept {
		if f.Severity != selected {
			continue
		}
		counts[f.Promise]++
		if counts[f.Promise] <= maxListedFindings {
			listed = append(listed, report.Finding{
				Promise: f.Promise, Message: f.Message,
				Transactions: append([]model.TxnID{}, f.Transactions...), Records: e.formatRecords(f.Transactions),
			})
		}
	}
	for class, count := range c.omittedCounts {
		if class.severity == selected {
			counts[class.promise] += count
		}
	}
	return listed, counts
}
