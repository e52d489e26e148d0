package credit

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/engine/loop"
)

// bottleneck is a link or a disk that serves greedy senders in the order of arrival.
type bottleneck struct {
	isDisk                                  bool
	senderCount, bytesPerSecond, valueBytes int
	latency, meanJitter                     time.Duration
}

type bottleneckRun struct {
	bottleneck
	context   *loop.Context
	windows   []*Window
	busyUntil time.Duration
	// The results begin after warmUpDuration.
	servedBytes []int
	queueDelays []time.Duration
}

const warmUpDuration, measuredDuration = 10 * time.Second, 20 * time.Second

func newTestContext() *loop.Context {
	context := &loop.Context{Node: 1, LoopCount: 1, Random: rand.New(rand.NewPCG(1, 1))}
	context.SetTime(0, 1)
	context.TrustWallClock()
	return context
}

func (b bottleneck) run() *bottleneckRun {
	r := &bottleneckRun{bottleneck: b, context: newTestContext(), servedBytes: make([]int, b.senderCount)}
	for range b.senderCount {
		r.windows = append(r.windows, NewWindow(r.context, 2))
	}
	for now := time.Duration(0); now < warmUpDuration+measuredDuration; now += 250 * time.Microsecond {
		r.context.SetTime(now, int64(now))
		r.context.RunTimers()
		for sender := range r.windows {
			if now >= time.Duration(sender)*time.Second/time.Duration(b.senderCount) { // Late senders first see a full bottleneck.
				r.sendBatch(sender)
			}
		}
		if now >= warmUpDuration {
			r.queueDelays = append(r.queueDelays, max(r.busyUntil-now, 0))
		}
	}
	slices.Sort(r.queueDelays)
	return r
}

func (r *bottleneckRun) getTransferDuration(byteCount int) time.Duration {
	return time.Duration(byteCount) * time.Second / time.Duration(r.bytesPerSecond)
}

func (r *bottleneckRun) sendBatch(sender int) {
	window, now := r.windows[sender], r.context.Now()
	sample := Sample{SendTime: now}
	for ; !window.FindLimit(Foreground, r.valueBytes).IsReached(); sample.ByteCount += r.valueBytes {
		window.Acquire(Foreground, r.valueBytes)
	}
	if sample.ByteCount == 0 {
		return
	}
	r.busyUntil = max(r.busyUntil, now) + r.getTransferDuration(sample.ByteCount)
	delay := r.busyUntil - now + r.latency + time.Duration(r.context.Random.ExpFloat64()*float64(r.meanJitter))
	if r.isDisk {
		sample.SyncDelay, sample.SyncBytes = delay, int((r.busyUntil-now).Seconds()*float64(r.bytesPerSecond))
	}
	r.context.Schedule(delay, func() {
		window.Release(Foreground, sample.ByteCount)
		window.AddSample(sample)
		if r.context.Now() >= warmUpDuration {
			r.servedBytes[sender] += sample.ByteCount
		}
	})
}

func TestWindowsFillABottleneckWithoutQueueing(t *testing.T) {
	const slowLink, volume = 6_250_000, 125 << 20
	const millisecond = time.Millisecond
	for _, b := range []bottleneck{
		{false, 1, slowLink, 1000, millisecond / 4, 0},
		{false, 32, slowLink, 100, millisecond / 4, millisecond / 4},
		{false, 32, slowLink, 1000, millisecond / 4, millisecond / 4},
		{false, 32, slowLink, 1000, millisecond / 4, 2 * millisecond},
		{false, 32, slowLink, 8000, millisecond / 4, millisecond / 4},
		{true, 4, volume, 1000, millisecond, millisecond},
		{true, 56, volume, 1000, millisecond, millisecond},
		{true, 56, volume, 64 << 10, millisecond, millisecond},
		{true, 56, volume, 1 << 20, millisecond, millisecond},
		{true, 24, volume / 8, 1000, millisecond / 10, millisecond},
		{true, 24, volume, 1000, 10 * millisecond, 5 * millisecond},
	} {
		t.Run(fmt.Sprint(b), func(t *testing.T) {
			r, totalBytes := b.run(), 0
			for _, byteCount := range r.servedBytes {
				totalBytes += byteCount
			}
			utilization := r.getTransferDuration(totalBytes).Seconds() / measuredDuration.Seconds()
			leastShare := float64(slices.Min(r.servedBytes)*b.senderCount) / float64(totalBytes)
			median, tail := r.queueDelays[len(r.queueDelays)/2], r.queueDelays[len(r.queueDelays)*99/100]
			t.Logf("utilization %.2f, least share %.2f, queue p50 %v, p99 %v", utilization, leastShare, median.Round(millisecond/10), tail.Round(millisecond/10))
			require.Greater(t, utilization, 0.85)
			require.Greater(t, leastShare, 0.1)
			require.Less(t, tail, 30*millisecond+b.latency+time.Duration(b.senderCount/2)*r.getTransferDuration(b.valueBytes))
		})
	}
}

