package e2e

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
)

// A client that has seen no contention names no primary, like a released one, and asks only the shard of its last write.
func TestLostReplyOfACallWithTheHotRowFirstIsNotRepeated(t *testing.T) {
	const feeKey = "{0}fee"
	for name, test := range map[string]struct {
		isAsync          bool
		earlierCallCount int
	}{"default primary": {false, 0}, "named primary": {false, 3}, "named primary of an AsyncTxn": {true, 3}} {
		t.Run(name, func(t *testing.T) {
			f := startFaultFixture(t)
			proxy := startProxy(t, f.getAddress(1))
			store := f.connectTo(t, proxy.address)
			// startCalls queues count calls of caller, and then one of another client, behind a holder of the fee.
			startCalls := func(count int, accountKey string) (waitForResults []func() ([]client.Row, error)) {
				holder := f.store.Begin(client.TxnOptions{})
				_, err := holder.GetForUpdate(t.Context(), feeKey)
				require.NoError(t, err)
				for index := range count {
					waitForResults = append(waitForResults,
						startSteps(t, store, test.isAsync, client.Add(feeKey, 1), client.Add(accountKey+strconv.Itoa(index), 1)))
				}
				f.waitForWaiters(t, count)
				waitForOther := startSteps(t, f.store, false, client.Add(feeKey, 0))
				f.waitForWaiters(t, count+1)
				require.NoError(t, holder.Commit(t.Context()))
				_, err = waitForOther()
				require.NoError(t, err)
				return waitForResults
			}
			for _, waitForResult := range startCalls(test.earlierCallCount, "{2}earlier") {
				_, err := waitForResult()
				require.NoError(t, err)
			}

			proxy.dropsResponses.Store(true)
			waitForResult := startCalls(1, "{1}account")[0]
			require.NoError(t, store.SetAddresses([]string{f.getAddress(2)}))
			_, err := waitForResult()
			require.ErrorIs(t, err, client.ErrRowsLost)
			var unknown *client.UnknownOutcomeError
			require.ErrorAs(t, err, &unknown)
			require.Equal(t, test.earlierCallCount > 0, unknown.FirstWriteKey == feeKey)
			require.Equal(t, []string{strconv.Itoa(test.earlierCallCount + 1), "1"}, f.readValues(t, feeKey, "{1}account0"))
		})
	}
}
