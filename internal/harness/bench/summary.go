package bench

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/edgechase/edgechase/internal/base/model"
)

// Summary is the report of one run. It does not count the transactions of the final read.
type Summary struct {
	// OK is true if there are no Failures.
	OK       bool     `json:"ok"`
	Failures []string `json:"failures"`
	Warnings []string `json:"warnings"`

	Target string `json:"target"`
	Source string `json:"source"`
	Seed   uint64 `json:"seed"`
	Part   string `json:"part"`
	// Clients is 0 for an open-loop run.
	Clients int `json:"clients"`
	// ScheduledSeconds is the last arrival time, and ElapsedSeconds the last end time.
	ScheduledSeconds float64     `json:"scheduled_seconds"`
	ElapsedSeconds   float64     `json:"elapsed_seconds"`
	Finish           FinishTimes `json:"finish"`
	// Sustained is nil for a closed loop and for a short run.
	Sustained *Sustained `json:"sustained,omitempty"`

	Transactions     uint64  `json:"transactions"`
	Committed        uint64  `json:"committed"`
	CommitsPerSecond float64 `json:"commits_per_second"`
	// MedianCommitsPerSecond covers the whole seconds within ScheduledSeconds.
	MedianCommitsPerSecond uint64 `json:"median_commits_per_second"`
	// Outcomes counts all attempts by code, and FinalOutcomes each transaction's last.
	Outcomes      map[string]uint64 `json:"outcomes"`
	FinalOutcomes map[string]uint64 `json:"final_outcomes"`
	Attempts      uint64            `json:"attempts"`
	MeanAttempts  float64           `json:"mean_attempts"`
	MaxAttempts   int               `json:"max_attempts"`
	// OutOfAttempts counts the retried transactions whose last permitted attempt ended with a retryable code.
	OutOfAttempts uint64 `json:"out_of_attempts"`
	// Abandoned counts the transactions that their deadline or the drain timeout ended.
	Abandoned uint64 `json:"abandoned"`
	// NetDelta is the sum of all committed deltas.
	NetDelta int64 `json:"net_delta"`

	Latency Latencies `json:"latency_ms"`
	// ScheduleLag is the time from a transaction's scheduled arrival to its start.
	ScheduleLag            Distribution `json:"schedule_lag_ms"`
	BenchCPUSeconds        float64      `json:"bench_cpu_seconds"`
	BenchCPUPerTransaction float64      `json:"bench_cpu_us_per_transaction"`

	Graph     *GraphSummary    `json:"graph,omitempty"`
	Recovery  *Recovery        `json:"recovery,omitempty"`
	Snapshots *SnapshotSummary `json:"snapshots,omitempty"`
	FinalRead *FinalRead       `json:"final_read,omitempty"`
	Server    *ServerSummary   `json:"server,omitempty"`
	Postgres  *PostgresSummary `json:"postgres,omitempty"`
	Timeline  []Sample         `json:"timeline,omitempty"`
}

// FinishTimes are when a part of the transactions had ended, from the start of the run.
type FinishTimes struct {
	HalfSeconds          float64 `json:"half_seconds"`
	NinetyPercentSeconds float64 `json:"ninety_percent_seconds"`
	AllSeconds           float64 `json:"all_seconds"`
}

// Latencies are durations as the client saw them.
type Latencies struct {
	// Transaction runs from the scheduled arrival to the end of the last attempt.
	Transaction Distribution `json:"transaction"`
	Lock        Distribution `json:"lock"`
	Commit      Distribution `json:"commit"`
	// DeadlockWait covers the lock calls that ended as DEADLOCK.
	DeadlockWait Distribution `json:"deadlock_wait"`
	// Streams divides Transaction by the part of the ID before its first digit.
	Streams map[string]Distribution `json:"streams,omitempty"`
	// AdmittedStreams covers each stream's committed attempts from their first grant on, so without the delay of admission.
	AdmittedStreams map[string]Distribution `json:"admitted_streams,omitempty"`
}

