package replication

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/recoveryplan"
	"github.com/edgechase/edgechase/internal/storage/memstore"
)

type oracleKey struct {
	shard      model.ShardID
	generation uint64
}

// selectOracle lets a replica of a superseded generation apply the commits that a recovery has given up.
func (m *testMachine) selectOracle() {
	if oracle := m.node.cluster.oracles[oracleKey{m.shard, m.group.GetGeneration()}]; oracle != nil {
		m.oracle = oracle
	}
}

// EncodeGenerationStart keeps the oracle unless the plan has announced a loss. It then keeps the entries that the source knows as committed.
func (m *testMachine) EncodeGenerationStart(order *recoveryplan.Order) []byte {
	c := m.node.cluster
	if c.oracles == nil {
		c.oracles = map[oracleKey]*shardOracle{}
	}
	if first := (oracleKey{m.shard, 0}); c.oracles[first] == nil {
		c.oracles[first] = c.shards[m.shard]
	}
	oracle := c.oracles[oracleKey{m.shard, m.group.GetGeneration()}]
	if order.Generation.AcceptsLoss {
		commitIndex := m.node.host.findReplica(m.shard).log.getCommitIndex()
		oracle = &shardOracle{digests: maps.Clone(oracle.digests)}
		maps.DeleteFunc(oracle.digests, func(index, _ uint64) bool { return index > commitIndex })
	}
	c.oracles[oracleKey{m.shard, order.Generation.Number}] = oracle
	if !slices.ContainsFunc(slices.Collect(maps.Keys(c.oracles)), func(key oracleKey) bool { return key.shard == m.shard && key.generation > order.Generation.Number }) {
		c.shards[m.shard] = oracle
	}
	return codec.Marshal(&testProposal{order.Generation.FirstTerm, 1})
}

func (m *testMachine) GetRetainedLogBytes() int64 { return m.oracle.retainedLogBytes }

func (*testMachine) DescribeState([][]byte) recoveryplan.ShardState { return recoveryplan.ShardState{} }

func (n *testNode) handleRecovery(request *recoveryplan.Request) *recoveryplan.NodeReport {
	report := new(recoveryplan.NodeReport)
	n.runInput(func() { require.NoError(n.cluster.t, n.host.HandleRecovery(request, report)) })
	return report
}

// buildPlan counts each node as lost that is down, paused or in unreachableNodes.
func (c *testCluster) buildPlan(unreachableNodes ...model.NodeID) (*recoveryplan.Plan, error) {
	survey := recoveryplan.Survey{Cluster: c.config, Reports: map[model.NodeID]*recoveryplan.NodeReport{}, UnixMilliseconds: 2<<40 + c.now.Milliseconds()}
	for _, id := range c.config.ListNodeIDs() {
		if node := c.getNode(id); node.host != nil && !node.isPaused && !slices.Contains(unreachableNodes, id) {
			survey.Reports[id] = node.handleRecovery(new(recoveryplan.Request))
		}
	}
	return recoveryplan.Build(survey)
}

func (c *testCluster) planRecovery(unreachableNodes ...model.NodeID) *recoveryplan.Plan {
	c.t.Helper()
	c.runFor(recoveryplan.GetSettleTime(&c.config.Timers))
	plan, err := c.buildPlan(unreachableNodes...)
	require.NoError(c.t, err)
	return plan
}

// sendRequests runs one round of run. It reports whether there was a request.
func (c *testCluster) sendRequests(run *recoveryplan.Run) (hadRequest bool, _ error) {
	requests := run.ListRequests()
	for _, id := range slices.Sorted(maps.Keys(requests)) {
		if node := c.getNode(id); node.host != nil && !node.isPaused {
			if err := run.HandleReport(id, node.handleRecovery(requests[id])); err != nil {
				return true, err
			}
		}
	}
	return len(requests) > 0, nil
}

func (c *testCluster) finishRun(run *recoveryplan.Run) (err error) {
	c.t.Helper()
	c.waitUntil(5*time.Second, func() bool {
		hadRequest, failure := c.sendRequests(run)
		err = failure
		return err != nil || !hadRequest
	})
	return err
}

