package placement_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/model"
)

func TestAddAndDrainEndNoTransaction(t *testing.T) {
	f := startFixture(t, 3)
	f.runWithoutAborts(func() {
		slow := f.beginWriter(f.connectTo(1), "slow")
		f.addMachine()
		f.operate("rebalance")
		f.requireEvenSpread(1, 2, 3, 4)
		require.Contains(t, f.runOperation("drain", "--node", "2", "--parallel", "1", "--timeout", "1500ms").Stderr, "--timeout 1.5s expired")
		f.operate("drain", "--node", "2")
		require.NoError(t, f.StopNodes(2))
		f.operate("remove-node", "--node", "2")
		f.requireEvenSpread(1, 3, 4)
		require.Len(t, f.loadConfig(f.operatorConfigPath).Nodes, 3)
		require.NoError(t, slow.Commit(t.Context()))
	})
}

func TestRollingRestartEndsNoTransaction(t *testing.T) {
	f := startFixture(t, 3)
	f.runWithoutAborts(func() {
		for _, id := range f.ListNodeIDs() {
			slow := f.beginWriter(f.connectTo(id%3+1), "slow")
			require.NoError(t, f.StopNodes(id))
			require.NoError(t, f.StartNodes(id))
			require.Contains(t, f.operate("wait"), "any one node may be stopped")
			require.NoError(t, slow.Commit(t.Context()))
		}
	})
}

func TestDeadMachinesAreReplaced(t *testing.T) {
	f := startFixture(t, 3)
	f.runUnderLoad(func() {
		require.NoError(t, f.beginWriter(f.connectTo(1), "replaced").Commit(t.Context()))
		f.destroyMachine(1)
		f.deployNode(1)
		f.operate("wait")

		f.destroyMachine(2)
		f.addMachine()
		f.operate("remove-node", "--node", "2")

		f.destroyMachine(3)
		f.operate("replace-node", "--node", "3", "--host", f.reserveMachine().PeerAddress)
		f.deployNode(3)
		f.operate("wait")
		f.requireEvenSpread(1, 3, 4)
		f.requireValue(f.connectTo(4), "replaced")
	}, "--allow-faults")
}

func TestGrownClusterSurvivesItsWipedInitialNode(t *testing.T) {
	f := startFixture(t, 1)
	store, err := client.ConnectConfig(t.Context(), f.operatorConfigPath)
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, f.beginWriter(store, "kept").Commit(t.Context()))
	for range 3 {
		f.addMachine()
	}
	f.operate("drain", "--node", "1")
	f.destroyMachine(1)
	f.requireValue(store, "kept") // the client must have reloaded the node list
	require.NoError(t, f.StartNodes(1))
	f.requireValue(f.connectTo(1), "kept")
	f.operate("drain", "--node", "1", "--undo")
	f.requireEvenSpread(1, 2, 3, 4)
}

func TestUnsafeRequestsAreRefused(t *testing.T) {
	f := startFixture(t, 3)
	stalePath := filepath.Join(f.Directory, "stale.yaml")
	require.NoError(t, f.Config.Save(stalePath))
	f.operate("add-node", "--host", f.reserveMachine().PeerAddress) // never started
	expected := f.loadConfig(f.operatorConfigPath)
	for _, test := range []struct {
		arguments      []string
		expectedError  string
		expectedStatus int
	}{
		{[]string{"drain", "--node", "9"}, "does not list node 9", 2},
		{[]string{"drain", "--node", "0"}, "--node is 0", 2},
		{[]string{"drain", "--node", "3,4"}, "would lose a replica", 2},
		{[]string{"drain", "--node", "1,2,3,4"}, "would lose a replica", 2},
		{[]string{"drain", "--node", "3", "--timeout", "3s"}, "no response from node 4", 1},
		{[]string{"wait", "--timeout", "3s"}, "no response from node 4", 1},
		{[]string{"rebalance", "--parallel", "0"}, "--parallel is 0", 2},
		{[]string{"rebalance", "--config", stalePath}, "has revision 1", 1},
		{[]string{"remove-node", "--node", "1"}, "node 1 is still running", 1},
		{[]string{"replace-node", "--node", "1", "--host", f.reserveMachine().PeerAddress}, "node 1 is still running", 1},
		{[]string{"add-node", "--host", "not a host"}, "--host", 2},
		{[]string{"add-node", "--host", f.Config.Nodes[0].ClientAddress}, "is used twice", 2},
	} {
		result := f.runOperation(test.arguments[0], test.arguments[1:]...)
		require.Contains(t, result.Stderr, test.expectedError)
		require.Equal(t, test.expectedStatus, result.ExitStatus, result.Stderr)
		require.Equal(t, expected, f.loadConfig(f.operatorConfigPath))
	}
}

