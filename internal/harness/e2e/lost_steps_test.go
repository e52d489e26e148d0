package e2e

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
)

// startSteps sends steps as one attempt, through a Txn or an AsyncTxn.
func startSteps(t *testing.T, store *client.Client, isAsync bool, steps ...client.Step) (waitForResult func() ([]client.Row, error)) {
	var rows []client.Row
	runCall := func() (err error) {
		rows, err = store.Begin(client.TxnOptions{}).CommitSteps(t.Context(), steps)
		return err
	}
	if isAsync {
		pipeline, callbacks := startPipeline(t, store)
		results := make(chan error, 1)
		txn := pipeline.NewTxn(func(received []client.Row, err error) {
			for _, row := range received {
				rows = append(rows, client.Row{Value: slices.Clone(row.Value), Exists: row.Exists})
			}
			results <- err
		})
		txn.Begin(client.TxnOptions{})
		callbacks <- func() { txn.CommitSteps(nil, steps, client.LockOption{}) }
		runCall = func() error { return <-results }
	}
	waitForError := startCall(t, runCall)
	return func() ([]client.Row, error) {
		err := waitForError()
		return rows, err
	}
}

func TestPipelinedCallsSurviveAndApplyOnce(t *testing.T) {
	runWithNodeFailure(t, func(t *testing.T, f *fixture, failNode func()) {
		holder, steps := beginWriter(t, f.store, "10", keysByNode[0]), []client.Step{client.Add("{1}sync", 1), client.Add(keysByNode[0], 1)}
		waitForResults := []func() ([]client.Row, error){
			startSteps(t, f.store, false, steps...), startSteps(t, f.store, true, client.Add("{1}async", 1), steps[1]),
		}
		f.waitForWaiters(t, len(waitForResults))
		failNode()
		require.NoError(t, holder.Commit(t.Context()))
		for _, waitForResult := range waitForResults {
			rows, err := waitForResult()
			require.NoError(t, err)
			require.Equal(t, "1", string(rows[0].Value))
		}
		require.Equal(t, []string{"1", "1", "12"}, f.readValues(t, "{1}sync", "{1}async", keysByNode[0]))
	})
}

func TestCommittedStepsReturnRowsOrErrRowsLost(t *testing.T) {
	f := startFaultFixture(t)
	proxy := startProxy(t, f.getAddress(1))
	store := f.connectTo(t, proxy.address)
	proxy.dropsResponses.Store(true)
	holder := beginWriter(t, f.store, "0", "counter")
	var waitForAdds, waitForPuts []func() ([]client.Row, error)
	for _, isAsync := range []bool{false, true} {
		waitForAdds = append(waitForAdds, startSteps(t, store, isAsync, client.Add("counter", 1)))
	}
	f.waitForWaiters(t, 2)
	for _, isAsync := range []bool{false, true} {
		waitForPuts = append(waitForPuts, startSteps(t, store, isAsync, client.Expect("counter", []byte("2")), client.Delete("other")))
	}
	f.waitForWaiters(t, 4)
	require.NoError(t, holder.Commit(t.Context()))
	f.waitForWaiters(t, 0)
	require.NoError(t, store.SetAddresses([]string{f.getAddress(2)}))
	for index, waitForAdd := range waitForAdds {
		_, err := waitForAdd()
		require.ErrorIs(t, err, client.ErrRowsLost)
		var unknown *client.UnknownOutcomeError
		require.ErrorAs(t, err, &unknown)
		assertLookup(t, f.store, unknown.TxnID, unknown.FirstWriteKey, true)
		rows, err := waitForPuts[index]()
		require.NoError(t, err)
		require.Equal(t, []client.Row{{Exists: true}, {}}, rows)
	}
	require.Equal(t, []string{"2"}, f.readValues(t, "counter"))
}

// startStepsAfterLock locks key in mode, and then starts steps as in startSteps.
func startStepsAfterLock(
	t *testing.T, store *client.Client, isAsync bool, key string, mode client.LockMode, steps ...client.Step,
) (waitForResult func() error) {
	if isAsync {
		pipeline, callbacks := startPipeline(t, store)
		results := make(chan error, 1)
		txn := pipeline.NewTxn(func(_ []client.Row, err error) { results <- err })
		txn.Begin(client.TxnOptions{})
		callbacks <- func() { txn.Lock([]string{key}, mode, client.LockOption{}) }
		require.NoError(t, <-results)
		callbacks <- func() { txn.CommitSteps(nil, steps, client.LockOption{}) }
		return startCall(t, func() error { return <-results })
	}
	txn := store.Begin(client.TxnOptions{})
	lockRow := txn.Get
	if mode == client.Exclusive {
		lockRow = txn.GetForUpdate
	}
	_, err := lockRow(t.Context(), key)
	require.NoError(t, err)
	return startCall(t, func() error {
		_, err := txn.CommitSteps(t.Context(), steps, client.WithLockTimeout(testTimeout))
		return err
	})
}

func TestPipelinedCallsAfterEarlierLocksSurviveAndApplyOnce(t *testing.T) {
	runWithNodeFailure(t, func(t *testing.T, f *fixture, failNode func()) {
		holder, last := beginWriter(t, f.store, "10", keysByNode[1]), client.Add(keysByNode[1], 1)
		var waitForResults []func() error
		for key, isAsync := range map[string]bool{"{0}sync": false, "{0}async": true} {
			waitForResults = append(waitForResults,
				startStepsAfterLock(t, f.store, isAsync, key, client.Exclusive, client.Add(key, 1), last),
				startStepsAfterLock(t, f.store, isAsync, "{0}read", client.Shared, client.Put(key+"-large", make([]byte, 100_000)), last))
		}
		f.waitForWaiters(t, len(waitForResults))
		failNode()
		require.NoError(t, holder.Commit(t.Context()))
		for _, waitForResult := range waitForResults {
			require.NoError(t, waitForResult())
		}
		require.Equal(t, []string{"1", "1", "14"}, f.readValues(t, "{0}sync", "{0}async", keysByNode[1]))
	})
}
