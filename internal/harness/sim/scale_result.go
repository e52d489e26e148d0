package sim

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/edgechase/edgechase/internal/verify"
)

// ScaleResult is the outcome of a ScaleCase.
type ScaleResult struct {
	Case   string       `json:"case"`
	Phases []ScalePhase `json:"phases"`
	// Traffic is that of the phase without faults.
	Traffic  []TrafficCount `json:"traffic_per_commit"`
	Findings []Violation    `json:"findings,omitempty"`
	Report   *verify.Report `json:"verify"`
}

// ScalePhase describes a period of a run. OpenCount and DelayedCount are attempts at its end.
type ScalePhase struct {
	Name         string  `json:"name"`
	CommitRate   float64 `json:"commit_rate"`
	OpenCount    int     `json:"open"`
	DelayedCount uint64  `json:"delayed"`
	// FailureCount is the number of attempts that neither committed nor were victims.
	FailureCount    int `json:"failures"`
	MovedShardCount int `json:"moved_shards"`
	// AvoidedCount is the number of nodes that the cluster avoids as slow at the end.
	AvoidedCount int `json:"avoided_nodes"`
	// MedianUtilization and MaxUtilization describe the tunnels of the nodes that lead a shard.
	MedianUtilization float64   `json:"median_utilization"`
	MaxUtilization    float64   `json:"max_utilization"`
	Cycles            Latencies `json:"cycles"`

	interval interval
}

// TrafficCount is the mean number per commit of one kind of message. The messages of a packet have equal shares of it.
type TrafficCount struct {
	Name     string  `json:"name"`
	Messages float64 `json:"messages"`
	Packets  float64 `json:"packets"`
}

const scalePhaseHeader = "                  commits/s     open  delayed   failed  moved avoided  CPU p50   max   cycles  p50 ms  p99 ms  max ms"

func (p *ScalePhase) String() string {
	toMilliseconds := func(duration time.Duration) float64 { return float64(duration) / float64(time.Millisecond) }
	return fmt.Sprintf("%-17s %9.0f %8d %8d %8d %6d %7d %7.0f%% %4.0f%% %8d %7.1f %7.0f %7.0f",
		p.Name, p.CommitRate, p.OpenCount, p.DelayedCount, p.FailureCount, p.MovedShardCount, p.AvoidedCount,
		100*p.MedianUtilization, 100*p.MaxUtilization, p.Cycles.Count, toMilliseconds(p.Cycles.Median), toMilliseconds(p.Cycles.P99), toMilliseconds(p.Cycles.Max))
}

// Err returns nil if the oracle and package verify passed, and otherwise their findings with the command that replays the run.
func (r *ScaleResult) Err() error {
	text := formatFindings(r.Findings)
	if r.Report != nil && !r.Report.OK {
		text += r.Report.Err().Error() + "\n"
	}
	if text == "" {
		return nil
	}
	return fmt.Errorf("%sreplay: go run ./cmd/edgechase simulate scale %s", text, r.Case)
}

// WriteText writes the phases, the traffic and the report of package verify.
func (r *ScaleResult) WriteText(output io.Writer) error {
	var text strings.Builder
	fmt.Fprintf(&text, "%s\n\n%s\n", r.Case, scalePhaseHeader)
	for index := range r.Phases {
		fmt.Fprintln(&text, &r.Phases[index])
	}
	fmt.Fprintf(&text, "\n%-30s %9s %9s\n", "per commit, without faults", "messages", "packets")
	total := TrafficCount{Name: "total"}
	for _, count := range r.Traffic {
		total.Messages, total.Packets = total.Messages+count.Messages, total.Packets+count.Packets
	}
	for _, count := range append([]TrafficCount{total}, r.Traffic...) {
		fmt.Fprintf(&text, "%-30s %9.3f %9.3f\n", count.Name, count.Messages, count.Packets)
	}
	if _, err := fmt.Fprintln(output, &text); err != nil || r.Report == nil {
		return err
	}
	return r.Report.WriteText(output)
}
