package health

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
)

const (
	// A run transfers nothing, to learn the latency, and then sizes that grow by stepFactor up to benchmarkBytes.
	// It ends at a size that twice adds maxStepDelay, so it builds no long queue on a slow device.
	benchmarkBytes = 512 << 10
	minStepBytes   = 2 << 10
	stepFactor     = 4
	maxStepDelay   = 10 * time.Millisecond
	// A device is judged by the best of its last runs. A disk needs fewer, because a probe follows them.
	linkResultCount, diskResultCount = 3, 2
	// The pause after a run is a multiple of the delay that it added, which bounds its share of a saturated device.
	pauseFactor = 200
	maxPause    = 10 * time.Second
)

type benchmarkResult struct {
	// duration is the time for benchmarkBytes, extrapolated from the last step.
	duration time.Duration
	// stepDelay is the most that this step may have added to the device's queue. Unlike duration, it includes any wait for a CPU.
	stepDelay time.Duration
	// maxDuration is duration, extrapolated from stepDelay.
	maxDuration time.Duration
	target      model.NodeID
}

// getLongStepBytes returns the least step that is expected to add maxStepDelay.
func (r benchmarkResult) getLongStepBytes() int {
	byteCount := minStepBytes
	for byteCount < benchmarkBytes && r.duration/time.Duration(benchmarkBytes/byteCount) < maxStepDelay {
		byteCount *= stepFactor
	}
	return byteCount
}

// benchmark measures a bandwidth with real bytes. Latency cannot show a lack of it, because flow control
// slows the whole cluster down until the queues of its slowest disk or link are short.
type benchmark struct {
	context *loop.Context
	// getCPUWait returns how long the start and the end of a transfer may each wait for event loops, and not for the device.
	getCPUWait func(target model.NodeID) time.Duration
	// getUsualLatency, which may be nil, returns what an empty transfer often takes between other nodes.
	getUsualLatency func() time.Duration
	// transferBytes may never call done if target has failed.
	transferBytes func(target model.NodeID, byteCount int, done func())
	resultCount   int

	results   []benchmarkResult // oldest first
	isRunning bool
	endTime   time.Duration // of the last run
}

// isDue reports whether the pause after the last run is over.
func (b *benchmark) isDue() bool {
	if len(b.results) == 0 {
		return true
	}
	return b.context.Now()-b.endTime >= min(max(pauseFactor*b.findBestResult().stepDelay, time.Second), maxPause)
}

// startRun begins with a size that the device has been transferring in maxStepDelay.
func (b *benchmark) startRun(target model.NodeID, bytesPerTick int64) {
	firstStepBytes := minStepBytes
	for stepFactor*int64(firstStepBytes) <= min(bytesPerTick/int64(tickInterval/maxStepDelay), benchmarkBytes) {
		firstStepBytes *= stepFactor
	}
	if len(b.results) > 0 { // The throughput is an average, which lags behind a loss of bandwidth.
		firstStepBytes = min(firstStepBytes, b.results[len(b.results)-1].getLongStepBytes())
	}
	b.isRunning = true
	b.measureTransfer(target, 0, func(firstLatency time.Duration) { // It may include a dial.
		b.measureTransfer(target, 0, func(latency time.Duration) {
			b.runStep(target, min(firstLatency, latency), benchmarkStep{byteCount: firstStepBytes})
		})
	})
}

func (b *benchmark) measureTransfer(target model.NodeID, byteCount int, done func(time.Duration)) {
	startTime := b.context.Now()
	b.transferBytes(target, byteCount, func() { done(b.context.Now() - startTime) })
}

// benchmarkStep is one size of a run. A long step is repeated, because it may have met jitter or TCP's slow start.
type benchmarkStep struct {
	byteCount int
	// expectedDelay is extrapolated from the previous step, and bestDelay is the least of attemptCount transfers.
	expectedDelay, bestDelay time.Duration
	attemptCount             int
}

// isConfirmed needs a third transfer for a delay that the previous step did not predict. On a noisy machine, two in a row often meet a pause.
func (s benchmarkStep) isConfirmed() bool {
	return s.attemptCount > 2 || s.attemptCount == 2 && (s.expectedDelay == 0 || s.bestDelay <= 2*s.expectedDelay)
}

func (b *benchmark) runStep(target model.NodeID, latency time.Duration, step benchmarkStep) {
	byteCount := step.byteCount
	b.measureTransfer(target, byteCount, func(elapsed time.Duration) {
		latency = min(latency, elapsed) // The empty transfers may have met a queue, which would hide the time for the bytes.
		cpuWait := 2 * b.getCPUWait(target)
		if b.getUsualLatency != nil { // Jitter that all links share is no lack of bandwidth.
			elapsed = max(elapsed-max(b.getUsualLatency()-latency-cpuWait, 0), latency+1)
		}
		delay := max(elapsed-latency-cpuWait, 1)
		if step.attemptCount > 0 {
			delay = min(delay, step.bestDelay)
		}
		step.bestDelay, step.attemptCount = delay, step.attemptCount+1
		switch isLong := delay >= maxStepDelay; {
		case isLong && !step.isConfirmed():
			b.runStep(target, latency, step)
		case !isLong && byteCount < benchmarkBytes:
			b.runStep(target, latency, benchmarkStep{byteCount: stepFactor * byteCount, expectedDelay: stepFactor * delay})
		default:
			scale := time.Duration(benchmarkBytes / byteCount)
			b.results = append(b.results, benchmarkResult{delay * scale, elapsed - latency, (elapsed - latency) * scale, target})
			b.results = slices.Delete(b.results, 0, max(len(b.results)-b.resultCount, 0))
			b.isRunning, b.endTime = false, b.context.Now()
		}
	})
}

func (b *benchmark) findBestResult() (best benchmarkResult) {
	for index, result := range b.results {
		if index == 0 || result.duration < best.duration {
			best = result
		}
	}
	return best
}

// getConfirmedDuration returns the best result, or 0 if there are too few.
func (b *benchmark) getConfirmedDuration() time.Duration {
	if len(b.results) < b.resultCount {
		return 0
	}
	return b.findBestResult().duration
}

// getMaxDuration returns the best result without the discount for CPU waits, or 0 if there is none.
func (b *benchmark) getMaxDuration() (best time.Duration) {
	for index, result := range b.results {
		if index == 0 || result.maxDuration < best {
			best = result.maxDuration
		}
	}
	return best
}

// getLastDuration returns the last result that does not depend on excluded, or 0.
func (b *benchmark) getLastDuration(excluded model.NodeID) time.Duration {
	for _, result := range slices.Backward(b.results) {
		if result.target != excluded {
			return result.duration
		}
	}
	return 0
}
