package balancer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

// newBusyCluster has five nodes whose two loops lead ten shards each, at a load of 0.6.
func newBusyCluster(t *testing.T) *testCluster {
	c := newTestCluster(t, 5, 2, 100, 0.06)
	c.runFor(3 * time.Second)
	return c
}

func (l *testLoop) setAdmissionDelay(delay time.Duration) {
	l.context.GetAdmissionDelay = func() time.Duration { return delay }
}

func TestStarvedLoopPassesOnSomeShardsAtOnce(t *testing.T) {
	c := newBusyCluster(t)
	c.loops[1].context.CPUUsage.StolenShare = starvedShare
	c.loops[1].setAdmissionDelay(2 * overloadDelay)
	c.runFor(overloadCheckCount*overloadCheckInterval + 5*stepTime)
	require.InDelta(t, 3, c.moveCount, 1)
	for shard := range c.moveTimes {
		require.True(t, c.loops[1].context.OwnsShard(shard))
	}
	moveCount := c.moveCount
	c.runFor(reliefDuration - overloadCheckInterval)
	require.Equal(t, moveCount, c.moveCount)
}

func TestLoopThatKeepsItsRateIsOverloadedOnlyIfItStaysLate(t *testing.T) {
	c := newBusyCluster(t)
	c.loops[1].setAdmissionDelay(2 * overloadDelay)
	c.runFor((lastingCheckCount - 1) * overloadCheckInterval)
	require.Zero(t, c.moveCount)
	c.runFor(overloadCheckInterval + 5*stepTime)
	require.InDelta(t, 3, c.moveCount, 1)
}

func TestOnePauseIsNoOverload(t *testing.T) {
	c := newBusyCluster(t)
	for range 10 {
		c.loops[0].setAdmissionDelay(time.Second)
		c.runFor(overloadCheckInterval)
		c.loops[0].setAdmissionDelay(0)
		c.runFor(overloadCheckInterval)
	}
	require.Zero(t, c.moveCount)
}

func TestOverloadOfMostNodesMovesNoLeader(t *testing.T) {
	c := newBusyCluster(t)
	c.isResolving = true // The nodes have not heard of each other's overloads before the next report.
	for _, l := range c.loops {
		if l.context.Node != model.NodeID(5) {
			l.setAdmissionDelay(2 * overloadDelay)
		}
	}
	c.runFor(time.Second)
	c.isResolving = false
	c.runFor(5 * time.Second)
	require.Zero(t, c.moveCount)
}

func TestDemandIsTheRateBeforeTheOverload(t *testing.T) {
	var detector overloadDetector
	now := time.Duration(0)
	runCheck := func(messageCount int, delay time.Duration) (float64, bool) {
		now += overloadCheckInterval
		for range messageCount {
			detector.addMessage(delay, now)
		}
		return detector.runCheck(now, 0, busyLoad, false)
	}
	for range 100 {
		runCheck(1000, time.Millisecond)
	}
	for _, messageCount := range []int{400, 700, 1400, 1400} { // a pause, and its backlog
		_, isOverloaded := runCheck(messageCount, 2*overloadDelay)
		require.False(t, isOverloaded)
	}
	for range 100 {
		runCheck(1000, time.Millisecond)
	}
	runCheck(400, 2*overloadDelay)
	demand, isOverloaded := runCheck(400, 2*overloadDelay)
	require.True(t, isOverloaded)
	require.InDelta(t, 1.7, demand, 0.1)
}

func TestSaturatedLoopIsOverloadedOnlyIfItsRateFalls(t *testing.T) {
	var detector overloadDetector
	now := time.Duration(0)
	isOverloadedAt := func(messageCount, checkCount int) (isOverloaded bool) {
		for range checkCount {
			now += overloadCheckInterval
			for range messageCount {
				detector.addMessage(2*overloadDelay, now)
			}
			_, isReported := detector.runCheck(now, 0, 1.1, false)
			isOverloaded = isOverloaded || isReported
		}
		return isOverloaded
	}
	require.False(t, isOverloadedAt(1000, 100))
	require.False(t, isOverloadedAt(800, 10))
	require.True(t, isOverloadedAt(400, 3))
}
