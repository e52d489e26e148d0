package eventloop

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func TestNetworkQueueDelayPacesIterationsAndCountsAsQueueDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, step := range []struct {
			queueDelay, expectedInterval time.Duration
		}{
			{time.Millisecond, 0},
			{8 * time.Millisecond, 4 * time.Millisecond},
			{time.Second, 10 * time.Millisecond},
		} {
			group, _, network := newManualGroup(1)
			network.queueDelay.Store(int64(step.queueDelay))
			start := readQueueClock()
			group.Loops[0].runIteration()
			group.Loops[0].paceIteration()
			require.Equal(t, step.expectedInterval, readQueueClock()-start)
			group.Loops[0].runIteration()
			require.Equal(t, step.queueDelay, group.Loops[0].Context.QueueDelay())
		}
	})
}

func TestTickIntervalFollowsTheMeanUtilization(t *testing.T) {
	const loopCount, period = 4, 100 * time.Millisecond
	var pacer busyPacer
	for _, step := range []struct {
		busyLoopCount    float64
		expectedInterval time.Duration
	}{{1, 0}, {3.3, maxTickInterval}, {2.9, maxTickInterval / 2}, {2.5, 0}} {
		for range 30 {
			pacer.busyTime.Add(int64(step.busyLoopCount * float64(period)))
			pacer.updateInterval(pacer.sampleTime+period, loopCount)
		}
		require.InDelta(t, int64(step.expectedInterval), pacer.interval.Load(), float64(maxTickInterval/100))
	}
}

// startPacedGroup returns at a tick, after the loops have run its iterations. The test goroutine may inspect the results only after synctest.Wait.
func startPacedGroup(t *testing.T, loopCount int) (*Group, *recorder) {
	group, _, network := newManualGroup(loopCount)
	group.pacer.interval.Store(int64(maxTickInterval))
	for _, loop := range group.Loops {
		group.goroutines.Go(loop.run)
		time.Sleep(maxTickInterval / 7) // The loops start in different phases.
	}
	t.Cleanup(group.Stop)
	waitForNextTick()
	return group, network
}

func waitForNextTick() {
	time.Sleep(maxTickInterval - (readQueueClock()%maxTickInterval+maxTickInterval)%maxTickInterval)
	synctest.Wait()
}

// measureCallbackDelay posts a callback a quarter of an interval after the next tick.
func measureCallbackDelay(post func(callback func())) time.Duration {
	waitForNextTick()
	time.Sleep(maxTickInterval / 4)
	start, delay := readQueueClock(), make(chan time.Duration, 1)
	post(func() { delay <- readQueueClock() - start })
	defer synctest.Wait()
	return <-delay
}

func TestAllLoopsRunTheirInputAtTheSameTick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group, _ := startPacedGroup(t, 3)
		for _, loop := range group.Loops {
			for _, post := range []func(func()){loop.Post, loop.PostClientInput, loop.PostUrgent} {
				require.Equal(t, maxTickInterval*3/4, measureCallbackDelay(post))
			}
		}
	})
}

func TestUrgentInputRunsBetweenTicksWithoutAFlush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group, network := startPacedGroup(t, 1)
		loop, frame := group.Loops[0], wire.AppendEnvelope(makeFrame(0, ""), new(codec.Codec), 0, 0, &wire.IntentAck{})
		for name, post := range map[string]func(func()){
			"awaited callback":    loop.PostAwaited,
			"urgent message":      func(callback func()) { loop.Post(callback); group.HandleFrame(peerNode, frame) },
			"message to the loop": func(callback func()) { loop.Post(callback); group.HandleFrame(localNode, makeFrame(0, "own", 0)) },
		} {
			flushCount := network.flushCount.Load()
			require.Zero(t, measureCallbackDelay(post), name)
			require.Equal(t, flushCount+1, network.flushCount.Load(), name)
		}
	})
}

func TestExpectedInputWaitsForNoTickUntilItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group, _ := startPacedGroup(t, 1)
		loop := group.Loops[0]
		postCallAndReply := func(reply func()) { loop.PostClientInput(func() { loop.AfterFlush(reply) }) }
		for name, test := range map[string]struct {
			expectInput              func()
			postExpected, postOthers func(func())
		}{
			"holder's call": {loop.ExpectHolderCall, postCallAndReply, loop.PostUrgent},
			"sync":          {loop.ExpectSync, loop.PostUrgent, postCallAndReply},
		} {
			loop.Post(test.expectInput)
			require.Zero(t, measureCallbackDelay(test.postExpected), name)
			require.Equal(t, maxTickInterval*3/4, measureCallbackDelay(test.postOthers), name)
			require.Equal(t, maxTickInterval*3/4, measureCallbackDelay(test.postExpected), name)
		}
	})
}
