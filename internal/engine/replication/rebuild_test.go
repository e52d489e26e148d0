package replication

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
)

const rebuildDelay = 5 * time.Second

// newRebuildingCluster has one node per letter of zones, which is its zone.
func newRebuildingCluster(t *testing.T, zones string, shardCount int) *testCluster {
	t.Helper()
	t.Parallel()
	c := newTestCluster(t, 1, 0, shardCount)
	c.config.Timers.Rebuild = rebuildDelay
	c.config.InitialNodeCount, c.config.InitialZones = len(zones), strings.Split(zones, "")
	for range zones {
		c.addNode()
	}
	require.NoError(t, config.AssignZones(c.config.Nodes, c.config.InitialZones))
	c.waitUntil(creationDelay+time.Second, c.isSettled)
	return c
}

// waitForVoters returns once every shard serves from three voters that satisfy isExpected.
func (c *testCluster) waitForVoters(isExpected func(voters []model.NodeID) bool) {
	c.t.Helper()
	for shard := range model.ShardID(len(c.shards)) {
		c.waitUntil(4*rebuildDelay, func() bool {
			m := c.findServingMachine(shard)
			return m != nil && len(m.group.GetReplicaNodes()) == config.ReplicationFactor && isExpected(m.group.GetReplicaNodes())
		})
	}
}

func (c *testCluster) waitUntilReplaced(nodes ...model.NodeID) {
	c.t.Helper()
	c.waitForVoters(func(voters []model.NodeID) bool {
		return !slices.ContainsFunc(nodes, func(node model.NodeID) bool { return slices.Contains(voters, node) })
	})
}

func (c *testCluster) waitUntilZonesDiffer() {
	c.t.Helper()
	c.waitForVoters(func(voters []model.NodeID) bool {
		return c.config.BuildZoneMap().CountMissingZones(voters, len(voters)) == 0
	})
}

func (n *testNode) countReplicas(isCounted func(ReplicaStatus) bool) int {
	return len(slices.DeleteFunc(n.host.GetReplicaStatuses(), func(status ReplicaStatus) bool { return !isCounted(status) }))
}

func TestRebuildIsDelayedPacedAndBalanced(t *testing.T) {
	c := newRebuildingCluster(t, "aaaaaaa", 84)
	c.getNode(7).crash()
	c.runFor(rebuildDelay - 200*time.Millisecond)
	require.Zero(t, c.sumStats().RebuildsStarted)
	c.waitUntil(rebuildDelay, func() bool {
		for _, node := range c.nodes[:6] {
			copyCount := node.countReplicas(func(s ReplicaStatus) bool { return s.Role == RoleLeader && len(s.Learners) > 0 })
			require.LessOrEqual(t, copyCount, maxConcurrentRebuilds)
		}
		return c.sumStats().RebuildsStarted == 36
	})
	c.waitUntilReplaced(7)
	for _, node := range c.nodes[:6] {
		require.InDelta(t, 42, node.host.GetStats().Replicas, 2)
		node.restartWithDisk(node.disk) // would await node 7 if that were still a voter
	}
	c.requireConvergence()
}

func TestRebuildStaysInTheZoneOfTheDeadNode(t *testing.T) {
	c := newRebuildingCluster(t, "abcabc", 12)
	c.getNode(1).crash()
	c.waitUntilReplaced(1)
	require.EqualValues(t, 12, c.getNode(4).host.GetStats().Replicas)
}

func TestNodeWithoutFreeSpaceGetsNoReplica(t *testing.T) {
	c := newRebuildingCluster(t, "aaaa", 1)
	c.getNode(4).disk.rows.IsNearlyFull = true
	c.getNode(3).crash()
	c.runFor(3 * rebuildDelay)
	require.Zero(t, c.sumStats().RebuildsStarted)
	c.getNode(4).disk.rows.IsNearlyFull = false
	c.waitUntilReplaced(3)
}

func TestLostZoneIsReplacedAndUsedAgainAfterItsReturn(t *testing.T) {
	c := newRebuildingCluster(t, "abcabc", 12)
	c.getNode(1).crash()
	c.getNode(4).crash()
	c.waitUntil(700*time.Millisecond, c.areAllShardsServing)
	c.waitUntilReplaced(1, 4)
	c.runFor(3 * rebuildDelay)
	require.EqualValues(t, 12, c.sumStats().RebuildsStarted)
	c.getNode(1).start()
	c.getNode(4).restartWithDisk(newTestDisk())
	c.waitUntilZonesDiffer()
	c.requireConvergence()
}

func TestClusterThatGainsZonesSpreadsItsReplicas(t *testing.T) {
	c := newRebuildingCluster(t, "aaaaaa", 12)
	require.NoError(t, config.AssignZones(c.config.Nodes, strings.Split("aaabbc", "")))
	c.waitUntilZonesDiffer()
	c.requireConvergence()
}

func TestFlappingNodeIsNotReplaced(t *testing.T) {
	c := newRebuildingCluster(t, "aaaa", 4)
	for range 4 {
		c.getNode(1).crash()
		c.runFor(rebuildDelay - time.Second)
		c.getNode(1).start()
		c.runFor(time.Second)
	}
	require.Zero(t, c.sumStats().RebuildsStarted)
}

