package balancer

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

const (
	diskOperationRate, readLatency = 3000, time.Millisecond
	// A leader has coldMissFactor times its misses for coldPeriod after a move.
	coldMissFactor, coldPeriod = 3, time.Second
)

func (l *testLoop) getMissRate(shard model.ShardID) float64 {
	if moveTime, hasMoved := l.moveTimes[shard]; hasMoved && l.now < moveTime+coldPeriod {
		return coldMissFactor * l.missRates[shard]
	}
	return l.missRates[shard]
}

func (l *testLoop) TakeMissCount(shard model.ShardID) int {
	return int(l.getMissRate(shard) * roundInterval.Seconds())
}

func (l *testLoop) sumMissRates() (sum float64) {
	for shard := range l.ListLedShards {
		sum += l.getMissRate(shard)
	}
	return sum
}

// runDiskStep has a queue only beyond diskOperationRate, as a throttled volume does. Admission keeps it at about 10 ms.
func (l *testLoop) runDiskStep() {
	missRate, latency := l.sumMissRates(), readLatency
	if l.peakMissRate = max(l.peakMissRate, missRate); missRate > diskOperationRate {
		missRate, latency = diskOperationRate, 10*readLatency
	}
	l.missTime += time.Duration(missRate * stepTime.Seconds() * float64(latency))
}

func newClusterWithMisses(t *testing.T, getMissRate func(leader model.NodeID, shard int) float64) *testCluster {
	c := newTestCluster(t, 4, 1, 40, 0.01)
	c.missRates = map[model.ShardID]float64{}
	for shard, leader := range c.leaders {
		c.missRates[model.ShardID(shard)] = getMissRate(leader, shard)
	}
	return c
}

func TestSaturatedDiskPassesOnOnlyLeadersWithMisses(t *testing.T) {
	c := newClusterWithMisses(t, func(leader model.NodeID, shard int) float64 {
		if leader != 1 {
			return 100
		}
		return float64(shard / 4 % 2 * 800)
	})
	require.Greater(t, c.loops[0].sumMissRates(), float64(diskOperationRate))
	c.runFor(3 * time.Second)
	for shard := range c.moveTimes {
		require.NotZero(t, c.missRates[shard])
	}
	c.runFor(20 * time.Second)
	moveCount := c.moveCount
	c.runFor(20 * time.Second)
	require.Equal(t, moveCount, c.moveCount)
	for _, l := range c.loops {
		require.LessOrEqual(t, l.sumMissRates(), float64(diskOperationRate))
	}
}

func TestColdNodeGetsLeadersAsFastAsItsDiskServesThem(t *testing.T) {
	c := newClusterWithMisses(t, func(model.NodeID, int) float64 { return 180 })
	for shard, leader := range c.leaders {
		if leader == 4 {
			c.leaders[shard] = c.replicas[shard][1+shard/4%2]
		}
	}
	c.runFor(12 * time.Second)
	require.GreaterOrEqual(t, c.countLeaders(4), 9)
	require.LessOrEqual(t, c.loops[3].peakMissRate, float64(diskOperationRate))
}

func TestEvenReadLoadMovesNoLeader(t *testing.T) {
	for _, missRate := range []float64{250, 400} {
		c := newClusterWithMisses(t, func(model.NodeID, int) float64 { return missRate })
		c.runFor(20 * time.Second)
		require.Zero(t, c.moveCount)
	}
}

func TestDisksThatSaturateInTurnPassOnFewLeaders(t *testing.T) {
	c := newClusterWithMisses(t, func(model.NodeID, int) float64 { return 0 })
	initialLeaders := slices.Clone(c.leaders)
	for second := range 20 {
		for shard, leader := range initialLeaders {
			if c.missRates[model.ShardID(shard)] = 320; int(leader) == 1+second%4 {
				c.missRates[model.ShardID(shard)] = 270
			}
		}
		c.runFor(time.Second)
	}
	require.LessOrEqual(t, c.moveCount, 2)
}
