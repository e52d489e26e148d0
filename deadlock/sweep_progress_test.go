package deadlock

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/timers"
)

// scriptedHost has no lock table. It keeps the messages that a Detector sends.
type scriptedHost struct {
	Host
	now        time.Duration
	timers     timers.Queue
	timerCount int
	sent       map[ShardID][]messageBody
}

func (h *scriptedHost) Now() time.Duration { return h.now }

func (h *scriptedHost) Schedule(delay time.Duration, callback func()) {
	h.timerCount++
	h.timers.Schedule(h.now+delay, callback)
}

func (h *scriptedHost) SendToShard(shard ShardID, message Message) {
	h.sent[shard] = append(h.sent[shard], message.body)
}

func (h *scriptedHost) runFor(duration time.Duration) {
	end := h.now + duration
	for h.timers.GetNextDeadline() <= end {
		h.now = h.timers.GetNextDeadline()
		h.timers.Run(h.now)
	}
	h.now = end
}

func newScriptedDetector(t *testing.T) (*scriptedHost, *Detector) {
	host := &scriptedHost{now: time.Hour, sent: map[ShardID][]messageBody{}}
	d, err := NewDetector(host, Options{Random: rand.New(rand.NewPCG(1, 0)), PinDuration: 250 * time.Millisecond})
	require.NoError(t, err)
	return host, d
}

// startScriptedSweep returns a sweep whose root is lock 0 of shard 0, and that has no report yet.
func startScriptedSweep(t *testing.T) (*scriptedHost, *sweep) {
	host, d := newScriptedDetector(t)
	d.sweeper.startSweep(new(vertex))
	report, _ := host.sent[0][0].(*sweepReport)
	return host, d.sweeper.sweeps[report.sweep]
}

// reportLock reports lock 0 of shard with new waiters, which hold locks on heldShards.
func (s *sweep) reportLock(shard ShardID, waiterCount int, heldShards ...ShardID) {
	waits := make([]reportedWait, waiterCount)
	for index := range waits {
		waits[index].wait.Txn.Sequence, waits[index].heldShards = uint64(len(s.graph.waiters)+index), heldShards
	}
	s.addReport(&sweepReport{shard: shard, isLast: true, locks: []reportedLock{{waits: waits}}})
}

func TestSweepYieldsItsClaimsWhileOneShardIsSilent(t *testing.T) {
	const answeringShard, silentShard = 1, 2
	host, s := startScriptedSweep(t)
	s.reportLock(0, 1, answeringShard, silentShard)
	s.reportLock(answeringShard, 1)
	countReleasedLocks := func(shard ShardID) (count int) {
		for _, body := range host.sent[shard] {
			if end, isEnd := body.(*sweepEnd); isEnd {
				count += len(end.locks)
			}
		}
		return count
	}
	host.runFor(budgetWindow)
	require.Zero(t, countReleasedLocks(answeringShard))
	require.True(t, s.canAcceptRoots())
	host.runFor(minCheckInterval)
	require.Equal(t, 1, countReleasedLocks(answeringShard))
	require.Zero(t, countReleasedLocks(0))
	require.False(t, s.canAcceptRoots())
	require.True(t, s.isRunning() && s.isCollecting())
}

func TestLockDelaysItsSweepWhileOthersRun(t *testing.T) {
	for name, expected := range map[string]struct {
		endSweep           func(*sweep)
		minDelay, maxDelay time.Duration
	}{
		"one ends":              {(*sweep).cancel, 0, maxSweepDelay},
		"one yields its claims": {(*sweep).yieldClaims, 0, maxSweepDelay},
		"none ends":             {func(*sweep) {}, maxSweepDelay, maxSweepDelays * maxSweepDelay},
	} {
		t.Run(name, func(t *testing.T) {
			host, running := startScriptedSweep(t)
			scheduler := running.env.options.Scheduler
			running.offer.isPending = true // It then has no timeout.
			scheduler.sweepCount = maxRunningSweeps
			lock := &vertex{waits: []*waitState{{}}}
			running.sweeper.claims.suspender.suspendProbes(lock)
			host.runFor(2 * maxSweepDelay)
			require.Positive(t, lock.suspension.sweepDelayCount)
			require.Len(t, running.sweeper.sweeps, 1)

			lock.budgets.reports.fullAt = host.now + time.Hour // Its report would need a lock table.
			expected.endSweep(running)
			start := host.now
			for !lock.suspension.isClaimed && host.now-start < expected.maxDelay {
				host.runFor(time.Millisecond)
			}
			require.True(t, lock.suspension.isClaimed)
			require.Greater(t, host.now-start, expected.minDelay)
		})
	}
}

