package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
)

const largeGroupSize = 300

func useSlowNetwork(w *world) { w.plan.networkLatency = 2 * time.Millisecond }

// beginReaders returns transactions that share key, oldest first.
func (s *script) beginReaders(count int, key string) (readers []*attempt) {
	for range count {
		readers = append(readers, s.beginHolding(0, shared, key))
	}
	return readers
}

func TestRace06WriterClosesACycleWithEachOf300Readers(t *testing.T) {
	runScript(t, func(s *script) {
		writer, readers := s.beginHolding(0, exclusive, "{0}m"), s.beginReaders(largeGroupSize, "{1}r")
		for _, reader := range readers {
			reader.lockAndCommit("{0}m")
		}
		s.runFor(settleTime)
		writer.lockAndCommit("{1}r")
		s.requireOutcome(model.OutcomeDeadlock, readers...)
		s.requireOutcome(model.OutcomeCommitted, writer)
	}, useSlowNetwork)
}

func TestRace07AllButOneOf300UpgradersAreAborted(t *testing.T) {
	runScript(t, func(s *script) {
		readers := s.beginReaders(largeGroupSize, "{0}r")
		for _, index := range s.random.Perm(len(readers)) {
			readers[index].lockAndCommit("{0}r")
		}
		s.requireOutcome(model.OutcomeDeadlock, readers[1:]...)
		s.requireOutcome(model.OutcomeCommitted, readers[0])
	}, useSlowNetwork)
}

func TestRace08ProbeLostAfterCoordinatorIsRepaired(t *testing.T) {
	loseProbeWhileReadersLeave(t, coordinatorNode, 2)
}

func TestRace08ProbeLostBeforeCoordinatorIsRepaired(t *testing.T) {
	loseProbeWhileReadersLeave(t, 1, coordinatorNode)
}

func loseProbeWhileReadersLeave(t *testing.T, from, to model.NodeID) {
	runScript(t, func(s *script) {
		const departureInterval = 100 * time.Millisecond
		readers := s.beginReaders(40, "{0}r")
		// With only two members, the writer's hint would let its probe skip the coordinator.
		victim, middle, writer := readers[0], s.beginHolding(1, exclusive, "{1}b"), s.beginHolding(1, exclusive, "{2}c")
		probes := s.withholdMessages(from, to, "probe")
		victim.lockAndCommit("{1}b")
		s.runFor(settleTime)
		middle.lockAndCommit("{2}c")
		s.runFor(settleTime)
		writer.lockAndCommit("{0}r")
		for index, reader := range readers[1:] {
			reader.commitAfter(time.Duration(index) * departureInterval)
		}
		probes.waitForMessages(1)
		s.runFor(3 * departureInterval)
		s.requireVictimCount(0)
		probes.reportLoss()
		s.requireOutcome(model.OutcomeDeadlock, victim)
	})
}

func TestRace09RepairProbesCrossA300RingDuringItsTrace(t *testing.T) {
	runScript(t, func(s *script) {
		makeKey := func(index int) string { return fmt.Sprintf("{%d}ring", index%largeGroupSize) }
		var members []*attempt
		for index := range largeGroupSize {
			members = append(members, s.beginHolding(uint8(min(index, 1)), exclusive, makeKey(index)))
		}
		traces := s.observeMessages(anyNode, 1, "deadlock.trace")
		for index, member := range members {
			member.lockAndCommit(makeKey(index + 1))
		}
		traces.waitForMessages(1)
		traces.removeInterceptor()
		s.requireVictimCount(0)
		for _, peer := range s.nodes {
			s.network.reportReset(s.nodes[0], peer)
		}
		s.requireOutcome(model.OutcomeDeadlock, members[0])
		s.waitForAttempts()
		s.requireOutcome(model.OutcomeCommitted, members[1:]...)
	})
}

