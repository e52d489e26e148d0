package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
)

const slowRoundTrip = 300 * time.Millisecond

// breakPair closes a pair whose victim also needs a fence on shard 3, and returns the lifetime of its cycle.
func (s *script) breakPair() time.Duration {
	victim, survivor := s.beginHolding(0, exclusive, "{3}c", "{0}a"), s.beginHolding(1, exclusive, "{1}b")
	victim.lockAndCommit("{1}b")
	s.runFor(slowRoundTrip + settleTime)
	s.costs.cost.LongestLifetime = 0
	survivor.lockAndCommit("{0}a")
	s.runUntil(2*config.MaxBreakTime, func() bool { return victim.hasEnded() && survivor.hasEnded() })
	s.requireOutcome(model.OutcomeDeadlock, victim)
	s.requireOutcome(model.OutcomeCommitted, survivor)
	return s.costs.cost.LongestLifetime
}

func (s *script) countExpiredPins() (count uint64) {
	for l := range s.listLoops {
		count += l.engine.GetStats().ExpiredPins
	}
	return count
}

// The delay is not registered as a fault, so the oracle and verify excuse neither a late abort nor a lost lock.
func TestCyclesAreBrokenInTimeBehindASlowLink(t *testing.T) {
	for role, slowNode := range map[string]model.NodeID{"pinned shard": 1, "resolver": 2, "fenced shard": 4, "coordinator": coordinatorNode} {
		t.Run(role, func(t *testing.T) {
			runScript(t, func(s *script) {
				s.getNode(slowNode).extraSendLatency = slowRoundTrip
				s.runFor(config.MaxBreakTime)
				firstLifetime := s.breakPair()
				expiredCount := s.countExpiredPins()
				s.runFor(2 * config.MaxBreakTime) // Extensions for single pins end meanwhile.
				s.t.Logf("lifetimes: %s, then %s", firstLifetime, s.breakPair())
				if role != "fenced shard" {
					require.Equal(s.t, expiredCount, s.countExpiredPins(), "pins expire although the delay has been measured")
				}
				s.getNode(slowNode).extraSendLatency = 0
			})
		})
	}
}

// measureFailover isolates the leader of shard 0, and returns the time until the next lock table opens.
func (s *script) measureFailover() time.Duration {
	heal := s.startFault(isolateNode, s.locks.tables[0].leader.id)
	defer heal()
	return s.measureNextEpoch()
}

func TestFailoverIsFastAgainAfterASlowPeriod(t *testing.T) {
	for _, slowNode := range []model.NodeID{1, 2} {
		t.Run(fmt.Sprint("node=", slowNode), func(t *testing.T) {
			runScript(t, func(s *script) {
				s.getNode(slowNode).extraSendLatency = slowRoundTrip
				s.runFor(config.MaxBreakTime)
				s.breakPair()
				s.getNode(slowNode).extraSendLatency = 0
				s.runFor(config.MaxBreakTime)
				require.Less(s.t, s.measureFailover(), s.cluster.Timers.Election+3*s.cluster.Timers.Heartbeat)
			})
		})
	}
}

// requestLongPins closes a pair, and answers its first attempt so late that the next one asks shard 0 for a pin of over a second.
func (s *script) requestLongPins(survivorTimeout time.Duration) (victim, survivor *attempt, replies *interceptor) {
	const roundTrip = 450 * time.Millisecond
	firstReplies := s.withholdMessages(1, 2, "pinReply")
	victim, survivor = s.closePair()
	survivor.steps[0].timeout = survivorTimeout
	firstReplies.waitForMessages(1)
	s.runFor(roundTrip)
	firstReplies.messages = firstReplies.messages[:1]
	firstReplies.deliverMessages()
	replies = s.withholdMessages(1, 2, "pinReply")
	replies.waitForMessages(1)
	return victim, survivor, replies
}

func TestLongPinDefersALockTimeoutOnlyWithinTheGracePeriod(t *testing.T) {
	runScript(t, func(s *script) {
		victim, survivor, replies := s.requestLongPins(600 * time.Millisecond)
		s.requireOutcome(model.OutcomeLockTimeout, survivor)
		replies.deliverMessages()
		s.requireOutcome(model.OutcomeCommitted, victim)
	})
}

func TestSuccessorWaitsForAnExtendedPin(t *testing.T) { runScript(t, runFailoverDuringExtendedPin) }

// runFailoverDuringExtendedPin delivers a pin reply after the end of the configured lease and an election.
func runFailoverDuringExtendedPin(s *script) {
	const replyDelay = 950 * time.Millisecond
	victim, survivor, replies := s.requestLongPins(0)
	heal := s.startFault(isolateNode, 1)
	claims := s.withholdMessages(anyNode, anyNode, "wire.Claim ")
	s.runFor(replyDelay)
	replies.deliverMessages()
	s.waitForAbort()
	claims.deliverMessages()
	heal()
	s.runUntil(2*config.MaxBreakTime, func() bool { return victim.hasEnded() && survivor.hasEnded() })
	s.requireOutcome(model.OutcomeDeadlock, victim)
}
