package replication

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
)

var seedCount = flag.Uint64("seeds", 60, "number of seeds that each random test runs")

// faultInjector keeps to the fault model: one damaged replica per shard at a time, and no other restriction.
type faultInjector struct {
	*testCluster
	diskFaults    []func(*testNode)
	backups       map[model.NodeID]testDisk
	damagedNode   *testNode
	memberships   []membership // the newest of each shard
	replicaCounts []int        // from which changeReplicas draws
	stoppedStats  Stats        // the sum over Hosts that have crashed
}

func (f *faultInjector) drawNode() *testNode { return f.nodes[f.random.IntN(len(f.nodes))] }

func (f *faultInjector) crashNode(node *testNode) {
	if node.host != nil {
		stats := node.host.GetStats()
		f.stoppedStats.Add(&stats)
		node.crash()
	}
}

func (f *faultInjector) restartNode(node *testNode) {
	f.crashNode(node)
	node.start()
}

// stopNode may end the process before it has issued all its restart tokens.
func (f *faultInjector) stopNode(node *testNode) {
	if node.host != nil {
		node.runInput(node.host.IssueRestartTokens)
		f.runFor(f.drawDuration(300 * time.Millisecond))
		f.updateMemberships()
		f.crashNode(node)
	}
}

func (f *faultInjector) updateMemberships() {
	for _, node := range f.nodes {
		for shard := 0; node.host != nil && shard < len(f.shards); shard++ {
			if newest := &node.host.slots[shard].state.newestMembership; newest.isNewerThan(&f.memberships[shard]) {
				f.memberships[shard] = *newest
			}
		}
	}
}

func (f *faultInjector) isRepaired(node *testNode) bool {
	for shard := range f.memberships {
		if f.memberships[shard].hasMember(node.id) && node.machines[model.ShardID(shard)] == nil {
			return false
		}
	}
	return node.host != nil && node.host.GetStats().RecoveringReplicas == 0
}

// damageDisk replaces the log, the rows or both with a backup or an empty disk.
func (f *faultInjector) damageDisk(node *testNode) {
	if f.hasDefects() {
		return
	}
	if f.damagedNode != nil && !f.isRepaired(f.damagedNode) {
		node = f.damagedNode
	}
	replacement, hasBackup := f.backups[node.id]
	if !hasBackup || f.random.IntN(3) == 0 {
		replacement = newTestDisk()
	}
	f.crashNode(node)
	choices := []testDisk{
		replacement, replacement,
		{replacement.log, node.disk.rows, node.disk.retained, node.disk.registry}, {node.disk.log, replacement.rows, replacement.retained, node.disk.registry},
	}
	node.restartWithDisk(choices[f.random.IntN(len(choices))].clone())
	f.damagedNode = node
}

// damageAllNodes gives each shard a defect on its own random node.
func (f *faultInjector) damageAllNodes() {
	if !f.hasDefects() && (f.damagedNode == nil || f.isRepaired(f.damagedNode)) {
		f.injectDefects(1)
	}
}

func (f *faultInjector) injectDefects(replicasPerShard int) {
	for shard := range model.ShardID(len(f.shards)) {
		voters := f.memberships[shard].Voters
		for _, index := range f.random.Perm(len(voters))[:min(replicasPerShard, len(voters)-1)] {
			node := f.getNode(voters[index])
			if f.random.IntN(2) == 0 {
				node.disk.rows.DamageRows(shard, f.random)
				continue
			}
			f.crashNode(node)
			if replicasPerShard == 1 && f.random.IntN(2) == 0 {
				node.disk.log.DamageLog(shard, f.random)
			} else {
				node.disk.rows.DamageCheckpoint(shard)
			}
			node.start()
		}
	}
}

func (c *testCluster) hasDefects() bool {
	for _, node := range c.nodes {
		for shard := range model.ShardID(len(c.shards)) {
			if node.disk.rows.HasDamage(shard) || node.disk.log.HasDamage(shard) {
				return true
			}
		}
	}
	return false
}

