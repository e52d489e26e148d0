package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"
)

// WriteText writes the report for a terminal.
func (r *Report) WriteText(output io.Writer) error {
	text := new(strings.Builder)
	writeFindings(text, "VIOLATION", r.Violations)
	writeFindings(text, "UNVERIFIED", r.Unverified)
	fmt.Fprintf(text, "records: %d, waits: %d, peak waiters: %d\n", r.Records, r.Waits, r.PeakWaiters)
	if r.Attempts > 0 {
		fmt.Fprintf(text, "attempts: %d (%s), keys read back: %d\n", r.Attempts, formatCounts(r.Outcomes), r.KeysReadBack)
	}
	if r.Snapshots > 0 {
		fmt.Fprintf(text, "snapshots checked: %d\n", r.Snapshots)
	}
	if r.ChangesChecked+r.CopiedRowsChecked+r.RestoresChecked > 0 {
		fmt.Fprintf(text, "changes checked: %d, rows of copies from the feed: %d, restores: %d\n", r.ChangesChecked, r.CopiedRowsChecked, r.RestoresChecked)
	}
	inferred := make(map[string]int)
	for _, f := range r.InferredFaults {
		inferred[f.Kind]++
	}
	fmt.Fprintf(text, "scheduled faults: %d, inferred from the logs: %s\n", r.ScheduledFaults, formatCounts(inferred))
	if torn := r.TornTails; torn.Streams > 0 {
		fmt.Fprintf(text, "streams of crashed or running nodes: %d; missing from their tails: %d aborts, %d pins, %d releases, %d certificates\n",
			torn.Streams, torn.Aborts, torn.Pins, torn.Releases, torn.Certificates)
	}
	fmt.Fprintf(text, "deadlock aborts: %d, unbroken cycles: %d\n", r.DeadlockAborts, r.UnbrokenCycles)
	writeDistributions(text, "cycle lifetime (ms), by members", ListBucketNames(), r.CycleLifetimes)
	if !maps.Equal(r.CycleLifetimes, r.UnaffectedCycleLifetimes) {
		writeDistributions(text, "unaffected by faults", ListBucketNames(), r.UnaffectedCycleLifetimes)
	}
	writeDistributions(text, "of those, within 5 s of a heal", ListBucketNames(), r.RecoveryCycleLifetimes)
	writeDistributions(text, "2-6 members, by phase", []string{PhaseDetect, PhaseDecide, PhaseRelease}, r.CyclePhases)
	writeDistributions(text, "without a victim, ended by",
		slices.Sorted(maps.Keys(r.VictimlessCycleLifetimes)), r.VictimlessCycleLifetimes)
	writeDistributions(text, "over 2 s, excused by", slices.Sorted(maps.Keys(r.ExcusedCycleLifetimes)), r.ExcusedCycleLifetimes)
	r.writeSurvival(text)
	if len(r.NotChecked) > 0 {
		fmt.Fprintf(text, "not checked without a history: %v\n", r.NotChecked)
	}
	r.writeTimeRange(text)
	writeGroups(text, "violations", r.ViolationGroups)
	writeGroups(text, "unverified checks", r.UnverifiedGroups)
	result := "PASS"
	if !r.OK {
		result = "FAIL"
	}
	fmt.Fprintf(text, "%s: violations: %s; unverified: %s\n",
		result, formatCounts(r.ViolationCounts), formatCounts(r.UnverifiedCounts))
	_, err := io.WriteString(output, text.String())
	return err
}

func (r *Report) writeTimeRange(text io.Writer) {
	if !r.Since.IsZero() {
		fmt.Fprintln(text, "checked since", r.Since.Format(time.RFC3339Nano))
	}
	if !r.Until.IsZero() {
		fmt.Fprintln(text, "checked until", r.Until.Format(time.RFC3339Nano))
	}
	if r.RetainedSince.After(r.Since) {
		fmt.Fprintf(text, "records before %s are missing; --since retained checks the rest\n", r.RetainedSince.Format(time.RFC3339Nano))
	}
}

// writeFindings writes the first findings of each promise. The JSON form lists more.
func writeFindings(text io.Writer, heading string, findings []Finding) {
	const maxFindingsPerPromise, maxRecords = 3, 40
	counts := make(map[Promise]int)
	for _, f := range findings {
		counts[f.Promise]++
		if counts[f.Promise] > maxFindingsPerPromise {
			continue
		}
		fmt.Fprintf(text, "%s %s: %s\n", heading, f.Promise, f.Message)
		for _, record := range f.Records[:min(len(f.Records), maxRecords)] {
			fmt.Fprintf(text, "    %s\n", record)
		}
	}
}

func writeDistributions(text io.Writer, heading string, names []string, distributions map[string]Distribution) {
	names = slices.DeleteFunc(names, func(name string) bool { return distributions[name].Count == 0 })
	if len(names) > 0 {
		fmt.Fprintf(text, "%-32s %9s %9s %9s %9s\n", heading, "count", "p50", "p99", "max")
	}
	for _, name := range names {
		d := distributions[name]
		fmt.Fprintf(text, "  %-30s %9d %9.2f %9.2f %9.2f\n", name, d.Count, d.P50, d.P99, d.Max)
	}
}
