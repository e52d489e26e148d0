package node

import (
	"math"
	"runtime"
	"syscall"
	"time"

	"github.com/edgechase/edgechase/internal/base/rawcall"
)

// The values are discussed in journal/cpu-per-commit.md.
const (
	usageSampleInterval = 50 * time.Millisecond
	// idleSampleInterval applies below minScaledCores, where fewer processors would save little.
	idleSampleInterval = 500 * time.Millisecond
	minScaledCores     = 0.7
	// steadySampleCount samples, none above maxBurstFactor times the new count, precede a reduction.
	steadySampleCount = 6
	maxBurstFactor    = 1.15
	// A reduction leaves the processors at most targetUtilization busy, before its own saving. It ends above maxUtilization.
	targetUtilization = 0.95
	maxUtilization    = 0.96
	// maxSampleLateness shows a shortage of processors even if the host withholds the CPU time that would.
	maxSampleLateness = 4 * time.Millisecond
)

// processorScaler chooses GOMAXPROCS. Go wakes a thread for each runnable goroutine while any processor is
// idle, so idle processors cost up to a fifth of the CPU time of a steady load. Any other load gets all of them.
type processorScaler struct {
	maxCount, currentCount int
	// The remaining fields describe the samples since the last decision.
	sampleCount         int
	sumCores, peakCores float64
}

// scaleProcessors runs for the lifetime of the process.
func scaleProcessors(maxCount int) {
	scaler := processorScaler{maxCount: maxCount, currentCount: maxCount}
	for interval := idleSampleInterval; ; {
		start, startCPUTime := time.Now(), readCPUTime()
		time.Sleep(interval)
		elapsed := time.Since(start)
		usedCores := float64(readCPUTime()-startCPUTime) / float64(elapsed)
		count := scaler.addSample(usedCores, elapsed-interval)
		runtime.GOMAXPROCS(count)
		rawcall.SetProcessorHandoff(count > minProcessorCount && count < maxCount)
		if interval = usageSampleInterval; usedCores < minScaledCores {
			interval = idleSampleInterval
		}
	}
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// addSample returns the number of processors to use next.
func (s *processorScaler) addSample(usedCores float64, lateness time.Duration) int {
	if usedCores < minScaledCores || usedCores > maxUtilization*float64(s.currentCount) || lateness > maxSampleLateness {
		s.setCount(s.maxCount)
		return s.currentCount
	}
	s.sampleCount++
	s.sumCores, s.peakCores = s.sumCores+usedCores, max(s.peakCores, usedCores)
	if s.sampleCount == steadySampleCount {
		count := int(math.Ceil(max(s.sumCores/steadySampleCount/targetUtilization, s.peakCores/maxBurstFactor)))
		if 2*count > s.maxCount { // Busy event loops would delay the readers of urgent messages.
			count = s.maxCount
		}
		s.setCount(count)
	}
	return s.currentCount
}

func (s *processorScaler) setCount(count int) {
	*s = processorScaler{maxCount: s.maxCount, currentCount: min(max(count, minProcessorCount), s.maxCount)}
}
