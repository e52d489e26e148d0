package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
)

// No message is lost, duplicated or reordered: one link is slow while a leader makes a planned move.
func TestReadOnlyVoteIsRepeatedAfterPlannedMove(t *testing.T) {
	runScript(t, func(s *script) {
		txn := s.beginHolding(0, exclusive, "{3}written")
		s.acquireLocks(txn, shared, "{0}read")
		s.runFor(time.Second)
		slowLink := s.withholdMessages(1, coordinatorNode, "")
		txn.commitAfter(0)
		slowLink.waitForMessages(1)
		s.getNode(1).setDraining(true)
		s.requireOutcome(model.OutcomeCommitted, txn)
		slowLink.deliverMessages()
	})
}

// A late copy of a lock request reaches a read-only participant after that has removed the transaction.
func TestLateLockRequestDoesNotAbortCommittingTransaction(t *testing.T) {
	runScript(t, func(s *script) {
		s.beginAttempt(s.getNode(1), 0).lockAndCommit("{4}route")
		heldKeys := []string{"{0}b"}
		for index := range 50 {
			heldKeys = append(heldKeys, fmt.Sprint("{0}a", index))
		}
		writer, blocker := s.beginHolding(0, exclusive, heldKeys...), s.beginHolding(1, exclusive, "{4}x")
		request := s.observeMessages(coordinatorNode, 5, "LockRequest")
		writer.addSteps(step{operation: shared, keys: []string{"{4}x"}})
		request.waitForMessages(1)
		request.removeInterceptor()
		// A chain behind the writer makes shard 0 cache where it waits.
		locations := s.observeMessages(coordinatorNode, 1, "waitLocation&")
		for index := 1; len(locations.messages) == 0; index++ {
			require.Less(s.t, index, len(heldKeys))
			key := heldKeys[index]
			for range 4 {
				s.beginHolding(1, exclusive, "{3}"+key).lockAndCommit(key)
				s.runFor(settleTime)
				key = "{3}" + key
			}
		}
		blocker.commitAfter(0)
		s.waitUntil("the shared grant", func() bool { return !writer.isBusy })

		// Slow followers keep the writer's commit entry pending on shard 0.
		s.getNode(2).setDiskStalled(true)
		s.getNode(3).setDiskStalled(true)
		writer.commitAfter(0)
		s.runFor(settleTime)
		second := s.beginHolding(1, exclusive, "{4}x")
		request.deliverMessages() // the late copy
		s.runFor(settleTime)
		second.lockAndCommit("{0}b")
		s.runFor(settleTime)
		s.getNode(2).setDiskStalled(false)
		s.getNode(3).setDiskStalled(false)
		s.requireOutcome(model.OutcomeCommitted, writer, second)
		s.requireVictimCount(0)
	}, func(w *world) { w.cluster.Detector.Ranks, w.plan.maxLoopCount = config.RanksRandom, 1 })
}

func TestOvertakenFirstRequestIsRepeated(t *testing.T) {
	runScript(t, func(s *script) {
		request := s.withholdMessages(coordinatorNode, 1, "LockRequest")
		overtaken := s.beginWaiting("{0}a")
		request.removeInterceptor()
		s.requireOutcome(model.OutcomeCommitted, s.beginWaiting("{0}b"))
		refusals := s.observeMessages(1, coordinatorNode, "RepeatRequest")
		request.deliverMessages()
		s.requireOutcome(model.OutcomeCommitted, overtaken)
		require.Len(s.t, refusals.messages, 1)
	}, func(w *world) { w.plan.maxLoopCount = 1 })
}
