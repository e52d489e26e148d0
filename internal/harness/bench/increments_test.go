package bench

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/trace"
	"github.com/edgechase/edgechase/internal/verify/history"
)

func TestIncrementsBecomeLocksAndAddsBeforeTheCommit(t *testing.T) {
	sleep, commit := trace.Step{Op: trace.OpSleep, Duration: 1}, trace.Step{Op: trace.OpCommit}
	require.Equal(t,
		[]trace.Step{sleep, {Op: trace.OpLock, Key: "fee", Mode: model.Exclusive}, {Op: trace.OpAdd, Key: "fee", Delta: 2}, commit},
		expandIncrements([]trace.Step{{Op: trace.OpIncrement, Key: "fee", Delta: 2}, sleep, commit}))
}

func TestIncrementedRowIsCertainOnlyWithItsInitialValue(t *testing.T) {
	for _, initialValues := range []map[uint64]int64{nil, {}} {
		balances := newLedger(1)
		balances.initialValues = initialValues
		balances.applyIncrements([]history.Increment{{Key: "fee", Delta: 2}, {Key: "fee", Delta: 3}}, false)
		value, isCertain := balances.shards[0].getExpectedValue("fee")
		require.EqualValues(t, 5, value)
		require.Equal(t, initialValues != nil, isCertain)
	}
}
