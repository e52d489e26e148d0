package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine"
	"github.com/edgechase/edgechase/internal/operator/localcluster"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
	"github.com/edgechase/edgechase/internal/server/admin"
)

const (
	testTimeout  = 30 * time.Second
	pollInterval = 5 * time.Millisecond
	loopCount    = 2
	// missingValue is what readValues returns for a row that does not exist.
	missingValue = "<missing>"
)

func TestMain(m *testing.M) { clustertest.RunTests(m) }

// fixture is a cluster of three nodes and a client of all of them.
type fixture struct {
	*localcluster.Cluster
	store *client.Client
	admin *admin.Client
}

func startFixture(t *testing.T, shardCount int, configure ...func(*config.Cluster)) *fixture {
	return connectFixture(t, clustertest.StartCluster(t, localcluster.Options{
		NodeCount: 3, ShardCount: shardCount, TLS: true,
		Configure: func(cluster *config.Cluster) {
			cluster.Limits.EventLoops = loopCount
			for _, edit := range configure {
				edit(cluster)
			}
		},
	}))
}

func connectFixture(t *testing.T, cluster *localcluster.Cluster) *fixture {
	f := &fixture{Cluster: cluster}
	var err error
	f.admin, err = admin.NewClient(f.Config)
	require.NoError(t, err)
	f.store = connectClient(t, f.loadOptions(t))
	return f
}

func (f *fixture) loadOptions(t *testing.T) client.Options {
	options, err := client.LoadOptions(f.ConfigPath)
	require.NoError(t, err)
	return options
}

func connectClient(t *testing.T, options client.Options) *client.Client {
	store, err := client.Connect(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(store.Close)
	return store
}

func (f *fixture) getAddress(node model.NodeID) string { return f.Config.Nodes[node-1].ClientAddress }

func (f *fixture) connectTo(t *testing.T, addresses ...string) *client.Client {
	options := f.loadOptions(t)
	options.Addresses = addresses
	return connectClient(t, options)
}

// waitForStats waits until the sum over all nodes satisfies isExpected.
func (f *fixture) waitForStats(t *testing.T, isExpected func(*engine.Stats) bool) {
	t.Helper()
	require.Eventually(t, func() bool {
		var total engine.Stats
		for _, node := range f.ListNodeIDs() {
			status, err := f.admin.GetNodeStatus(t.Context(), node)
			if err != nil {
				return false
			}
			total.Add(&status.Stats)
		}
		return isExpected(&total)
	}, testTimeout, pollInterval)
}

func (f *fixture) waitForWaiters(t *testing.T, expectedCount int) {
	t.Helper()
	f.waitForStats(t, func(stats *engine.Stats) bool { return int(stats.Waiters) == expectedCount })
}

// readValues returns the committed values of keys.
func (f *fixture) readValues(t *testing.T, keys ...string) (values []string) {
	t.Helper()
	var rows []client.Row
	require.NoError(t, f.store.RunTransaction(t.Context(), client.TxnOptions{}, func(txn *client.Txn) (err error) {
		rows, err = txn.GetMany(t.Context(), keys, client.WithLockTimeout(testTimeout))
		require.NotErrorIs(t, err, client.ErrLockTimeout)
		return err
	}))
	for _, row := range rows {
		if !row.Exists {
			row.Value = []byte(missingValue)
		}
		values = append(values, string(row.Value))
	}
	return values
}

// beginWriter returns an open transaction that has put its label in each of keys.
func beginWriter(t *testing.T, store *client.Client, label string, keys ...string) *client.Txn {
	t.Helper()
	txn := store.Begin(client.TxnOptions{Label: label})
	for _, key := range keys {
		require.NoError(t, txn.Put(t.Context(), key, []byte(label)))
	}
	return txn
}

// beginReader returns an open transaction with a shared lock on key.
func beginReader(t *testing.T, store *client.Client, key string) *client.Txn {
	t.Helper()
	txn := store.Begin(client.TxnOptions{})
	_, err := txn.Get(t.Context(), key)
	require.NoError(t, err)
	return txn
}

// startCall runs call in the background, and returns a function that waits for its result.
func startCall(t *testing.T, call func() error) (waitForResult func() error) {
	results := make(chan error, 1)
	go func() { results <- call() }()
	return func() error {
		t.Helper()
		select {
		case err := <-results:
			return err
		case <-time.After(testTimeout):
			t.Fatalf("the call did not return within %v", testTimeout)
			return nil
		}
	}
}
