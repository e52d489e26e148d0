package e2e

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/model"
)

// With default options, the attempts of a call outlast the outage only if waiting for the retry budget uses none.
func TestCallsWithoutADeadlineOutlastAnOutage(t *testing.T) {
	const callCount, outageDuration = 1000, 30 * time.Second
	t.Parallel()
	for name, killedNodes := range map[string][]model.NodeID{"no quorum": {2, 3}, "no node": {1, 2, 3}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, ctx := startFixture(t, 6), t.Context()
			require.NoError(t, f.KillNodes(killedNodes...))
			// A leader grants locks until its lease ends, and the commits that follow have an unknown outcome.
			require.Eventually(t, func() bool {
				txn := f.store.Begin(client.TxnOptions{})
				defer txn.Rollback(ctx)
				return errors.Is(txn.Delete(ctx, keysByNode[0]), client.ErrUnavailable)
			}, testTimeout, pollInterval)
			var calls sync.WaitGroup
			errs := make([]error, callCount)
			for index := range callCount {
				calls.Go(func() {
					errs[index] = f.store.RunTransaction(ctx, client.TxnOptions{}, func(txn *client.Txn) error {
						return txn.Put(ctx, fmt.Sprint("row/", index), []byte("value"))
					})
				})
			}
			time.Sleep(outageDuration)
			require.NoError(t, f.StartNodes(killedNodes...))
			restartTime := time.Now()
			calls.Wait()
			t.Logf("the last call returned %v after the restart", time.Since(restartTime))
			for index, err := range errs {
				require.NoError(t, err, "call %d", index)
			}
		})
	}
}
