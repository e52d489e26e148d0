package chaos

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/harness/bench"
	"github.com/edgechase/edgechase/internal/operator/localcluster"
	"github.com/edgechase/edgechase/internal/verify"
	"github.com/edgechase/edgechase/internal/verify/history"
)

// Milliseconds is a measured time, rounded up. Zero means that it was not measured.
type Milliseconds int64

func roundUpToMilliseconds(duration time.Duration) Milliseconds {
	return Milliseconds((duration + time.Millisecond - 1) / time.Millisecond)
}

// String returns the number, or "-" if it was not measured.
func (m Milliseconds) String() string {
	if m == 0 {
		return "-"
	}
	return strconv.FormatInt(int64(m), 10)
}

// RecoveryTimes are the durations of the cluster's recovery from one fault.
type RecoveryTimes struct {
	// Failover runs from the fault's start until every shard that kept a majority serves again.
	Failover Milliseconds `json:"failover_ms,omitempty"`
	// ThroughputRecovery runs from the fault's start until commits are back at 95% of their mean rate.
	ThroughputRecovery Milliseconds `json:"throughput_recovery_ms,omitempty"`
	// ReplicaRecovery runs from the fault's end until every shard serves and every replica has caught up.
	ReplicaRecovery Milliseconds `json:"replica_recovery_ms,omitempty"`
	// Exit runs from the SIGTERM of a Stop until the process has exited.
	Exit Milliseconds `json:"exit_ms,omitempty"`
}

func (t *RecoveryTimes) raiseTo(other RecoveryTimes) {
	t.Failover = max(t.Failover, other.Failover)
	t.ThroughputRecovery = max(t.ThroughputRecovery, other.ThroughputRecovery)
	t.ReplicaRecovery = max(t.ReplicaRecovery, other.ReplicaRecovery)
	t.Exit = max(t.Exit, other.Exit)
}

// FaultResult is one injected fault and its measured effect.
type FaultResult struct {
	history.Fault
	RecoveryTimes
	// Latencies are measured for a slow node, after history.AvoidanceTime.
	Latencies Latencies `json:"latencies,omitzero"`
}

// KindSummary has the number of faults of one kind, and their longest times.
type KindSummary struct {
	Count int `json:"count"`
	RecoveryTimes
}

// Report is the result of a run. Its JSON form has all the fields of verify's.
type Report struct {
	// OK means that Failures is empty. Recovery times depend on the machine and do not affect it.
	OK       bool     `json:"ok"`
	Failures []string `json:"failures"`
	Seed     uint64   `json:"seed"`
	*verify.Report
	UnexpectedExits []localcluster.UnexpectedExit `json:"unexpected_exits"`
	Longest         RecoveryTimes                 `json:"longest"`
	NormalLatencies Latencies                     `json:"normal_latencies,omitzero"`
	Kinds           map[string]KindSummary        `json:"fault_kinds"`
	Faults          []FaultResult                 `json:"faults"`
	Load            bench.Summary                 `json:"load"`
	Archive         *ArchiveSummary               `json:"archive,omitempty"`
}

func (r *Report) addFailure(err error) {
	if err != nil && !slices.Contains(r.Failures, err.Error()) {
		r.Failures = append(r.Failures, err.Error())
	}
}

func (r *Report) addUnexpectedExits(exits []localcluster.UnexpectedExit) {
	r.UnexpectedExits = append([]localcluster.UnexpectedExit{}, exits...)
	for _, exit := range exits {
		r.addFailure(errors.New(exit.String()))
	}
}

func (r *Report) summarizeFaults() {
	r.Kinds = map[string]KindSummary{}
	for _, fault := range r.Faults {
		summary := r.Kinds[fault.Kind]
		summary.Count++
		summary.raiseTo(fault.RecoveryTimes)
		r.Kinds[fault.Kind] = summary
		if slices.Contains(SlowNodeKinds, Kind(fault.Kind)) {
			fault.Failover = 0 // The shards of a slow node serve, and stay there if the load does not exceed its link.
		}
		r.Longest.raiseTo(fault.RecoveryTimes)
	}
}

// Err returns nil if the run passed every check.
func (r *Report) Err() error {
	if len(r.Failures) == 0 {
		return nil
	}
	return fmt.Errorf("the run with seed %d failed: %s", r.Seed, strings.Join(r.Failures, "\n"))
}

// WriteText writes the reports of the load, of the verification and of the faults for a terminal.
func (r *Report) WriteText(output io.Writer) error {
	text := new(strings.Builder)
	loadErr := r.Load.WriteText(text)
	fmt.Fprintln(text)
	verifyErr := r.Report.WriteText(text)

	const rowFormat = "%-20s %6v %10v %21v %18v\n"
	fmt.Fprintf(text, "\n"+rowFormat, "longest time (ms)", "faults", "failover", "throughput recovery", "replica recovery")
	writeRow := func(name string, summary KindSummary) {
		fmt.Fprintf(text, rowFormat, name, summary.Count, summary.Failover, summary.ThroughputRecovery, summary.ReplicaRecovery)
	}
	for _, kind := range slices.Sorted(maps.Keys(r.Kinds)) {
		writeRow(kind, r.Kinds[kind])
	}
	writeRow("all", KindSummary{len(r.Faults), r.Longest})
	if r.Longest.Exit > 0 {
		fmt.Fprintf(text, "the longest stop took %v ms\n", r.Longest.Exit)
	}
	if target := roundUpToMilliseconds(config.MaxBreakTime); r.Longest.Failover > target {
		fmt.Fprintf(text, "warning: a failover took %v ms; the target is %v ms\n", r.Longest.Failover, target)
	}
	r.writeLatencies(text)
	if archive := r.Archive; archive != nil {
		fmt.Fprintf(text, "the archive covers %.1f s, through %d kills of backup --follow\n", archive.Latest.Sub(archive.Earliest).Seconds(), archive.KillCount)
	}
	result := "PASS"
	if !r.OK {
		result = "FAIL"
	}
	fmt.Fprintf(text, "\nchaos %s: seed %d, %d faults, %d deadlock victims, %d unexpected node exits\n",
		result, r.Seed, len(r.Faults), r.DeadlockAborts, len(r.UnexpectedExits))
	_, err := io.WriteString(output, text.String())
	return cmp.Or(loadErr, verifyErr, err)
}
