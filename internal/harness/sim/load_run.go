package sim

import (
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication"
	"github.com/edgechase/edgechase/internal/storage/diskshare"
)

const (
	// normalLoadShare of the capacity is offered before and after the overload.
	normalLoadShare = 0.25
	// Normal latency is measured both times for minNormalTime, or longer for minNormalSampleCount transactions.
	minNormalTime        = 2500 * time.Millisecond
	minNormalSampleCount = 50
	// warmUpTime after each change of the load does not count toward its goodput.
	warmUpTime     = 500 * time.Millisecond
	sampleInterval = 50 * time.Millisecond
	maxDrainTime   = 10 * time.Minute
)

// loadRun is the phases of one LoadCase.
type loadRun struct {
	*loadTraffic
	result           *LoadResult
	calibration      *capacityMeter
	timeline         io.Writer
	initialStats     replication.Stats
	normal, overload interval
}

// RunLoad measures the capacity of the case's cluster, and then offers a new one its share of that.
// timeline, unless it is nil, receives a line for each simulated second.
func RunLoad(load LoadCase, options Options, timeline io.Writer) LoadResult {
	result, calibration := LoadResult{Case: load.String()}, capacityMeter{load: &load}
	result.Capacity = calibration.measureCapacity()
	result.Offered = result.Capacity * float64(load.LoadPercent) / 100
	w := load.newWorld(options)
	func() {
		defer w.reportPanic()
		(&loadRun{loadTraffic: w.startLoadTraffic(&load), result: &result, calibration: &calibration, timeline: timeline}).runPhases()
	}()
	result.Findings = w.violations
	for _, finding := range calibration.violations {
		finding.Message = "while measuring the capacity: " + finding.Message
		result.Findings = append(result.Findings, finding)
	}
	return result
}

func (r *loadRun) runPhases() {
	r.initialStats = r.sumReplicationStats()
	r.samplePeriodically()
	r.writeTimelinePeriodically(r.readUsage())
	normalRate := r.getNormalRate()
	normalTime := max(minNormalTime, time.Duration(minNormalSampleCount/max(normalRate, 1)*float64(time.Second)))

	stop := r.startArrivals(normalRate, r.startFloodTransaction)
	r.normal = interval{r.now + warmUpTime, r.now + warmUpTime + normalTime}
	r.runFor(warmUpTime + normalTime)
	stop()
	normalOpenCount := r.flood.peakOpenCount

	r.runOverload()
	r.stallClient()

	stop = r.startArrivals(normalRate, r.startFloodTransaction)
	backlogEnd := r.waitForBacklog(normalOpenCount)
	r.runFor(maxRecoveryTime + normalTime)
	stop()
	observed := interval{backlogEnd, r.now}
	r.isStopped = true
	if !r.pollUntil(completionTimeout, func() bool { return r.getOpenCount() == 0 }) {
		r.reportViolation(Liveness, "%d transactions have not ended %s after the last arrival", r.getOpenCount(), completionTimeout)
	} else if !r.pollUntil(cleanupTimeout, func() bool { return r.findLeak() == "" }) {
		r.reportViolation(Liveness, "%s after the last transaction, %s", cleanupTimeout, r.findLeak())
	}
	r.result.RecoveryTime = r.measureRecovery(observed)
	r.summarizeSamples()
}

func (r *loadRun) runOverload() {
	stop := r.startArrivals(r.result.Offered, r.startFloodTransaction)
	r.overload = interval{r.now, r.now + time.Duration(r.load.Seconds)*time.Second}
	r.runFor(warmUpTime)
	start, startedCount := r.readUsage(), r.flood.countStarted()
	r.runFor(r.overload.end - r.now)
	stop()
	r.result.Throughput = r.measureThroughput(start)
	arrivalRate := float64(r.flood.countStarted()-startedCount) / (r.now - start.time).Seconds()
	if r.result.CommitRate < r.result.Capacity { // Larger batches leave enough of a disk for its deferred writes.
		r.result.Goodput = r.result.CommitRate
	}
	if expected := min(minGoodputShare*min(arrivalRate, r.result.Capacity), r.load.computeMaxReadRate(r.cluster)); r.result.Goodput <= expected {
		r.reportViolation(Goodput, "%.0f commits/s at %.0f arrivals/s and a capacity of %.0f/s; expected over %.0f",
			r.result.Goodput, arrivalRate, r.result.Capacity, expected)
	}
}

// stallClient pauses the client of the flood, and counts the transactions that the nodes start meanwhile.
func (r *loadRun) stallClient() {
	if r.load.ClientStallMilliseconds == 0 {
		return
	}
	resume, initialCount := r.flood.client.stall(), len(r.flood.oracle.admissionTimes)
	r.runFor(time.Duration(r.load.ClientStallMilliseconds) * time.Millisecond)
	r.result.AdmittedInStall = max(len(r.flood.oracle.admissionTimes)-initialCount, 0)
	resume()
}

