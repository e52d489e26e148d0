package sim

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify/history"
)

// runResumeAfterFailedCondition has a call reserve 7 of 10, and fail on another row. Its vote ends the reservation, and another
// call reserves 6. The next leader has no record of that, and the resume of the first call passes its condition.
func runResumeAfterFailedCondition(s *script, primaryKey string, isClaimLate bool) {
	const fundsKey, blockedKey, firstCoordinator = "{3}funds", "{2}blocked", 5
	s.commitIncrement(10)
	blocker, second := s.beginHolding(0, exclusive, blockedKey), s.beginHolding(0, shared, "{4}tariff")
	first := s.beginAttempt(s.getNode(firstCoordinator), 0)
	s.acquireLocks(first, shared, "{2}rate")
	rateVotes := s.withholdMessages(firstCoordinator, 3, "CommitRequest")
	votes := s.withholdMessages(1, firstCoordinator, "CommitReply")
	firstCall := makeIncrementCall(-7, fundsKey, primaryKey)
	firstCall.increments = append(firstCall.increments, history.Increment{Key: fundsKey, Delta: -1, Maximum: math.MaxInt64})
	first.addSteps(firstCall)
	votes.waitForMessages(1)

	secondCall := makeIncrementCall(-6, blockedKey)
	secondCall.sharedKeys = []string{blockedKey}
	second.addSteps(secondCall)
	s.waitUntil("the wait of the second call", func() bool { return len(s.locks.tables[2].waits) == 1 })
	repeatedVotes := s.withholdMessages(firstCoordinator, anyNode, "CommitRequest")
	claims := s.withholdMessages(coordinatorNode, anyNode, "Claim")
	if !isClaimLate {
		claims.removeInterceptor()
	}
	restart := s.failOver(0)
	s.runFor(settleTime)
	require.Contains(s.t, s.listHeldKeys(first), accountKey)

	s.requireOutcome(model.OutcomeCommitted, s.beginCall(6, step{
		operation: pb.Operation_OPERATION_COMMIT_STEPS, keys: []string{fundsKey},
		increments: []history.Increment{{Key: fundsKey, Delta: 1, Maximum: math.MaxInt64}},
	}))
	first.resume.previousConnections = []*connection{first.connection}
	first.resumeOn(s.getNode(6))
	s.runFor(2 * settleTime)
	claims.deliverMessages()
	blocker.commitAfter(0)
	if isClaimLate {
		s.requireOutcome(model.OutcomeCommitted, first)
		s.requireOutcome(model.OutcomeLockLost, second)
		s.requireBalance(3)
	} else {
		s.requireOutcome(model.OutcomeCommitted, second)
		s.requireOutcome(model.OutcomeConditionFailed, first)
		s.requireBalance(4)
	}
	votes.removeInterceptor()
	rateVotes.removeInterceptor()
	repeatedVotes.deliverMessages()
	restart()
}

func TestResumeDoesNotReuseAReservationThatAVoteHasEnded(t *testing.T) {
	for _, primaryKey := range []string{"{0}receipt", "{5}receipt"} {
		for _, isClaimLate := range []bool{false, true} {
			t.Run(fmt.Sprintf("primary=%s, late=%t", primaryKey, isClaimLate), func(t *testing.T) {
				runScript(t, func(s *script) { runResumeAfterFailedCondition(s, primaryKey, isClaimLate) })
			})
		}
	}
}
