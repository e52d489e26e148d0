package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/coordinator"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// countMessages returns the number of each kind that arrives during action.
func (s *script) countMessages(action func()) (counts [wire.KindCount]int) {
	s.network.onFrame = func(envelopes []wire.Envelope) {
		for _, envelope := range envelopes {
			counts[envelope.Kind]++
		}
	}
	action()
	s.network.onFrame = nil
	return counts
}

// beginQueues returns holderCount holders on shard 0, each with a waiter.
func (s *script) beginQueues(holderCount int) (holders, waiters []*attempt) {
	for index := range holderCount {
		key := fmt.Sprint("{0}row", index)
		holders, waiters = append(holders, s.beginHolding(0, exclusive, key)), append(waiters, s.beginAttempt(s.getNode(coordinatorNode), 0))
		waiters[index].lockAndCommit(key)
	}
	s.runFor(s.cluster.Timers.Coordinator)
	return holders, waiters
}

func (s *script) commitQueues(holders, waiters []*attempt) {
	for _, holder := range holders {
		holder.commitAfter(0)
	}
	s.requireOutcome(model.OutcomeCommitted, append(holders, waiters...)...)
}

func TestOpenTransactionsCauseOnlyPings(t *testing.T) {
	runScript(t, func(s *script) {
		holders, waiters := s.beginQueues(50)
		counts := s.countMessages(func() { s.runFor(2 * s.cluster.Timers.Coordinator) })
		require.LessOrEqual(s.t, counts[wire.KindLivenessPing], 8*len(s.getNode(coordinatorNode).loops))
		for kind := range wire.FirstRouterKind {
			if kind != wire.KindLivenessPing && kind != wire.KindLivenessPong && kind != wire.KindLeaderQuery {
				require.Zero(s.t, counts[kind], "%T", wire.NewMessage(kind))
			}
		}
		s.commitQueues(holders, waiters)
	})
}

func TestResumeProbesOnlyItsOwnLock(t *testing.T) {
	runScript(t, func(s *script) {
		holders, waiters := s.beginQueues(50)
		counts := s.countMessages(func() {
			holders[0].resume.isAutomatic = true
			holders[0].resumeOn(s.getNode(resumeNode))
			s.runFor(time.Second)
		})
		require.Equal(s.t, 1, counts[wire.KindCoordinatorDetection])
		s.commitQueues(holders, waiters)
	})
}

func TestBacklogOnTheMainLaneRepeatsNoMessage(t *testing.T) {
	runScript(t, func(s *script) {
		resumed, committer := s.beginHolding(0, exclusive, "{2}a"), s.beginHolding(0, exclusive, "{0}b", "{1}c")
		decisions := s.withholdMessages(1, 2, "wire.Decision ")
		committer.commitAfter(0)
		decisions.waitForMessages(1)
		claims, lookups := s.withholdMessages(resumeNode, 3, claimText), s.withholdMessages(5, 4, "OutcomeQuery")
		queries := s.observeMessages(2, 1, "DecisionQuery")
		resumed.resume.isAutomatic = true
		resumed.resumeOn(s.getNode(resumeNode))
		asker, result := s.getNode(5).loops[0], new(coordinator.LookupResult)
		asker.post(func() {
			request := coordinator.LookupRequest{Txn: committer.Txn, FirstWriteKey: "{3}d", IsKeyShardOnly: true}
			asker.engine.Coordinator().LookUpOutcome(request, func(received coordinator.LookupResult) { *result = received })
		})
		s.runFor(s.cluster.Timers.Unavailable - time.Second)
		for _, withheld := range []*interceptor{decisions, claims, lookups} {
			require.Len(s.t, withheld.messages, 1, withheld.text)
			withheld.deliverMessages()
		}
		require.Empty(s.t, queries.messages)
		s.waitUntil("the lookup", func() bool { return result.IsFirstWriteExcluded })
		s.requireCommitOutcome(model.OutcomeCommitted, resumed)
	})
}