// waitForBacklog returns once no more transactions are open than before the overload, and then each disk has caught up.
func (r *loadRun) waitForBacklog(normalOpenCount int) time.Duration {
	// The timeout is enough for all offered work at minGoodputShare of the capacity, beside the normal load.
	offeredTime := float64(r.overload.end-r.overload.start) * float64(r.load.LoadPercent) / 100
	timeout := time.Duration(offeredTime/(minGoodputShare-normalLoadShare)) + maxRecoveryTime
	isDrained := func() bool { return r.flood.openCount <= normalOpenCount }
	if !r.runUntil(timeout, isDrained) && (!r.keepsSustainedGoodput() || !r.runUntil(maxDrainTime, isDrained)) {
		r.reportViolation(Recovery, "%d transactions are open %s after the overload, and at most %d were before it",
			r.flood.openCount, (r.now - r.overload.end).Round(time.Second), normalOpenCount)
	}
	// On a disk with few operations, compactions keep a lag under any load. That is no backlog unless it is debt.
	deadline := r.now + completionTimeout
	for _, n := range r.nodes {
		if disk := n.resources.disk; !r.runUntil(max(deadline-r.now, 0), disk.isCaughtUp) && disk.getDebt() > 0 {
			r.reportViolation(Recovery, "node %d has a storage debt of %.2f, %s after the backlog", n.id, disk.getDebt(), completionTimeout)
		}
	}
	r.result.BacklogTime = r.now - r.overload.end
	return r.now
}

// keepsSustainedGoodput compares the commit rate since the start of the overload with the capacity over as long a time.
// That can be much less than the overload's, since the operations that deferred writes will need are not known in advance.
func (r *loadRun) keepsSustainedGoodput() bool {
	duration := r.now - r.overload.start
	commitCount := countOutcomes(r.flood.samples, interval{r.overload.start, r.now}, model.OutcomeCommitted)
	return r.load.defersWrites() && float64(commitCount)/duration.Seconds() > minGoodputShare*r.calibration.measureBestGoodput(duration)
}

// measureRecovery returns the time into observed from which no class has over twice its normal median latency.
// The load before the overload is too short for a checkpoint, so normal includes a background piece before each sync of a commit.
func (r *loadRun) measureRecovery(observed interval) (recoveryTime time.Duration) {
	const syncsPerCommit = 2
	var pieceTime time.Duration
	for _, disk := range r.limits.disks {
		pieceTime = max(pieceTime, computeTransferTime(diskshare.MinPieceBytes, disk.bytesPerSecond))
	}
	windowTime := r.normal.end - r.normal.start
	runControl := sync.OnceValue(r.runControl)
	for name, samples := range r.listSamples {
		normal := summarizeLatencies(samples, r.normal, loadSample.getTotalLatency).Median
		for delay := time.Duration(0); delay <= maxRecoveryTime && normal > 0; delay += time.Second {
			window := interval{observed.start + delay, observed.start + delay + windowTime}
			median := summarizeLatencies(samples, window, loadSample.getTotalLatency).Median
			if median <= 2*normal+syncsPerCommit*pieceTime {
				continue
			}
			if recoveryTime = max(recoveryTime, delay+time.Second); delay == maxRecoveryTime && median > runControl()[name] {
				r.reportViolation(Recovery, "%s after the backlog, the median latency of %s is %s; it was %s before the overload",
					delay, name, median, normal)
			}
		}
	}
	return recoveryTime
}

// runControl returns each class's highest median latency on a cluster that has only the normal load for as long as this one has run.
// On a disk with few operations, the checkpoints of that load alone raise the latency for tens of seconds.
func (r *loadRun) runControl() map[string]time.Duration {
	highestMedians, windowTime := map[string]time.Duration{}, r.normal.end-r.normal.start
	if !r.load.defersWrites() {
		return highestMedians
	}
	r.calibration.runCluster(func(t *loadTraffic) {
		t.startArrivals(r.getNormalRate(), t.startFloodTransaction)
		t.runFor(r.now - t.now)
		for name, samples := range t.listSamples {
			for start := r.normal.start; start+windowTime <= t.now; start += time.Second {
				median := summarizeLatencies(samples, interval{start, start + windowTime}, loadSample.getTotalLatency).Median
				highestMedians[name] = max(highestMedians[name], median)
			}
		}
	})
	return highestMedians
}

func (r *loadRun) getNormalRate() float64 {
	return min(normalLoadShare*r.result.Capacity, r.result.Offered)
}

