package sim

import (
	"flag"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/recoveryplan"
)

var recoverySeedCount = flag.Uint64("recovery-seeds", 24, "number of seeds of TestRandomRunsWithRecoveries")

// recoverFromNode3 loses the other replicas of shard 0, and accepts the loss. It returns a function that starts them again.
func (s *script) recoverFromNode3(reconnectNode3 func()) (plan *recoveryplan.Plan, restart func()) {
	restartFirst, restartSecond := s.startFault((*faultInjector).crashNode, 1), s.startFault((*faultInjector).crashNode, 2)
	s.runFor(time.Second)
	s.network.partitionPastDropTimeout(s.nodes[:2], s.nodes[2:3])() // A crash keeps a random prefix of their frames to node 3.
	reconnectNode3()
	s.runFor(time.Second)
	table := s.locks.tables[0]
	epoch := table.epoch
	command := &recoveryCommand{world: s.world, lostNodes: s.nodes[:2], acceptsLoss: true, done: func(applied *recoveryplan.Plan) { plan = applied }}
	command.start()
	s.waitUntil("the recovery", func() bool { return plan != nil && table.epoch > epoch })
	return plan, func() {
		restartFirst()
		restartSecond()
	}
}

// Node 3 has the prepare of shard 0, but not its commit. The primary, shard 3, has forgotten the decision.
func runRecoveryOfAForgottenCommit(s *script) {
	writer, decisions := s.beginHolding(0, exclusive, "{3}primary", "{0}participant"), s.withholdMessages(anyNode, anyNode, "Decision")
	s.requireCommitOutcome(model.OutcomeCommitted, writer)
	s.runFor(settleTime)
	reconnect := s.startFault(isolateNode, 3)
	decisions.deliverMessages()
	s.runFor(time.Second)
	plan, restart := s.recoverFromNode3(reconnect)
	require.Equal(s.t, []recoveryplan.TxnPlan{{Txn: writer.Txn, Primary: 3, Result: recoveryplan.TxnLookedUp}}, plan.Txns)
	s.runFor(2 * time.Second)
	restart()
}

func TestRecoveredPrepareCommitsAlthoughItsPrimaryHasForgottenTheDecision(t *testing.T) {
	runScript(t, runRecoveryOfAForgottenCommit)
}

// Node 3 lacks the revocation of the first holder, whose row a second one has then locked.
func runClaimAfterARecovery(s *script) {
	earlier := s.beginHolding(0, exclusive, "{0}a")
	reconnect := s.startFault(isolateNode, 3)
	resume, later := s.expireCoordinator(), s.beginAttempt(s.getNode(resumeNode), 0)
	s.acquireLocks(later, exclusive, "{0}a")
	laterClaims := s.withholdMessages(resumeNode, anyNode, claimText)
	_, restart := s.recoverFromNode3(func() {
		reconnect()
		resume()
	})
	s.requireCommitOutcome(model.OutcomeLockLost, earlier)
	laterClaims.deliverMessages()
	s.requireCommitOutcome(model.OutcomeLockLost, later)
	restart()
}

func TestNewGenerationAcceptsNoClaim(t *testing.T) { runScript(t, runClaimAfterARecovery) }

// runWithRecoveries is Run in ModeFaults, in which half of the faults are lost nodes.
func runWithRecoveries(seed uint64, options Options) Result {
	random := newRandomSource(seed)
	p := drawPlan(random)
	for p.mode != ModeFaults || p.nodeCount < 3 {
		p = drawPlan(random)
	}
	w := newWorld(p, random, options)
	for range 3 {
		w.faults.kinds = append(w.faults.kinds, drawElement(random, faultKinds), faultKind{"lost-nodes", false, (*faultInjector).loseNodes})
	}
	w.runAllPhases()
	result := w.collectResult()
	result.Seed = seed
	return result
}

func TestRandomRunsWithRecoveries(t *testing.T) {
	t.Parallel()
	var appliedCount atomic.Uint64
	t.Cleanup(func() { require.NotZero(t, appliedCount.Load(), "no run has applied a plan") })
	for seed := range *recoverySeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			options := Options{Verify: true}
			if *isScriptTraced {
				options.Trace = t.Output()
			}
			result := runWithRecoveries(seed, options)
			t.Logf("%d plans applied, %d abandoned, %d refused",
				result.Coverage[counterRecoveries], result.Coverage[counterAbandonedRecoveries], result.Coverage[counterRefusedRecoveries])
			appliedCount.Add(result.Coverage[counterRecoveries])
			checkRandomRun(t, result.Err())
		})
	}
}
