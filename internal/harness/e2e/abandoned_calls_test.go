package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/config"
)

// Node 1 coordinates first calls that hold a row of node 2 and wait for one of node 3. No coordinator expires during the test.
func TestAbandonedFirstCallsReleaseTheirRows(t *testing.T) {
	f := startFaultFixture(t, func(cluster *config.Cluster) { cluster.Timers.Coordinator = 10 * time.Minute })
	const contendedKey, callCount = "{2}contended", 4
	holder, options := beginWriter(t, f.store, "0", contendedKey), client.TxnOptions{RoutingKey: keysByNode[0]}
	pipeline, callbacks := startPipeline(t, f.store)
	results := make(chan error, 2*callCount)
	for index := range callCount {
		keys := []string{"{1}sync" + string(rune('a'+index)), contendedKey}
		go func() {
			txn := f.store.Begin(options)
			_, _ = txn.GetManyForUpdate(t.Context(), keys) // Commit repeats any error.
			results <- txn.Commit(t.Context())
		}()
		var txn *client.AsyncTxn
		txn = pipeline.NewTxn(func(rows []client.Row, err error) {
			if len(rows) > 0 {
				txn.Commit(nil)
			} else {
				results <- err
			}
		})
		txn.Begin(options)
		callbacks <- func() { txn.Lock([]string{keys[0] + "async", contendedKey}, client.Exclusive, client.LockOption{}) }
	}
	waitForSteps := startCall(t, func() error {
		_, err := f.store.RunSteps(t.Context(), options, client.Add("{1}steps", 1), client.Add(contendedKey, 1))
		return err
	})
	f.waitForWaiters(t, 2*callCount+1)
	require.NoError(t, f.KillNodes(1))
	require.NoError(t, holder.Commit(t.Context()))
	for range 2 * callCount {
		require.NoError(t, startCall(t, func() error { return <-results })())
	}
	require.NoError(t, waitForSteps())
	require.Equal(t, []string{"1", "1"}, f.readValues(t, "{1}steps", contendedKey))
}
