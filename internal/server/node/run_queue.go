package node

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/edgechase/edgechase/internal/base/cputime"
	"github.com/edgechase/edgechase/internal/engine/health"
	"github.com/edgechase/edgechase/internal/engine/loop"
)

const (
	threadDirectory        = "/proc/self/task"
	runQueueSampleInterval = 200 * time.Millisecond
	// minRunTime keeps the few waits of a nearly idle process from counting as a large multiple of its work.
	minRunTime = runQueueSampleInterval / 10
)

// runQueueMeter measures how long this process waits for a CPU, in the kernel's run queue and in a hypervisor's.
// Late timers show little of that, because Linux prefers a thread that has just woken.
// The result is always 0 on a system without scheduler statistics.
type runQueueMeter struct {
	wait atomic.Pointer[health.RunQueueWait] // nil before the first sample
}

// getWait implements health.Options.GetRunQueueWait.
func (m *runQueueMeter) getWait() health.RunQueueWait {
	return *cmp.Or(m.wait.Load(), &health.RunQueueWait{})
}

func (m *runQueueMeter) run(ctx context.Context, reportStealWait func(time.Duration)) {
	ticker := time.NewTicker(runQueueSampleInterval)
	defer ticker.Stop()
	for previous := readCPUSample(); previous.threads.run > 0; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if current := readCPUSample(); current.threads.run > 0 {
			m.publishInterval(previous, current)
			reportStealWait(m.getWait().Steal)
			previous = current
		}
	}
}

func (m *runQueueMeter) publishInterval(previous, current cpuSample) {
	cores, elapsed := current.cores.Subtract(previous.cores), current.time.Sub(previous.time)
	// A hypervisor takes a core for whole slices, which count neither as a thread's run time nor as its wait.
	stealRatio := cores.Steal / max(cores.User+cores.Kernel, minRunTime.Seconds())
	stealWait := time.Duration(stealRatio * float64(health.CPUSliceTime))
	runTime := max(current.threads.run-previous.threads.run, 0)
	// The affinity mask can shrink at run time, and a container's quota is not in it.
	coreCount := min(max(math.Round(cores.GetCoreSeconds()/elapsed.Seconds()), 1), float64(hostCoreCount))
	m.wait.Store(&health.RunQueueWait{
		PerSlice:  computeRunQueueWait(previous.threads, current.threads) + stealWait,
		PerWakeUp: computeWakeUpWait(previous.threads, current.threads) + stealWait, Steal: stealWait,
		Usage: loop.CPUUsage{
			Demand: runTime.Seconds() * (1 + stealRatio) / elapsed.Seconds() / coreCount, CoreCount: coreCount, StolenShare: stealRatio / (1 + stealRatio),
		},
	})
}

type cpuSample struct {
	time    time.Time
	threads threadTimes
	cores   cputime.Times
}

func readCPUSample() cpuSample {
	cores, _ := cputime.Read() // The times are 0 after an error.
	return cpuSample{time.Now(), readThreadTimes(threadDirectory), cores}
}

// threadTimes are sums over the threads of a process. They fall when a thread exits.
type threadTimes struct {
	run, wait time.Duration
	// runCount is how often a thread got a core.
	runCount int64
}

func computeRunQueueWait(previous, current threadTimes) time.Duration {
	ratio := float64(max(current.wait-previous.wait, 0)) / float64(max(current.run-previous.run, minRunTime))
	return time.Duration(ratio * float64(health.CPUSliceTime))
}

// computeWakeUpWait is far below computeRunQueueWait on a host with idle cores, whose threads run and wait for microseconds at a time.
func computeWakeUpWait(previous, current threadTimes) time.Duration {
	if current.runCount <= previous.runCount {
		return 0
	}
	return max(current.wait-previous.wait, 0) / time.Duration(current.runCount-previous.runCount)
}

func readThreadTimes(directory string) (sum threadTimes) {
	threads, _ := os.ReadDir(directory) // The sum is 0 after an error.
	for _, thread := range threads {
		var times threadTimes
		content, _ := os.ReadFile(filepath.Join(directory, thread.Name(), "schedstat")) // The thread may have exited.
		if _, err := fmt.Sscan(string(content), &times.run, &times.wait, &times.runCount); err == nil {
			sum.run, sum.wait, sum.runCount = sum.run+times.run, sum.wait+times.wait, sum.runCount+times.runCount
		}
	}
	return sum
}
