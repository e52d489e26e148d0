//go:build !linux

package cputime

import "github.com/shirou/gopsutil/v4/cpu"

func newForeignCoreFilter() func(cpu.TimesStat) bool {
	return func(cpu.TimesStat) bool { return false }
}
