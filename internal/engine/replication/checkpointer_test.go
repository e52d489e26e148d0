package replication

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/memorybudget"
	"github.com/edgechase/edgechase/internal/engine/loop"
)

func TestCheckpointSizesAreSpreadWidelyUntilTheSizeHasStartedOne(t *testing.T) {
	env := &environment{context: &loop.Context{LoopCount: 1, Random: rand.New(rand.NewPCG(1, 1))}}
	for isLimitedBySize, expectedLeastShare := range map[bool]float64{false: 1.0 / 3, true: 3.0 / 4} {
		c := &checkpointer{env: env, hasCheckpointed: true}
		leastBytes, mostBytes := maxCheckpointBytes, 0
		for range 1000 {
			c.scheduleNext()
			c.isLimitedBySize = isLimitedBySize
			leastBytes, mostBytes = min(leastBytes, c.computeMaxDirtyBytes(1)), max(mostBytes, c.computeMaxDirtyBytes(1))
		}
		require.InEpsilon(t, expectedLeastShare*maxCheckpointBytes, leastBytes, 0.02)
		require.InEpsilon(t, maxCheckpointBytes, mostBytes, 0.02)
		const manyReplicaCount = 1000
		c.intervalTicks = checkpointTicks * 3 / 2
		require.InEpsilon(t, memorybudget.DirtyRows.GetBytes()/4*3, manyReplicaCount*c.computeMaxDirtyBytes(manyReplicaCount), 0.02)
	}
}
