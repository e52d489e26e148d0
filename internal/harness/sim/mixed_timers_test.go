package sim

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
)

var mixedSeedCount = flag.Uint64("mixed-seeds", 40, "number of random runs with mixed timers, and with mixed cluster versions")

func makeTimers(heartbeat, election, lease, pin, coordinator time.Duration) config.Timers {
	timers := config.NewDefault().Timers
	timers.Heartbeat, timers.Election, timers.Lease = heartbeat*time.Millisecond, election*time.Millisecond, lease*time.Millisecond
	timers.Pin, timers.Coordinator = pin*time.Millisecond, coordinator*time.Millisecond
	return timers
}

var (
	fastTimers          = makeTimers(30, 150, 100, 50, 1000)
	longLeaseTimers     = makeTimers(100, 300, 1300, 900, 2000)
	slowHeartbeatTimers = makeTimers(240, 720, 500, 250, 3000)
)

// useTimersOnNode1 gives the other nodes fastTimers.
func useTimersOnNode1(timers config.Timers) func(*world) {
	return func(w *world) {
		w.selectTimers = func(id model.NodeID, _ randomSource) config.Timers {
			if id == 1 {
				return timers
			}
			return fastTimers
		}
	}
}

func TestFollowersWithAShortElectionTimeoutKeepALeaderWithSlowHeartbeats(t *testing.T) {
	runScript(t, func(s *script) {
		countElections := func() (count uint64) {
			for l := range s.listLoops {
				count += l.engine.Replication().GetStats().ElectionsWon
			}
			return count
		}
		s.runFor(2 * time.Second)
		require.EqualValues(s.t, 1, s.locks.tables[0].leader.id)
		previousCount := countElections()
		s.runFor(10 * time.Second)
		require.Equal(s.t, previousCount, countElections())
	}, useTimersOnNode1(slowHeartbeatTimers))
}

// runPauseUnderALongLease resumes node 1 without a link to its followers, so that only its lease can keep it from serving.
func runPauseUnderALongLease(s *script) {
	s.runFor(2 * time.Second)
	leader := s.getNode(1)
	require.Equal(s.t, leader.id, s.locks.tables[0].leader.id)
	resume, reconnect := s.startFault((*faultInjector).pauseNode, 1), s.startFault(isolateNode, 1)
	pauseTime := s.now
	s.waitUntil("a new lock table", func() bool { return s.countServingShardsOf(2, 3)[0] > 0 })
	if !s.hasSeededBug {
		require.Greater(s.t, s.now-pauseTime, longLeaseTimers.Lease-2*longLeaseTimers.Heartbeat)
	}
	successor := s.beginHolding(0, exclusive, "{0}row")
	resume()
	stale := s.beginAttempt(leader, 0)
	stale.lockAndCommit("{0}row")
	s.runFor(time.Second)
	successor.commitAfter(0)
	s.requireOutcome(model.OutcomeCommitted, successor)
	reconnect()
}

// countServingShardsOf returns on how many of the nodes each shard serves.
func (s *script) countServingShardsOf(ids ...model.NodeID) map[model.ShardID]int {
	counts := map[model.ShardID]int{}
	for _, id := range ids {
		for _, l := range s.getNode(id).loops {
			for _, shard := range l.engine.GetServingShards() {
				counts[shard]++
			}
		}
	}
	return counts
}

func TestSuccessorWithAShortLeaseWaitsForALongOne(t *testing.T) {
	runScript(t, runPauseUnderALongLease, useTimersOnNode1(longLeaseTimers))
}

func TestFailoverIsFastAgainAfterTheLeaderWithALongLeaseHasGone(t *testing.T) {
	runScript(t, func(s *script) {
		s.runFor(2 * time.Second)
		s.selectTimers = func(model.NodeID, randomSource) config.Timers { return fastTimers }
		s.startFault((*faultInjector).crashNode, 1)()
		s.runFor(5 * time.Second)
		leader := s.locks.tables[0].leader.id
		restart, crashTime := s.startFault((*faultInjector).crashNode, leader), s.now
		s.waitUntil("a new lock table", func() bool { return s.countServingShardsOf(1, 2, 3)[0] > 0 })
		require.Less(s.t, s.now-crashTime, 3*fastTimers.Election)
		restart()
	}, useTimersOnNode1(longLeaseTimers))
}

func TestRandomRunsWithMixedTimersKeepAllPromises(t *testing.T) {
	for seed := range *mixedSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			checkRandomRun(t, new(runConfigured(seed, func(w *world) {
				w.selectTimers = func(_ model.NodeID, random randomSource) config.Timers {
					return drawElement(random, []config.Timers{w.plan.timers, fastTimers, longLeaseTimers, slowHeartbeatTimers})
				}
			})).Err())
		})
	}
}

// runConfigured is Run with a change to the world before its start.
func runConfigured(seed uint64, configure func(*world)) Result {
	random := newRandomSource(seed)
	w := newWorld(drawPlan(random), random, Options{Verify: true})
	configure(w)
	w.runAllPhases()
	result := w.collectResult()
	result.Seed = seed
	return result
}
