package replication

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

// The oracle fails if the lost node applies an undone entry, or if a commit after the override is lost.
func TestRandomAcceptedLosses(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			c := newSettledCluster(t, seed, 3, 1)
			c.runFor(c.drawDuration(5 * time.Second))
			c.requireConvergence()
			disks, digests := c.cloneDisks(), maps.Clone(c.shards[0].digests)
			for range 2 { // The second override may repeat the terms of the first.
				c.runFor(c.drawDuration(10 * time.Second))
				c.runRandomAcceptedLoss(disks, digests)
			}
		})
	}
}

// runRandomAcceptedLoss continues from disks, each of which holds all entries of digests.
func (c *testCluster) runRandomAcceptedLoss(disks []testDisk, digests map[uint64]uint64) {
	order := c.random.Perm(len(c.nodes))
	lost := c.nodes[order[0]]
	for _, node := range c.nodes {
		node.crash()
	}
	c.runFor(3 * time.Second) // drops the frames in flight
	*c.shards[0] = shardOracle{digests: maps.Clone(digests), lastIndex: slices.Max(slices.Collect(maps.Keys(digests)))}
	c.networkJitter, c.lossRate, c.duplicationRate = 20*time.Millisecond, 0.05, 0.05
	for rank, index := range order[1:] {
		node := c.nodes[index]
		node.disk, node.override = disks[index].clone(), Override{AcceptDataLoss: true, LostNodes: []model.NodeID{lost.id}}
		if rank == 0 && c.random.IntN(2) == 0 {
			wipeMachine(node)
		}
		node.start()
		c.runFor(c.drawDuration(300 * time.Millisecond))
	}
	c.waitUntil(20*time.Second, c.areAllShardsServing)
	c.runFor(c.drawDuration(10 * time.Second))
	lost.override = Override{}
	lost.start()
	c.networkJitter, c.lossRate, c.duplicationRate = 0, 0, 0
	c.runFor(5 * time.Second)
	require.True(c.t, c.areAllShardsServing(), c.formatStatuses())
	if lost.host.GetStats().ConflictingReplicas > 0 {
		c.restartAfter(wipeMachine, lost.id)
	}
	c.requireConvergence()
}
