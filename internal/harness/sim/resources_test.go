package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// newIdleWorld has no running process, and disks without a fixed latency.
func newIdleWorld() *world {
	p := makeLocalNetworkPlan(1, 2)
	p.diskLatency = 0
	return newWorld(p, newRandomSource(1), Options{})
}

func TestLinkSharesItsBandwidthAmongConnections(t *testing.T) {
	w := newIdleWorld()
	shaper := &linkShaper{world: w, bytesPerSecond: 1000}
	var bulk, control flow
	endTimes := map[string]time.Duration{}
	transmit := func(name string, queue *flow, byteCount int) {
		shaper.transmit(queue, byteCount, func() { endTimes[name] = w.now })
	}
	transmit("large", &bulk, 1000)
	transmit("behind large", &bulk, 10)
	w.runFor(500 * time.Millisecond)
	transmit("other connection", &control, 10)
	w.runFor(time.Second)
	require.Equal(t, map[string]time.Duration{
		"other connection": 520 * time.Millisecond, "large": 1010 * time.Millisecond, "behind large": 1020 * time.Millisecond,
	}, endTimes)
	require.Equal(t, 1020*time.Millisecond, shaper.busyTime)
}

func TestDiskIsLimitedByBytesAndByOperations(t *testing.T) {
	for name, test := range map[string]struct {
		byteCount int64
		expected  time.Duration
	}{"bytes": {1 << 20, 10 * time.Second}, "operations": {1, 200 * time.Millisecond}} {
		w := newIdleWorld()
		device, remainingCount := &diskDevice{node: w.nodes[0], bytesPerSecond: 1 << 20, operationsPerSecond: 100}, 10
		for range remainingCount {
			device.transfer(test.byteCount, 1, func() { remainingCount-- })
		}
		require.True(t, w.runUntil(time.Minute, func() bool { return remainingCount == 0 }), name)
		require.InDelta(t, test.expected, w.now, float64(time.Microsecond), name)
	}
}

func TestOldestEntryOfAnyShardRetainsTheLog(t *testing.T) {
	const maxLogBytes = 16 << 20
	disk := newDiskModel(newIdleWorld().nodes[0], diskPlan{maxLogBytes: maxLogBytes})
	disk.appendToLog(0, nil, []raftpb.Entry{{Index: 7}})
	require.Zero(t, disk.getReclaimIndex(0))
	for index := range uint64(15) {
		disk.appendToLog(1, nil, []raftpb.Entry{{Index: index + 1, Data: make([]byte, 1<<20)}})
	}
	disk.truncateLog(1, 15)
	require.EqualValues(t, 7, disk.getReclaimIndex(0))
	require.InDelta(t, 1, disk.getDebt(), 0)
	disk.truncateLog(0, 7)
	require.Zero(t, disk.getLogBytes())
	require.Zero(t, disk.getDebt())
}

func TestUnwrittenPartsOfCheckpointsAndCompactionsAreDebt(t *testing.T) {
	w := newIdleWorld()
	disk := newDiskModel(w.nodes[0], diskPlan{bytesPerSecond: 16 << 20, maxLogBytes: 64 << 20, compactionPercent: 200})
	isCheckpointed := false
	disk.writeCheckpoint(16<<20, func() { isCheckpointed = true })
	require.InDelta(t, 1, disk.getDebt(), 0)
	require.EqualValues(t, 48<<20, disk.getOwedBytes())
	w.runFor(250 * time.Millisecond)
	require.InDelta(t, 0.5, disk.getDebt(), 0.01)
	require.True(t, w.runUntil(time.Minute, func() bool { return isCheckpointed }))
	require.InEpsilon(t, time.Second, w.now, 0.01)
	require.InDelta(t, 1, disk.getDebt(), 0.01)
	require.True(t, w.runUntil(time.Minute, func() bool { return disk.getDebt() == 0 }))
	require.InEpsilon(t, 7*time.Second/3, w.now, 0.01)
	require.True(t, w.runUntil(time.Minute, func() bool { return disk.getOwedBytes() == 0 }))
	require.True(t, disk.isCaughtUp())
}
