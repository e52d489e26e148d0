package placement_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/restoreplan"
	"github.com/edgechase/edgechase/internal/engine/replication"
	"github.com/edgechase/edgechase/internal/operator/explain"
	"github.com/edgechase/edgechase/internal/server/admin"
)

const restoredRowBytes = 512 << 10

// restoreRows loads rowCount rows through a new client. beforeRows and afterRows, unless nil, run while all shards are loading.
func (f *fixture) restoreRows(rowCount int, beforeRows func(), afterRows func() error) error {
	return f.connectToAll().Restore(f.t.Context(), 1, func(addRow func(key, value []byte) error) error {
		if beforeRows != nil {
			beforeRows()
		}
		for index := range rowCount {
			if err := addRow([]byte(makeRestoredKey(index)), bytes.Repeat([]byte{byte(index)}, restoredRowBytes)); err != nil {
				return err
			}
		}
		if afterRows == nil {
			return nil
		}
		return afterRows()
	})
}

func makeRestoredKey(index int) string { return fmt.Sprintf("{%d}%d", index%shardCount, index) }

func (f *fixture) connectToAll() *client.Client {
	options, err := client.LoadOptions(f.operatorConfigPath)
	require.NoError(f.t, err)
	store, err := client.Connect(f.t.Context(), options)
	require.NoError(f.t, err)
	f.t.Cleanup(store.Close)
	return store
}

func (f *fixture) requireRestoredRows(rowCount int) {
	f.t.Helper()
	store := f.connectToAll()
	for index := range rowCount {
		require.NoError(f.t, store.RunTransaction(f.t.Context(), client.TxnOptions{}, func(txn *client.Txn) error {
			rows, err := txn.GetMany(f.t.Context(), []string{makeRestoredKey(index)})
			if err == nil {
				require.Equal(f.t, restoredRowBytes, bytes.Count(rows[0].Value, []byte{byte(index)}), "row %d", index)
			}
			return err
		}))
	}
}

// stopAfterCatchUp stops node id once it has the entries that any node has committed so far.
func (f *fixture) stopAfterCatchUp(id model.NodeID) {
	adminClient, err := admin.NewClient(f.loadConfig(f.operatorConfigPath))
	require.NoError(f.t, err)
	defer adminClient.Close()
	commitIndexes := map[model.ShardID]uint64{}
	for _, other := range f.ListNodeIDs() {
		report, err := adminClient.GetNodeReport(f.t.Context(), other)
		require.NoError(f.t, err)
		for _, replica := range report.Replicas {
			commitIndexes[replica.Shard] = max(commitIndexes[replica.Shard], replica.CommitIndex)
		}
	}
	isBehind := func(replica replication.ReplicaStatus) bool {
		return replica.CommitIndex < commitIndexes[replica.Shard]
	}
	require.Eventually(f.t, func() bool {
		report, err := adminClient.GetNodeReport(f.t.Context(), id)
		return err == nil && !slices.ContainsFunc(report.Replicas, isBehind)
	}, testTimeout, 50*time.Millisecond)
	require.NoError(f.t, f.StopNodes(id))
}

// recoverWithout kills all nodes, and recovers from all but two. stoppedNode is the one that does not run.
func (f *fixture) recoverWithout(stoppedNode model.NodeID, lostNodes [2]model.NodeID) {
	require.NoError(f.t, f.KillNodes(slices.DeleteFunc(f.ListNodeIDs(), func(id model.NodeID) bool { return id == stoppedNode })...))
	require.NoError(f.t, f.StartNodes(slices.DeleteFunc(f.ListNodeIDs(), func(id model.NodeID) bool { return slices.Contains(lostNodes[:], id) })...))
	result := f.runRecover(lostNodes[:], "--accept-data-loss")
	require.Zero(f.t, result.ExitStatus, result.Stderr)
}

func TestRestoreFailsIfARecoveryUndoesItsRows(t *testing.T) {
	const rowCount = 24 // The client has at most 16 in flight, so the others are acknowledged before the recovery.
	f := startFixture(t, 3)
	err := f.restoreRows(rowCount, func() { require.NoError(t, f.KillNodes(3)) }, func() error {
		f.recoverWithout(3, [2]model.NodeID{1, 2})
		return nil
	})
	require.ErrorIs(t, err, restoreplan.ErrUndone)
	require.NotErrorIs(t, err, client.ErrClusterInUse)
	require.NoError(t, f.restoreRows(rowCount, nil, nil))
	f.requireRestoredRows(rowCount)
}

