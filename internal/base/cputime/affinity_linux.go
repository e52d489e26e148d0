package cputime

import (
	"os"
	"strconv"
	"strings"

	"github.com/shirou/gopsutil/v4/cpu"
	"golang.org/x/sys/unix"
)

// newForeignCoreFilter returns a function that reports whether a core is outside the affinity mask of the process.
func newForeignCoreFilter() func(cpu.TimesStat) bool {
	var mask unix.CPUSet
	maskErr := unix.SchedGetaffinity(os.Getpid(), &mask) // It fails on a host with over 1,024 cores.
	return func(core cpu.TimesStat) bool {
		index, err := strconv.Atoi(strings.TrimPrefix(core.CPU, "cpu"))
		return maskErr == nil && err == nil && !mask.IsSet(index)
	}
}
