package client

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyCallsOfContendedHoldersBypassPacing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := newWritePacer()
		measureWrites := func(isHolder bool, count int) time.Duration {
			start := time.Now()
			for range count {
				if isHolder {
					pacer.expediteHolder()
				}
				pacer.waitForToken()
			}
			return time.Since(start).Round(time.Microsecond)
		}
		if elapsed := measureWrites(true, 10*flushBurst); elapsed != 0 {
			t.Errorf("the writes of a contended holder took %v; expected no delay", elapsed)
		}
		if elapsed := measureWrites(false, 10); elapsed != 10*minFlushInterval {
			t.Errorf("10 later writes took %v; expected %v", elapsed, 10*minFlushInterval)
		}
	})
}

func TestContendedHoldersArePacedOnlyWhileTheConnectionIsBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer, streams := newWritePacer(), []*stream{{}}
		pacer.recordWrite(0, streams)
		for _, byteCount := range []int{2 * maxExpeditedBytesPerSecond, maxExpeditedBytesPerSecond / 2} {
			time.Sleep(time.Second)
			pacer.recordWrite(byteCount, streams)
			start := time.Now()
			for range 2 * flushBurst {
				pacer.expediteHolder()
				pacer.waitForToken()
			}
			if isPaced, isBusy := time.Since(start) > 0, byteCount > maxExpeditedBytesPerSecond; isPaced != isBusy {
				t.Errorf("at %d bytes a second, isPaced is %t; expected %t", byteCount, isPaced, isBusy)
			}
		}
	})
}

func TestFlushIntervalFollowsTheShortestRecentRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer, measured := newWritePacer(), new(stream)
		for _, step := range []struct{ roundTrip, expected time.Duration }{
			{80 * time.Millisecond, minFlushInterval}, {80 * time.Millisecond, maxFlushInterval},
			{8 * time.Millisecond, time.Millisecond}, {time.Millisecond, minFlushInterval},
		} {
			measured.roundTrips.recordPing()
			time.Sleep(step.roundTrip)
			measured.roundTrips.recordAnswer()
			time.Sleep(time.Second)
			pacer.recordWrite(0, []*stream{measured})
			for range flushBurst {
				pacer.waitForToken()
			}
			start := time.Now()
			pacer.waitForToken()
			if interval := time.Since(start).Round(time.Microsecond); interval != step.expected {
				t.Errorf("after a round trip of %v, the interval is %v; expected %v", step.roundTrip, interval, step.expected)
			}
		}
	})
}
