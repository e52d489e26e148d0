package bench

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/trace"
	"github.com/edgechase/edgechase/internal/harness/workload"
	"github.com/edgechase/edgechase/internal/verify/history"
)

// faultyTarget is a store without locks, whose faults a test chooses. It refuses every no-wait call.
type faultyTarget struct {
	rows        sync.Map
	dropsWrites bool
	writeErr    error
	// isNextWriteHealthy exempts one commit from dropsWrites and writeErr.
	isNextWriteHealthy atomic.Bool
}

func (f *faultyTarget) newTxnFactory(post func(func())) (txnFactory, error) {
	return func(handler client.ResultHandler) targetTxn {
		return &goroutineTxn{runContext: context.Background(), post: post, handler: handler, calls: f}
	}, nil
}

func (*faultyTarget) addToSummary(*Summary)    {}
func (*faultyTarget) close()                   {}
func (*faultyTarget) rollBack(context.Context) {}

func (f *faultyTarget) lockRows(_ context.Context, keys []string, _ model.Mode, limit lockLimit) ([]client.Row, error) {
	if limit.noWait {
		return nil, client.ErrLockNotAvailable
	}
	rows := make([]client.Row, len(keys))
	for index, key := range keys {
		value, _ := f.rows.Load(key)
		rows[index], _ = value.(client.Row)
	}
	return rows, nil
}

func (f *faultyTarget) commitWrites(_ context.Context, writes []client.Write) error {
	if len(writes) == 0 {
		return nil
	}
	isHealthy := f.isNextWriteHealthy.Swap(false)
	for _, write := range writes {
		if isHealthy || !f.dropsWrites {
			f.rows.Store(write.Key, client.Row{Value: slices.Clone(write.Row.Value), Exists: true})
		}
	}
	if isHealthy {
		return nil
	}
	return f.writeErr
}

func runOnTarget(t *testing.T, store target, source trace.Source, options Options) (Summary, error) {
	t.Helper()
	options.Progress = t.Output()
	run := &runner{options: options, target: store, ledger: newLedger(1)}
	return run.execute(t.Context(), source, history.Header{})
}

func TestSummaryReportsStoreFaults(t *testing.T) {
	for expected, test := range map[string]struct {
		store             *faultyTarget
		allowFaults, isOK bool
	}{
		"10 rows read":                         {store: &faultyTarget{}, isOK: true},
		"10 rows do not match":                 {store: &faultyTarget{dropsWrites: true}},
		`is "2000000"; expected 0`:             {store: &faultyTarget{writeErr: client.ErrDeadlock}},
		"2 transactions ended as LOCK_LOST":    {store: &faultyTarget{dropsWrites: true, writeErr: client.ErrLockLost}},
		"none of the 2 transactions committed": {store: &faultyTarget{dropsWrites: true, writeErr: client.ErrLockLost}, allowFaults: true},
		"2 attempts ended as LOCK_LOST":        {store: &faultyTarget{dropsWrites: true, writeErr: client.ErrLockLost}, allowFaults: true, isOK: true},
		"5 rows were not checked":              {store: &faultyTarget{writeErr: client.ErrOutcomeUnknown}, allowFaults: true, isOK: true},
	} {
		test.store.isNextWriteHealthy.Store(test.isOK)
		parameters := map[string]string{"rows": "10", "batch": "5", "max_attempts": "2"}
		source, err := workload.New(workload.Options{Name: "load", Rate: 1000, Duration: time.Second, Parameters: parameters}, 1, trace.Part{})
		require.NoError(t, err)
		summary, err := runOnTarget(t, test.store, source, Options{AllowFaultOutcomes: test.allowFaults})
		require.NoError(t, err)
		var text strings.Builder
		require.NoError(t, summary.WriteText(&text))
		require.Contains(t, text.String(), expected)
		require.Equal(t, test.isOK, summary.OK, expected)
	}
}

func TestAddRejectsUnusableValues(t *testing.T) {
	const line = `{"id":"t","steps":[{"op":"lock","key":"k","mode":"exclusive"},{"op":"add","key":"k","delta":1},{"op":"commit"}]}`
	for value, expected := range map[string]string{"text": "is not a decimal int64", "9223372036854775807": "overflows int64"} {
		store := &faultyTarget{}
		store.rows.Store("k", client.Row{Value: []byte(value), Exists: true})
		summary, err := runOnTarget(t, store, trace.NewReader(strings.NewReader(line), trace.Part{}), Options{})
		require.NoError(t, err)
		require.ErrorContains(t, summary.Err(), expected)
		require.Equal(t, map[string]uint64{"ROLLED_BACK": 1}, summary.Outcomes)
	}
}

func TestInsertRejectsAnExistingRow(t *testing.T) {
	const line = `{"id":"t","steps":[{"op":"lock","key":"k","mode":"exclusive"},{"op":"add","key":"k","delta":1,"insert":true},{"op":"commit"}]}`
	store := &faultyTarget{}
	store.rows.Store("k", client.Row{Value: []byte("0"), Exists: true})
	summary, err := runOnTarget(t, store, trace.NewReader(strings.NewReader(line), trace.Part{}), Options{})
	require.NoError(t, err)
	require.ErrorContains(t, summary.Err(), "the step is an insert")
	require.Equal(t, map[string]uint64{"ROLLED_BACK": 1}, summary.Outcomes)
}

func TestMalformedTraceLetsStartedTransactionsEnd(t *testing.T) {
	const text = `{"id":"t","steps":[{"op":"barrier","name":"b","parties":2},{"op":"commit"}]}` + "\n{"
	summary, err := runOnTarget(t, &faultyTarget{}, trace.NewReader(strings.NewReader(text), trace.Part{}), Options{})
	require.ErrorContains(t, err, "trace line 2")
	require.EqualValues(t, 1, summary.Committed)
}

func TestBarrierStaysOpenAfterItsRemoval(t *testing.T) {
	var table barrierTable
	addMember := func(name string) *barrier {
		return table.addMember(&trace.Transaction{Steps: []trace.Step{{Op: trace.OpBarrier, Key: name, Parties: 2}}})[0]
	}
	for index := range 3 * minSweepSize {
		table.addArrivals(addMember(strconv.Itoa(index)), 1)
		table.addArrivals(addMember(strconv.Itoa(index)), 1)
	}
	require.LessOrEqual(t, len(table.byName), minSweepSize)
	require.Zero(t, addMember("0").missingCount)
	require.EqualValues(t, 2, addMember("new").missingCount)
}