func TestWindowOfAnIdleSlowLinkHoldsFewLargeValues(t *testing.T) {
	const valueBytes, transferTime = 1 << 20, 20 * time.Millisecond
	context := newTestContext()
	window := NewWindow(context, 2)
	for range 100 {
		for _, byteCount := range []int{100, valueBytes} {
			sample := Sample{SendTime: context.Now(), ByteCount: byteCount}
			window.FindLimit(Foreground, byteCount)
			context.SetTime(context.Now()+time.Millisecond+transferTime*time.Duration(byteCount)/valueBytes, 1)
			window.AddSample(sample)
		}
	}
	require.InDelta(t, 1.5*valueBytes, window.GetSize(), valueBytes/10)
}

// runStarvedReceiver returns the size of a full window toward an idle disk, whose node takes 1 ms for a sync
// in the first second, and then loses 20 ms in each to a lack of CPU time.
func runStarvedReceiver(reportedWait time.Duration) int {
	context, receiver := newTestContext(), &loop.Context{CPUWait: reportedWait}
	window := NewWindow(context, 2)
	for now := time.Duration(0); now < 2*time.Second; {
		sample := Sample{SendTime: now, ByteCount: 1000, SyncDelay: time.Millisecond, SyncBytes: 4 * minSyncBytes}
		if now > time.Second {
			sample.SyncDelay, sample.InputDelay = 21*time.Millisecond, receiver.GetCPUDelay()
		}
		now += sample.SyncDelay
		context.SetTime(now, int64(now))
		window.FindLimit(Foreground, 1000)
		window.AddSample(sample)
	}
	return window.GetSize()
}

func TestWaitForACoreDoesNotShrinkAWindow(t *testing.T) {
	require.Less(t, runStarvedReceiver(0), idleWindowBytes/8)
	require.Equal(t, idleWindowBytes, runStarvedReceiver(5*time.Millisecond))
}

func TestJitterOfAnIdleLinkDoesNotCollapseItsWindow(t *testing.T) {
	r := bottleneck{senderCount: 1, bytesPerSecond: 125 << 20, valueBytes: 1000, latency: time.Millisecond, meanJitter: 40 * time.Millisecond}.run()
	require.Greater(t, float64(r.servedBytes[0])/measuredDuration.Seconds(), float64(1<<20))
}

// runDelayedLink returns the least size of a window that carries 1 MB/s while its round trip of 7 ms rises by addedDelay.
func runDelayedLink(addedDelay time.Duration) (leastBytes int) {
	context := newTestContext()
	context.LoopCount = 2
	window := NewWindow(context, 2)
	leastBytes = window.GetSize()
	for now := time.Duration(0); now < 3*time.Second; now += time.Millisecond {
		context.SetTime(now, int64(now))
		context.RunTimers()
		if leastBytes = min(leastBytes, window.GetSize()); window.FindLimit(Foreground, 1000).IsReached() {
			continue
		}
		window.Acquire(Foreground, 1000)
		context.Schedule(7*time.Millisecond+min(now/time.Second, 1)*addedDelay, func() {
			window.Release(Foreground, 1000)
			window.AddSample(Sample{SendTime: now, ByteCount: 1000})
		})
	}
	return leastBytes
}

func TestWindowWithSpareCreditToleratesAModerateDelay(t *testing.T) {
	require.Equal(t, idleWindowBytes, runDelayedLink(30*time.Millisecond))
	require.Less(t, runDelayedLink(60*time.Millisecond), idleWindowBytes/4)
}
