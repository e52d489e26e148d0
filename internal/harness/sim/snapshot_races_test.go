package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

var snapshotKeys = []string{"{0}a", "{1}b"}

// requireSnapshot waits for reader, and requires exactly expectedKeys to exist in it.
func (s *script) requireSnapshot(reader *snapshotReader, expectedKeys ...string) {
	s.t.Helper()
	require.True(s.t, s.runUntil(simulatedSnapshotTimeout, func() bool { return reader.Outcome == model.OutcomeCommitted }))
	var keys []string
	for _, read := range reader.Reads {
		if read.Value.Exists {
			keys = append(keys, read.Key)
		}
	}
	require.Equal(s.t, expectedKeys, keys)
}

func TestIdleHolderDoesNotBlockASnapshot(t *testing.T) {
	runScript(t, func(s *script) {
		holder := s.beginHolding(0, exclusive, snapshotKeys...)
		s.requireSnapshot(s.beginSnapshot(s.getNode(5), "", snapshotKeys))
		holder.commitAfter(0)
		s.requireOutcome(model.OutcomeCommitted, holder)
		s.requireSnapshot(s.beginSnapshot(s.getNode(5), "", snapshotKeys), snapshotKeys...)
	})
}

// overwriteReleasedRead returns a transaction that precedes an acknowledged commit, although
// its own primary, shard 1, has not received its commit request.
func (s *script) overwriteReleasedRead() (first *attempt, request *interceptor) {
	first = s.beginHolding(0, shared, "{0}a")
	s.acquireLocks(first, exclusive, "{1}b")
	request = s.withholdMessages(coordinatorNode, anyNode, "route 1 *wire.CommitRequest")
	first.commitAfter(0)
	s.requireOutcome(model.OutcomeCommitted, s.beginWaiting("{0}a"))
	return first, request
}

func TestSnapshotWaitsForACommitThatPrecedesAnAcknowledgedOne(t *testing.T) {
	runScript(t, func(s *script) {
		_, request := s.overwriteReleasedRead()
		all, tagged := s.beginSnapshot(s.getNode(5), "", snapshotKeys), s.beginSnapshot(s.getNode(5), "{1}", snapshotKeys)
		s.runFor(settleTime)
		request.deliverMessages()
		s.requireSnapshot(all, snapshotKeys...)
		s.requireSnapshot(tagged, "{1}b")
	})
}

func TestNoLockIsReclaimedAfterASnapshot(t *testing.T) { runScript(t, runClaimAfterSnapshot) }

func runClaimAfterSnapshot(s *script) {
	first, request := s.overwriteReleasedRead()
	claims := s.withholdMessages(coordinatorNode, anyNode, "*wire.Claim ")
	heal := s.startFault((*faultInjector).crashNode, 2)
	claims.waitForMessages(1)
	heal()
	s.runFor(time.Second)
	s.requireSnapshot(s.beginSnapshot(s.getNode(5), "", snapshotKeys), "{0}a")
	claims.deliverMessages()
	s.runFor(settleTime)
	request.deliverMessages()
	s.requireOutcome(model.OutcomeLockLost, first)
}

func TestCommitDoesNotStartBetweenTheHoldsOfTwoShards(t *testing.T) {
	runScript(t, func(s *script) {
		holder := s.beginHolding(0, exclusive, snapshotKeys...)
		lateHold := s.withholdMessages(5, 2, fmt.Sprintf("Step:%d ", wire.StepHold))
		reader := s.beginSnapshot(s.getNode(5), "", snapshotKeys)
		lateHold.waitForMessages(1)
		holder.commitAfter(5 * time.Millisecond)
		s.runFor(15 * time.Millisecond)
		lateHold.deliverMessages()
		s.requireSnapshot(reader)
		s.requireOutcome(model.OutcomeCommitted, holder)
	})
}

// sendHold makes shard 1 hold for duration, as for an opener that has failed since.
func (s *script) sendHold(duration time.Duration) {
	l := s.getNode(5).loops[0]
	l.post(func() { l.context.Send(2, 1, &wire.SnapshotControl{Step: wire.StepHold, Duration: duration}) })
}

func TestHoldDoesNotDelayDetectionOrResolution(t *testing.T) {
	runScript(t, func(s *script) {
		closingRequest := s.withholdMessages(coordinatorNode, 1, "HeldShards:[1]")
		victim, survivor := s.closePair()
		s.sendHold(10 * settleTime)
		s.runFor(settleTime)
		s.requireVictimCount(0)
		closingRequest.deliverMessages()
		s.runFor(settleTime)
		require.Equal(s.t, model.OutcomeDeadlock, victim.Outcome)
		s.requireOutcome(model.OutcomeCommitted, survivor)
	})
}

func TestHoldsLeaveMostOfTheTimeToTransactions(t *testing.T) {
	runScript(t, func(s *script) {
		const roundCount = 50
		undelayedCount := 0
		for range roundCount {
			s.sendHold(5 * settleTime)
			s.runFor(5 * time.Millisecond)
			if s.beginWaiting("{1}b").Outcome == model.OutcomeCommitted {
				undelayedCount++
			}
		}
		require.Greater(s.t, undelayedCount, roundCount/2)
	})
}

func TestSnapshotWaitsForAResumedCommitThatHasReleasedARead(t *testing.T) {
	runScript(t, func(s *script) {
		first := s.beginAttempt(s.getNode(coordinatorNode), 0)
		first.enableResume()
		s.waitUntil("the coordinator to accept clients", s.getNode(coordinatorNode).acceptsClients)
		s.acquireLocks(first, shared, "{0}a")
		s.acquireLocks(first, exclusive, "{1}b")
		request := s.withholdMessages(coordinatorNode, anyNode, "route 1 *wire.CommitRequest")
		first.commitAfter(0)
		s.requireOutcome(model.OutcomeCommitted, s.beginWaiting("{0}a"))
		claimReply := s.withholdMessages(2, 6, "*wire.ClaimReply")
		first.resumeOn(s.getNode(6))
		claimReply.waitForMessages(1)
		reader := s.beginSnapshot(s.getNode(5), "", snapshotKeys)
		s.runFor(settleTime)
		claimReply.deliverMessages()
		s.requireOutcome(model.OutcomeCommitted, first)
		request.deliverMessages()
		s.requireSnapshot(reader, snapshotKeys...)
	})
}
