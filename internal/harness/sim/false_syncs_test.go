package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/knownissue"
	"github.com/edgechase/edgechase/internal/verify"
)

// Every disk confirms the syncs of one commit, and has none of them after a power loss.
func TestCommitSurvivesAPowerLossAfterFalseSyncs(t *testing.T) {
	t.Parallel()
	result := collectScriptResult(t, 0, func(s *script) {
		for _, n := range s.nodes {
			n.backup = n.disk.Clone()
		}
		s.requireCommitOutcome(model.OutcomeCommitted, s.beginHolding(0, exclusive, "{0}a"))
		restorePower := s.startFault((*faultInjector).crashAllNodes, 1)
		for _, n := range s.nodes {
			n.disk = n.backup
			clear(n.registry)
		}
		restorePower()
	})
	knownissue.ExpectFailure(t, "A false fdatasync", func(t require.TestingT) { require.Empty(t, selectViolations(result.Violations, verify.P5)) })
}
