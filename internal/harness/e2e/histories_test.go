package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication"
	"github.com/edgechase/edgechase/internal/operator/localcluster"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
	"github.com/edgechase/edgechase/internal/server/node"
)

const detachedSuffix = ".original"

// detachVolumes is removeVolumes, after which the next start creates a second history, as a mistaken operator would.
func (f *fixture) detachVolumes(t *testing.T) {
	f.removeVolumes(t)
	require.NoError(t, f.RequestCreation())
}

// removeVolumes leaves the nodes stopped, without their data and without the evidence beside the configuration.
// A file in place of that directory fails writes as a read-only mount does, even for root.
func (f *fixture) removeVolumes(t *testing.T) {
	for _, id := range f.ListNodeIDs() {
		require.NoError(t, os.Rename(f.GetNodeDirectory(id), f.GetNodeDirectory(id)+detachedSuffix))
	}
	copyDirectory := filepath.Join(f.Directory, node.RegistryCopyDirectoryName)
	require.NoError(t, os.RemoveAll(copyDirectory))
	require.NoError(t, os.WriteFile(copyDirectory, nil, 0o400))
}

// returnVolumes restarts nodes together with their original data directories.
func (f *fixture) returnVolumes(t *testing.T, nodes ...model.NodeID) {
	require.NoError(t, f.KillNodes(nodes...))
	for _, id := range nodes {
		require.NoError(t, os.RemoveAll(f.GetNodeDirectory(id)))
		require.NoError(t, os.Rename(f.GetNodeDirectory(id)+detachedSuffix, f.GetNodeDirectory(id)))
	}
	require.NoError(t, f.StartNodes(nodes...))
}

func (f *fixture) requireHistoryConflict(t *testing.T) {
	require.ErrorIs(t, f.WaitUntilReady(t.Context()), replication.ErrHistoryConflict)
	f.requireCommand(t, 1, "history-conflict", "status")
	f.requireCommand(t, 1, replication.ErrHistoryConflict.Error(), "status")
}

func (f *fixture) waitForRecovery(t *testing.T) {
	require.Eventually(t, func() bool { return f.WaitUntilReady(t.Context()) == nil }, testTimeout, pollInterval)
	f.store = connectClient(t, f.loadOptions(t))
}

// originalVolumes is a stopped cluster of three nodes, and some of its committed rows.
type originalVolumes struct {
	*fixture
	keys, values []string
}

func writeCurrentVolumes(t *testing.T) originalVolumes {
	f, keys := startFixture(t, 4), []string{"{0}row", "{1}row", "{2}row", "{3}row"}
	require.NoError(t, beginWriter(t, f.store, "original", keys...).Commit(t.Context()))
	require.NoError(t, f.KillNodes(f.ListNodeIDs()...))
	return originalVolumes{f, keys, slices.Repeat([]string{"original"}, len(keys))}
}

// extractVolumes returns directories that no node of this version has opened.
func extractVolumes(t *testing.T, archivePath string, keys, values []string) originalVolumes {
	cluster, err := localcluster.Open(makeStoredClusterOptions(t, extractArchive(t, archivePath)))
	require.NoError(t, err)
	clustertest.RegisterCleanup(t, cluster)
	return originalVolumes{&fixture{Cluster: cluster}, keys, values}
}

func TestReturnedVolumesGiveBackEveryRow(t *testing.T) {
	t.Parallel()
	for name, createVolumes := range map[string]func(*testing.T) originalVolumes{
		"current": writeCurrentVolumes,
		"300e835": func(t *testing.T) originalVolumes {
			keys := []string{"{0}decided", "{1}decided", "{3}decided", "{4}decided"}
			return extractVolumes(t, "testdata/unfinished-300e835.zip", keys, slices.Repeat([]string{"decided"}, len(keys)))
		},
		"e513714": func(t *testing.T) originalVolumes {
			keys, values := listSecondReleaseRows()
			return extractVolumes(t, secondReleaseArchive, keys, values)
		},
	} {
		for _, hasWrites := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/writes=%t", name, hasWrites), func(t *testing.T) {
				t.Parallel()
				checkReturnOfVolumes(t, createVolumes(t), hasWrites)
			})
		}
	}
}

func checkReturnOfVolumes(t *testing.T, f originalVolumes, hasWrites bool) {
	f.detachVolumes(t)
	for range 2 { // gives the second history the higher terms
		require.NoError(t, f.KillNodes(f.ListNodeIDs()...))
		require.NoError(t, f.StartAllNodes(t.Context()))
		if hasWrites {
			store := connectClient(t, f.loadOptions(t))
			require.NoError(t, beginWriter(t, store, "other", append(f.keys, "added")...).Commit(t.Context()))
		}
	}
	f.returnVolumes(t, 2)
	f.requireHistoryConflict(t)
	f.store = connectClient(t, f.loadOptions(t))
	require.NotEqual(t, f.values, f.readValues(t, f.keys...), "nodes 1 and 3 still serve the second history")
	f.returnVolumes(t, 1)
	f.requireHistoryConflict(t)
	f.returnVolumes(t, 3)
	f.waitForRecovery(t)
	require.Equal(t, append(f.values, missingValue), f.readValues(t, append(f.keys, "added")...))
	log, err := os.ReadFile(f.GetLogPath(2))
	require.NoError(t, err)
	require.Contains(t, string(log), replication.ErrHistoryConflict.Error())
}

