package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/config"
)

const (
	faultShardCount     = 6
	shortSessionTimeout = 3 * time.Second
)

// keysByNode has one key for each node's initial leadership. A transaction that
// locks them in this order begins on node 1.
var keysByNode = []string{"{0}key", "{1}key", "{2}key"}

func startFaultFixture(t *testing.T, configure ...func(*config.Cluster)) *fixture {
	t.Parallel()
	return startFixture(t, faultShardCount, configure...)
}

func shortenSessionTimeout(cluster *config.Cluster) { cluster.Timers.Session = shortSessionTimeout }

func (f *fixture) requireAllValues(t *testing.T, expected string) {
	t.Helper()
	require.Equal(t, []string{expected, expected, expected}, f.readValues(t, keysByNode...))
}

func TestKilledNodeEndsOnlyTransactionsThatCannotResume(t *testing.T) {
	f := startFaultFixture(t)
	require.NoError(t, beginWriter(t, f.store, "committed", keysByNode...).Commit(t.Context()))
	withoutCoordinator := beginWriter(t, f.connectTo(t, f.getAddress(1)), "lost", keysByNode[2])
	withoutLeader := beginWriter(t, f.connectTo(t, f.getAddress(2)), "reclaimed", keysByNode[:2]...)
	require.NoError(t, f.KillNodes(1))
	require.NoError(t, withoutLeader.Commit(t.Context()))
	require.Equal(t, []string{"reclaimed", "reclaimed", "committed"}, f.readValues(t, keysByNode...))
	require.ErrorIs(t, withoutCoordinator.Commit(t.Context()), client.ErrLockLost)
}

func TestClientLeavesPausedNode(t *testing.T) {
	f := startFaultFixture(t)
	txn := beginWriter(t, f.store, "resumed", keysByNode...)
	require.NoError(t, f.PauseNodes(1))
	require.NoError(t, txn.Commit(t.Context()))
	require.NoError(t, beginWriter(t, f.store, "committed", keysByNode...).Commit(t.Context()))
	// Node 1 now receives the first commit, which must have no effect.
	require.NoError(t, f.ResumeNodes(1))
	require.NoError(t, f.WaitUntilReady(t.Context()))
	f.requireAllValues(t, "committed")
}

func TestShardWithoutQuorumIsUnavailable(t *testing.T) {
	f := startFaultFixture(t)
	store := f.connectTo(t, f.getAddress(3))
	require.NoError(t, f.KillNodes(1, 2))
	err := store.Begin(client.TxnOptions{}).Delete(t.Context(), keysByNode[0])
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.ErrorContains(t, err, "shard 0")
}

func TestLostCommitReplyIsLookedUp(t *testing.T) {
	f := startFaultFixture(t)
	proxy := startProxy(t, f.getAddress(1))
	resolved := beginWriter(t, f.connectTo(t, proxy.address, f.getAddress(2)), "committed", keysByNode...)
	unresolved := beginWriter(t, f.connectTo(t, proxy.address), "committed", "unresolved")
	proxy.dropsResponses.Store(true)

	ctx, cancel := context.WithCancel(t.Context())
	waitForUnresolved := startCall(t, func() error { return unresolved.Commit(ctx) })
	require.NoError(t, resolved.Commit(t.Context()))
	f.requireAllValues(t, "committed")
	require.Equal(t, []string{"committed"}, f.readValues(t, "unresolved"))
	cancel()
	var unknown *client.UnknownOutcomeError
	require.ErrorAs(t, waitForUnresolved(), &unknown)
	require.ErrorIs(t, unknown, client.ErrOutcomeUnknown)
	isCommitted, err := f.store.LookUpOutcome(t.Context(), unknown.TxnID, unknown.FirstWriteKey)
	require.NoError(t, err)
	require.True(t, isCommitted)
}

func TestSilentClientExpiresAndSlowClientDoesNot(t *testing.T) {
	f := startFaultFixture(t, shortenSessionTimeout)
	slow := beginWriter(t, f.store, "slow", "slow")
	proxy := startProxy(t, f.getAddress(1))
	beginWriter(t, f.connectTo(t, proxy.address), "silent", keysByNode...)
	proxy.dropsRequests.Store(true)
	f.requireAllValues(t, missingValue)
	require.NoError(t, slow.Commit(t.Context()))
}

func TestPausedNodeKeepsItsSessions(t *testing.T) {
	f := startFaultFixture(t, shortenSessionTimeout)
	session := f.openSession(t)
	sendReads(t, session, 1, 1, "before")
	receiveReplies(t, session, 1)
	require.NoError(t, f.PauseNodes(1))
	time.Sleep(shortSessionTimeout + time.Second)
	require.NoError(t, f.ResumeNodes(1))
	require.NoError(t, f.WaitUntilReady(t.Context()))
	sendReads(t, session, 2, 1, "after")
	require.EqualValues(t, 2, receiveReplies(t, session, 1)[0].Handle)
}

func TestStoppingNodeWaitsForItsTransactions(t *testing.T) {
	f := startFaultFixture(t)
	txn, session := beginWriter(t, f.store, "committed", keysByNode...), f.openSession(t)
	waitForStop := startCall(t, func() error { return f.StopNodes(1) })
	response, err := session.Recv()
	require.NoError(t, err)
	require.True(t, response.Draining)
	time.Sleep(time.Second) // A node that did not wait would have stopped by now.
	later := beginWriter(t, f.store, "later", "{0}later")
	require.NoError(t, txn.Commit(t.Context()))
	require.NoError(t, waitForStop())
	require.NoError(t, later.Commit(t.Context()))
	f.requireAllValues(t, "committed")
}

func TestOverloadRefusesOnlyNewTransactions(t *testing.T) {
	const maxOpenCount = 100
	f := startFaultFixture(t, func(cluster *config.Cluster) { cluster.Limits.MaxOpenTransactions = maxOpenCount })
	store := f.connectTo(t, f.getAddress(1))
	var admitted []*client.Txn
	for range 2 * maxOpenCount {
		txn := store.Begin(client.TxnOptions{})
		if _, err := txn.Get(t.Context(), keysByNode[1]); err != nil {
			require.ErrorIs(t, err, client.ErrOverloaded)
			continue
		}
		admitted = append(admitted, txn)
	}
	require.NotEmpty(t, admitted)
	require.LessOrEqual(t, len(admitted), maxOpenCount)
	for _, txn := range admitted {
		require.NoError(t, txn.Commit(t.Context()))
	}
}
