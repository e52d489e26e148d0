package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

// hopLatency is long enough that all syncs and scheduling delays of one cycle add less than one hop.
const hopLatency = 15 * time.Millisecond

// extraRowShard is outside every ring.
const extraRowShard = 5

// hopCase is a ring in which member i holds a row on shard i, and waits for the next member's. The last member closes it.
type hopCase struct {
	size int
	// isFenced gives each member a second row, on extraRowShard.
	isFenced bool
	// isSimultaneous queues all waits before any probe arrives. Otherwise each wait's probes end before the next wait.
	isSimultaneous bool
	// hasRemoteCoordinator uses coordinatorNode instead of the leader of each member's first row.
	hasRemoteCoordinator bool
}

// discoverRoutes gives every loop of a cluster with one loop per node a route to every shard.
func (s *script) discoverRoutes() {
	for _, n := range s.nodes {
		s.waitUntil("a node to accept clients", n.acceptsClients)
		for shard := range scriptNodeCount {
			s.beginAttempt(n, 0).lockAndCommit(fmt.Sprintf("{%d}route%d", shard, n.id))
		}
	}
	s.runFor(settleTime)
}

func useOneFastLoop(w *world) {
	w.plan.maxLoopCount, w.plan.networkLatency, w.plan.diskLatency = 1, 10*time.Microsecond, 10*time.Microsecond
}

// countHops returns the sequential messages from the closing wait until the victim's rows are grantable on every shard.
func (c hopCase) countHops(s *script, victimIndex int) int {
	formatKey := func(shard int) string { return fmt.Sprintf("{%d}ring", shard%c.size) }
	s.discoverRoutes()
	members := make([]*attempt, c.size)
	for index := range members {
		coordinator, priority := model.NodeID(index+1), uint8(1)
		if c.hasRemoteCoordinator {
			coordinator = coordinatorNode
		}
		if index == victimIndex {
			priority = 0
		}
		members[index] = s.beginAttempt(s.getNode(coordinator), priority)
		s.acquireLocks(members[index], exclusive, formatKey(index))
		if c.isFenced {
			s.acquireLocks(members[index], exclusive, fmt.Sprintf("{%d}extra%d", extraRowShard, index))
		}
	}
	s.runFor(settleTime)
	for _, n := range s.nodes {
		n.extraSendLatency = hopLatency
	}
	for index, member := range members {
		if c.isSimultaneous {
			s.runFor(hopLatency / 30)
		} else {
			s.runFor(10 * hopLatency)
		}
		member.lockAndCommit(formatKey(index + 1))
	}
	s.waitForAbort()
	victim := members[victimIndex]
	s.waitUntil("the victim's rows to be grantable", func() bool {
		return !slices.ContainsFunc(s.locks.tables, func(t *trueTable) bool { return t.fences[victim.Txn] || t.grants[victim.Txn] != nil })
	})
	lifetime := s.now - s.locks.victims[victim.Txn].closeTime
	s.requireOutcome(model.OutcomeDeadlock, victim)
	return int((lifetime + hopLatency/4) / hopLatency)
}

func TestShortCycleHopCounts(t *testing.T) {
	for ring, hopCountsByVictim := range map[hopCase][]int{
		{size: 2}:                             {6, 5},
		{size: 2, hasRemoteCoordinator: true}: {6, 5},
		{size: 2, isFenced: true}:             {7, 6},
		{size: 2, isFenced: true, hasRemoteCoordinator: true}:                       {7, 6},
		{size: 2, isFenced: true, isSimultaneous: true}:                             {7, 7},
		{size: 2, isFenced: true, isSimultaneous: true, hasRemoteCoordinator: true}: {8, 8},
		{size: 3, isFenced: true}:                                                   {8, 8, 8},
	} {
		for victimIndex, expected := range hopCountsByVictim {
			t.Run(fmt.Sprintf("%+v/victim=%d", ring, victimIndex), func(t *testing.T) {
				runScript(t, func(s *script) {
					fenceRequests := s.observeMessages(anyNode, extraRowShard+1, "fenceRequest")
					require.Equal(s.t, expected, ring.countHops(s, victimIndex))
					require.LessOrEqual(s.t, len(fenceRequests.messages), 1)
				}, useOneFastLoop)
			})
		}
	}
}

func TestStaleHintFencesButDoesNotAbort(t *testing.T) {
	runScript(t, func(s *script) {
		fenced, canceled := s.beginHolding(0, exclusive, "{0}a", "{2}c"), s.beginHolding(1, exclusive, "{1}b")
		releases := s.withholdMessages(coordinatorNode, 2, "Release")
		canceled.addSteps(step{operation: exclusive, keys: []string{"{0}a"}, cancelDelay: settleTime})
		s.requireOutcome(model.OutcomeCanceled, canceled)
		fenced.lockAndCommit("{1}b")
		s.runFor(settleTime)
		require.True(s.t, s.locks.tables[2].fences[fenced.Txn])
		s.requireWaiting(fenced)
		releases.deliverMessages()
		s.requireOutcome(model.OutcomeCommitted, fenced, s.beginWaiting("{2}c"))
		s.requireVictimCount(0)
	})
}

func TestResolverRepeatsALostEarlyFenceRequest(t *testing.T) {
	runScript(t, func(s *script) {
		s.discoverRoutes()
		earlyRequests := s.withholdMessages(1, 5, "fenceRequest")
		victim, survivor := s.closePair("{4}c")
		earlyRequests.waitForMessages(1)
		s.runFor(settleTime)
		s.requireVictimCount(0)
		earlyRequests.reportLoss()
		s.requireOutcome(model.OutcomeDeadlock, victim)
		s.requireOutcome(model.OutcomeCommitted, survivor)
	}, useOneFastLoop)
}

func TestSmallPlanFencesItsVictimsBeforeTheirProbesReturn(t *testing.T) {
	runScript(t, func(s *script) {
		returns := s.withholdMessages(anyNode, anyNode, "index:2 members")
		writer, readers := s.beginHolding(1, exclusive, "{0}m"), s.beginReaders(6, "{1}r")
		for _, reader := range readers {
			s.acquireLocks(reader, shared, "{2}r", "{3}r", "{4}r", "{5}r") // too many shards for a hint
			reader.lockAndCommit("{0}m")
		}
		s.runFor(settleTime)
		writer.lockAndCommit("{1}r")
		returns.waitForMessages(len(readers) - maxUnplannedVictims)
		s.runFor(settleTime)
		require.Len(s.t, s.locks.tables[2].fences, len(returns.messages))
		s.requireVictimCount(len(readers) - len(returns.messages))
		returns.deliverMessages()
		s.requireOutcome(model.OutcomeDeadlock, readers...)
		s.requireOutcome(model.OutcomeCommitted, writer)
	})
}
