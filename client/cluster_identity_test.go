package client_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/config"
)

func TestAnotherClusterAtTheSameAddressIsNotUsed(t *testing.T) {
	t.Parallel()
	original, options := &fakeNode{clusterID: "original"}, client.Options{NodeTimeout: 2 * time.Second}
	store := connectToFakes(t, options, original)
	original.server.Stop()
	other := &fakeNode{clusterID: "other", address: original.address}
	other.start(t)
	const expected = `cluster_id is "other", expected "original"`
	require.ErrorContains(t, putRow(t.Context(), store, client.TxnOptions{MaxAttempts: 2}), expected)

	options.Addresses, options.ClusterID = []string{other.address}, original.clusterID
	_, err := client.Connect(t.Context(), options)
	require.ErrorContains(t, err, expected)
	require.Zero(t, other.beginCount.Load())
}

func TestConnectConfigFollowsOnlyNewerListsOfItsCluster(t *testing.T) {
	type version struct {
		clusterID string
		revision  uint64
	}
	for name, ignored := range map[string]version{"another cluster": {"other", 9}, "older list": {"original", 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path := filepath.Join(t.TempDir(), config.FileName)
			startListedNode := func(listed version) *fakeNode {
				node, cluster := &fakeNode{clusterID: listed.clusterID}, config.NewDefault()
				node.start(t)
				cluster.ClusterID, cluster.Revision, cluster.ShardCount, cluster.InitialNodeCount = listed.clusterID, listed.revision, 1, 1
				cluster.Nodes = []config.Node{{ID: 1, ClientAddress: node.address, PeerAddress: "127.0.0.1:1", AdminAddress: "127.0.0.1:2"}}
				require.NoError(t, cluster.Save(path))
				return node
			}
			startListedNode(version{"original", 2})
			store, err := client.ConnectConfig(t.Context(), path)
			require.NoError(t, err)
			defer store.Close()

			unused := startListedNode(ignored)
			time.Sleep(3 * time.Second) // longer than the reload interval
			require.NoError(t, putRow(t.Context(), store, client.TxnOptions{MaxAttempts: 1}))
			require.Zero(t, unused.beginCount.Load())
			waitUntilUsed(t, store, startListedNode(version{"original", 3}))
		})
	}
}
