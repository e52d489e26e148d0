package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/harness/knownissue"
)

func TestLeaderBehindABlackHoleIsReplacedInTime(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		stolenPercent int // 40 gives the leader a timeout extension.
		isOutgoing    bool
		// hasFallback delays the campaigns of both followers, as on slow nodes.
		hasFallback bool
	}{{0, false, false}, {0, true, false}, {40, false, false}, {40, true, false}, {0, false, true}, {40, true, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			r, voters := startStarvedShard(t, test.stolenPercent)
			for _, follower := range voters[1:] {
				follower.loops[0].engine.Replication().SetDraining(test.hasFallback)
			}
			faultyNodes, endFault := r.faults.blockDirections(voters[0], test.isOutgoing)
			heal, startTime := r.faults.trackFault("black-hole", faultyNodes, endFault), r.now
			require.True(t, r.pollUntil(5*time.Second, func() bool { return isServedByAny(voters[1:], 0) }))
			require.Less(t, r.now-startTime, config.MaxBreakTime-350*time.Millisecond)
			heal()
			r.runFor(2 * config.MaxBreakTime)
			require.Empty(t, r.violations)
		})
	}
}

// leaseExtenders give the leader of shard 0, node 1, the longest lease extension.
var leaseExtenders = map[string]func(*script){
	"long pin": func(s *script) {
		_, _, replies := s.requestLongPins(0)
		replies.deliverMessages()
	},
	"late heartbeats": func(s *script) {
		for _, latency := range []time.Duration{slowRoundTrip, 0} {
			s.getNode(2).extraSendLatency, s.getNode(3).extraSendLatency = latency, latency
			s.runFor(slowRoundTrip + latency)
		}
	},
}

// localRequests use shard 0 through node 1.
var localRequests = map[string]func(s *script, key string){
	"writes": func(s *script, key string) {
		s.beginCall(1, step{operation: exclusive, keys: []string{key}}).commitAfter(0)
	},
	// The snapshot of one tag opens without an entry, after a heartbeat that confirms the leadership.
	"snapshots": func(s *script, key string) { s.beginSnapshot(s.getNode(1), "{0}", []string{key}) },
}

// startBlackHole affects node 1, the first leader of shard 0.
func (s *script) startBlackHole(isOutgoing bool) (heal func()) {
	require.EqualValues(s.t, 1, s.locks.tables[0].leader.id)
	return s.startFault(func(f *faultInjector, target *node) ([]*node, func()) { return f.blockDirections(target, isOutgoing) }, 1)
}

// measureNextEpoch returns the time until shard 0 has a new lock table.
func (s *script) measureNextEpoch() time.Duration {
	table, startTime := s.locks.tables[0], s.now
	epoch := table.epoch
	s.runUntil(2*config.MaxBreakTime, func() bool { return table.epoch > epoch })
	require.Greater(s.t, table.epoch, epoch)
	s.t.Logf("the failover took %s", s.now-startTime)
	return s.now - startTime
}

// runWithExtendedLease calls check at the start of a black hole at the leader of shard 0, whose coordinator repeats one of localRequests.
func runWithExtendedLease(t *testing.T, check func(s *script, heal func())) {
	for cause, extendLease := range leaseExtenders {
		for requestKind, startRequest := range localRequests {
			for _, isOutgoing := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/%s/isOutgoing=%t", cause, requestKind, isOutgoing), func(t *testing.T) {
					runScript(t, func(s *script) {
						extendLease(s)
						for index := range 9 {
							s.schedule(time.Duration(index+1)*100*time.Millisecond, func() { startRequest(s, fmt.Sprint("{0}row", index)) })
						}
						check(s, s.startBlackHole(isOutgoing))
						s.runFor(3 * config.MaxBreakTime)
					})
				})
			}
		}
	}
}

func TestLeaderWithAnExtendedLeaseBehindABlackHoleIsReplacedInTime(t *testing.T) {
	runWithExtendedLease(t, func(s *script, heal func()) {
		require.Less(s.t, s.measureNextEpoch(), config.MaxBreakTime)
		heal()
	})
}

func TestShortBlackHoleEndsNoTermWithAnExtendedLease(t *testing.T) {
	runWithExtendedLease(t, func(s *script, heal func()) {
		epoch := s.locks.tables[0].epoch
		s.runFor(950 * time.Millisecond)
		heal()
		s.runFor(config.MaxBreakTime)
		require.Equal(s.t, epoch, s.locks.tables[0].epoch)
	})
}

func TestLeaderBehindABlackHoleOfASlowNetworkIsReplacedInTime(t *testing.T) {
	runScript(t, func(s *script) {
		for _, n := range s.nodes {
			n.extraSendLatency = slowRoundTrip / 2
		}
		s.runFor(config.MaxBreakTime)
		heal := s.startBlackHole(true)
		failoverTime := s.measureNextEpoch()
		heal()
		knownissue.ExpectFailure(s.t, "A wrong MTU beside long round trips", func(t require.TestingT) {
			require.Less(t, failoverTime, config.MaxBreakTime)
		})
	})
}
