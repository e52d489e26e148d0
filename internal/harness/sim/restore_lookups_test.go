package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/coordinator"
	"github.com/edgechase/edgechase/internal/harness/knownissue"
)

// A transaction that begins just after a restore can have an earlier ID, because the ID was reserved before, or comes from a slower clock.
func TestLookupOfAnIDFromBeforeTheEndOfARestoreIsConclusive(t *testing.T) {
	t.Parallel()
	w := newWorld(makeLocalNetworkPlan(3, 3), newRandomSource(0), Options{})
	w.plan.mode, w.plan.duration = ModeHealthy, time.Second
	w.startCluster()
	a := w.beginAttempt(w.nodes[0], 0)
	require.True(t, w.runUntil(time.Second, a.coordinatorNode.acceptsClients) && a.connect(a.coordinatorNode))
	request := coordinator.LookupRequest{Txn: a.reserveID(new(pb.Call)), FirstWriteKey: "{0}a"}
	target := a.connection.loop
	w.openAttempts.remove(a)
	require.True(t, w.runRestores(), w.violations)
	outcome := model.OutcomeOpen
	target.post(func() {
		target.engine.Coordinator().LookUpOutcome(request, func(result coordinator.LookupResult) { outcome = interpretLookup(request, result) })
	})
	require.True(t, w.runUntil(completionTimeout, func() bool { return outcome != model.OutcomeOpen }))
	require.NotEqual(t, model.OutcomeCommitted, outcome)
	knownissue.ExpectIntermittentFailure(t, "an outcome just after a restore stays unknown", func(t require.TestingT) {
		require.NotEqual(t, model.OutcomeUnknown, outcome)
	})
}
