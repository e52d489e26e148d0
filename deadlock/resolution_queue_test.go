package deadlock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQueueStartsNoAttemptWhilePinRepliesStayLate(t *testing.T) {
	startCount := 0
	queue := resolutionQueue{
		schedule: func(time.Duration, func()) {},
	}
	backlog := &resolutionBacklog{start: func(*resolution) bool { startCount++; return true }}
	for range minRoundSize {
		queue.observeLateReply()
		queue.handleTick()
	}
	queue.addResolution(backlog, makeResolution(minRoundSize))
	queue.addResolution(backlog, makeResolution(minRoundSize))
	require.Zero(t, startCount)
	queue.handleTick()
	require.Equal(t, 1, startCount, "one tick without a slow reply must restart the queue")
}

func TestOnlyRepliesThatAreSlowPerHopShowCongestion(t *testing.T) {
	const tickInterval, delay = 100 * time.Millisecond, 300 * time.Millisecond
	startCount := 0
	queue := resolutionQueue{
		tickInterval: tickInterval,
		schedule:     func(time.Duration, func()) {},
	}
	backlog := &resolutionBacklog{start: func(*resolution) bool { startCount++; return true }}
	for range 2 * minRoundSize {
		queue.addResolution(backlog, makeResolution(1))
	}
	running := &resolution{bulkFlag: bulkFlag{isBulk: true}}
	queue.observeReply(running, delay, maxRoutedHops)
	require.Equal(t, probeTimeout, queue.getProbeTimeout())
	queue.observeReply(running, delay, roundTripHops)
	for range congestedTickCount + 1 {
		require.Equal(t, maxProbeTimeout, queue.getProbeTimeout())
		queue.handleTick()
	}
	require.Equal(t, probeTimeout, queue.getProbeTimeout())
	require.Equal(t, minRoundSize, startCount)
	queue.handleTick()
	require.Equal(t, 2*minRoundSize, startCount)
}

func TestLateFencesShrinkOnlyTheRoundsOfPlans(t *testing.T) {
	for isPlanned, expectedCount := range map[bool]int{true: 1, false: 0} {
		queue := resolutionQueue{schedule: func(time.Duration, func()) {}}
		expired := &resolution{bulkFlag: bulkFlag{isBulk: true}, isPlanned: isPlanned, isQueued: true, attemptCount: 1}
		queue.observeReply(expired, time.Second, roundTripHops)
		queue.handleTick()
		require.Equal(t, expectedCount, queue.halvingCount)
	}
}

func makeResolution(heldShardCount int) *resolution {
	return &resolution{victim: &waitState{Wait: Wait{HeldShards: make([]ShardID, heldShardCount)}}}
}

func TestBacklogsShareOneRoundByHeldShards(t *testing.T) {
	queue := resolutionQueue{schedule: func(time.Duration, func()) {}}
	var started []*resolution
	start := func(r *resolution) bool { started = append(started, r); return true }
	longBacklog, shortBacklog := &resolutionBacklog{start: start}, &resolutionBacklog{start: start}
	for range 10 {
		queue.addResolution(longBacklog, makeResolution(minRoundSize/2))
	}
	require.Len(t, started, 2)
	narrow := makeResolution(1)
	queue.addResolution(shortBacklog, narrow)
	require.Len(t, started, 4)
	require.Same(t, narrow, started[3])
}

func TestUpgradersAloneHaveLargerRounds(t *testing.T) {
	for isPlanned, expectedSize := range map[bool]int{true: maxRoundSize, false: maxUpgradeRoundSize} {
		queue := resolutionQueue{schedule: func(time.Duration, func()) {}}
		backlog := &resolutionBacklog{start: func(*resolution) bool { return true }}
		for range 2 * backlogRoundCount {
			r := makeResolution(maxUpgradeRoundSize)
			r.isPlanned = isPlanned
			queue.addResolution(backlog, r)
		}
		require.Equal(t, expectedSize, queue.getRoundSize())
	}
}

func TestBulkUpgraderRepeatsFenceRequestsAtUpgradeFenceTimeout(t *testing.T) {
	const otherShard = 1
	host, d := newScriptedDetector(t)
	r := &resolution{isDeclared: true, victim: &waitState{Wait: Wait{HeldShards: []ShardID{0, otherShard}}, vertex: &vertex{rank: 1}}}
	d.resolver.startResolution(r, bulkFlag{isBulk: true})
	host.runFor(upgradeFenceTimeout - time.Millisecond)
	require.Len(t, host.sent[otherShard], 1)
	host.runFor(2 * time.Millisecond)
	require.Len(t, host.sent[otherShard], 2)
}
