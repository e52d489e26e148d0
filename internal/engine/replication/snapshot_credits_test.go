package replication

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

// copyLargeRows wipes a follower, and returns the sizes of the chunks that give it the leader's rows again.
func copyLargeRows(t *testing.T, byteDelay time.Duration) (chunkSizes []int) {
	const rowCount = 24
	c := newSettledCluster(t, 1, 3, 1)
	c.networkJitter, c.bulkByteDelay = 0, byteDelay
	c.runFor(5 * time.Second) // The log no longer has its first entry.
	c.isLoadStopped = true
	leader := c.findServingMachine(0)
	makeValue := func(index int) []byte { return bytes.Repeat([]byte{byte(index), 1, 2, 3}, model.MaxValueBytes/4) }
	for index := range rowCount {
		leader.rows.Write(fmt.Append(nil, "large", index), model.Value{Exists: true, Data: makeValue(index)})
	}
	follower := c.getNode(leader.node.id%3 + 1)
	c.bulkFrameSizes = nil
	follower.restartWithDisk(newTestDisk())
	c.runFor(20 * time.Second)
	for index := range rowCount {
		var actual model.Value
		follower.machines[0].rows.Read(fmt.Sprint("large", index), func(value model.Value, _ error) { actual.Data = slices.Clone(value.Data) })
		c.runFor(100 * time.Millisecond)
		require.True(t, bytes.Equal(makeValue(index), actual.Data), "row %d has %d bytes", index, len(actual.Data))
	}
	return c.bulkFrameSizes
}

func TestSnapshotChunksFollowTheBandwidthOfTheLink(t *testing.T) {
	const slowByteDelay = time.Second / (4 << 20)
	require.GreaterOrEqual(t, slices.Max(copyLargeRows(t, 0)), 1<<20)
	require.Less(t, time.Duration(slices.Max(copyLargeRows(t, slowByteDelay)))*slowByteDelay, 50*time.Millisecond)
}
