package e2e

import (
	"math"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
)

func TestIncrements(t *testing.T) {
	f := startFaultFixture(t)
	runSteps := func(steps ...client.Step) ([]client.Row, error) {
		return f.store.RunSteps(t.Context(), client.TxnOptions{MaxAttempts: 1}, steps...)
	}

	t.Run("concurrent withdrawals stop exactly at the minimum", func(t *testing.T) {
		const balance, callCount = 150, 200
		_, err := runSteps(client.Increment("{1}source", balance))
		require.NoError(t, err)
		var failureCount atomic.Int64
		var calls sync.WaitGroup
		for range callCount {
			calls.Go(func() {
				if _, err := runSteps(client.Increment("{1}source", -1).WithMinimum(0), client.Increment("{2}target", 1)); err != nil {
					assert.ErrorIs(t, err, client.ErrConditionFailed)
					failureCount.Add(1)
				}
			})
		}
		calls.Wait()
		require.EqualValues(t, callCount-balance, failureCount.Load())
		require.Equal(t, []string{"0", strconv.Itoa(balance)}, f.readValues(t, "{1}source", "{2}target"))
	})

	for _, isAsync := range []bool{false, true} {
		t.Run("no wait for a pending increment, async="+strconv.FormatBool(isAsync), func(t *testing.T) {
			key, blocker := "{1}fee"+strconv.FormatBool(isAsync), f.store.Begin(client.TxnOptions{})
			_, err := blocker.GetForUpdate(t.Context(), "{2}blocked")
			require.NoError(t, err)
			waitForResult := startSteps(t, f.store, isAsync, client.Increment(key, 5), client.Add("{2}blocked", 1))
			f.waitForWaiters(t, 1)
			rows, err := startSteps(t, f.store, isAsync, client.Increment(key, 2).WithMaximum(7))()
			require.NoError(t, err)
			require.Len(t, rows, 1)
			require.Empty(t, rows[0].Value)
			require.NoError(t, blocker.Commit(t.Context()))
			_, err = waitForResult()
			require.NoError(t, err)
			require.Equal(t, []string{"7"}, f.readValues(t, key))
		})
	}

	for name, test := range map[string]struct {
		initial         string
		makeSteps       func(key string) []client.Step
		expected        string
		failedStepIndex int
	}{
		"several steps": {"10", func(key string) []client.Step {
			return []client.Step{client.Increment(key, -10).WithMinimum(0), client.Increment(key, 3)}
		}, "3", -1},
		"bound of an intermediate sum": {"10", func(key string) []client.Step {
			return []client.Step{client.Increment(key, 1), client.Increment(key, -12).WithMinimum(0), client.Increment(key, 20)}
		}, "10", 1},
		"with a read": {"10", func(key string) []client.Step {
			return []client.Step{client.Increment(key, 1), client.Expect(key, []byte("11"))}
		}, "11", -1},
		"overflow":  {"1", func(key string) []client.Step { return []client.Step{client.Increment(key, math.MaxInt64)} }, "1", 0},
		"no number": {"text", func(key string) []client.Step { return []client.Step{client.Increment(key, 1)} }, "text", 0},
		"empty bounds": {"1", func(key string) []client.Step {
			return []client.Step{client.Increment(key, 1).WithMinimum(3).WithMaximum(2)}
		}, "1", 0},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := runSteps(client.Put(name, []byte(test.initial)))
			require.NoError(t, err)
			if _, err = runSteps(test.makeSteps(name)...); test.failedStepIndex < 0 {
				require.NoError(t, err)
			} else {
				var failure *client.ConditionError
				require.ErrorAs(t, err, &failure)
				require.Equal(t, test.failedStepIndex, failure.StepIndex)
			}
			require.Equal(t, []string{test.expected}, f.readValues(t, name))
		})
	}

	t.Run("after a read and a write of earlier calls", func(t *testing.T) {
		txn := f.store.Begin(client.TxnOptions{})
		_, err := txn.Get(t.Context(), "read")
		require.NoError(t, err)
		require.NoError(t, txn.Put(t.Context(), "written", []byte("40")))
		_, err = txn.CommitSteps(t.Context(), []client.Step{client.Increment("read", 1), client.Increment("written", 2), client.Increment("new", 3)})
		require.NoError(t, err)
		require.Equal(t, []string{"1", "42", "3"}, f.readValues(t, "read", "written", "new"))
	})

	t.Run("largest call", func(t *testing.T) {
		steps := make([]client.Step, client.MaxTxnLocks)
		for index := range steps {
			steps[index] = client.Increment("large"+strconv.Itoa(index), int64(index))
		}
		_, err := runSteps(steps...)
		require.NoError(t, err)
		require.Equal(t, []string{"0", "9999"}, f.readValues(t, "large0", "large9999"))
	})
}
