package credit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runLightLoad offers 12 MB/s from 32 senders to a link of 125 MB/s, which injectFault changes after a second.
// It returns the longest queue and the least window of the next second.
func runLightLoad(injectFault func(*bottleneckRun)) (longestQueue time.Duration, leastWindowBytes int) {
	const stepTime, senderCount = time.Millisecond, 32
	r := &bottleneckRun{bottleneck: bottleneck{bytesPerSecond: 125_000_000, valueBytes: 375, latency: time.Millisecond}, context: newTestContext()}
	for range senderCount {
		r.windows = append(r.windows, NewWindow(r.context, 2))
	}
	leastWindowBytes = maxWindowBytes
	for now := time.Duration(0); now < 2*time.Second; now += stepTime {
		r.context.SetTime(now, int64(now))
		r.context.RunTimers()
		if now == time.Second {
			injectFault(r)
		}
		for _, window := range r.windows {
			if leastWindowBytes = min(leastWindowBytes, window.GetSize()); window.FindLimit(Foreground, r.valueBytes).IsReached() {
				continue
			}
			window.Acquire(Foreground, r.valueBytes)
			r.busyUntil = max(r.busyUntil, now) + r.getTransferDuration(r.valueBytes)
			longestQueue = max(longestQueue, r.busyUntil-now)
			r.context.Schedule(r.busyUntil-now+r.latency, func() {
				window.Release(Foreground, r.valueBytes)
				window.AddSample(Sample{SendTime: now, ByteCount: r.valueBytes})
			})
		}
	}
	return longestQueue, leastWindowBytes
}

// The idle windows alone would fill this link for 670 ms.
func TestQueueStaysShortWhenALinkLosesItsBandwidth(t *testing.T) {
	longestQueue, _ := runLightLoad(func(r *bottleneckRun) { r.bytesPerSecond = 3_125_000 })
	require.Less(t, longestQueue, 350*time.Millisecond)
}

func TestPauseIsNoOvershoot(t *testing.T) {
	_, leastWindowBytes := runLightLoad(func(r *bottleneckRun) { r.busyUntil = r.context.Now() + 150*time.Millisecond })
	require.Equal(t, idleWindowBytes, leastWindowBytes)
}