func (f *faultInjector) changeReplicas() {
	shard := model.ShardID(f.random.IntN(len(f.shards)))
	var desired []model.NodeID
	for _, index := range f.random.Perm(len(f.nodes))[:f.replicaCounts[f.random.IntN(len(f.replicaCounts))]] {
		desired = append(desired, f.nodes[index].id)
	}
	for _, node := range f.nodes {
		if m := node.machines[shard]; m != nil && m.leadership != nil {
			require.NoError(f.t, node.host.ChangeReplicas(shard, desired))
		}
	}
}

func (f *faultInjector) healAll() {
	clear(f.cutLinks)
	for _, node := range f.nodes {
		node.diskDelay = time.Millisecond
		node.disk.log.SetStalled(false)
		if node.host == nil {
			node.start()
		}
		node.host.SetDraining(false)
		node.disk.rows.Scrub()
		node.resume()
	}
}

func (f *faultInjector) injectFault() {
	f.updateMemberships()
	node, other := f.drawNode(), f.drawNode()
	faults := []func(){
		f.healAll, f.healAll, f.healAll, f.healAll, f.changeReplicas, f.changeReplicas,
		func() { f.crashNode(node) },
		func() { f.restartNode(node) },
		func() { f.backups[node.id] = node.disk.clone() },
		func() { f.isolateNode(node.id) },
		func() { f.cutLinks[link{node.id, other.id}] = true },
		func() { f.resetLink(node, other) },
		func() { node.isPaused = node.host != nil },
		func() { node.diskDelay = f.drawDuration(400 * time.Millisecond) },
		func() { node.disk.log.SetStalled(true) },
		func() {
			if node.host != nil {
				node.host.SetDraining(true)
			}
		},
		func() {
			for _, affected := range f.nodes[:node.id] {
				f.restartNode(affected)
			}
		},
	}
	for _, injectDiskFault := range f.diskFaults {
		faults = append(faults, func() { injectDiskFault(node) })
	}
	faults[f.random.IntN(len(faults))]()
}

func newFaultInjector(t *testing.T, seed uint64) *faultInjector {
	t.Helper()
	const nodeCount, shardCount = 6, 3
	c := newTestCluster(t, seed, 2+int(seed%4), shardCount)
	for len(c.nodes) < nodeCount {
		c.addNode()
	}
	if seed%3 == 0 {
		c.config.Timers.Rebuild = time.Second
	}
	if c.random.IntN(3) > 0 {
		c.lossRate, c.duplicationRate = c.random.Float64()*0.1, c.random.Float64()*0.1
		c.networkJitter = c.drawDuration(60 * time.Millisecond)
	}
	f := &faultInjector{testCluster: c, backups: map[model.NodeID]testDisk{}, memberships: make([]membership, shardCount)}
	f.replicaCounts = []int{2, 3, 3, 3, 4}
	f.diskFaults = []func(*testNode){f.damageDisk, f.damageDisk, func(*testNode) { f.damageAllNodes() }}
	return f
}

// runFaults heals all faults before it returns.
func (f *faultInjector) runFaults(faultCount int) {
	for range faultCount {
		f.runFor(f.drawDuration(2 * time.Second >> f.random.IntN(6)))
		f.injectFault()
	}
	f.lossRate = 0
	f.healAll()
}

// runRandomFaults returns the statistics of all Hosts of the run.
func runRandomFaults(t *testing.T, seed uint64) Stats {
	t.Helper()
	f := newFaultInjector(t, seed)
	f.runFaults(80)
	f.requireConvergence()
	require.False(t, f.hasDefects(), f.formatStatuses())
	stats := f.sumStats()
	stats.Add(&f.stoppedStats)
	return stats
}

func runSeeds(t *testing.T, runSeed func(t *testing.T, seed uint64)) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runSeed(t, seed)
		})
	}
}

func TestRandomFaults(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) { runRandomFaults(t, seed) })
}

