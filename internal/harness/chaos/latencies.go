package chaos

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/verify/history"
)

// warmUpTime after the first commit does not count toward Report.NormalLatencies.
const warmUpTime = time.Second

// maxShortCycleLength excludes the rare long cycles, whose share would decide the p99 of a short period.
const maxShortCycleLength = 6

// Latencies has the p99 of the short cycles that closed in a period, and of the committed attempts that began in it, in milliseconds.
type Latencies struct {
	Cycle       float64 `json:"cycle_p99_ms"`
	Transaction float64 `json:"transaction_p99_ms"`
}

// latencyPeriod collects the samples for one Latencies. Its times are Unix microseconds.
type latencyPeriod struct {
	startTime, endTime   int64
	result               *Latencies
	cycles, transactions []float64
}

// measureLatencies compares the slow-node faults with the time before the first fault.
func (r *Report) measureLatencies(historyPath string) error {
	var periods []*latencyPeriod
	for index := range r.Faults {
		if fault := &r.Faults[index]; slices.Contains(SlowNodeKinds, Kind(fault.Kind)) || Kind(fault.Kind) == SlowDisk {
			periods = append(periods, &latencyPeriod{
				startTime: fault.StartTime + history.AvoidanceTime.Microseconds(), endTime: fault.EndTime, result: &fault.Latencies,
			})
		}
	}
	if len(periods) == 0 {
		return nil
	}
	normal, ignored := &latencyPeriod{endTime: r.Faults[0].StartTime, result: &r.NormalLatencies}, new(latencyPeriod)
	periods = append(periods, normal)
	findPeriod := func(instant int64) *latencyPeriod {
		for _, period := range periods {
			if period.startTime <= instant && instant < period.endTime {
				return period
			}
		}
		ignored.cycles, ignored.transactions = ignored.cycles[:0], ignored.transactions[:0]
		return ignored
	}
	err := visitCommits(historyPath, func(attempt *history.Attempt) {
		if normal.startTime == 0 {
			normal.startTime = attempt.EndTime + warmUpTime.Microseconds()
		}
		period := findPeriod(attempt.StartTime)
		period.transactions = append(period.transactions, float64(attempt.EndTime-attempt.StartTime)/1000)
	})
	for _, sample := range r.CycleSamples {
		if period := findPeriod(sample.StartTime / 1000); sample.MemberCount <= maxShortCycleLength {
			period.cycles = append(period.cycles, sample.Milliseconds)
		}
	}
	for _, period := range periods {
		*period.result = Latencies{computeP99(period.cycles), computeP99(period.transactions)}
	}
	return err
}

func computeP99(samples []float64) float64 {
	if len(samples) == 0 {
		return 0
	}
	slices.Sort(samples)
	return samples[len(samples)*99/100]
}

func (r *Report) writeLatencies(text io.Writer) {
	if !slices.ContainsFunc(r.Faults, func(fault FaultResult) bool { return fault.Latencies != Latencies{} }) {
		return
	}
	fmt.Fprintf(text, "\n%-28s %9s %13s\n", fmt.Sprintf("p99 (ms), from %v on", history.AvoidanceTime), "cycle", "transaction")
	writeRow := func(name string, latencies Latencies) {
		if latencies != (Latencies{}) {
			fmt.Fprintf(text, "%-28s %9.1f %13.1f\n", name, latencies.Cycle, latencies.Transaction)
		}
	}
	writeRow("before the first fault", r.NormalLatencies)
	for index := range r.Faults {
		fault := &r.Faults[index]
		writeRow(fmt.Sprint(fault.Kind, " ", fault.Nodes), fault.Latencies)
	}
}