func TestReleaseThatARouterHasDroppedFreesItsLocks(t *testing.T) {
	runScript(t, func(s *script) {
		holder, waiter := s.beginHolding(0, exclusive, "{0}a", "{1}b"), s.beginAttempt(s.getNode(resumeNode), 0)
		waiter.lockAndCommit("{1}b")
		s.runFor(s.cluster.Timers.Coordinator)
		// Liveness pings pass, and no link is reset.
		answers, notices := s.withholdMessages(anyNode, coordinatorNode, "LeaderInfo &{Shard:1 "), s.observeMessages(coordinatorNode, 2, "LossNotice")
		defer s.faults.trackFault("scripted", []*node{s.getNode(2), s.getNode(coordinatorNode)}, func() {})()
		holder.lockAndCommit("{1}c")
		replies := s.withholdMessages(2, coordinatorNode, "LockReply")
		s.runFor(2 * s.cluster.Timers.Unavailable)
		require.Equal(s.t, model.OutcomeUnavailable, holder.Outcome)
		s.requireWaiting(waiter)
		answers.removeInterceptor()
		replies.removeInterceptor()
		s.requireOutcome(model.OutcomeCommitted, waiter)
		require.Len(s.t, notices.messages, 1)
	})
}

// beginDenseGraphs returns the members of graphCount graphs once each has its shared rows. Its next call is the exclusive one.
func (t *loadTraffic) beginDenseGraphs(graphCount int) (members []*loadTransaction) {
	const memberCount, rowCount, readCount = 300, 50, 5
	readyCount := 0
	for graph := range graphCount {
		for range memberCount {
			var accesses []rowAccess
			for _, row := range t.random.Perm(rowCount)[:readCount+1] {
				accesses = append(accesses, rowAccess{key: fmt.Sprintf("{%d}graph%d/%d", (graph*rowCount+row)%t.plan.shardCount, graph, row)})
			}
			accesses[readCount].writeBytes = smallRowBytes
			member := t.members.newTransaction(accesses...)
			member.barrierIndex, member.onBarrier = readCount, func() { readyCount++ }
			member.sendNextCall()
			members = append(members, member)
		}
	}
	t.pollUntil(completionTimeout, func() bool { return readyCount == len(members) })
	return members
}

func TestDenseGraphsBesideASaturatingLoadAreBrokenInTime(t *testing.T) {
	t.Parallel()
	load := NewLoadCase()
	load.Limit, load.RowBytes, load.NodeCount, load.ShardCount, load.LoopCount = LimitCPU, 100, 5, 100, 1
	load.TargetRate, load.CycleRate, load.BystanderRate = 10_000, 0, 0
	w := load.newWorld(Options{})
	traffic := w.startLoadTraffic(&load)
	members := traffic.beginDenseGraphs(25)
	for range 4000 {
		traffic.startFloodClient()
	}
	w.runFor(time.Second)
	for _, member := range members {
		member.sendNextCall()
	}
	w.pollUntil(completionTimeout, func() bool { return traffic.members.openCount == 0 })
	require.Zero(t, traffic.members.openCount)
	require.Greater(t, len(traffic.cycles), 5000)
	longest := summarizeLatencies(traffic.cycles, interval{0, w.now + 1}, loadSample.getTotalLatency).Max
	t.Logf("%d cycles, of which the longest lasted %s; the flood has committed %d in %s", len(traffic.cycles), longest, len(traffic.flood.samples), w.now)
	require.Less(t, longest, config.MaxBreakTime)
	require.Empty(t, w.violations)
}

func TestDrainingCoordinatorAsksOnceAboutEachHolder(t *testing.T) {
	runScript(t, func(s *script) {
		holders, waiters := s.beginQueues(50)
		setDraining := func(isDraining bool) {
			for _, l := range s.getNode(coordinatorNode).loops {
				l.post(func() { l.engine.Coordinator().SetDraining(isDraining) })
			}
		}
		setDraining(true)
		require.Equal(s.t, len(holders), s.countMessages(func() { s.runFor(s.cluster.Timers.Coordinator) })[wire.KindClaim])
		setDraining(false)
		s.commitQueues(holders, waiters)
	})
}
