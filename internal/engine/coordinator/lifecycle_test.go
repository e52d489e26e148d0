package coordinator

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

func TestOnlyListedTransitionsAreValid(t *testing.T) {
	for name, test := range map[string]struct {
		transition func(*transaction)
		validFrom  []state
	}{
		"locking":             {(*transaction).becomeLocking, []state{stateIdle, stateDelayed, statePreparingAhead}},
		"idle":                {(*transaction).becomeIdle, []state{stateLocking}},
		"delayed with a lock": {(*transaction).becomeDelayed, nil},
		"withdrawing":         {func(txn *transaction) { txn.becomeWithdrawing(model.OutcomeCanceled) }, []state{stateLocking}},
		"preparing":           {(*transaction).becomePreparing, []state{stateIdle}},
		"deciding":            {(*transaction).becomeDeciding, []state{statePreparing}},
		"failed": {
			func(txn *transaction) { txn.becomeEnded(ending{outcome: model.OutcomeLockLost}) },
			[]state{stateIdle, stateDelayed, stateLocking, stateWithdrawing, statePreparing, stateDeciding, statePreparingAhead},
		},
		"committed without the primary's answer": {func(txn *transaction) { txn.becomeEnded(ending{outcome: model.OutcomeCommitted}) }, nil},
	} {
		for from := range stateEnded + 1 {
			txn := &transaction{lifecycle: lifecycle{state: from}, held: heldLocks{participants: []participant{{commitRequest: []byte{1}}}}}
			txn.call.delivery = deliverySentOnce
			requireResult := require.Panics
			if slices.Contains(test.validFrom, from) {
				requireResult = require.NotPanics
			}
			requireResult(t, func() { test.transition(txn) }, "%s to %s", from, name)
		}
	}
}

func TestLocksAreNotReleasedWhileThePrimaryMayCommit(t *testing.T) {
	c := newTestCoordinator()
	txn := startTestCommit(c, "key", 1)
	require.Panics(t, func() { c.txns.fail(txn, ending{outcome: model.OutcomeCanceled}) })
}
