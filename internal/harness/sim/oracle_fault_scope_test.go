package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify"
)

func TestOracleAcceptsOnlyFaultsOfTheTransaction(t *testing.T) {
	t.Parallel()
	// Each body uses shards 0 and 1 at most, whose replicas are on nodes 1 to 4.
	for promise, body := range map[verify.Promise]func(*script){
		verify.P3: func(s *script) {
			pins := s.withholdMessages(anyNode, anyNode, "pinRequest")
			s.closePair()
			s.runFor(3 * time.Second)
			pins.deliverMessages()
		},
		verify.P9: func(s *script) {
			requests := s.withholdMessages(coordinatorNode, anyNode, "")
			a := s.beginWaiting("{0}a")
			require.True(s.t, s.runUntil(2*s.cluster.Timers.Unavailable, a.hasEnded))
			requests.removeInterceptor()
		},
	} {
		for name, test := range map[string]struct {
			faultyNodes []model.NodeID
			isExcused   bool
		}{
			"unrelated node": {[]model.NodeID{6}, false},
			"one follower":   {[]model.NodeID{3}, false},
			"leader":         {[]model.NodeID{1}, true},
			"two followers":  {[]model.NodeID{2, 3}, true},
			"coordinator":    {[]model.NodeID{coordinatorNode}, true},
		} {
			result := collectScriptResult(t, 0, func(s *script) {
				var nodes []*node
				for _, id := range test.faultyNodes {
					nodes = append(nodes, s.getNode(id))
				}
				defer s.faults.trackFault("scripted", nodes, func() {})()
				body(s)
			})
			isReported := slices.ContainsFunc(result.Violations, func(v Violation) bool { return v.Promise == promise })
			require.Equal(t, !test.isExcused, isReported, "%s, fault of %s: %v", promise, name, result.Violations)
		}
	}
}

// The fence on shard 4 waits for shard 0, which has no quorum. No fault affects the no-wait call itself.
func TestNoWaitCallBehindABlockedFenceIsAConflict(t *testing.T) {
	runScript(t, func(s *script) {
		victim, _ := s.closePair("{4}c")
		s.waitForAbort()
		heals := []func(){s.startFault(isolateNode, 3), s.startFault((*faultInjector).pauseNode, 1)}
		s.requireOutcome(model.OutcomeDeadlock, victim)
		s.requireOutcome(model.OutcomeLockNotAvailable, s.beginNoWait("{4}c"))
		for _, heal := range heals {
			heal()
		}
	})
}
