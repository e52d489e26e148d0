// Package cputime reads how this process, and the cores on which it may run, have spent their time.
package cputime

import (
	"fmt"
	"os"
	"slices"

	"github.com/shirou/gopsutil/v4/cpu"
	"github.com/shirou/gopsutil/v4/process"
)

// Times are cumulative, in seconds.
type Times struct {
	// ProcessUser and ProcessKernel are used by this process.
	ProcessUser   float64 `json:"process_user"`
	ProcessKernel float64 `json:"process_kernel"`
	// The remaining fields are sums over the cores in the process's affinity mask, and include other processes.
	User   float64 `json:"user"`
	Kernel float64 `json:"kernel"`
	// IOWait is idle time during which a thread of that core waited for a disk. Idle excludes it.
	IOWait float64 `json:"io_wait"`
	Idle   float64 `json:"idle"`
	// Steal was taken by a hypervisor.
	Steal float64 `json:"steal"`
}

// Read returns the current times.
func Read() (Times, error) {
	own, err := (&process.Process{Pid: int32(os.Getpid())}).Times()
	if err != nil {
		return Times{}, fmt.Errorf("read the CPU time of the process: %w", err)
	}
	cores, err := cpu.Times(true)
	if err != nil {
		return Times{}, fmt.Errorf("read the CPU time of the cores: %w", err)
	}
	times := Times{ProcessUser: own.User, ProcessKernel: own.System}
	for _, core := range slices.DeleteFunc(cores, newForeignCoreFilter()) {
		times.Add(Times{
			User: core.User + core.Nice, Kernel: core.System + core.Irq + core.Softirq, IOWait: core.Iowait, Idle: core.Idle, Steal: core.Steal,
		})
	}
	return times, nil
}

// Add adds other to t.
func (t *Times) Add(other Times) {
	t.combine(other, func(own, other float64) float64 { return own + other })
}

// Subtract returns the increase since earlier. No field is negative, although the kernel can lower IOWait and the affinity mask can change.
func (t Times) Subtract(earlier Times) Times {
	t.combine(earlier, func(own, other float64) float64 { return max(own-other, 0) })
	return t
}

func (t *Times) combine(other Times, apply func(own, other float64) float64) {
	*t = Times{
		apply(t.ProcessUser, other.ProcessUser), apply(t.ProcessKernel, other.ProcessKernel), apply(t.User, other.User),
		apply(t.Kernel, other.Kernel), apply(t.IOWait, other.IOWait), apply(t.Idle, other.Idle), apply(t.Steal, other.Steal),
	}
}

// GetProcessSeconds returns the CPU time of the process.
func (t Times) GetProcessSeconds() float64 { return t.ProcessUser + t.ProcessKernel }

// GetCoreSeconds returns the elapsed time, multiplied by the number of cores.
func (t Times) GetCoreSeconds() float64 { return t.User + t.Kernel + t.IOWait + t.Idle + t.Steal }
