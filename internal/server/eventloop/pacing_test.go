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

func TestBusyIntervalFollowsTheMeanUtilization(t *testing.T) {
	const loopCount, period = 4, 100 * time.Millisecond
	var pacer busyPacer
	for _, step := range []struct {
		busyLoopCount    float64
		expectedInterval time.Duration
	}{{1, 0}, {3.6, maxBusyInterval}, {2.9, maxBusyInterval / 2}, {2.4, 0}} {
		for range 30 {
			pacer.busyTime.Add(int64(step.busyLoopCount * float64(period)))
			pacer.updateInterval(pacer.sampleTime+period, loopCount)
		}
		require.InDelta(t, int64(step.expectedInterval), pacer.interval.Load(), float64(maxBusyInterval/100))
	}
}

func TestOnlyAnUrgentMessageEndsTheBusyInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const arrivalDelay = maxBusyInterval / 4
		group, _, _ := newManualGroup(1)
		group.pacer.interval.Store(int64(maxBusyInterval))
		loop := group.Loops[0]
		measureWait := func(addInput func()) time.Duration {
			loop.runIteration()
			time.AfterFunc(arrivalDelay, addInput)
			loop.waitForWork(nil)
			return readQueueClock() - loop.iterationStart
		}
		require.Equal(t, maxBusyInterval, measureWait(func() { loop.PostUrgent(func() {}) }))
		frame := wire.AppendEnvelope(makeFrame(0, ""), new(codec.Codec), 0, 0, &wire.IntentAck{})
		require.Equal(t, arrivalDelay, measureWait(func() { group.HandleFrame(peerNode, frame) }))

		loop.runIteration()
		group.HandleFrame(localNode, makeFrame(0, "to the same loop", 0))
		loop.waitForWork(nil)
		require.Equal(t, loop.iterationStart, readQueueClock())
	})
}

func TestHolderOfAContendedRowSuspendsTheBusyInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const arrivalDelay = maxBusyInterval / 4
		group, _, _ := newManualGroup(1)
		group.pacer.interval.Store(int64(maxBusyInterval))
		loop := group.Loops[0]
		timer := newWakeUpTimer(loop.inbox.wakeUp)
		defer timer.timer.Stop()
		measureWait := func() time.Duration {
			time.AfterFunc(arrivalDelay, func() { loop.PostUrgent(func() {}) })
			loop.waitForWork(timer)
			defer loop.runIteration()
			return readQueueClock() - loop.iterationStart
		}
		loop.runIteration()
		loop.ExpectHolderCall()
		for range holderCallTimeout / arrivalDelay {
			require.Equal(t, arrivalDelay, measureWait())
		}
		require.Equal(t, maxBusyInterval, measureWait())
	})
}
