package explain

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/waitstats"
	"github.com/edgechase/edgechase/internal/server/admin"
)

// maxDeadlockCauses bounds the memory of SumDeadlocks.
const maxDeadlockCauses = 100_000

// Cause is a waitstats.Cause in readable form.
type Cause struct {
	WaiterClass string `json:"waiter_class"`
	HolderClass string `json:"holder_class"`
	Keys        string `json:"keys"`
	// IsOther marks the sum of the smaller causes.
	IsOther bool `json:"other,omitempty"`
}

func describeCause(cause waitstats.Cause) Cause {
	return Cause{cause.WaiterClass, cause.HolderClass, cause.FormatKeys(), cause.IsOther}
}

func formatClass(class string) string {
	if class == "" {
		return "(no class)" // QuoteText would quote a class with that name.
	}
	return QuoteText(class)
}

// formatColumns returns three cells.
func (c Cause) formatColumns() string {
	if c.IsOther {
		return "(all others)\t-\t-"
	}
	return formatClass(c.WaiterClass) + "\t" + QuoteText(c.Keys) + "\t" + formatClass(c.HolderClass)
}

// PastWaits sums the lock waits that ended during a period.
type PastWaits struct {
	WaitCount    uint64  `json:"wait_count"`
	TotalSeconds float64 `json:"total_seconds"`
	// Causes is in descending order of waiting time.
	Causes []WaitCause `json:"causes"`
	// LaterStarts has the start of each node that has no waits from the period's beginning.
	LaterStarts map[model.NodeID]time.Time `json:"later_starts"`

	err error
}

// WaitCause is one group of PastWaits.
type WaitCause struct {
	Cause
	WaitCount      uint64  `json:"wait_count"`
	TotalSeconds   float64 `json:"total_seconds"`
	LongestSeconds float64 `json:"longest_seconds"`
	// ExampleKey is the start of the key of the longest wait.
	ExampleKey string `json:"example_key"`
}

// SumPastWaits returns the limit causes with the most waiting time during period, and the sum of all others.
func SumPastWaits(ctx context.Context, client *admin.Client, period admin.Period, limit int) *PastWaits {
	client = client.WithFailFast()
	results := queryNodes(ctx, client, func(ctx context.Context, node model.NodeID) (admin.PastWaits, error) {
		return client.SumPastWaits(ctx, node, period)
	})
	report, totals := &PastWaits{Causes: []WaitCause{}, LaterStarts: map[model.NodeID]time.Time{}}, waitstats.Totals{}
	if err := joinNodeErrors(results); err != nil {
		report.err = fmt.Errorf("waits are missing: %w", err)
	}
	for _, result := range results {
		if totals.AddEntries(result.value.Entries); result.value.StartTime.After(convertTimestamp(period.Start)) {
			report.LaterStarts[result.node] = result.value.StartTime.UTC()
		}
	}
	totals.Trim(limit)
	for _, entry := range totals.ListEntries() {
		report.WaitCount, report.TotalSeconds = report.WaitCount+entry.Count, report.TotalSeconds+entry.Sum.Seconds()
		report.Causes = append(report.Causes,
			WaitCause{describeCause(entry.Cause), entry.Count, entry.Sum.Seconds(), entry.Longest.Seconds(), string(entry.ExampleKey)})
	}
	return report
}

// Err names the nodes that did not answer.
func (p *PastWaits) Err() error { return p.err }

// WriteText writes the report for a terminal.
func (p *PastWaits) WriteText(output io.Writer) error {
	t := newTable(output)
	fmt.Fprintf(t, "Ended waits: %d. Waiting time: %s.\n", p.WaitCount, FormatSeconds(p.TotalSeconds))
	if len(p.LaterStarts) > 0 {
		fmt.Fprintf(t, "Nodes %s have no waits from before their starts, the last of which was at %s.\n",
			formatRanges(slices.Sorted(maps.Keys(p.LaterStarts))), FormatTime(slices.MaxFunc(slices.Collect(maps.Values(p.LaterStarts)), time.Time.Compare)))
	}
	if len(p.Causes) > 0 {
		t.writeRow("\nWAITED", "WAITS", "LONGEST", "CLASS", "KEYS", "HELD BY", "KEY OF THE LONGEST")
	}
	for _, cause := range p.Causes {
		t.writeRow(FormatSeconds(cause.TotalSeconds), cause.WaitCount, FormatSeconds(cause.LongestSeconds), cause.formatColumns(), QuoteText(cause.ExampleKey))
	}
	return t.Flush()
}

