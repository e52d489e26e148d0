package localcluster_test

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/operator/localcluster"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
)

func TestMain(m *testing.M) { clustertest.RunTests(m) }

// openAndClose returns the configuration that is on disk afterwards, and its path.
func openAndClose(t *testing.T, options localcluster.Options) (*config.Cluster, string) {
	cluster, err := localcluster.Open(options)
	require.NoError(t, err)
	require.NoError(t, cluster.Close())
	saved, err := config.Load(cluster.ConfigPath)
	require.NoError(t, err)
	require.Equal(t, cluster.Config, saved)
	return saved, cluster.ConfigPath
}

func TestLargeClusterGetsDistinctPortsAndSmallerLimits(t *testing.T) {
	created, _ := openAndClose(t, localcluster.Options{Directory: t.TempDir(), NodeCount: 200})
	assert.Len(t, created.Nodes, 200) // Load refuses duplicate addresses
	assert.Less(t, created.Limits.RaftLogMiB, config.NewDefault().Limits.RaftLogMiB)
}

func TestReopenKeepsEditsAndReplacesTakenPorts(t *testing.T) {
	directory := t.TempDir()
	edited, path := openAndClose(t, localcluster.Options{Directory: directory, NodeCount: 3, ShardCount: 4})
	edited.Limits.EventLoops = 3
	edited.Nodes[1] = config.NewNode(2, "localhost", config.DefaultBasePort)
	require.NoError(t, edited.Save(path))
	listener, err := net.Listen("tcp", edited.Nodes[0].ClientAddress)
	require.NoError(t, err)
	defer listener.Close()

	reopened, _ := openAndClose(t, localcluster.Options{Directory: directory})
	assert.NotEqual(t, edited.Nodes[0], reopened.Nodes[0])
	assert.Equal(t, edited.Nodes[1], reopened.Nodes[1])
	reopened.Nodes = edited.Nodes
	assert.Equal(t, edited, reopened)
}

func TestReopenKeepsPortsOfRunningNodeWithoutPIDFile(t *testing.T) {
	directory := t.TempDir()
	created, _ := openAndClose(t, localcluster.Options{Directory: directory, NodeCount: 1})
	listener, err := net.Listen("tcp", created.Nodes[0].ClientAddress)
	require.NoError(t, err)
	defer listener.Close()
	lock := flock.New(filepath.Join(directory, "node1"), flock.SetFlag(os.O_RDONLY))
	require.NoError(t, os.Mkdir(lock.Path(), 0o700))
	require.NoError(t, lock.Lock())
	defer lock.Close()

	reopened, _ := openAndClose(t, localcluster.Options{Directory: directory})
	assert.Equal(t, created, reopened)
}

func TestOpenRefusesDirectoryInUseOrOtherOptions(t *testing.T) {
	directory := t.TempDir()
	cluster, err := localcluster.Open(localcluster.Options{Directory: directory})
	require.NoError(t, err)
	_, err = localcluster.Open(localcluster.Options{Directory: directory})
	require.ErrorContains(t, err, "another process")
	require.NoError(t, cluster.Close())

	for _, options := range []localcluster.Options{{NodeCount: 4}, {ShardCount: 5}, {TLS: true}} {
		options.Directory = directory
		_, err = localcluster.Open(options)
		assert.ErrorIs(t, err, localcluster.ErrInvalidOptions)
	}
}

func TestStartReportsOutputOfFailedNode(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(directory+"/node2", nil, 0o600))
	_, err := localcluster.Start(t.Context(), localcluster.Options{
		Executable: clustertest.BuildBinary(t), Directory: directory, NodeCount: 2, ShardCount: 1,
	})
	assert.ErrorContains(t, err, "node 2 exited unexpectedly")
	assert.ErrorContains(t, err, "not a directory")
}

func TestCommitSurvivesKillOfAllNodes(t *testing.T) {
	const shardCount = 8
	cluster := clustertest.StartCluster(t, localcluster.Options{NodeCount: 3, ShardCount: shardCount})
	ctx := t.Context()
	store, err := client.ConnectConfig(ctx, cluster.ConfigPath)
	require.NoError(t, err)
	defer store.Close()

	for _, expected := range []string{"", "x", "xx"} {
		require.NoError(t, cluster.StartAllNodes(ctx))
		require.NoError(t, store.RunTransaction(ctx, client.TxnOptions{}, func(txn *client.Txn) error {
			for shard := range shardCount {
				key := fmt.Sprintf("{%d}row", shard)
				row, err := txn.GetForUpdate(ctx, key)
				if err != nil {
					return err
				}
				assert.Equal(t, expected, string(row.Value))
				if err := txn.Put(ctx, key, []byte(expected+"x")); err != nil {
					return err
				}
			}
			return nil
		}))
		require.NoError(t, cluster.KillNodes(cluster.ListNodeIDs()...))
	}
}
