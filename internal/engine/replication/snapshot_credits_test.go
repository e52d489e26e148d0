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

// copyLargeRows wipes a follower, and returns the frames that give it the leader's rows again.
func copyLargeRows(t *testing.T, networkDelay, byteDelay time.Duration) []bulkFrame {
	const rowCount = 24
	c := newSettledCluster(t, 1, 3, 1)
	c.networkDelay, c.networkJitter, c.bulkByteDelay = networkDelay, 0, byteDelay
	c.runFor(5 * time.Second) // The log no longer has its first entry.
	c.isLoadStopped = true
	leader := c.findServingMachine(0)
	makeValue := func(index int) []byte { return bytes.Repeat([]byte{byte(index), 1, 2, 3}, model.MaxValueBytes/4) }
	for index := range rowCount {
		leader.rows.Write(fmt.Append(nil, "large", index), model.Value{Exists: true, Data: makeValue(index)})
	}
	follower := c.getNode(leader.node.id%3 + 1)
	c.bulkFrames = nil
	follower.restartWithDisk(newTestDisk())
	c.runFor(20 * time.Second)
	for index := range rowCount {
		var actual model.Value
		follower.machines[0].rows.Read(fmt.Sprint("large", index), func(value model.Value, _ error) { actual.Data = slices.Clone(value.Data) })
		c.runFor(100 * time.Millisecond)
		require.True(t, bytes.Equal(makeValue(index), actual.Data), "row %d has %d bytes", index, len(actual.Data))
	}
	return c.bulkFrames
}

func TestSnapshotFillsTheLinkWithoutALongQueue(t *testing.T) {
	for _, link := range []struct {
		bytesPerSecond time.Duration
		delay          time.Duration
		minUtilization float64
		maxDelay       time.Duration
	}{
		{4 << 20, time.Millisecond, 0.85, 50 * time.Millisecond},
		{125 << 20, 1500 * time.Microsecond, 0.85, 50 * time.Millisecond},
		// Each drain of the window takes several round trips, and a growing window overshoots for two.
		{25 << 20, 10 * time.Millisecond, 0.7, 80 * time.Millisecond},
	} {
		t.Run(fmt.Sprint(int(link.bytesPerSecond>>20), " MiB/s"), func(t *testing.T) {
			byteDelay := time.Second / link.bytesPerSecond
			frames := copyLargeRows(t, link.delay, byteDelay)
			frames = slices.DeleteFunc(frames, func(frame bulkFrame) bool { return frame.byteCount < 1<<10 })
			frames = frames[len(frames)/2:] // The window has grown by then.
			var busyTime time.Duration
			for _, frame := range frames {
				busyTime += time.Duration(frame.byteCount) * byteDelay
				require.Less(t, frame.delay, link.maxDelay)
			}
			first, last := frames[0], frames[len(frames)-1]
			require.Greater(t, busyTime.Seconds()/(last.sendTime+last.delay-first.sendTime-first.delay).Seconds(), link.minUtilization)
		})
	}
}