func TestReturnedShardDoesNotServeBesideAnotherHistory(t *testing.T) {
	t.Parallel()
	f := connectFixture(t, clustertest.StartCluster(t, localcluster.Options{NodeCount: 6, ShardCount: 2}))
	require.NoError(t, beginWriter(t, f.store, "original", "{0}row", "{1}row").Commit(t.Context()))
	require.NoError(t, f.KillNodes(f.ListNodeIDs()...))
	f.detachVolumes(t)
	require.NoError(t, f.StartAllNodes(t.Context()))

	f.returnVolumes(t, f.Config.GetInitialReplicas(0)...) // None of them has a replica of shard 1.
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	for ctx.Err() == nil {
		txn := f.store.Begin(client.TxnOptions{})
		row, err := txn.Get(ctx, "{0}row")
		require.Error(t, err, "shard 0 returned %q", row.Value)
	}
	f.requireHistoryConflict(t)

	f.returnVolumes(t, f.Config.GetInitialReplicas(1)...)
	f.waitForRecovery(t)
	require.Equal(t, []string{"original", "original"}, f.readValues(t, "{0}row", "{1}row"))
}

func TestTransactionDoesNotContinueInAnotherHistory(t *testing.T) {
	t.Parallel()
	f := writeCurrentVolumes(t)
	f.detachVolumes(t)
	require.NoError(t, f.StartAllNodes(t.Context())) // Both histories now have the same epochs.
	txn := beginWriter(t, connectClient(t, f.loadOptions(t)), "other", f.keys[0])
	require.NoError(t, f.KillNodes(f.ListNodeIDs()...))
	f.returnVolumes(t, f.ListNodeIDs()...)
	f.waitForRecovery(t)
	require.ErrorIs(t, txn.Put(t.Context(), f.keys[1], nil), client.ErrLockLost)
	require.Equal(t, f.values, f.readValues(t, f.keys...))
}

func TestSecondHistoryDoesNotDenyACommitOfTheFirst(t *testing.T) {
	t.Parallel()
	const key = "{1}row"
	f := startFixture(t, 4)
	committed := beginWriter(t, f.store, "original", key)
	require.NoError(t, committed.Commit(t.Context()))
	require.NoError(t, f.KillNodes(f.ListNodeIDs()...))
	f.detachVolumes(t)
	require.NoError(t, f.StartAllNodes(t.Context()))
	options := f.loadOptions(t)
	store := connectClient(t, options)
	rolledBack := beginWriter(t, store, "other", key)
	rolledBack.Rollback(t.Context())
	isCommitted, err := store.LookUpOutcome(t.Context(), rolledBack.ID(), key)
	require.NoError(t, err)
	require.False(t, isCommitted)

	options.OutcomeTimeout = 2 * time.Second
	_, err = connectClient(t, options).LookUpOutcome(t.Context(), committed.ID(), key)
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)

	f.returnVolumes(t, f.ListNodeIDs()...)
	f.waitForRecovery(t)
	isCommitted, err = f.store.LookUpOutcome(t.Context(), committed.ID(), key)
	require.NoError(t, err)
	require.True(t, isCommitted)
}

// swapVolumes starts the stopped nodes with their detached data directories, and detaches the current ones.
func (f *fixture) swapVolumes(t *testing.T) {
	for _, id := range f.ListNodeIDs() {
		directory := f.GetNodeDirectory(id)
		require.NoError(t, os.Rename(directory, directory+".swapped"))
		require.NoError(t, os.Rename(directory+detachedSuffix, directory))
		require.NoError(t, os.Rename(directory+".swapped", directory+detachedSuffix))
	}
	require.NoError(t, f.StartAllNodes(t.Context()))
}