func TestPauseOfAllNodesReplacesNone(t *testing.T) {
	c := newRebuildingCluster(t, "aaaa", 4)
	for _, node := range c.nodes {
		node.isPaused = true
	}
	c.runFor(3 * rebuildDelay)
	for _, node := range c.nodes {
		node.resume()
	}
	c.requireConvergence()
	require.Zero(t, c.sumStats().RebuildsStarted)
}

func TestRebuildWaitsUntilItIsPossible(t *testing.T) {
	for name, setBlocked := range map[string]func(c *testCluster, isBlocked bool){
		"drained target":     func(c *testCluster, isBlocked bool) { c.config.Nodes[3].IsDrained = isBlocked },
		"stopping target":    func(c *testCluster, isBlocked bool) { c.getNode(4).host.SetDraining(isBlocked) },
		"unreachable target": func(c *testCluster, isBlocked bool) { c.cutLinks[link{4, 1}] = isBlocked },
		"disabled": func(c *testCluster, isBlocked bool) {
			c.config.Timers.Rebuild = map[bool]time.Duration{true: 0, false: rebuildDelay}[isBlocked]
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newRebuildingCluster(t, "aaaa", 1)
			setBlocked(c, true)
			c.getNode(3).crash()
			c.runFor(3 * rebuildDelay)
			require.EqualValues(t, 2, c.sumStats().MembershipChanges) // both replicas have applied the demotion
			require.Equal(t, []model.NodeID{3}, c.getLeaderStatus().Learners)
			setBlocked(c, false)
			c.waitUntilReplaced(3)
			c.requireOnlyFirstTerms()
		})
	}
}

func TestReturnedNodeReplacesItsDeadReplacement(t *testing.T) {
	c := newRebuildingCluster(t, "aaaa", 1)
	c.getNode(3).crash()
	c.waitUntil(2*rebuildDelay, func() bool { return c.sumStats().RebuildsStarted == 1 })
	c.getNode(4).crash()
	c.getNode(3).start()
	c.runFor(time.Second)
	c.requireConvergence()
	require.Equal(t, []model.NodeID{1, 2, 3}, c.getNode(1).getFirstStatus().Desired)
	c.requireOnlyFirstTerms()
}

func TestEachSideOfAPartitionRebuildsOnlyItsOwnShards(t *testing.T) {
	c := newRebuildingCluster(t, "aaaaaa", 18)
	for _, left := range c.nodes[:3] {
		for _, right := range c.nodes[3:] {
			c.cutLinks[link{left.id, right.id}], c.cutLinks[link{right.id, left.id}] = true, true
		}
	}
	c.waitForVoters(func(voters []model.NodeID) bool { return slices.Max(voters) <= 3 || slices.Min(voters) > 3 })
	clear(c.cutLinks)
	c.requireConvergence()
}

func TestReplacedInitialNodesDoNotStartAnEmptyShard(t *testing.T) {
	c := newRebuildingCluster(t, strings.Repeat("a", 20), 1)
	initialNodes := c.config.GetInitialReplicas(0)
	for _, id := range initialNodes {
		c.getNode(id).crash()
		c.waitUntilReplaced(id)
	}
	require.True(t, c.config.HasInitialNodeList())
	for _, id := range c.findServingMachine(0).group.GetReplicaNodes() {
		c.isolateNode(id)
	}
	for _, id := range initialNodes {
		c.getNode(id).restartWithDisk(newTestDisk())
	}
	c.runFor(2 * rebuildDelay)
	require.Nil(t, c.findServingMachine(0))
	clear(c.cutLinks)
	c.requireConvergence()
}

func TestSearchAsksFewOfAThousandNodes(t *testing.T) {
	c := newRebuildingCluster(t, "abc", 1)
	for id := model.NodeID(4); id <= 1000; id++ {
		c.config.Nodes = append(c.config.Nodes, config.Node{ID: id, Zone: c.config.InitialZones[(id-1)%3]})
	}
	host := c.getNode(1).host
	sentCount := host.GetStats().MessagesSent
	newTargetSearch(&host.env, &host.findReplica(0).log.membership, 3, reasonSilent, 0).sendQueries(0)
	require.EqualValues(t, 12, host.GetStats().MessagesSent-sentCount)
}

func TestReplicasAreCriticalWhileAnotherVoterIsDown(t *testing.T) {
	c := newRebuildingCluster(t, "aaaa", 1)
	checkStop := func(id model.NodeID) error { return CheckStop(c.getNode(id).host.GetReplicaStatuses()) }
	require.NoError(t, checkStop(2))
	c.getNode(1).crash()
	c.runFor(1500 * time.Millisecond)
	for _, id := range []model.NodeID{2, 3} { // the leader and a follower
		require.EqualError(t, checkStop(id), "stopping this node stops 1 shards (first: shard 0), "+
			"and after a crash they stay stopped until nodes [1] run with usable replicas")
	}
	require.NoError(t, checkStop(4))
	c.waitUntilReplaced(1)
	c.runFor(200 * time.Millisecond)
	require.NoError(t, checkStop(3))
}

// Each rebuilt shard keeps searching for its dead zone. Each node leads more shards than can search in one rebuildDelay.
func TestEveryShardOfADeadZoneIsRebuilt(t *testing.T) {
	c := newRebuildingCluster(t, "abcabc", 160)
	c.getNode(3).crash()
	c.getNode(6).crash()
	c.runFor(4 * rebuildDelay) // about 40 shards per node, at one per searchIntervalTicks
	c.waitUntilReplaced(3, 6)
	c.requireConvergence()
}
