package e2e

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
)

// With two nodes paused there is no failover, and timers.unavailable exceeds testTimeout. So only the limits can end the calls.
func TestLimitsEndCallsWhileNodesArePaused(t *testing.T) {
	const limit = 100 * time.Millisecond
	f := startFaultFixture(t, func(cluster *config.Cluster) { cluster.Timers.Unavailable = 2 * testTimeout })
	lockWith := func(option client.LockOption) func(*client.Txn, context.Context) error {
		return func(txn *client.Txn, ctx context.Context) error { return txn.Delete(ctx, "{0}other", option) }
	}
	var checks []func()
	for _, coordinator := range []model.NodeID{1, 3} {
		store := f.connectTo(t, f.getAddress(coordinator))
		for _, test := range []struct {
			call     func(*client.Txn, context.Context) error
			deadline time.Duration
			expected []error
		}{
			{lockWith(client.WithLockTimeout(limit)), time.Hour, []error{client.ErrUnavailable, client.ErrLockTimeout}},
			{lockWith(client.WithNoWait()), time.Hour, []error{client.ErrUnavailable}},
			{lockWith(client.LockOption{}), limit, []error{client.ErrCanceled}},
			{(*client.Txn).Commit, limit, []error{client.ErrCanceled}},
		} {
			txn := beginReader(t, store, keysByNode[0])
			checks = append(checks, func() {
				ctx, cancel := context.WithTimeout(t.Context(), test.deadline)
				defer cancel()
				err := startCall(t, func() error { return test.call(txn, ctx) })()
				require.True(t, slices.ContainsFunc(test.expected, func(expected error) bool { return errors.Is(err, expected) }),
					"error is %v, expected one of %v", err, test.expected)
			})
		}
	}
	require.NoError(t, f.PauseNodes(1, 2))
	for _, check := range checks {
		check()
	}
	require.NoError(t, f.ResumeNodes(1, 2))
}

// The answer to a ping takes 300 ms, which exceeds the client's grace period.
func TestLockTimeoutIsAnsweredWhenTheClientRoundTripJumps(t *testing.T) {
	f := startFixture(t, 1)
	link := startProxy(t, f.getAddress(1))
	beginWriter(t, f.connectTo(t, f.getAddress(1)), "holder", "held")
	waiter := f.connectTo(t, link.address).Begin(client.TxnOptions{})
	require.NoError(t, waiter.Delete(t.Context(), "first", client.WithLockTimeout(testTimeout)))
	time.Sleep(200 * time.Millisecond)
	link.latency.Store(int64(160 * time.Millisecond))
	require.ErrorIs(t, waiter.Delete(t.Context(), "held", client.WithLockTimeout(time.Millisecond)), client.ErrLockTimeout)
}

func TestFirstNoWaitCallOnASlowLinkIsAnswered(t *testing.T) {
	f := startFixture(t, 1)
	link := startProxy(t, f.getAddress(1))
	link.latency.Store(int64(160 * time.Millisecond))
	require.NoError(t, f.connectTo(t, link.address).Begin(client.TxnOptions{}).Delete(t.Context(), "key", client.WithNoWait()))
}

// Heartbeats still arrive. Without a bound on their effect, the call would last for NodeTimeout.
func TestLockTimeoutEndsWhileRequestsAreDropped(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	link, options := startProxy(t, f.getAddress(1)), f.loadOptions(t)
	options.Addresses, options.NodeTimeout = []string{link.address}, time.Hour
	txn := connectClient(t, options).Begin(client.TxnOptions{})
	require.NoError(t, txn.Delete(t.Context(), "first", client.WithLockTimeout(testTimeout)))
	time.Sleep(200 * time.Millisecond)
	link.dropsRequests.Store(true)
	require.ErrorContains(t, txn.Delete(t.Context(), "second", client.WithNoWait()), "no node answered within the call's limit")
}