func TestOlderHistoryDoesNotDenyACommitToItsClient(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 4)
	require.NoError(t, f.KillNodes(f.ListNodeIDs()...))
	f.detachVolumes(t)
	require.NoError(t, f.StartAllNodes(t.Context()))
	options := f.loadOptions(t)
	proxy := startProxy(t, f.getAddress(1))
	options.Addresses, options.OutcomeTimeout = []string{proxy.address}, 5*time.Second
	store := connectClient(t, options)
	confirmed := beginWriter(t, store, "committed", "{0}confirmed")
	require.NoError(t, confirmed.Commit(t.Context()))
	interrupted := beginWriter(t, store, "committed", "{1}interrupted")
	pipelined := beginWriter(t, store, "committed", "{2}pipelined")

	f.store = connectClient(t, f.loadOptions(t))
	proxy.dropsResponses.Store(true)
	waitForCommit := startCall(t, func() error { return interrupted.Commit(t.Context()) })
	waitForSteps := startCall(t, func() error {
		_, err := pipelined.CommitSteps(t.Context(), []client.Step{client.Add("{2}counter", 1)})
		return err
	})
	require.Equal(t, []string{"committed", "committed"}, f.readValues(t, "{1}interrupted", "{2}pipelined"))
	require.NoError(t, f.KillNodes(f.ListNodeIDs()...))
	proxy.dropsResponses.Store(false)
	f.swapVolumes(t)
	require.ErrorIs(t, waitForCommit(), client.ErrOutcomeUnknown)
	require.ErrorIs(t, waitForSteps(), client.ErrOutcomeUnknown)
	rolledBack := beginWriter(t, store, "other", "{3}row")
	rolledBack.Rollback(t.Context())
	isCommitted, err := store.LookUpOutcome(t.Context(), rolledBack.ID(), "{3}row")
	require.NoError(t, err)
	require.False(t, isCommitted)
	_, err = store.LookUpOutcome(t.Context(), confirmed.ID(), "{0}confirmed")
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	_, err = connectClient(t, options).LookUpOutcome(t.Context(), confirmed.ID(), "{0}confirmed")
	require.ErrorIs(t, err, client.ErrOutcomeUnknown, "a client that did not run the transaction")

	require.NoError(t, f.KillNodes(f.ListNodeIDs()...))
	f.swapVolumes(t)
	for _, txn := range []*client.Txn{confirmed, interrupted, pipelined} {
		require.Eventually(t, func() bool {
			isCommitted, err = store.LookUpOutcome(t.Context(), txn.ID(), "{0}confirmed")
			return err == nil
		}, testTimeout, pollInterval)
		require.True(t, isCommitted)
	}
}

func TestNodeWithoutReplicasReportsThatItFollowsTheSecondHistory(t *testing.T) {
	t.Parallel()
	const key, emptyNode = "{0}row", model.NodeID(4)
	f := connectFixture(t, clustertest.StartCluster(t, localcluster.Options{NodeCount: 4, ShardCount: 1, TLS: true}))
	require.NoError(t, beginWriter(t, f.store, "original", key).Commit(t.Context()))
	require.NoError(t, f.KillNodes(f.ListNodeIDs()...))
	f.detachVolumes(t)
	require.NoError(t, f.StartAllNodes(t.Context()))
	require.NoError(t, beginWriter(t, f.connectTo(t, f.getAddress(emptyNode)), "other", key).Commit(t.Context()))
	f.returnVolumes(t, 1, 2, 3)
	require.Eventually(t, func() bool {
		status, err := f.admin.GetNodeStatus(t.Context(), emptyNode)
		return err == nil && status.Replication.ConflictingReplicas > 0
	}, testTimeout, pollInterval)
	require.ErrorIs(t, f.WaitUntilReady(t.Context()), replication.ErrHistoryConflict)
	f.requireCommand(t, 1, "node 4: history-conflict", "status")
	f.requireCommand(t, 1, "node 4: "+replication.ErrHistoryConflict.Error(), "cluster", "wait", "--timeout", "3s")

	require.NoError(t, f.KillNodes(emptyNode))
	require.NoError(t, f.StartNodes(emptyNode))
	require.Eventually(t, func() bool {
		return errors.Is(f.WaitUntilReady(t.Context()), replication.ErrHistoryConflict)
	}, testTimeout, pollInterval, "the directory must keep the second history")
	requireOriginalRows := func() {
		f.waitForRecovery(t)
		f.store = f.connectTo(t, f.getAddress(emptyNode))
		require.Equal(t, []string{"original"}, f.readValues(t, key))
	}
	require.NoError(t, f.KillNodes(emptyNode))
	require.NoError(t, os.RemoveAll(f.GetNodeDirectory(emptyNode)))
	require.NoError(t, f.StartNodes(emptyNode))
	requireOriginalRows()
	f.returnVolumes(t, emptyNode)
	requireOriginalRows()
}

func TestVolumeWithoutReplicasKeepsItsHistory(t *testing.T) {
	t.Parallel()
	const key, spareNode = "{0}row", model.NodeID(4)
	f := connectFixture(t, clustertest.StartCluster(t, localcluster.Options{NodeCount: 4, ShardCount: 1, TLS: true}))
	require.NoError(t, beginWriter(t, f.connectTo(t, f.getAddress(spareNode)), "original", key).Commit(t.Context()))
	require.NoError(t, f.StopNodes(f.ListNodeIDs()...))
	f.detachVolumes(t)
	require.NoError(t, f.StartAllNodes(t.Context()))
	f.returnVolumes(t, spareNode)
	require.Eventually(t, func() bool {
		return errors.Is(f.WaitUntilReady(t.Context()), replication.ErrHistoryConflict)
	}, testTimeout, pollInterval)

	f.returnVolumes(t, 1, 2, 3)
	f.waitForRecovery(t)
	f.store = f.connectTo(t, f.getAddress(spareNode))
	require.Equal(t, []string{"original"}, f.readValues(t, key))
}