// Distribution gives percentiles in milliseconds.
type Distribution struct {
	Count int64   `json:"count"`
	P50   float64 `json:"p50"`
	P90   float64 `json:"p90"`
	P99   float64 `json:"p99"`
	P999  float64 `json:"p999"`
	Max   float64 `json:"max"`
}

// faultOutcomes are the codes that a healthy cluster with spare capacity never gives.
var faultOutcomes = []model.Outcome{
	model.OutcomeUnavailable, model.OutcomeLockLost, model.OutcomeOverloaded, model.OutcomeUnknown,
}

func isFaultOutcome(outcome model.Outcome) bool { return slices.Contains(faultOutcomes, outcome) }

// Err returns nil if the run passed its checks.
func (s *Summary) Err() error {
	if s.OK {
		return nil
	}
	return errors.New("the run failed: " + strings.Join(s.Failures, "; "))
}

func (s *Summary) addFailure(format string, arguments ...any) {
	s.Failures = append(s.Failures, fmt.Sprintf(format, arguments...))
}

func (s *Summary) addWarning(format string, arguments ...any) {
	s.Warnings = append(s.Warnings, fmt.Sprintf(format, arguments...))
}

// evaluate completes Failures and Warnings, and sets OK.
func (s *Summary) evaluate(options *Options, isInterrupted bool) {
	if isInterrupted {
		s.addFailure("the run was interrupted")
	}
	if s.Transactions == 0 {
		s.addWarning("the load has no transactions")
	}
	var faultCount uint64
	for _, outcome := range faultOutcomes {
		finalCount, attemptCount := s.FinalOutcomes[outcome.String()], s.Outcomes[outcome.String()]
		faultCount += attemptCount
		if finalCount > 0 && !options.AllowFaultOutcomes {
			s.addFailure("%d transactions ended as %v", finalCount, outcome)
		} else if attemptCount > 0 {
			s.addWarning("%d attempts ended as %v, and %d of them were not retried", attemptCount, outcome, finalCount)
		}
	}
	if s.Committed == 0 && faultCount > 0 {
		s.addFailure("none of the %d transactions committed", s.Transactions)
	}
	if s.Abandoned > 0 {
		s.addWarning("%d transactions were abandoned at their deadline or the drain timeout", s.Abandoned)
	}
	if s.ScheduleLag.Max > float64(maxScheduleLag.Milliseconds()) {
		s.addWarning("the load generator fell behind its schedule by up to %.0f ms (p99 %.1f ms)",
			s.ScheduleLag.Max, s.ScheduleLag.P99)
	}
	if s.FinalRead != nil {
		s.evaluateFinalRead(options.Trace == nil)
	}
	if s.Snapshots != nil {
		s.evaluateSnapshots(options)
	}
	s.OK = len(s.Failures) == 0
}

// evaluateFinalRead treats a mismatch as a failure only if ownsRows. A workload's part has its
// own rows, whereas other processes may write those of a trace.
func (s *Summary) evaluateFinalRead(ownsRows bool) {
	read := s.FinalRead
	if read.Error != "" {
		s.addFailure("the final read is incomplete: %s", read.Error)
	}
	if read.MismatchedRows > 0 && ownsRows {
		s.addFailure("%d rows do not match the committed deltas: %s", read.MismatchedRows, read.FirstMismatch)
	} else if read.MismatchedRows > 0 {
		s.addWarning("%d rows do not match this process's committed deltas (%s): either another client wrote them "+
			"or a commit was lost; run verify with every client's history", read.MismatchedRows, read.FirstMismatch)
	}
	if read.UncertainRows > 0 {
		s.addWarning("%d rows were not checked, because a commit to them has an unknown outcome", read.UncertainRows)
	}
	if read.UntrackedWrites > 0 {
		s.addWarning("%d writes were not checked, because the final read is limited to %d rows",
			read.UntrackedWrites, maxLedgerRows)
	}
}
