package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/knownissue"
	"github.com/edgechase/edgechase/internal/verify"
)

// isolationAfterHiddenPause keeps the news of an election from a node that still trusts its leases.
const isolationAfterHiddenPause = 300 * time.Millisecond

// pauseNodeAndItsClocks is a pause that the hypervisor hides from the guest.
// Afterwards, cutOff keeps target from some other nodes.
func pauseNodeAndItsClocks(f *faultInjector, target *node, cutOff func(*faultInjector, *node) (heal func())) ([]*node, func()) {
	if target.isPaused || !target.isRunning() {
		return nil, nil
	}
	startTime, loops := f.now, target.loops
	target.setPaused(true)
	endIsolation := f.trackFault("partition", []*node{target}, f.network.partitionNodes(target))
	return []*node{target}, func() {
		if target.isPaused && slices.Equal(loops, target.loops) {
			f.hasHiddenPause = true
			target.clock.monotonicOffset -= target.clock.readMonotonic(f.now) - target.clock.readMonotonic(startTime)
		}
		target.setPaused(false)
		endIsolation()
		f.schedule(isolationAfterHiddenPause, f.trackFault("partition", f.nodes, cutOff(f, target)))
	}
}

// cutRandomSenders lets the other nodes reach a stale leader before its followers do.
func cutRandomSenders(f *faultInjector, target *node) func() {
	var heals []func()
	for _, sender := range f.nodes {
		if sender != target && f.random.drawBool(60) {
			heals = append(heals, f.network.cutLink(sender, target), f.network.cutLink(target, sender))
		}
	}
	return func() {
		for _, heal := range heals {
			heal()
		}
	}
}

// selectViolations omits the stale reads of transactions that did not commit.
func selectViolations(violations []Violation, promises ...verify.Promise) []Violation {
	return slices.DeleteFunc(slices.Clone(violations), func(v Violation) bool { return v.MatchesKnownIssue || !slices.Contains(promises, v.Promise) })
}

// P1, P4, P6 and P7 assume the clock rate, so these runs check only P5.
func TestCommitsAndSnapshotsAreSerializableUnderHiddenPauses(t *testing.T) {
	for seed := range 20 * *scriptSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := newRandomSource(seed)
			p := drawPlan(random)
			p.mode, p.duplicatePercent, p.reorderPercent = ModeFaults, 0, 0
			options := Options{}
			if *isScriptTraced {
				options.Trace = t.Output()
			}
			w := newWorld(p, random, options)
			w.faults.kinds = []faultKind{{"pause", false, func(f *faultInjector, target *node) ([]*node, func()) {
				return pauseNodeAndItsClocks(f, target, cutRandomSenders)
			}}}
			w.runAllPhases()
			require.Empty(t, selectViolations(w.violations, verify.P5, Internal))
		})
	}
}

func TestHiddenPauseGivesALockNoSecondHolder(t *testing.T) {
	t.Parallel()
	result := collectScriptResult(t, 0, func(s *script) {
		resume := s.startFault(func(f *faultInjector, target *node) ([]*node, func()) {
			return pauseNodeAndItsClocks(f, target, func(f *faultInjector, target *node) func() { return f.network.partitionNodes(target) })
		}, 1) // the leader of shard 0
		writer := s.beginHolding(0, exclusive, "{0}a")
		resume()
		reader := s.beginAttempt(s.getNode(1), 0)
		reader.addSteps(step{operation: shared, keys: []string{"{0}a"}})
		s.runFor(settleTime)
		s.requireCommitOutcome(model.OutcomeCommitted, writer)
		wasGranted := reader.isGranted()
		reader.commitAfter(0)
		require.True(t, s.runUntil(completionTimeout, reader.hasEnded))
		require.False(t, wasGranted && reader.Outcome == model.OutcomeCommitted, "the stale holder has committed")
	})
	require.Empty(t, selectViolations(result.Violations, verify.P5, Internal))
	knownissue.ExpectFailure(t, "A hidden pause", func(t require.TestingT) { require.Empty(t, result.Violations) })
}
