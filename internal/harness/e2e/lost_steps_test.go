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
