package bench

import (
	"context"
	"fmt"
	"sync"
	"syscall"
	"time"
)

const (
	// maxTimelineSeconds bounds the timeline to the first day of a run.
	maxTimelineSeconds = 24 * 60 * 60
	// maxScheduleLag is the start delay above which the generator reports that it is behind.
	maxScheduleLag = 100 * time.Millisecond
)

// Sample describes one second of the run.
type Sample struct {
	// Second counts from 1. Arrivals and Commits happened during it, and the other fields were read at its end.
	Second           int    `json:"second"`
	Arrivals         uint64 `json:"arrivals"`
	Commits          uint64 `json:"commits"`
	OpenTransactions int64  `json:"open_transactions"`
	ServerGauges
}

// monitor samples the run every second and prints its progress.
type monitor struct {
	*runner
	servers       *serverPoller
	timeline      []Sample
	finishedCount int64
}

// startMonitor returns a function that stops the monitor and returns its samples, without Arrivals and Commits.
func (r *runner) startMonitor(ctx context.Context, servers *serverPoller) (stop func() []Sample) {
	ctx, cancel := context.WithCancel(ctx)
	started := &monitor{runner: r, servers: servers}
	var goroutine sync.WaitGroup
	goroutine.Go(func() { started.run(ctx) })
	return func() []Sample {
		cancel()
		goroutine.Wait()
		return started.timeline
	}
}

func (m *monitor) run(ctx context.Context) {
	firstSecond := max(int(m.clock.getElapsed()/time.Second), 0) + 1
	for second := firstSecond; sleepUnlessDone(ctx, time.Duration(second)*time.Second-m.clock.getElapsed()); second++ {
		recent := m.recorder.takeProgress()
		m.finishedCount += recent.finishedCount
		sample := Sample{Second: second, OpenTransactions: m.startedCount.Load() - m.finishedCount}
		sample.ServerGauges = m.servers.sampleGauges(ctx, second)
		if second <= maxTimelineSeconds {
			m.timeline = append(m.timeline, sample)
		}
		m.printProgress(sample, recent)
	}
}

func (m *monitor) printProgress(sample Sample, recent progress) {
	line := fmt.Sprintf("bench: %3d s %7d commits %7d open", sample.Second, recent.commitCount, sample.OpenTransactions)
	if sample.ReachableNodes > 0 {
		line += fmt.Sprintf(" %7d waiters", sample.Waiters)
	}
	if recent.maxLag > maxScheduleLag {
		line += fmt.Sprintf(", %v behind schedule", recent.maxLag.Round(time.Millisecond))
	}
	fmt.Fprintln(m.options.Progress, line)
}

// readProcessCPU returns the user and system time of this process.
func readProcessCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
