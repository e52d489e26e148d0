package e2e

import (
	"bytes"
	"context"
	"errors"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/edgechase/edgechase/client"
)

func TestErrorFromInconsistentReadsIsRetried(t *testing.T) {
	f, ctx := startFaultFixture(t), t.Context()
	require.NoError(t, beginWriter(t, f.store, "old", keysByNode...).Commit(ctx))
	errDifferent, errEqual := errors.New("the rows differ"), errors.New("the rows are equal")
	attemptCount := 0
	require.Same(t, errEqual, f.connectTo(t, f.getAddress(3)).RunTransaction(ctx, client.TxnOptions{}, func(txn *client.Txn) error {
		first, err := txn.GetForUpdate(ctx, keysByNode[0])
		if err != nil {
			return err
		}
		if attemptCount++; attemptCount == 1 {
			_, err := f.store.LookUpOutcome(ctx, txn.ID(), keysByNode[0]) // This ends the lock.
			require.NoError(t, err)
			f.requireAllValues(t, "old")
			require.NoError(t, beginWriter(t, f.store, "new", keysByNode...).Commit(ctx))
		}
		second, err := txn.GetForUpdate(ctx, keysByNode[1])
		if err := errors.Join(err, txn.Delete(ctx, keysByNode[1])); err != nil {
			return err
		}
		if !bytes.Equal(first.Value, second.Value) {
			return errDifferent
		}
		return errEqual
	}))
	f.requireAllValues(t, "new")
}

func TestLimitsReleaseTheLocksOfABlockedBody(t *testing.T) {
	f := startFaultFixture(t)
	for expected, idleTimeout := range map[string]time.Duration{"context canceled": 0, "idle timeout of 500ms": time.Second / 2} {
		ctx, cancel := context.WithCancel(t.Context())
		err := f.store.RunTransaction(ctx, client.TxnOptions{IdleTimeout: idleTimeout}, func(txn *client.Txn) error {
			require.NoError(t, txn.Put(ctx, keysByNode[0], nil))
			if idleTimeout == 0 {
				cancel()
			}
			f.requireAllValues(t, missingValue)
			return nil
		})
		cancel()
		require.ErrorIs(t, err, client.ErrCanceled)
		require.ErrorContains(t, err, expected)
	}
}

func TestUpgradersOfOneRowNeedTwoAttempts(t *testing.T) {
	const callCount = 500
	f, ctx := startFaultFixture(t), t.Context()
	var calls errgroup.Group
	for range callCount {
		calls.Go(func() error {
			deadlockCount := 0
			return f.store.RunTransaction(ctx, client.TxnOptions{}, func(txn *client.Txn) error {
				if deadlockCount > 1 {
					return errors.New("a retry was a victim again")
				}
				row, _ := txn.Get(ctx, "counter") // Put repeats the error.
				count, _ := strconv.Atoi(string(row.Value))
				err := txn.Put(ctx, "counter", []byte(strconv.Itoa(count+1)))
				if errors.Is(err, client.ErrDeadlock) {
					deadlockCount++
				}
				return err
			})
		})
	}
	require.NoError(t, calls.Wait())
	require.Equal(t, []string{strconv.Itoa(callCount)}, f.readValues(t, "counter"))
}
