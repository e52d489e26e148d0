package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

// The client keeps its first session open, and the claim for shard 3 outlasts timers.coordinator.
func TestDrainingCoordinatorKeepsATransactionUntilAllShardsHaveItsSuccessor(t *testing.T) {
	t.Parallel()
	for name, isWaiting := range map[string]bool{"idle": false, "waiting": true} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				blocker := s.beginAttempt(s.getNode(5), 0)
				holder := s.beginHolding(0, exclusive, "{0}a")
				if isWaiting {
					s.acquireLocks(blocker, exclusive, "{3}b")
					holder.lockAndCommit("{3}b")
					s.runFor(settleTime)
				} else {
					s.acquireLocks(blocker, exclusive, "{3}c")
					s.acquireLocks(holder, exclusive, "{3}b")
				}
				previous := holder.connection.loop.engine.Coordinator()
				s.getNode(coordinatorNode).setDraining(true)
				claims := s.withholdMessages(resumeNode, 4, claimText)
				holder.resumeOn(s.getNode(resumeNode))
				s.runFor(2 * s.cluster.Timers.Coordinator)
				require.Equal(s.t, 1, previous.GetOpenCount())
				claims.deliverMessages()
				s.waitUntil("the end of the replaced transaction", func() bool { return previous.GetOpenCount() == 0 })
				s.runFor(2 * s.cluster.Timers.Coordinator)
				if blocker.commitAfter(0); !isWaiting {
					holder.commitAfter(0)
				}
				s.requireOutcome(model.OutcomeCommitted, blocker, holder)
				s.getNode(coordinatorNode).setDraining(false)
			})
		})
	}
}