// sealReplicas returns a run that has yet to send its orders.
func (c *testCluster) sealReplicas(plan *recoveryplan.Plan) *recoveryplan.Run {
	c.t.Helper()
	run := recoveryplan.NewRun(plan)
	c.waitUntil(5*time.Second, func() bool {
		_, err := c.sendRequests(run)
		require.NoError(c.t, err)
		return run.GetFinalPlan() != nil
	})
	return run
}

// recoverShards returns the plan of the first shard, which has expectedLoss, once all shards serve.
func (c *testCluster) recoverShards(expectedLoss recoveryplan.Loss) *recoveryplan.ShardPlan {
	c.t.Helper()
	plan := c.planRecovery()
	require.NotEmpty(c.t, plan.Shards, c.formatStatuses())
	require.Equal(c.t, expectedLoss, plan.Shards[0].Loss, "%+v\n%s", plan.Shards[0], c.formatStatuses())
	require.NoError(c.t, c.finishRun(recoveryplan.NewRun(plan)))
	c.waitUntil(3*time.Second, func() bool {
		return !slices.ContainsFunc(plan.ListShards(), func(shard model.ShardID) bool {
			leader := c.findServingMachine(shard)
			return leader == nil || leader.group.GetGeneration() != plan.Generation
		})
	})
	return &plan.Shards[0]
}

func (c *testCluster) crashNodes(ids ...model.NodeID) {
	for _, id := range ids {
		c.getNode(id).crash()
	}
}

// requireReturn starts all nodes that are down, and restarts the whole cluster once it has converged. The oracle fails if a commit of the recovered shard is lost.
func (c *testCluster) requireReturn() {
	c.t.Helper()
	for _, node := range c.nodes {
		if node.host == nil {
			node.start()
		}
	}
	c.requireConvergence()
	c.restartAfter(keepDisk, c.config.ListNodeIDs()...)
	c.requireConvergence()
	require.Empty(c.t, c.planRecovery().Shards)
}

func (c *testCluster) restoreDisks(disks []testDisk, ids ...model.NodeID) {
	c.restartAfter(func(n *testNode) { n.disk = disks[n.id-1].clone() }, ids...)
}

func (c *testCluster) disableRetainedLogs() {
	for _, node := range c.nodes {
		node.disk.retained.IsNearlyFull = true
	}
}

// useDiskOffline runs the callbacks of its operations at once.
func useDiskOffline(disk *memstore.Disk, use func(*memstore.Handle)) {
	var callbacks []func()
	use(disk.NewHandle(memstore.Options{Schedule: func(callback func()) { callbacks = append(callbacks, callback) }}))
	for index := 0; index < len(callbacks); index++ {
		callbacks[index]()
	}
}

// convertToEarlierRelease rewrites shard 0 of a disk that is not in use, in the formats of stateVersion 5.
func convertToEarlierRelease(t testing.TB, disk testDisk, branches ...storedBranch) {
	t.Helper()
	useDiskOffline(disk.log, func(log *memstore.Handle) {
		if encoded, _ := log.Recover(0); len(encoded) > 0 {
			var state storedState
			require.NoError(t, codec.Unmarshal(encoded, &state))
			state.version, state.branches = 5, branches
			log.Append(0, codec.Marshal(&state), nil)
			log.Sync(func() {})
		}
	})
	convertCheckpoint(t, disk, branches)
}

func convertCheckpoint(t testing.TB, disk testDisk, branches []storedBranch) {
	t.Helper()
	useDiskOffline(disk.rows, func(store *memstore.Handle) {
		if rows, metadata := store.OpenReplica(0); metadata != nil {
			var saved storedCheckpoint
			require.NoError(t, codec.Unmarshal(metadata, &saved))
			saved.version, saved.branches = 3, slices.DeleteFunc(slices.Clone(branches), func(used storedBranch) bool { return used.term > saved.applied.Term })
			rows.Checkpoint(codec.Marshal(&saved), func() {})
		}
	})
}