// A leader moves several times while the probe traverses the cycle once.
func TestLongRingIsBrokenWhileLeadersKeepMoving(t *testing.T) {
	runScript(t, func(s *script) {
		const memberCount, movePeriod = 1000, 100 * time.Millisecond
		makeKey := func(index int) string { return fmt.Sprintf("{%d}ring", index%memberCount) }
		members := make([]*attempt, memberCount)
		for index := range members {
			members[index] = s.beginHolding(uint8(min(index, 1)), exclusive, makeKey(index))
		}
		pinRequests := s.observeMessages(anyNode, anyNode, "deadlock.pinRequest")
		for index, member := range members {
			member.lockAndCommit(makeKey(index + 1))
		}
		for moveCount := 0; len(pinRequests.messages) == 0; moveCount++ {
			require.Less(s.t, time.Duration(moveCount)*movePeriod, config.MaxBreakTime)
			draining := s.nodes[moveCount*3%len(s.nodes)]
			draining.setDraining(true)
			s.runFor(movePeriod)
			draining.setDraining(false)
		}
		pinRequests.removeInterceptor()
		s.requireOutcome(model.OutcomeDeadlock, members[0])
		s.waitForAttempts()
	})
}

// The cycles are a-b and a-c-b. The longer one alone would have c as its victim.
func TestRace10OneVictimBreaksNestedCycles(t *testing.T) {
	runScript(t, func(s *script) {
		a, c, b := s.beginHolding(2, exclusive, "{0}a"), s.beginHolding(0, shared, "{1}s"), s.beginHolding(1, shared, "{1}s", "{2}b")
		b.lockAndCommit("{0}a")
		c.lockAndCommit("{2}b")
		s.runFor(settleTime)
		// Without the probes from shard 1 to the wait of b, only the longer cycle is detected.
		probes, shortcuts := s.withholdMessages(anyNode, 1, "source:{shard:1 "), s.observeMessages(anyNode, anyNode, "shortcut")
		a.lockAndCommit("{1}s")
		s.requireOutcome(model.OutcomeDeadlock, b)
		require.NotEmpty(s.t, shortcuts.messages)
		probes.deliverMessages()
		s.requireOutcome(model.OutcomeCommitted, a, c)
	})
}

func TestProbeToStaleLocationSurvivesResetOfAnotherLink(t *testing.T) {
	useRandomRanks := func(w *world) { w.cluster.Detector.Ranks, w.plan.maxLoopCount = config.RanksRandom, 1 }
	runScript(t, func(s *script) {
		// This transaction gives node 1 a route to shard 1. A later discovery of the route would clear the cache.
		s.beginAttempt(s.getNode(1), 0).lockAndCommit("{1}route")
		heldKeys := []string{"{0}b"}
		for index := range 50 {
			heldKeys = append(heldKeys, fmt.Sprint("{0}a", index))
		}
		victim, blocker := s.beginHolding(0, exclusive, heldKeys...), s.beginHolding(1, exclusive, "{1}x")
		victim.addSteps(step{operation: exclusive, keys: []string{"{1}x"}})
		// A probe that passes through a chain behind the victim makes shard 0 cache where the victim waits.
		locations := s.observeMessages(coordinatorNode, 1, "waitLocation&")
		for index := 1; len(locations.messages) == 0; index++ {
			require.Less(s.t, index, len(heldKeys), "no probe reached the victim through a chain")
			key := heldKeys[index]
			for range 4 {
				s.beginHolding(1, exclusive, "{3}"+key).lockAndCommit(key)
				s.runFor(settleTime)
				key = "{3}" + key
			}
		}
		survivor := s.beginHolding(1, exclusive, "{2}y")
		blocker.commitAfter(0)
		victim.lockAndCommit("{2}y")
		s.runFor(settleTime)

		staleProbes, lostProbes := s.observeMessages(1, 2, "probe"), s.withholdMessages(2, coordinatorNode, "probe")
		survivor.lockAndCommit("{0}b")
		staleProbes.waitForMessages(1)
		s.runFor(settleTime)
		lostProbes.reportLoss()
		s.requireOutcome(model.OutcomeDeadlock, victim)
	}, useRandomRanks)
}
