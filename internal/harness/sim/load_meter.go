package sim

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
)

// Latencies summarizes durations.
type Latencies struct {
	Count  int           `json:"count"`
	Median time.Duration `json:"p50_ns"`
	P99    time.Duration `json:"p99_ns"`
	Max    time.Duration `json:"max_ns"`
}

func (s loadSample) getTotalLatency() time.Duration    { return s.endTime - s.arrivalTime }
func (s loadSample) getAdmittedLatency() time.Duration { return s.endTime - s.admissionTime }

// interval is a half-open range of true time.
type interval struct{ start, end time.Duration }

func (i interval) contains(instant time.Duration) bool { return instant >= i.start && instant < i.end }

// summarizeLatencies covers the admitted samples that arrived in arrivals.
func summarizeLatencies(samples []loadSample, arrivals interval, getLatency func(loadSample) time.Duration) Latencies {
	var latencies []time.Duration
	for _, sample := range samples {
		if arrivals.contains(sample.arrivalTime) && sample.admissionTime != 0 {
			latencies = append(latencies, getLatency(sample))
		}
	}
	count := len(latencies)
	if count == 0 {
		return Latencies{}
	}
	slices.Sort(latencies)
	return Latencies{Count: count, Median: latencies[count/2], P99: latencies[count*99/100], Max: latencies[count-1]}
}

func countOutcomes(samples []loadSample, ends interval, outcome model.Outcome) (count int) {
	for _, sample := range samples {
		if ends.contains(sample.endTime) && sample.outcome == outcome {
			count++
		}
	}
	return count
}

// usageReading has, for each disk, link and event loop, the time for which it has been busy.
type usageReading struct {
	time      time.Duration
	busyTimes []time.Duration
	// dueTimes has, for the bytes and the operations of each disk, its busy time plus that for the checkpoints and compactions that it owes.
	dueTimes []time.Duration
}

func (w *world) readUsage() usageReading {
	reading := usageReading{time: w.now}
	for _, n := range w.nodes {
		disk := n.resources.disk
		reading.busyTimes = append(reading.busyTimes,
			disk.device.byteTime, disk.device.operationTime, n.resources.egress.busyTime, n.resources.ingress.busyTime)
		reading.dueTimes = append(reading.dueTimes, disk.device.byteTime+computeTransferTime(disk.getOwedBytes(), disk.bytesPerSecond),
			disk.device.operationTime+computeTransferTime(disk.getOwedBytes()/bytesPerDiskOperation, disk.operationsPerSecond))
		for _, l := range n.loops {
			reading.busyTimes = append(reading.busyTimes, l.busyTime)
		}
	}
	return reading
}

func findLargestIncrease(before, after []time.Duration) (largest time.Duration) {
	for index := range before {
		largest = max(largest, after[index]-before[index])
	}
	return largest
}

// Throughput is the flood's progress in an interval.
type Throughput struct {
	CommitRate float64 `json:"commit_rate"`
	// Goodput is CommitRate over an interval that is extended by the time that a disk needs for its deferred writes.
	Goodput float64 `json:"goodput"`
	// Utilization is the busy share of the interval, for the busiest disk, link or event loop.
	Utilization float64 `json:"utilization"`
}

func (t *loadTraffic) measureThroughput(start usageReading) Throughput {
	end := t.readUsage()
	elapsed := end.time - start.time
	commitCount := countOutcomes(t.flood.samples, interval{start.time, end.time}, model.OutcomeCommitted)
	return Throughput{
		CommitRate:  float64(commitCount) / elapsed.Seconds(),
		Goodput:     float64(commitCount) / max(elapsed, findLargestIncrease(start.dueTimes, end.dueTimes)).Seconds(),
		Utilization: findLargestIncrease(start.busyTimes, end.busyTimes).Seconds() / elapsed.Seconds(),
	}
}

// Peaks has the highest values on any node.
type Peaks struct {
	QueuedBytes int64 `json:"queued_bytes"`
	MemoryBytes int64 `json:"memory_bytes"`
	LogBytes    int64 `json:"log_bytes"`
	// LogUsage is the log's size as a fraction of its limit.
	LogUsage float64 `json:"log_usage"`
	Debt     float64 `json:"debt"`
}

func (p *Peaks) observeNodes(nodes []*node) {
	for _, n := range nodes {
		disk := n.resources.disk
		p.QueuedBytes, p.MemoryBytes = max(p.QueuedBytes, n.getQueuedBytes()), max(p.MemoryBytes, n.getMemoryBytes())
		p.LogBytes, p.Debt = max(p.LogBytes, disk.getLogBytes()), max(p.Debt, disk.getDebt())
		p.LogUsage = max(p.LogUsage, float64(disk.getLogBytes())/float64(disk.maxLogBytes))
	}
}
