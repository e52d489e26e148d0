package placement_test

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/operator/localcluster"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
	"github.com/edgechase/edgechase/internal/server/admin"
	"github.com/edgechase/edgechase/internal/verify/history"
)

const (
	shardCount  = 12
	testTimeout = time.Minute
)

func TestMain(m *testing.M) { clustertest.RunTests(m) }

// fixture is a cluster in which the operator and each node have their own configuration file.
type fixture struct {
	*localcluster.Cluster
	t                  *testing.T
	operatorConfigPath string
	isUnderLoad        bool
}

func startFixture(t *testing.T, nodeCount int, edits ...func(*config.Cluster)) *fixture {
	t.Parallel()
	cluster, err := localcluster.Open(localcluster.Options{
		Executable: clustertest.BuildBinary(t), Directory: t.TempDir(), NodeCount: nodeCount, ShardCount: shardCount, TLS: true,
		Configure: func(cluster *config.Cluster) {
			cluster.Limits.EventLoops = 2
			for _, edit := range edits {
				edit(cluster)
			}
		},
	})
	require.NoError(t, err)
	clustertest.RegisterCleanup(t, cluster)
	f := &fixture{Cluster: cluster, t: t, operatorConfigPath: filepath.Join(cluster.Directory, "operator.yaml")}
	require.NoError(t, cluster.Config.Save(f.operatorConfigPath))
	for _, id := range f.ListNodeIDs() {
		f.deployNode(id)
	}
	f.operate("create")
	require.NoError(t, f.WaitUntilReady(t.Context()))
	return f
}

func (f *fixture) getConfigPath(id model.NodeID) string { return f.GetNodeDirectory(id) + ".yaml" }

func (f *fixture) loadConfig(path string) *config.Cluster {
	cluster, err := config.Load(path)
	require.NoError(f.t, err)
	return cluster
}

// deployNode starts a node with a copy of the operator's configuration.
func (f *fixture) deployNode(id model.NodeID) {
	require.NoError(f.t, f.loadConfig(f.operatorConfigPath).Save(f.getConfigPath(id)))
	f.SetNodeConfigPath(id, f.getConfigPath(id))
	require.NoError(f.t, f.StartNodes(id))
}

// reserveMachine returns a node with free ports, which has no certificate and is in no file that is used.
func (f *fixture) reserveMachine() config.Node {
	node, err := f.AddNode()
	require.NoError(f.t, err)
	for _, extension := range []string{"crt", "key"} {
		require.NoError(f.t, os.Remove(filepath.Join(f.Config.CertificateDirectory, fmt.Sprintf("node%d.%s", node.ID, extension))))
	}
	return node
}

func (f *fixture) addMachine() {
	node := f.reserveMachine()
	for range 2 { // a repeated command must not add a second node
		require.Contains(f.t, f.operate("add-node", "--host", node.PeerAddress), fmt.Sprintf("added node %d:", node.ID))
	}
	f.deployNode(node.ID)
}

func (f *fixture) runOperation(name string, flags ...string) clustertest.CommandResult {
	return clustertest.RunCommand(f.t, append([]string{"cluster", name, "--config", f.operatorConfigPath, "--timeout", testTimeout.String()}, flags...)...)
}

// operate returns the output of a cluster subcommand that must succeed.
func (f *fixture) operate(name string, flags ...string) string {
	f.t.Helper()
	result := f.runOperation(name, flags...)
	require.Zero(f.t, result.ExitStatus, result.Stderr)
	return result.Stdout
}

func (f *fixture) getStatus(id model.NodeID) admin.NodeStatus {
	adminClient, err := admin.NewClient(f.loadConfig(f.operatorConfigPath))
	require.NoError(f.t, err)
	defer adminClient.Close()
	status, err := adminClient.GetNodeStatus(f.t.Context(), id)
	require.NoError(f.t, err)
	return status
}

// requireEvenSpread also checks that the nodes have stored the operator's node list.
func (f *fixture) requireEvenSpread(ids ...model.NodeID) {
	f.t.Helper()
	for _, id := range ids {
		stats := f.getStatus(id).Replication
		require.EqualValues(f.t, config.ReplicationFactor*shardCount/len(ids), stats.Replicas)
		if !f.isUnderLoad { // Loads decide then, and those depend on the other programs of this machine.
			// Counts differ by at most 1 between the nodes of a shard. From five nodes on, two of them may share no movable shard.
			require.InDelta(f.t, shardCount/len(ids), stats.Leaders, float64(len(ids)/5))
		}
		require.Equal(f.t, f.loadConfig(f.operatorConfigPath), f.loadConfig(f.getConfigPath(id)))
	}
}