func TestSweepWithAnOldPlanAcceptsNoRoots(t *testing.T) {
	host, s := startScriptedSweep(t)
	s.reportLock(0, 1, 1)
	s.requests.longestRoundTrip = time.Second // as after a partition, which extends the merge age
	host.runFor(claimTimeout)
	require.True(t, s.canAcceptRoots())
	host.runFor(2 * minCheckInterval)
	require.True(t, s.isCollecting())
	require.False(t, s.canAcceptRoots())
}

func TestLargeSweepPlansOnlyAfterItsGraphHasStoppedGrowing(t *testing.T) {
	_, s := startScriptedSweep(t)
	for range 3 {
		s.reportLock(0, 2*minRefreshEntries)
		require.Nil(t, s.plan)
		require.True(t, s.isCollecting())
	}
	s.reportLock(0, 1)
	require.NotNil(t, s.plan)
}

func TestSweepOfAGraphThatKeepsGrowingStillPlans(t *testing.T) {
	host, s := startScriptedSweep(t)
	for s.plan == nil {
		require.Less(t, host.now-s.startedAt, claimTimeout)
		host.now += budgetWindow / 2
		s.reportLock(0, 2*minRefreshEntries)
	}
}

func TestStoppedTimeoutsShareOneHostTimer(t *testing.T) {
	host := &scriptedHost{now: time.Hour}
	queue := timeoutQueue{host: host}
	var elapsed []time.Duration
	recordTime := func() { elapsed = append(elapsed, host.now-time.Hour) }
	for range 100 {
		queue.startTimeout(2*time.Second, recordTime).Stop()
	}
	queue.startTimeout(3*time.Second, recordTime)
	queue.startTimeout(time.Second, func() { queue.startTimeout(time.Millisecond, recordTime) })
	host.runFor(time.Minute)
	require.Equal(t, []time.Duration{time.Second + time.Millisecond, 3 * time.Second}, elapsed)
	require.Equal(t, 4, host.timerCount)
}

func TestSweepAsksTheLowestShardsFirst(t *testing.T) {
	const shardCount = 100
	host, s := startScriptedSweep(t)
	var heldShards []ShardID
	for shard := ShardID(shardCount); shard > 0; shard-- {
		heldShards = append(heldShards, shard)
	}
	clear(host.sent)
	s.reportLock(0, 1, heldShards...)
	require.ElementsMatch(t, heldShards[shardCount-initialRequestWindow:], slices.Collect(maps.Keys(host.sent)))
	s.reportLock(1, 0)
	require.Len(t, host.sent, initialRequestWindow+1+requestWindowGrowth)
	host.runFor(budgetWindow + minCheckInterval)
	require.Len(t, host.sent, 1+2*(initialRequestWindow+requestWindowGrowth), "silent shards must not block the requests to the others")
}

func TestOnlyASlowSweepEndsAfterManyOverlaps(t *testing.T) {
	for roundTrip, isRunning := range map[time.Duration]bool{time.Millisecond: true, 2 * budgetWindow: false} {
		host, s := startScriptedSweep(t)
		s.reportLock(0, 1, 1, 2)
		host.now += roundTrip
		s.reportLock(1, 0)
		for range maxOverlapCount {
			require.True(t, s.isRunning())
			s.addReport(&sweepReport{shard: 2, hasOlderSweep: true})
		}
		require.Equal(t, isRunning, s.isRunning())
	}
}

func TestSweepAsksEveryShardBeforeItTimesOut(t *testing.T) {
	const servingShard = 400
	host, s := startScriptedSweep(t)
	var heldShards []ShardID
	for shard := range ShardID(servingShard) {
		heldShards = append(heldShards, shard+1)
	}
	s.reportLock(0, 1, heldShards...)
	host.runFor(claimTimeout)
	require.NotEmpty(t, host.sent[servingShard])
	require.True(t, s.isRunning() && s.isCollecting(), "the sweep must await the last requests")
	host.runFor(claimTimeout)
	require.False(t, s.isRunning())
}
