package node

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/shirou/gopsutil/v4/cpu"

	"github.com/edgechase/edgechase/internal/engine/health"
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
	if wait := m.wait.Load(); wait != nil {
		return *wait
	}
	return health.RunQueueWait{}
}

func (m *runQueueMeter) run(ctx context.Context) {
	ticker := time.NewTicker(runQueueSampleInterval)
	defer ticker.Stop()
	previousHost := readHostTimes()
	for previous := readThreadTimes(threadDirectory); previous.run > 0; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if current := readThreadTimes(threadDirectory); current.run > 0 {
			currentHost := readHostTimes()
			stealWait := computeRunQueueWait(previousHost, currentHost) // A hypervisor takes a core for whole slices, and does not count them.
			m.wait.Store(&health.RunQueueWait{
				PerSlice: computeRunQueueWait(previous, current) + stealWait, PerWakeUp: computeWakeUpWait(previous, current) + stealWait, Steal: stealWait,
			})
			previous, previousHost = current, currentHost
		}
	}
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

// readHostTimes returns the busy time and the steal time of all cores, or 0 after an error.
func readHostTimes() (sum threadTimes) {
	allTimes, _ := cpu.Times(false)
	for _, times := range allTimes {
		sum.run += time.Duration((times.User + times.Nice + times.System + times.Irq + times.Softirq) * float64(time.Second))
		sum.wait += time.Duration(times.Steal * float64(time.Second))
	}
	return sum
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