// connectTo returns a client whose transactions are all coordinated by one node.
func (f *fixture) connectTo(id model.NodeID) *client.Client {
	options, err := client.LoadOptions(f.operatorConfigPath)
	require.NoError(f.t, err)
	options.Addresses = []string{f.Config.Nodes[id-1].ClientAddress}
	store, err := client.Connect(f.t.Context(), options)
	require.NoError(f.t, err)
	f.t.Cleanup(store.Close)
	return store
}

func listShardKeys() (keys []string) {
	for shard := range shardCount {
		keys = append(keys, fmt.Sprintf("{%d}row", shard))
	}
	return keys
}

// beginWriter returns an open transaction that has put value in a row of every shard.
func (f *fixture) beginWriter(store *client.Client, value string) *client.Txn {
	txn := store.Begin(client.TxnOptions{})
	for _, key := range listShardKeys() {
		require.NoError(f.t, txn.Put(f.t.Context(), key, []byte(value)))
	}
	return txn
}

func (f *fixture) requireValue(store *client.Client, expected string) {
	f.t.Helper()
	require.NoError(f.t, store.RunTransaction(f.t.Context(), client.TxnOptions{}, func(txn *client.Txn) error {
		rows, err := txn.GetMany(f.t.Context(), listShardKeys())
		for _, row := range rows {
			require.Equal(f.t, expected, string(row.Value))
		}
		return err
	}))
}

// runUnderLoad runs the gollard workload until procedure returns, and then verifies all records.
func (f *fixture) runUnderLoad(procedure func(), benchFlags ...string) (report string) {
	verifyArguments := []string{"verify", "--data-dir", f.Directory}
	f.isUnderLoad = true
	var isFinished atomic.Bool
	var load sync.WaitGroup
	load.Go(func() {
		for seed := 1; !isFinished.Load(); seed++ {
			historyPath := filepath.Join(f.Directory, fmt.Sprint(seed, ".history"))
			verifyArguments = append(verifyArguments, "--history", historyPath)
			output, err := f.NewCommand(append([]string{
				"bench", "--config", f.operatorConfigPath, "--history", historyPath, "--seed", fmt.Sprint(seed),
				"--rate", "300", "--duration", "4s", "--param", "depth=20", "--param", "hold=1s",
			}, benchFlags...)...).CombinedOutput()
			if !assert.NoError(f.t, err, "%s", output) {
				return
			}
		}
	})
	func() {
		defer load.Wait()
		defer isFinished.Store(true)
		procedure()
	}()
	require.NoError(f.t, f.StopNodes(f.ListNodeIDs()...))
	result := clustertest.RunCommand(f.t, verifyArguments...)
	require.Zero(f.t, result.ExitStatus, result.Stdout+result.Stderr)
	return result.Stdout
}

// runWithoutAborts is runUnderLoad for a procedure that may end no attempt, even one that is then retried.
func (f *fixture) runWithoutAborts(procedure func()) {
	require.Regexp(f.t, `attempts: \d+ \(COMMITTED=\d+ DEADLOCK=\d+\)`, f.runUnderLoad(procedure))
}

// destroyMachine kills a node, records the fault, and moves its data to where only verify finds it.
func (f *fixture) destroyMachine(id model.NodeID) {
	schedule, err := os.OpenFile(filepath.Join(f.Directory, history.FaultFileName), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	require.NoError(f.t, err)
	require.NoError(f.t, history.WriteFaults(schedule, history.Fault{Kind: "empty-disk", Nodes: []model.NodeID{id}, StartTime: time.Now().UnixMicro()}))
	require.NoError(f.t, schedule.Close())
	require.NoError(f.t, f.KillNodes(id))
	require.NoError(f.t, os.Rename(f.GetNodeDirectory(id), f.GetNodeDirectory(id)+"-destroyed"))
}

// startWithFlags starts a stopped node. The returned function sends SIGTERM and waits for the exit.
func (f *fixture) startWithFlags(id model.NodeID, flags ...string) (stopNode func() clustertest.CommandResult) {
	command := f.NewCommand(append([]string{"node", "--config", f.getConfigPath(id), "--id", fmt.Sprint(id), "--data-dir", f.GetNodeDirectory(id)}, flags...)...)
	var log strings.Builder
	command.Stderr = &log
	require.NoError(f.t, command.Start())
	stopNode = sync.OnceValue(func() clustertest.CommandResult {
		assert.NoError(f.t, command.Process.Signal(syscall.SIGTERM))
		_ = command.Wait() // ProcessState has the result
		return clustertest.CommandResult{Stderr: log.String(), ExitStatus: command.ProcessState.ExitCode()}
	})
	f.t.Cleanup(func() { stopNode() })
	require.Eventually(f.t, func() bool {
		connection, err := new(net.Dialer).DialContext(f.t.Context(), "tcp", f.Config.Nodes[id-1].ClientAddress)
		return err == nil && connection.Close() == nil
	}, testTimeout, 50*time.Millisecond, "node %d does not listen for clients", id)
	return stopNode
}
