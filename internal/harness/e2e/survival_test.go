package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
)

// runWithNodeFailure runs body with each way in which node 1, the leader and coordinator for shard 0, can fail.
// failNode returns after the shards would have expired that coordinator.
func runWithNodeFailure(t *testing.T, body func(t *testing.T, f *fixture, failNode func())) {
	t.Parallel()
	for name, injectFault := range map[string]func(*fixture) error{
		"kill":  func(f *fixture) error { return f.KillNodes(1) },
		"pause": func(f *fixture) error { return f.PauseNodes(1) },
		"stop":  (*fixture).stopFirstNode,
	} {
		t.Run(name, func(t *testing.T) {
			f := startFaultFixture(t)
			body(t, f, func() {
				require.NoError(t, injectFault(f))
				time.Sleep(2 * f.Config.Timers.Coordinator)
				if name == "pause" {
					require.NoError(t, f.ResumeNodes(1))
				}
			})
		})
	}
}

func TestHolderAndWaitersSurviveInOrder(t *testing.T) {
	runWithNodeFailure(t, func(t *testing.T, f *fixture, failNode func()) {
		holder, ctx := beginWriter(t, f.store, "holder", keysByNode...), t.Context()
		var waitForResults []func() error
		for index := range 8 {
			txn := f.store.Begin(client.TxnOptions{})
			if index < 5 { // Those that hold a lock are ahead of the others, and have different coordinators.
				require.NoError(t, txn.Delete(ctx, fmt.Sprintf("{%d}own", index)))
			}
			waitForResults = append(waitForResults, startCall(t, func() error {
				row, _ := txn.GetForUpdate(ctx, keysByNode[0]) // Commit repeats any error.
				_ = txn.Put(ctx, keysByNode[0], fmt.Append(row.Value, index))
				return txn.Commit(ctx)
			}))
			f.waitForWaiters(t, index+1)
			time.Sleep(100 * time.Millisecond) // A client knows its position only to within a round trip.
		}
		failNode()
		require.NoError(t, holder.Commit(ctx))
		for _, waitForResult := range waitForResults {
			require.NoError(t, waitForResult())
		}
		require.Equal(t, []string{"holder01234567", "holder", "holder"}, f.readValues(t, keysByNode...))
	})
}

// startPipeline returns a pipeline, and the queue of its event loop.
func startPipeline(t *testing.T, store *client.Client) (*client.Pipeline, chan<- func()) {
	callbacks := make(chan func(), 100)
	go func() {
		for {
			select {
			case callback := <-callbacks:
				callback()
			case <-t.Context().Done():
				return
			}
		}
	}()
	pipeline, err := store.NewPipeline(func(callback func()) { callbacks <- callback })
	require.NoError(t, err)
	return pipeline, callbacks
}

func TestAsyncTransactionsSurvive(t *testing.T) {
	runWithNodeFailure(t, func(t *testing.T, f *fixture, failNode func()) {
		pipeline, callbacks := startPipeline(t, f.store)
		results := make(chan error, 100)
		runCall := func(resultCount int, call func()) {
			callbacks <- call
			for range resultCount {
				require.NoError(t, startCall(t, func() error { return <-results })())
			}
		}
		beginHolding := func(key string) *client.AsyncTxn {
			txn := pipeline.NewTxn(func(_ []client.Row, err error) { results <- err })
			txn.Begin(client.TxnOptions{})
			runCall(1, func() { txn.Lock([]string{key}, client.Exclusive, client.LockOption{}) })
			return txn
		}
		makeWrites := func(key string) []client.Write {
			return []client.Write{{Key: key, Row: client.Row{Value: []byte("written"), Exists: true}}}
		}
		holder, waiter := beginHolding("{0}a"), beginHolding("{0}b")
		runCall(0, func() { waiter.Lock([]string{"{0}a"}, client.Exclusive, client.LockOption{}) })
		f.waitForWaiters(t, 1)
		failNode()
		require.Empty(t, results)
		runCall(2, func() { holder.Commit(makeWrites("{0}a")) })
		runCall(1, func() { waiter.Commit(makeWrites("{0}b")) })
		require.Equal(t, []string{"written", "written"}, f.readValues(t, "{0}a", "{0}b"))
	})
}
