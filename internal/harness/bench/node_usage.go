package bench

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/edgechase/edgechase/internal/base/cputime"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/server/admin"
)

const (
	// maxUsageSampleCount bounds a long run's memory. A NodeUsage ends at most 2/maxUsageSampleCount of the run too late.
	maxUsageSampleCount = 128
	// maxListedNodeCount bounds the text table, which has the nodes with the least idle time.
	maxListedNodeCount = 12
)

// NodeUsage is how one node spent its time until 90% of the transactions had ended.
type NodeUsage struct {
	Node model.NodeID `json:"node"`
	// ProcessCores is the mean number of cores that the node's process kept busy.
	ProcessCores float64 `json:"process_cores"`
	// These five add up to 1. They are shares of the cores on which the node may run, so they include other processes there.
	Computing float64 `json:"computing"`
	Kernel    float64 `json:"kernel"`
	Disk      float64 `json:"disk"`
	Idle      float64 `json:"idle"`
	Steal     float64 `json:"steal"`
	// LoopBusy is the share of the time for which its mean event loop ran, and LogSync that for which a sync of its Raft log was open.
	LoopBusy float64 `json:"loop_busy"`
	LogSync  float64 `json:"log_sync"`
}

// usageTotals are the sums of one node's reports.
type usageTotals struct {
	cpu                         cputime.Times
	elapsed, loopTime, syncTime time.Duration
}

// usageSample has the totals of all nodes at a time of the run.
type usageSample struct {
	time   time.Duration
	totals map[model.NodeID]usageTotals
}

// usageHistory keeps samples, because the end of the period to report is known only after the run.
type usageHistory struct {
	totals      map[model.NodeID]usageTotals
	samples     []usageSample
	minInterval time.Duration
}

// addInterval takes two statuses of one process.
func (h *usageHistory) addInterval(previous, current *admin.NodeStatus) {
	if h.totals == nil {
		h.totals = map[model.NodeID]usageTotals{}
	}
	totals := h.totals[current.Node]
	totals.cpu.Add(current.CPUTimes.Subtract(previous.CPUTimes))
	totals.elapsed += current.Uptime - previous.Uptime
	totals.loopTime += computeMeanLoopTime(current) - computeMeanLoopTime(previous)
	totals.syncTime += current.RaftLog.SyncDuration - previous.RaftLog.SyncDuration
	h.totals[current.Node] = totals
}

func computeMeanLoopTime(status *admin.NodeStatus) (mean time.Duration) {
	for _, loop := range status.Loops {
		mean += loop.BusyTime / time.Duration(len(status.Loops))
	}
	return mean
}

func (h *usageHistory) addSample(now time.Duration) {
	if len(h.samples) > 0 && now-h.samples[len(h.samples)-1].time < h.minInterval {
		return
	}
	if len(h.samples) == maxUsageSampleCount {
		for index := range maxUsageSampleCount / 2 {
			h.samples[index] = h.samples[2*index+1]
		}
		h.samples, h.minInterval = h.samples[:maxUsageSampleCount/2], 2*now/maxUsageSampleCount
	}
	h.samples = append(h.samples, usageSample{now, maps.Clone(h.totals)})
}

// summarize covers the time until the first sample at or after end. It omits the nodes that report no times.
func (h *usageHistory) summarize(end time.Duration) (usages []NodeUsage) {
	allTotals := h.totals
	if index := slices.IndexFunc(h.samples, func(sample usageSample) bool { return sample.time >= end }); index >= 0 {
		allTotals = h.samples[index].totals
	}
	for _, node := range slices.Sorted(maps.Keys(allTotals)) {
		totals := allTotals[node]
		if cpu, seconds, coreSeconds := totals.cpu, totals.elapsed.Seconds(), totals.cpu.GetCoreSeconds(); seconds > 0 && coreSeconds > 0 {
			usages = append(usages, NodeUsage{
				Node: node, ProcessCores: cpu.GetProcessSeconds() / seconds, Computing: cpu.User / coreSeconds, Kernel: cpu.Kernel / coreSeconds,
				Disk: cpu.IOWait / coreSeconds, Idle: cpu.Idle / coreSeconds, Steal: cpu.Steal / coreSeconds,
				LoopBusy: totals.loopTime.Seconds() / seconds, LogSync: totals.syncTime.Seconds() / seconds,
			})
		}
	}
	return usages
}

// writeUsageTable lists the nodes with the least idle time first, and ends with the median of each column.
func writeUsageTable(text *strings.Builder, usages []NodeUsage) {
	if len(usages) == 0 {
		return
	}
	writeRow := func(name string, getValue func(column int) float64) {
		fmt.Fprintf(text, "%-14s", name)
		for column := range 7 {
			fmt.Fprintf(text, " %9.0f%%", 100*getValue(column))
		}
		fmt.Fprintf(text, " %10.2f\n", getValue(7))
	}
	getColumn := func(u NodeUsage, column int) float64 {
		return [...]float64{u.Computing, u.Kernel, u.Disk, u.Idle, u.Steal, u.LoopBusy, u.LogSync, u.ProcessCores}[column]
	}
	fmt.Fprintf(text, "%-14s %10s %10s %10s %10s %10s %10s %10s %10s\n",
		"time until 90%", "computing", "kernel", "disk", "idle", "steal", "loops busy", "sync open", "cores used")
	usages = slices.SortedStableFunc(slices.Values(usages), func(a, b NodeUsage) int { return cmp.Compare(a.Idle+a.Disk, b.Idle+b.Disk) })
	for _, usage := range usages[:min(len(usages), maxListedNodeCount)] {
		writeRow(fmt.Sprint("node ", usage.Node), func(column int) float64 { return getColumn(usage, column) })
	}
	writeRow(fmt.Sprint("median of ", len(usages)), func(column int) float64 {
		slices.SortFunc(usages, func(a, b NodeUsage) int { return cmp.Compare(getColumn(a, column), getColumn(b, column)) })
		return getColumn(usages[len(usages)/2], column)
	})
	text.WriteByte('\n')
}