// beginLargeReader returns a transaction whose locks on shard 0 exceed 8 MiB, the limit of an optional handover. Those of two exceed the limit of any.
func (f *fixture) beginLargeReader(store *client.Client) *client.Txn {
	const batchCount, batchSize = 90, 100
	txn := store.Begin(client.TxnOptions{})
	for batch := range batchCount {
		var keys []string
		for index := range batchSize {
			keys = append(keys, fmt.Sprintf("{0}%0*d", model.MaxKeyBytes-len("{0}"), batch*batchSize+index))
		}
		_, err := txn.GetMany(f.t.Context(), keys)
		require.NoError(f.t, err)
	}
	return txn
}

func TestShutdownHandsOverALargeLockTable(t *testing.T) {
	f := startFixture(t, 3)
	txn := f.beginLargeReader(f.connectTo(2))
	require.NoError(t, f.StopNodes(1))
	require.NoError(t, txn.Commit(t.Context()))
}

func TestShutdownWaitsForAVeryLargeLockTable(t *testing.T) {
	f := startFixture(t, 3)
	store := f.connectTo(2)
	txn, other := f.beginLargeReader(store), f.beginLargeReader(store)
	stopResult := make(chan error, 1)
	go func() { stopResult <- f.StopNodes(1) }()
	require.Eventually(t, func() bool {
		log, err := os.ReadFile(f.GetLogPath(1))
		return err == nil && strings.Count(string(log), "waits for the lock table to shrink") >= 3
	}, testTimeout, 50*time.Millisecond)
	require.NoError(t, txn.Commit(t.Context()))
	require.NoError(t, <-stopResult)
	require.NoError(t, other.Commit(t.Context()))
}

func TestExpiredDrainTimeoutIsAnError(t *testing.T) {
	f := startFixture(t, 3)
	require.NoError(t, f.StopNodes(1))
	stopNode := f.startWithFlags(1, "--drain-timeout", "500ms")
	f.operate("wait")
	store := f.connectTo(1)
	txn := f.beginWriter(store, "aborted")
	result := stopNode()
	require.Contains(t, result.Stderr, "drain timeout of 500ms expired: interrupting 1 open transactions")
	require.Equal(t, 1, result.ExitStatus)
	// A commit that is sent before the client notices the closed connection has an unknown outcome.
	require.ErrorIs(t, store.Begin(client.TxnOptions{}).Delete(t.Context(), "probe"), client.ErrUnavailable)
	err := txn.Commit(t.Context())
	require.True(t, client.IsRetryable(err), "Commit returned %v", err)
	f.requireValue(f.connectTo(2), "")
}

func TestExpiredDrainTimeoutLeavesLocksForResumes(t *testing.T) {
	f := startFixture(t, 3)
	require.NoError(t, f.StopNodes(1))
	stopNode := f.startWithFlags(1, "--drain-timeout", "300ms")
	f.operate("wait")
	store := f.connectTo(1)
	txn := f.beginWriter(store, "resumed")
	require.NoError(t, store.SetAddresses([]string{f.Config.Nodes[0].ClientAddress, f.Config.Nodes[1].ClientAddress}))
	require.Contains(t, stopNode().Stderr, "drain timeout of 300ms expired")
	require.NoError(t, txn.Commit(t.Context()))
	f.requireValue(store, "resumed")
}