// DeadlockCauses counts deadlocks by the waits in their cycles.
type DeadlockCauses struct {
	DeadlockCount int `json:"deadlock_count"`
	// Causes is in descending order of DeadlockCount. A deadlock counts for each of its distinct causes.
	Causes []DeadlockCause `json:"causes"`
	// OmittedCauseCount is the number of causes beyond the limit.
	OmittedCauseCount int `json:"omitted_cause_count"`

	err error
}

// DeadlockCause is one kind of edge in cycles.
type DeadlockCause struct {
	Cause
	DeadlockCount int `json:"deadlock_count"`
	// VictimCount is the number of those deadlocks whose victim was such a waiter.
	VictimCount int    `json:"victim_count"`
	NewestID    string `json:"newest_id"`

	lastCounted int // the DeadlockCauses.DeadlockCount of its last deadlock
}

// SumDeadlocks returns the limit most frequent causes of the deadlocks that match filter.
func (s *Search) SumDeadlocks(ctx context.Context, filter admin.CertificateFilter, limit int) *DeadlockCauses {
	report, counts := &DeadlockCauses{Causes: []DeadlockCause{}}, map[waitstats.Cause]*DeadlockCause{}
	for deadlock := range s.ListDeadlocks(ctx, filter) {
		report.DeadlockCount++
		edges := deadlock.certificate.Edges
		for index := range edges {
			cause := waitstats.MakeCause(edges[index].Class, edges[(index+1)%len(edges)].Class, edges[index].Key)
			if counts[cause] == nil && len(counts) >= maxDeadlockCauses {
				cause = waitstats.Cause{IsOther: true}
			}
			if counts[cause] == nil {
				counts[cause] = &DeadlockCause{Cause: describeCause(cause), NewestID: deadlock.ID}
			}
			if count := counts[cause]; count.lastCounted != report.DeadlockCount {
				count.DeadlockCount, count.lastCounted = count.DeadlockCount+1, report.DeadlockCount
			}
			if index == 0 {
				counts[cause].VictimCount++
			}
		}
	}
	causes := slices.SortedFunc(maps.Keys(counts), func(left, right waitstats.Cause) int {
		return cmp.Or(counts[right].DeadlockCount-counts[left].DeadlockCount, counts[right].VictimCount-counts[left].VictimCount, left.Compare(right))
	})
	for _, cause := range causes[:min(len(causes), limit)] {
		report.Causes = append(report.Causes, *counts[cause])
	}
	report.OmittedCauseCount, report.err = len(causes)-len(report.Causes), s.Err()
	return report
}

// Err names the shards whose certificates may be missing.
func (d *DeadlockCauses) Err() error { return d.err }

// WriteText writes the report for a terminal.
func (d *DeadlockCauses) WriteText(output io.Writer) error {
	t := newTable(output)
	if fmt.Fprintf(t, "Deadlocks: %d.\n", d.DeadlockCount); len(d.Causes) > 0 {
		t.writeRow("\nDEADLOCKS", "AS VICTIM", "CLASS", "KEYS", "HELD BY", "NEWEST")
	}
	for _, cause := range d.Causes {
		t.writeRow(cause.DeadlockCount, cause.VictimCount, cause.formatColumns(), cause.NewestID)
	}
	if d.OmittedCauseCount > 0 {
		fmt.Fprintf(t, "and %d more; raise --limit\n", d.OmittedCauseCount)
	}
	return t.Flush()
}