func (t *loadTraffic) listSamples(yield func(name string, samples []loadSample) bool) {
	_ = yield("the flood", t.flood.samples) && yield("bystanders", t.bystanders.samples) && yield("cycles", t.cycles)
}

func (r *loadRun) summarizeSamples() {
	result, all := r.result, interval{0, r.now + 1}
	result.NormalCycles = summarizeLatencies(r.cycles, r.normal, loadSample.getTotalLatency)
	result.Cycles = summarizeLatencies(r.cycles, r.overload, loadSample.getTotalLatency)
	result.Admitted = summarizeLatencies(r.flood.samples, r.overload, loadSample.getAdmittedLatency)
	result.Bystanders = summarizeLatencies(r.bystanders.samples, r.overload, loadSample.getTotalLatency)
	samples := slices.Concat(r.flood.samples, r.bystanders.samples, r.members.samples)
	result.Refused, result.LocksLost = countOutcomes(samples, all, model.OutcomeOverloaded), countOutcomes(samples, all, model.OutcomeLockLost)
}

func (w *world) sumReplicationStats() (sum replication.Stats) {
	for l := range w.listLoops {
		sum.Add(new(l.engine.Replication().GetStats()))
	}
	return sum
}

func (w *world) countBalancingMoves() (moveCount uint64) {
	for l := range w.listLoops {
		moveCount += l.engine.Balancer().GetMoveCount()
	}
	return moveCount
}

// checkStability returns the counts since initial, and reports a violation unless they are 0 without the moves of the balancer.
func (w *world) checkStability(initial replication.Stats) (electionCount, handoverCount, copyCount uint64) {
	stats := w.sumReplicationStats()
	electionCount, handoverCount = stats.ElectionsStarted-initial.ElectionsStarted, stats.HandoversStarted-initial.HandoversStarted
	copyCount = stats.SnapshotsSent - initial.SnapshotsSent
	if stepDownCount := stats.StepDowns - initial.StepDowns; electionCount > w.countBalancingMoves() || stepDownCount+copyCount > 0 {
		w.reportViolation(Stability, "%d elections, %d step-downs, %d handovers and %d replica copies without a fault",
			electionCount, stepDownCount, handoverCount, copyCount)
	}
	return electionCount, handoverCount, copyCount
}

func (r *loadRun) samplePeriodically() {
	r.schedule(sampleInterval, r.samplePeriodically)
	result := r.result
	result.Elections, result.Handovers, result.ReplicaCopies = r.checkStability(r.initialStats)
	result.Peaks.observeNodes(r.nodes)
	delayedCount := 0
	for l := range r.listLoops {
		delayedCount += int(l.engine.Coordinator().GetStats().Admission.DelayedTransactions)
	}
	result.PeakDelayed = max(result.PeakDelayed, delayedCount)
	if result.Peaks.MemoryBytes > maxMemoryBytes || result.Peaks.LogUsage > 1 {
		r.reportViolation(ResourceLimit, "a node has %d of at most %d MiB in memory, and its log is at %.0f%% of its limit",
			result.Peaks.MemoryBytes>>20, maxMemoryBytes>>20, 100*result.Peaks.LogUsage)
	}
}

func (r *loadRun) writeTimelinePeriodically(start usageReading) {
	if r.timeline == nil {
		return
	}
	r.schedule(time.Second, func() {
		var current Peaks
		current.observeNodes(r.nodes)
		second, throughput := interval{start.time, r.now}, r.measureThroughput(start)
		findMaxLatency := func(samples []loadSample, getLatency func(loadSample) time.Duration) string {
			first, _ := slices.BinarySearchFunc(samples, second.start, func(s loadSample, end time.Duration) int { return int(s.endTime - end) })
			return formatMilliseconds(summarizeLatencies(samples[first:], interval{0, r.now}, getLatency).Max)
		}
		fmt.Fprintf(r.timeline, "%5.1f s: %5d commits, %6d open; max admitted %9s, bystander %9s, cycle %9s; "+
			"utilization %3.0f%%, queues %6d KiB, log %3.0f%%, debt %.2f, elections %d\n",
			r.now.Seconds(), countOutcomes(r.flood.samples, second, model.OutcomeCommitted), r.flood.openCount,
			findMaxLatency(r.flood.samples, loadSample.getAdmittedLatency), findMaxLatency(r.bystanders.samples, loadSample.getTotalLatency),
			findMaxLatency(r.cycles, loadSample.getTotalLatency),
			100*throughput.Utilization, current.QueuedBytes>>10, 100*current.LogUsage, current.Debt, r.result.Elections)
		r.writeTimelinePeriodically(r.readUsage())
	})
}
