package shard

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

// TestTransitionsFollowTheDiagram tries each transition of a live transaction in each phase.
func TestTransitionsFollowTheDiagram(t *testing.T) {
	for name, test := range map[string]struct {
		transition func(*txnState)
		sources    []txnPhase
		target     txnPhase
	}{
		"startRequest":  {func(s *txnState) { s.startRequest(1) }, []txnPhase{phaseIdle}, phaseIdle},
		"grantKeys":     {func(s *txnState) { s.grantKeys(1) }, []txnPhase{phaseIdle, phaseDeferred}, phaseIdle},
		"deferRequest":  {(*txnState).deferRequest, []txnPhase{phaseIdle}, phaseDeferred},
		"startWait":     {func(s *txnState) { s.startWait(nil) }, []txnPhase{phaseIdle}, phaseWaiting},
		"finishWait":    {(*txnState).finishWait, []txnPhase{phaseWaiting}, phaseIdle},
		"becomeVictim":  {func(s *txnState) { s.becomeVictim(nil) }, []txnPhase{phaseWaiting}, phaseCertifying},
		"startCommit":   {(*txnState).startCommit, []txnPhase{phaseIdle, phaseStaged}, phaseCommitting},
		"stageCommit":   {(*txnState).stageCommit, []txnPhase{phaseIdle}, phaseStaged},
		"startPrepare":  {(*txnState).startPrepare, []txnPhase{phaseIdle}, phasePreparing},
		"finishPrepare": {(*txnState).finishPrepare, []txnPhase{phasePreparing}, phasePrepared},
		"failRequest": {
			func(s *txnState) { s.failRequest(model.OutcomeCanceled) },
			[]txnPhase{phaseIdle, phaseWaiting, phaseDeferred, phaseCertifying}, phaseFailed,
		},
	} {
		for phase := range txnPhase(len(storedPhases)) {
			state := &txnState{phase: phase}
			if slices.Contains(test.sources, phase) {
				test.transition(state)
				require.Equal(t, test.target, state.phase, "%s in phase %s", name, phase)
			} else {
				require.Panics(t, func() { test.transition(state) }, "%s in phase %s", name, phase)
			}
		}
	}
}

func TestProposedWritesKeepTheirLocksUntilTheEnd(t *testing.T) {
	for _, phase := range []txnPhase{phaseCommitting, phasePreparing, phasePrepared} {
		state := &txnState{phase: phase}
		require.Panics(t, state.releaseLocks)
		state.end()
		state.releaseLocks()
		require.True(t, state.isRemovable())
	}
}

func TestReleasedTransactionCannotCommit(t *testing.T) {
	state := new(txnState)
	state.releaseLocks()
	for _, transition := range []func(){state.startCommit, state.startPrepare, state.addFence, state.releaseLocks} {
		require.Panics(t, transition)
	}
}