// Of 5 nodes, shard N has nodes N+1 to N+3.
func TestRepeatedRestoreLoadsAnUndoneShardBesideEndedOnes(t *testing.T) {
	t.Parallel()
	for shard := range model.NodeID(2) {
		t.Run(fmt.Sprint("shard ", shard), func(t *testing.T) {
			f := startFixture(t, 5)
			require.NoError(t, f.restoreRows(shardCount, func() { f.stopAfterCatchUp(shard + 3) }, nil))
			f.recoverWithout(shard+3, [2]model.NodeID{shard + 1, shard + 2})
			require.NoError(t, f.restoreRows(shardCount, nil, nil))
			f.requireRestoredRows(shardCount)
		})
	}
}

// emptyShardDuringRestore interrupts a restore on 5 nodes, and lets a recovery start shard empty.
func (f *fixture) emptyShardDuringRestore(shard model.NodeID) {
	interruption := errors.New("interrupted")
	require.ErrorIs(f.t, f.restoreRows(shardCount, nil, func() error { return interruption }), interruption)
	require.NoError(f.t, f.KillNodes(f.ListNodeIDs()...))
	f.wipeMachines(shard+1, shard+2, shard+3)
	require.NoError(f.t, f.StartNodes(f.ListNodeIDs()...))
	f.waitForStatus(f.operatorConfigPath, func(status *explain.Status) bool { return len(status.DataLostShards) > 0 })
	require.Contains(f.t, f.acceptDataLoss(), "A restore has not finished")
}

func TestRepeatedRestoreLoadsAnEmptiedShard(t *testing.T) {
	t.Parallel()
	for shard := range model.NodeID(2) {
		t.Run(fmt.Sprint("shard ", shard), func(t *testing.T) {
			f := startFixture(t, 5)
			f.emptyShardDuringRestore(shard)
			require.ErrorIs(t, f.connectToAll().Restore(t.Context(), 2, nil), client.ErrClusterInUse)
			require.NoError(t, f.restoreRows(shardCount, nil, nil))
			f.requireRestoredRows(shardCount)
		})
	}
}

// isRefusedForRestore repeats a read of shard until it succeeds, or fails because of an incomplete restore.
func (f *fixture) isRefusedForRestore(shard model.ShardID) (isRefused bool) {
	store := f.connectToAll()
	require.Eventually(f.t, func() bool {
		_, err := store.Begin(client.TxnOptions{}).GetMany(f.t.Context(), []string{makeRestoredKey(int(shard))})
		isRefused = err != nil && strings.Contains(err.Error(), model.DescribeIncompleteRestore(shard))
		return err == nil || isRefused
	}, testTimeout, 50*time.Millisecond)
	return isRefused
}

func TestShardEmptiedDuringARestoreRefusesReads(t *testing.T) {
	t.Parallel()
	for shard := range model.ShardID(2) {
		t.Run(fmt.Sprint("shard ", shard), func(t *testing.T) {
			f := startFixture(t, 5)
			f.emptyShardDuringRestore(model.NodeID(shard))
			require.True(t, f.isRefusedForRestore(3), "shard 3 has kept a replica")
			require.True(t, f.isRefusedForRestore(shard))
		})
	}
}

// A client of an earlier release sends no history key.
func TestRestoreDoesNotEndWithoutAHistoryKeyAfterARecovery(t *testing.T) {
	f, interruption := startFixture(t, 3), errors.New("interrupted")
	require.ErrorIs(t, f.restoreRows(shardCount, func() { f.stopAfterCatchUp(3) }, func() error { return interruption }), interruption)
	f.recoverWithout(3, [2]model.NodeID{1, 2})
	options, err := client.LoadOptions(f.operatorConfigPath)
	require.NoError(t, err)
	transport := insecure.NewCredentials()
	if options.TLS != nil {
		transport = credentials.NewTLS(options.TLS)
	}
	channel, err := grpc.NewClient(f.loadConfig(f.operatorConfigPath).Nodes[2].ClientAddress, grpc.WithTransportCredentials(transport))
	require.NoError(t, err)
	defer func() { require.NoError(t, channel.Close()) }()
	ended := &pb.RestoreState{Run: 1, Source: 1, Phase: pb.RestorePhase_RESTORE_PHASE_ENDED}
	var response *pb.RestoreShardResponse
	require.Eventually(t, func() bool {
		response, err = pb.NewRestoreServiceClient(channel).RestoreShard(t.Context(), &pb.RestoreShardRequest{Shard: 1, State: ended})
		return err == nil
	}, testTimeout, 50*time.Millisecond)
	require.Equal(t, pb.RestorePhase_RESTORE_PHASE_LOADING, response.State.Phase)
	require.NoError(t, f.restoreRows(shardCount, nil, nil))
	f.requireRestoredRows(shardCount)
}