// runRetainedLogFaults makes long outages and slow copies meet the faults of the retained log.
func runRetainedLogFaults(t *testing.T, seed uint64) *faultInjector {
	f := newFaultInjector(t, seed)
	f.bulkByteDelay = time.Duration(seed%2) * 5 * time.Millisecond
	f.diskFaults = append(f.diskFaults,
		func(node *testNode) {
			f.crashNode(node)
			f.runFor(f.drawDuration(8 * time.Second))
		},
		func(node *testNode) {
			f.isolateNode(node.id)
			f.runFor(f.drawDuration(8 * time.Second))
		},
		func(node *testNode) {
			for shard := range model.ShardID(len(f.shards)) {
				node.disk.retained.DamageRetainedLog(shard, f.random)
			}
		},
		func(node *testNode) { node.disk.retained.IsNearlyFull = f.random.IntN(3) == 0 },
	)
	f.runFaults(50)
	f.bulkByteDelay = 0
	f.requireConvergence()
	require.False(t, f.hasDefects(), f.formatStatuses())
	return f
}

func TestRandomRetainedLogFaults(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		require.Zero(t, runRetainedLogFaults(t, seed).sumStats().RetainedLogBytes)
	})
}

// The load takes credit, so leaders and followers with slow disks have backlogs when the faults occur.
func TestRandomFaultsWithBacklogs(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		f := newFaultInjector(t, seed)
		f.creditedEntryBytes = 12 << 10
		f.diskFaults = append(f.diskFaults, func(node *testNode) { node.diskDelay = f.drawDuration(300 * time.Millisecond) })
		f.runFaults(40)
		f.creditedEntryBytes = 0
		f.requireConvergence()
	})
}

func TestRandomCleanStops(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		f := newFaultInjector(t, seed)
		node := f.getNode(1) // one node, so that its stops, backups and rollbacks often follow each other
		restartCleanly := func(other *testNode) {
			f.stopNode(other)
			other.start()
		}
		f.diskFaults = []func(*testNode){
			f.stopNode, f.damageDisk, restartCleanly, restartCleanly,
			func(*testNode) {
				f.stopNode(node)
				f.backups[node.id] = node.disk.clone()
				node.start()
			},
			func(other *testNode) {
				f.crashNode(other)
				f.damageDisk(node)
			},
			func(other *testNode) {
				f.crashNode(other)
				f.stopNode(node)
				f.damageDisk(node)
			},
		}
		f.runFaults(80)
		f.requireConvergence()
	})
}

func TestRandomDamageToAllButOneReplicaLosesNothing(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		f := newFaultInjector(t, seed)
		f.lossRate = 0
		for range 3 {
			f.requireConvergence()
			f.runFor(f.drawDuration(4 * time.Second))
			f.updateMemberships()
			f.injectDefects(config.MaxReplicationFactor)
			for range 4 {
				f.runFor(f.drawDuration(300 * time.Millisecond))
				f.restartNode(f.drawNode())
			}
			f.healAll()
		}
		f.requireConvergence()
		require.False(t, f.hasDefects(), f.formatStatuses())
	})
}

// The oracle fails the test if a shard continues without a committed entry.
func TestRandomWipesBeyondTheFaultModelLoseNothingSilently(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		f := newFaultInjector(t, seed)
		f.waitUntil(10*time.Second, func() bool { return len(f.getNode(1).disk.registry) == len(f.shards) })
		f.diskFaults = []func(*testNode){func(*testNode) {
			for range 1 + f.random.IntN(4) {
				node, empty := f.drawNode(), newTestDisk()
				if node.id == 1 { // the one witness that is never lost
					empty.registry = node.disk.registry
				}
				node.restartWithDisk(empty)
			}
		}}
		f.runFaults(40)
		f.runFor(5 * time.Second)
	})
}

func TestRandomFaultsAreDeterministicAndReachAllMechanisms(t *testing.T) {
	var sum Stats
	for seed := range uint64(12) { // A rebuild starts in only some runs.
		stats := runRandomFaults(t, seed)
		require.Equal(t, stats, runRandomFaults(t, seed))
		sum.Add(&stats)
	}
	require.NotContains(t, []uint64{
		sum.StepDowns, sum.HandoversStarted, sum.Checkpoints, sum.SnapshotsInstalled, sum.MembershipChanges, sum.RebuildsStarted,
	}, uint64(0))
	t.Logf("%+v", sum)
}
