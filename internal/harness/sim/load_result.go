package sim

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/edgechase/edgechase/internal/verify"
)

// Findings of an overload run that belong to none of P1 to P9.
const (
	// Stability is an election, a leader move or a replica copy without a fault.
	Stability verify.Promise = "stability"
	// ResourceLimit is memory or a Raft log beyond its limit.
	ResourceLimit verify.Promise = "resource limit"
	// Goodput is a commit rate below minGoodputShare of the offered rate and of the capacity.
	Goodput verify.Promise = "goodput"
	// Recovery is a latency that is not normal maxRecoveryTime after the backlog.
	Recovery verify.Promise = "recovery"
)

const (
	minGoodputShare = 0.85
	maxRecoveryTime = 5 * time.Second
	maxMemoryBytes  = 2 << 30
)

// LoadResult is the outcome of a LoadCase. Its throughput and latencies are those of the overload.
type LoadResult struct {
	Case     string  `json:"case"`
	Capacity float64 `json:"capacity"`
	Offered  float64 `json:"offered"`
	Throughput
	Refused int `json:"refused"`
	// PeakDelayed is the largest backlog in the nodes. AdmittedInStall counts the transactions that began during a client's stall and had not ended after it.
	PeakDelayed     int `json:"peak_delayed"`
	AdmittedInStall int `json:"admitted_in_stall"`

	// Cycles and Bystanders count from arrival, and Admitted from the first lock record of a transaction of the flood.
	Cycles       Latencies `json:"cycles"`
	NormalCycles Latencies `json:"normal_cycles"`
	Admitted     Latencies `json:"admitted"`
	Bystanders   Latencies `json:"bystanders"`

	Elections     uint64 `json:"elections"`
	Handovers     uint64 `json:"handovers"`
	ReplicaCopies uint64 `json:"replica_copies"`
	LocksLost     int    `json:"locks_lost"`
	Peaks         Peaks  `json:"peaks"`
	// BacklogTime runs from the end of the overload to the end of its transactions, checkpoints and compactions, and RecoveryTime from then on.
	BacklogTime  time.Duration `json:"backlog_ns"`
	RecoveryTime time.Duration `json:"recovery_ns"`

	// Findings is empty if the run passed.
	Findings []Violation `json:"findings,omitempty"`
}

// Err returns nil if the run passed, and otherwise its findings with the command that replays it.
func (r *LoadResult) Err() error {
	if len(r.Findings) == 0 {
		return nil
	}
	return fmt.Errorf("%sreplay: go run ./cmd/edgechase simulate load %s", formatFindings(r.Findings), r.Case)
}

func formatFindings(findings []Violation) string {
	var text strings.Builder
	for _, finding := range findings {
		fmt.Fprintf(&text, "%s at %s: %s\n", finding.Promise, finding.Time.Round(time.Millisecond), finding.Message)
	}
	return text.String()
}

func formatMilliseconds(duration time.Duration) string {
	return fmt.Sprintf("%.1f ms", float64(duration)/float64(time.Millisecond))
}

// WriteText writes the case and its figures.
func (r *LoadResult) WriteText(output io.Writer) error {
	_, err := fmt.Fprintf(output, "%s\n"+
		"  goodput %.0f/s, %.0f%% of the capacity %.0f/s; offered %.0f/s; refused %d; utilization %.0f%%\n"+
		"  p99: cycles %s (normal %s), admitted %s, bystanders %s\n"+
		"  elections %d, handovers %d, replica copies %d, LOCK_LOST %d\n"+
		"  peaks: memory %d MiB, queues %d MiB, log %d MiB (%.0f%% of its limit), debt %.2f\n"+
		"  backlog %.1f s, recovery %.1f s; at most %d delayed in the nodes, %d admitted in a stall\n",
		r.Case, r.Goodput, 100*r.Goodput/max(r.Capacity, 1), r.Capacity, r.Offered, r.Refused, 100*r.Utilization,
		formatMilliseconds(r.Cycles.P99), formatMilliseconds(r.NormalCycles.P99),
		formatMilliseconds(r.Admitted.P99), formatMilliseconds(r.Bystanders.P99),
		r.Elections, r.Handovers, r.ReplicaCopies, r.LocksLost,
		r.Peaks.MemoryBytes>>20, r.Peaks.QueuedBytes>>20, r.Peaks.LogBytes>>20, 100*r.Peaks.LogUsage, r.Peaks.Debt,
		r.BacklogTime.Seconds(), r.RecoveryTime.Seconds(), r.PeakDelayed, r.AdmittedInStall)
	return err
}
