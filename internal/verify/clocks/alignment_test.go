package clocks

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify/history"
	"github.com/edgechase/edgechase/internal/verify/source"
	"github.com/edgechase/edgechase/internal/verify/steady"
)

func TestReservedIDsAreNoClockConflict(t *testing.T) {
	const attemptTime = 1000 * steady.Second
	for _, test := range []struct {
		name string
		// idTime and lockPoint are cluster times; attemptTime is the client's.
		idTime, lockPoint  int64
		outcome            model.Outcome
		isConflictExpected bool
	}{
		{"reserved ID", attemptTime - 25*steady.Second, attemptTime, model.OutcomeCommitted, false},
		{"reserved ID of a victim", attemptTime - 25*steady.Second, 0, model.OutcomeDeadlock, false},
		{"client ahead", attemptTime - steady.Second, attemptTime - steady.Second, model.OutcomeCommitted, true},
		{"client ahead in a history without lock points", attemptTime - steady.Second, 0, model.OutcomeCommitted, true},
		{"client behind, with a reserved ID", attemptTime - 25*steady.Second, attemptTime + steady.Second, model.OutcomeCommitted, true},
		{"client of a victim behind", attemptTime + steady.Second, 0, model.OutcomeDeadlock, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			alignment := NewAlignment(&source.Input{HostCount: 1, ClockTolerance: steady.Second / 10}, nil, nil)
			summary := alignment.NewAttemptSummary()
			summary.AddAttempt(&history.Attempt{
				Txn: model.TxnID{Sequence: uint64(test.idTime)}, LockPoint: test.lockPoint, Outcome: test.outcome,
				StartTime: attemptTime / steady.Microsecond, EndTime: attemptTime / steady.Microsecond,
			})
			alignment.MergeAttempts(new(source.HistoryFile), summary)
			require.Equal(t, test.isConflictExpected, alignment.detectConflict())
		})
	}
}
