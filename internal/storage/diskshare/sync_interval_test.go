package diskshare

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// greedyLog syncs as often as its policy allows.
type greedyLog struct {
	Policy
	now time.Duration
	// readBytesPerSecond is the load beside the syncs.
	readBytesPerSecond float64
}

// runFor returns the part of duration that syncs of 10 ms or more took.
func (l *greedyLog) runFor(duration time.Duration, getSyncDuration func() time.Duration) float64 {
	var stallTime time.Duration
	for end := l.now + duration; l.now < end; {
		syncDuration := getSyncDuration()
		if syncDuration >= 10*time.Millisecond {
			stallTime += syncDuration
		}
		l.RecordLogSync(0, syncDuration, l.now+syncDuration)
		l.now += max(syncDuration, l.GetSyncInterval())
		l.RecordReads(int(l.readBytesPerSecond * max(syncDuration, l.GetSyncInterval()).Seconds()))
	}
	return stallTime.Seconds() / duration.Seconds()
}

func getFastSyncDuration() time.Duration { return 300 * time.Microsecond }

func TestSyncIntervalFollowsTheQuotaOfATimeSlice(t *testing.T) {
	const sliceTime = 100 * time.Millisecond
	for _, quota := range []int{15, 40, 150} {
		var log greedyLog
		syncCounts := map[time.Duration]int{}
		getSyncDuration := func() time.Duration {
			if syncCounts[log.now/sliceTime]++; syncCounts[log.now/sliceTime] > quota {
				return sliceTime - log.now%sliceTime
			}
			return getFastSyncDuration()
		}
		log.runFor(10*time.Second, getSyncDuration)
		require.Less(t, log.runFor(10*time.Second, getSyncDuration), 0.04)
		require.InEpsilon(t, sliceTime/time.Duration(quota), log.GetSyncInterval(), 0.4)
		log.runFor(20*time.Second, getFastSyncDuration)
		require.Zero(t, log.GetSyncInterval())
	}
}

func TestSyncIntervalEndsSoonOnlyIfTheLoadFalls(t *testing.T) {
	for _, isLoadFalling := range []bool{false, true} {
		log, syncCount := greedyLog{readBytesPerSecond: 40 << 20}, 0
		log.runFor(10*time.Second, func() time.Duration {
			if syncCount++; syncCount%5 == 0 {
				return 70 * time.Millisecond
			}
			return getFastSyncDuration()
		})
		require.InEpsilon(t, maxSyncInterval, log.GetSyncInterval(), 0.01)
		if isLoadFalling {
			log.readBytesPerSecond /= 4
		}
		log.runFor(4*time.Second, getFastSyncDuration)
		require.Equal(t, isLoadFalling, log.GetSyncInterval() == 0)
	}
}

func TestOneStallOrAnEvenQueueLeavesNoSyncInterval(t *testing.T) {
	var log greedyLog
	for _, duration := range []time.Duration{time.Second, 20 * time.Millisecond} {
		log.runFor(10*time.Second, getFastSyncDuration)
		log.runFor(time.Second, func() time.Duration { return duration })
		require.Zero(t, log.GetSyncInterval())
	}
}

func TestLongSyncsOfLargeRowsLeaveNoSyncInterval(t *testing.T) {
	var policy Policy
	for now := time.Duration(0); now < 20*time.Second; now += 100 * time.Millisecond {
		policy.RecordLogSync(4<<10, getFastSyncDuration(), now)
		policy.RecordLogSync(1<<20, 20*time.Millisecond, now+20*time.Millisecond)
	}
	require.Zero(t, policy.GetSyncInterval())
}
