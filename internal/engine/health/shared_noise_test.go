package health

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A host that takes most of the CPU time pauses every node at random. Those pauses must count neither as a slow link nor as outages.
func TestRandomPausesOfAllNodesMakeNoNodeSlow(t *testing.T) {
	const meanPauseTime, meanRunTime = 45 * time.Millisecond, 8 * time.Millisecond
	for seed := range uint64(40) {
		c, random := newTestCluster(t, 5, 10), rand.New(rand.NewPCG(seed, 0))
		drawDuration := func(mean time.Duration) time.Duration {
			return time.Duration(min(random.ExpFloat64(), 8) * float64(mean))
		}
		nextPauseTimes := make([]time.Duration, len(c.nodes))
		for startTime := c.now; c.now-startTime < 15*time.Second; c.runFor(stepTime) {
			for index, n := range c.nodes {
				n.context.Usage.IsCongested = true
				if c.now >= nextPauseTimes[index] {
					n.resumeTime = c.now + drawDuration(meanPauseTime)
					nextPauseTimes[index] = n.resumeTime + stepTime + drawDuration(meanRunTime)
				}
				if status := n.GetStatus(); status.Level != Healthy {
					t.Fatalf("seed %d: node %d has status %+v after %v; expected Healthy", seed, n.context.Node, status, c.now-startTime)
				}
			}
		}
		require.NotZero(t, c.getNode(1).writtenBytes, "seed %d: no benchmark ran", seed)
	}
}

func TestJitterOfAllLinksMakesNoNodeSlow(t *testing.T) {
	const maxJitter = 60 * time.Millisecond
	for seed := range uint64(40) {
		c, random := newTestCluster(t, 5, 10), rand.New(rand.NewPCG(seed, 0))
		for startTime := c.now; c.now-startTime < 15*time.Second; c.runFor(stepTime) {
			for _, n := range c.nodes {
				n.context.Usage.IsCongested, n.sendDelay = true, time.Duration(random.Int64N(int64(maxJitter)))
				if status := n.GetStatus(); status.Level != Healthy {
					t.Fatalf("seed %d: node %d has status %+v; expected Healthy", seed, n.context.Node, status)
				}
			}
		}
	}
}
