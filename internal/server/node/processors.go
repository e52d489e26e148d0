package node

import (
	"runtime"
	"syscall"
	"time"

	"github.com/edgechase/edgechase/internal/base/rawcall"
)

// The values are discussed in journal/cpu-per-commit.md.
const (
	// lightProcessorCount is GOMAXPROCS under a light load. Two would save another 10% of the CPU time, but lengthen cycles.
	lightProcessorCount = 3
	// A load is light from lightSampleCount consecutive samples between minLightCores and maxLightCores,
	// until one sample below minLightCores, where little is saved, or above saturatedCores.
	lightSampleCount = 6
	minLightCores    = 0.7
	maxLightCores    = 2.75
	saturatedCores   = 2.85
	// maxSampleLateness shows a shortage of processors even if the host withholds the CPU time that would show it.
	maxSampleLateness = 4 * time.Millisecond

	usageSampleInterval = 50 * time.Millisecond
	idleSampleInterval  = 500 * time.Millisecond // below minLightCores
)

// scaleProcessors runs for the lifetime of the process. Go wakes a thread for each runnable
// goroutine while any processor is idle, which costs up to a sixth of the CPU time of a light load.
func scaleProcessors(maxCount int) {
	var detector lightLoadDetector
	for interval := idleSampleInterval; ; {
		start, startCPUTime := time.Now(), readCPUTime()
		time.Sleep(interval)
		elapsed := time.Since(start)
		usedCores, count := float64(readCPUTime()-startCPUTime)/float64(elapsed), maxCount
		if detector.addSample(usedCores, elapsed-interval) {
			count = lightProcessorCount
		}
		runtime.GOMAXPROCS(count)
		rawcall.SetProcessorHandoff(count < maxCount)
		if interval = usageSampleInterval; usedCores < minLightCores {
			interval = idleSampleInterval
		}
	}
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// lightLoadDetector recognizes a steady load for which lightProcessorCount is enough.
type lightLoadDetector struct {
	sampleCount int
}

func (d *lightLoadDetector) addSample(usedCores float64, lateness time.Duration) (isLight bool) {
	maxCores := maxLightCores
	if d.sampleCount == lightSampleCount {
		maxCores = saturatedCores
	}
	d.sampleCount = min(d.sampleCount+1, lightSampleCount)
	if usedCores < minLightCores || usedCores > maxCores || lateness > maxSampleLateness {
		d.sampleCount = 0
	}
	return d.sampleCount == lightSampleCount
}
