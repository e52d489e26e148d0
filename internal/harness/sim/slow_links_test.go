package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/knownissue"
)

func TestLockTimeoutIsAnsweredWhenADelayJumps(t *testing.T) {
	t.Parallel()
	var outcome model.Outcome
	collectScriptResult(t, 0, func(s *script) {
		holder, waiter := s.beginHolding(0, exclusive, "{0}a"), s.beginHolding(0, shared, "{3}b")
		s.getNode(1).extraSendLatency = 400 * time.Millisecond
		waiter.addSteps(step{operation: exclusive, keys: []string{"{0}a"}, timeout: time.Millisecond})
		s.runFor(time.Second)
		outcome, s.getNode(1).extraSendLatency = waiter.Outcome, 0
		holder.commitAfter(0)
	})
	knownissue.ExpectFailure(t, "A delay that jumps by over 260 ms turns a lock timeout into UNAVAILABLE", func(t require.TestingT) {
		require.Equal(t, model.OutcomeLockTimeout, outcome)
	})
}

// Beside a dead replica, a second intent would cost the new leader a round trip to the slow node.
func TestMovedVictimNeedsNoSecondIntent(t *testing.T) {
	runScript(t, func(s *script) {
		const resolverNode = model.NodeID(2)
		pins := s.withholdMessages(1, resolverNode, "pinReply")
		victim, survivor := s.closePair()
		pins.waitForMessages(1)
		s.runFor(s.cluster.Timers.Pin)
		intents := s.observeMessages(anyNode, anyNode, "wire.Intent &{Victim:"+victim.Txn.String())
		s.getNode(resolverNode).setDraining(true)
		s.requireOutcome(model.OutcomeDeadlock, victim)
		s.requireOutcome(model.OutcomeCommitted, survivor)
		require.Empty(s.t, intents.messages)
		pins.deliverMessages()
		s.getNode(resolverNode).setDraining(false)
	})
}

// closeRingOnSlowLinks raises every round trip to 80 ms, and closes a ring of memberCount at once.
func (s *script) closeRingOnSlowLinks(memberCount int) {
	const roundTrip = 80 * time.Millisecond
	makeKey := func(index int) string { return fmt.Sprintf("{%d}ring", index%memberCount) }
	members := make([]*attempt, memberCount)
	for index := range members {
		members[index] = s.beginHolding(uint8(min(index, 1)), exclusive, makeKey(index))
	}
	for _, n := range s.nodes {
		n.extraSendLatency = roundTrip / 2
	}
	for index, member := range members {
		member.lockAndCommit(makeKey(index + 1))
	}
	s.runFor(5 * time.Second)
	s.t.Logf("the cycle lasted %v", s.costs.cost.LongestLifetime)
	for _, n := range s.nodes {
		n.extraSendLatency = 0
	}
}

func TestLongRingOnSlowLinksIsBrokenInTime(t *testing.T) {
	runScript(t, func(s *script) { s.closeRingOnSlowLinks(64) })
}

func TestVeryLongRingOnSlowLinksIsBrokenInTime(t *testing.T) {
	t.Parallel()
	result := collectScriptResult(t, 0, func(s *script) { s.closeRingOnSlowLinks(300) })
	knownissue.ExpectFailure(t, "Long cycles on slow links outlast 2 s", func(t require.TestingT) {
		require.Empty(t, result.Violations)
	})
}
