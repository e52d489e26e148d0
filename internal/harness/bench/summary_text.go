package bench

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
)

// WriteText writes the summary for a terminal. Of the timeline, it has only the commits.
func (s *Summary) WriteText(output io.Writer) error {
	var text strings.Builder
	writeRow := func(name, format string, arguments ...any) {
		fmt.Fprintf(&text, "%-14s %s\n", name, fmt.Sprintf(format, arguments...))
	}
	writeRow("load", "%s on %s, seed %d, part %s", s.Source, s.Target, s.Seed, s.Part)
	writeRow("transactions", "%d arrived in %.1f s; %d committed in %.1f s",
		s.Transactions, s.ScheduledSeconds, s.Committed, s.ElapsedSeconds)
	if s.ScheduledSeconds >= 1 {
		writeRow("commits/s", "%d in the median second, %.0f overall", s.MedianCommitsPerSecond, s.CommitsPerSecond)
		writeRow("over time", "%s", formatGoodput(s.Timeline))
	}
	writeRow("finished", "half at %.1f s, 90%% at %.1f s, all at %.1f s", s.Finish.HalfSeconds, s.Finish.NinetyPercentSeconds, s.Finish.AllSeconds)
	if s.Sustained != nil && s.Sustained.IsSustained {
		writeRow("sustained", "yes")
	} else if s.Sustained != nil {
		writeRow("sustained", "no: %s", strings.Join(s.Sustained.Reasons, "\n"+strings.Repeat(" ", 19)))
	}
	writeRow("outcomes", "%s", formatOutcomes(s.Outcomes))
	writeRow("attempts", "%.4f per transaction, at most %d; %d transactions ran out", s.MeanAttempts, s.MaxAttempts, s.OutOfAttempts)
	s.writeWorkloadRows(writeRow)
	writeRow("bench CPU", "%.1f s, %.1f us per transaction", s.BenchCPUSeconds, s.BenchCPUPerTransaction)
	if server := s.Server; server != nil {
		writeRow("server CPU", "%.1f s, %.1f us per commit (%d failed polls)",
			server.CPUSeconds, server.CPUPerCommit, server.FailedPolls)
		commitCount := float64(server.Commits)
		writeRow("per commit", "%.0f bytes allocated, %.0f disk bytes, %.2f writes to peers", computeRatio(float64(server.AllocatedBytes), commitCount),
			computeRatio(float64(server.DiskBytes), commitCount), computeRatio(float64(server.PeerWrites), commitCount))
		writeRow("detector", "%.2f messages and %.0f bytes per wait, %d waits",
			server.DetectorMessagesPerWait, server.DetectorBytesPerWait, server.Waits)
		writeRow("elections", "%d, and %d planned moves of leaders", server.Elections, server.LeaderMoves)
		if len(s.Timeline) > 0 {
			writeRow("waiters", "median %d, peak %d", server.MedianWaiters, server.PeakWaiters)
			writeRow("server memory", "peak %d MiB resident, %d MiB on one node", server.PeakResidentBytes>>20, server.PeakNodeResidentBytes>>20)
			writeRow("Raft log", "peak %d MiB on one node", server.PeakRaftLogBytes>>20)
		}
	}
	if postgres := s.Postgres; postgres != nil {
		writeRow("postgres", "version %q, deadlock_timeout %q, %d connections",
			postgres.Version, postgres.DeadlockTimeout, postgres.Connections)
	}
	if read := s.FinalRead; read != nil {
		writeRow("balances", "%d rows read in %.1f s, %d mismatched; net change %d",
			read.Rows, read.Seconds, read.MismatchedRows, s.NetDelta)
	}
	if snapshots := s.Snapshots; snapshots != nil {
		writeRow("snapshots", "%d sums of up to %d rows, from %d to %d; %d listings; %d failed",
			snapshots.Sums.Count, snapshots.MaxRows, snapshots.MinSum, snapshots.MaxSum, snapshots.Listings.Count, snapshots.Failed)
	}
	s.writeLatencyTable(&text)
	if s.Server != nil {
		writeUsageTable(&text, s.Server.Nodes)
	}
	for _, warning := range s.Warnings {
		writeRow("warning", "%s", warning)
	}
	for _, failure := range s.Failures {
		writeRow("FAILED", "%s", failure)
	}
	if s.OK {
		writeRow("result", "ok")
	}
	_, err := io.WriteString(output, text.String())
	return err
}

func (s *Summary) writeWorkloadRows(writeRow func(name, format string, arguments ...any)) {
	if s.Clients > 0 {
		writeRow("closed loop", "%d clients", s.Clients)
	}
	if graph := s.Graph; graph != nil {
		writeRow("victims", "%d of %d waiters; the greedy plan has %d", graph.Victims, graph.Waiters, graph.GreedyVictims)
		writeRow("edges", "%d; %.1f detector messages per edge, %.1f per shard of a victim",
			graph.Edges, graph.DetectorMessagesPerEdge, graph.DetectorMessagesPerVictimShard)
	}
	switch recovery := s.Recovery; {
	case recovery == nil:
	case recovery.Seconds == nil:
		writeRow("recovery", "none between the end of the stall or burst, at %.1f s, and the last arrival", recovery.DisturbanceEndSeconds)
	default:
		writeRow("recovery", "%.1f s after the end of the stall or burst, at %.1f s", *recovery.Seconds, recovery.DisturbanceEndSeconds)
	}
}

// formatGoodput lists the commits per second, averaged over intervals if the run is long.
func formatGoodput(timeline []Sample) string {
	const maxIntervalCount = 40
	intervalSeconds := max((len(timeline)+maxIntervalCount-1)/maxIntervalCount, 1)
	var text strings.Builder
	for samples := range slices.Chunk(timeline, intervalSeconds) {
		var commitCount uint64
		for _, sample := range samples {
			commitCount += sample.Commits
		}
		fmt.Fprintf(&text, "%d ", commitCount/uint64(len(samples)))
	}
	return fmt.Sprintf("%scommits/s, in intervals of %d s", text.String(), intervalSeconds)
}

func (s *Summary) writeLatencyTable(text *strings.Builder) {
	fmt.Fprintf(text, "\n%-14s %10s %10s %10s %10s %10s %10s\n", "latency (ms)", "count", "p50", "p90", "p99", "p99.9", "max")
	writeRow := func(name string, d Distribution) {
		fmt.Fprintf(text, "%-14s %10d %10.2f %10.2f %10.2f %10.2f %10.2f\n", name, d.Count, d.P50, d.P90, d.P99, d.P999, d.Max)
	}
	writeRow("transaction", s.Latency.Transaction)
	for _, name := range slices.Sorted(maps.Keys(s.Latency.Streams)) {
		writeRow(fmt.Sprintf("  %.12q", name), s.Latency.Streams[name])
	}
	writeRow("lock call", s.Latency.Lock)
	writeRow("commit call", s.Latency.Commit)
	writeRow("deadlock wait", s.Latency.DeadlockWait)
	if s.Snapshots != nil {
		writeRow("snapshot sum", s.Snapshots.Sums)
		writeRow("listing", s.Snapshots.Listings)
	}
	writeRow("schedule lag", s.ScheduleLag)
	text.WriteByte('\n')
}

func formatOutcomes(counts map[string]uint64) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%s %d", name, counts[name]))
	}
	return strings.Join(parts, ", ")
}
