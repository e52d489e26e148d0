package bench

import (
	"context"
	"math"
	"runtime"
	"sync"
	"time"
)

const (
	// Go wakes a thread for each goroutine that becomes runnable beside an idle processor, which costs more than a batch of replies.
	// So the load gets only the processors that it keeps targetProcessorUtilization busy. See journal/client-core.md.
	targetProcessorUtilization = 0.7
	minProcessorCount          = 2
	// Each change stops all goroutines, so processors are removed only after surplusSampleCount samples.
	surplusSampleCount = 5
)

// processorLimiter chooses GOMAXPROCS.
type processorLimiter struct {
	count, maxCount int
	// surplusCount counts the successive samples that needed at most peakCount processors, which is below count.
	surplusCount, peakCount int
}

// addSample takes the processors that the process has used, and those for which its loops were busy. On a saturated host, the latter are more.
func (l *processorLimiter) addSample(usedCount, loopCount float64) {
	neededCount := min(max(int(math.Ceil(max(usedCount, loopCount)/targetProcessorUtilization)), minProcessorCount), l.maxCount)
	if l.peakCount = max(l.peakCount, neededCount); neededCount < l.count {
		if l.surplusCount++; l.surplusCount < surplusSampleCount {
			return
		}
	}
	l.count, l.surplusCount, l.peakCount = l.peakCount, 0, 0
}

// startProcessorLimiter returns a function that restores GOMAXPROCS.
func (r *runner) startProcessorLimiter(ctx context.Context) (stop func()) {
	if !r.options.LimitsProcessors {
		return func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	limiter := processorLimiter{count: runtime.GOMAXPROCS(0), maxCount: runtime.GOMAXPROCS(0)}
	var goroutine sync.WaitGroup
	goroutine.Go(func() {
		sleepUnlessDone(ctx, -r.clock.getElapsed())
		sampleTime, sampleCPU, sampleBusyTime := time.Now(), readProcessCPU(), sumBusyTime(r.loops)
		for sleepUnlessDone(ctx, utilizationInterval) {
			now, cpuTime, busyTime := time.Now(), readProcessCPU(), sumBusyTime(r.loops)
			seconds := now.Sub(sampleTime).Seconds()
			limiter.addSample((cpuTime-sampleCPU).Seconds()/seconds, (busyTime-sampleBusyTime).Seconds()/seconds)
			runtime.GOMAXPROCS(limiter.count)
			sampleTime, sampleCPU, sampleBusyTime = now, cpuTime, busyTime
		}
	})
	return func() {
		cancel()
		goroutine.Wait()
		runtime.GOMAXPROCS(limiter.maxCount)
	}
}
