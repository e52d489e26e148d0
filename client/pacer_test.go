package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// pacedLoad is one second of a connection's traffic.
type pacedLoad struct {
	traffic
	openCount int64
	hasHolder bool
}

var steadyLoad = pacedLoad{traffic: traffic{callCount: 10_000, commitLatency: slowCommitLatency}, openCount: minPacedTransactions}

// measureIntervals returns the mean time between writes, and that between reads, after load.
func measureIntervals(load pacedLoad) (writeInterval, readInterval time.Duration) {
	p := newPacer()
	runWrite := func(written traffic) {
		if load.hasHolder {
			p.expediteHolder()
		}
		p.finishWrite(written, load.openCount)
	}
	for range 2 { // The first sample decides whether the second has exemptions.
		time.Sleep(time.Until(p.sampleStart.Add(time.Second)))
		runWrite(load.traffic)
	}
	const count = 10
	measureMean := func(run func()) time.Duration {
		run()
		start := time.Now()
		for range count {
			run()
		}
		return time.Since(start) / count
	}
	return measureMean(func() { runWrite(traffic{}) }), measureMean(p.waitForRead)
}

func TestPacingFollowsTheLoad(t *testing.T) {
	const tick = time.Millisecond
	for name, test := range map[string]struct {
		change                      func(*pacedLoad)
		expectedWrite, expectedRead time.Duration
	}{
		"steady":           {func(*pacedLoad) {}, tick, tick},
		"slow commits":     {func(l *pacedLoad) { l.commitLatency = time.Second }, 2 * tick, 2 * tick},
		"fast commits":     {func(l *pacedLoad) { l.commitLatency-- }, minTickInterval, 0},
		"no commits":       {func(l *pacedLoad) { l.commitLatency = 0 }, minTickInterval, 0},
		"few reads":        {func(l *pacedLoad) { l.callCount = minPacedReadRate - 1 }, tick, 0},
		"few calls":        {func(l *pacedLoad) { l.callCount = 1900 }, 0, 0},
		"few transactions": {func(l *pacedLoad) { l.openCount-- }, 0, 0},
		"holder":           {func(l *pacedLoad) { l.hasHolder, l.byteCount = true, maxExpeditedBytesPerSecond/2 }, 0, 0},
		"busy holder":      {func(l *pacedLoad) { l.hasHolder, l.byteCount = true, 2*maxExpeditedBytesPerSecond }, tick, tick},
	} {
		synctest.Test(t, func(t *testing.T) {
			load := steadyLoad
			test.change(&load)
			writeInterval, readInterval := measureIntervals(load)
			require.Equal(t, test.expectedWrite, writeInterval, name)
			require.Equal(t, test.expectedRead, readInterval, name)
		})
	}
}

func TestLongLockWaitsDoNotRaiseTheCommitLatency(t *testing.T) {
	var latency medianEstimate
	for range 100 {
		for _, sample := range []time.Duration{time.Minute, 2 * time.Millisecond, 2 * time.Millisecond} {
			latency.addSample(sample)
		}
	}
	require.InEpsilon(t, 2*time.Millisecond, time.Duration(latency), 0.15)
}
