package placement

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication"
	"github.com/edgechase/edgechase/internal/server/admin"
)

// View is the state of a cluster according to one call to each node.
type View struct {
	cluster *config.Cluster
	nodes   []nodeView
	shards  []shardView
}

type nodeView struct {
	config.Node
	placement admin.NodePlacement
	err       error // set if the node did not respond
}

type shardView struct {
	// ReplicaStatus is that of the leader with the highest term. Its Leader is 0 if there is none.
	replication.ReplicaStatus
	isServed bool
	// recoveredNodes have a replica that is neither recovering nor damaged.
	recoveredNodes []model.NodeID
	// usableNodes are those of recoveredNodes that report a usable replica.
	usableNodes []model.NodeID
	// sealedNodes have a sealed replica.
	sealedNodes []model.NodeID
}

func fetchView(ctx context.Context, client *admin.Client) *View {
	cluster := client.GetCluster()
	view := &View{cluster: cluster, shards: make([]shardView, cluster.ShardCount)}
	for _, node := range cluster.Nodes {
		view.nodes = append(view.nodes, nodeView{Node: node})
	}
	_ = view.callNodes(func(node *nodeView) error { // each error stays with its node
		node.placement, node.err = client.GetPlacement(ctx, node.ID)
		return nil
	})
	for index := range view.nodes {
		view.addReplicas(&view.nodes[index])
	}
	return view
}

// callNodes runs call for all nodes concurrently, and returns the first error.
func (v *View) callNodes(call func(*nodeView) error) error {
	var calls errgroup.Group
	for index := range v.nodes {
		calls.Go(func() error { return call(&v.nodes[index]) })
	}
	return calls.Wait()
}

func (v *View) addReplicas(node *nodeView) {
	for _, replica := range node.placement.Replicas {
		if int(replica.Shard) >= len(v.shards) {
			continue // checkCompatibility reports a node of another cluster
		}
		shard := &v.shards[replica.Shard]
		if !replica.IsRecovering && !replica.IsDamaged {
			shard.recoveredNodes = append(shard.recoveredNodes, node.ID)
		}
		if replica.IsUsable() {
			shard.usableNodes = append(shard.usableNodes, node.ID)
		}
		if replica.IsSealed {
			shard.sealedNodes = append(shard.sealedNodes, node.ID)
		}
		if replica.Role == replication.RoleLeader && replica.Term > shard.Term {
			shard.ReplicaStatus = replica
			_, shard.isServed = slices.BinarySearch(node.placement.ServingShards, replica.Shard)
		}
	}
}

// checkCompatibility returns an error if the configuration is another cluster's, or older than a node's.
func (v *View) checkCompatibility() error {
	for _, node := range v.nodes {
		switch reported := &node.placement; {
		case node.err != nil:
		case reported.ClusterID != v.cluster.ClusterID || reported.Node != node.ID:
			return fmt.Errorf("%s is node %d of cluster %q, expected node %d of cluster %q",
				node.AdminAddress, reported.Node, reported.ClusterID, node.ID, v.cluster.ClusterID)
		case reported.InitialNodeCount != v.cluster.InitialNodeCount && reported.InitialNodeCount != 0: // earlier releases report none
			return fmt.Errorf("the configuration has initial_nodes %d, but node %d has %d; it must be the number of nodes "+
				"with which the cluster was created", v.cluster.InitialNodeCount, node.ID, reported.InitialNodeCount)
		case reported.Revision > v.cluster.Revision:
			return fmt.Errorf("the configuration has revision %d, but node %d has revision %d; use a copy of that node's file",
				v.cluster.Revision, node.ID, reported.Revision)
		}
	}
	return nil
}

// checkMembersAreListed returns an error if the configuration omits a node that a shard needs.
func (v *View) checkMembersAreListed() error {
	listed, hasReplica := v.cluster.ListNodeIDs(), map[model.ShardID]bool{}
	for _, node := range v.nodes {
		for _, replica := range node.placement.Replicas {
			hasReplica[replica.Shard] = true
			isCurrent := replica.Leader != 0 && !replica.IsRecovering
			if omitted := subtractNodes(slices.Concat(replica.Voters, replica.Desired), listed); isCurrent && len(omitted) > 0 {
				return fmt.Errorf("it omits node %d, which has a replica of shard %d", omitted[0], replica.Shard)
			}
		}
	}
	if missingCount := len(v.shards) - len(hasReplica); missingCount > 0 && v.checkNodesRun(listed) == nil {
		return fmt.Errorf("%d shards have no replica on its nodes", missingCount)
	}
	return nil
}

// checkNodesRun returns an error unless each of ids responds and is not shutting down.
func (v *View) checkNodesRun(ids []model.NodeID) error {
	for _, node := range v.nodes {
		switch {
		case !slices.Contains(ids, node.ID):
		case node.err != nil:
			return fmt.Errorf("no response from %w", node.err)
		case node.placement.IsDraining:
			return fmt.Errorf("node %d is shutting down", node.ID)
		}
	}
	return nil
}

// checkNodesStopped returns an error if one of ids responds.
func (v *View) checkNodesStopped(ids []model.NodeID) error {
	for _, node := range v.nodes {
		if node.err == nil && slices.Contains(ids, node.ID) {
			return fmt.Errorf("node %d is still running at %s; stop it first", node.ID, node.AdminAddress)
		}
	}
	return nil
}

// checkShards returns an error that counts the shards for which hasProblem is true.
func (v *View) checkShards(problem string, hasProblem func(*shardView) bool) error {
	var affected []int
	for shard := range v.shards {
		if hasProblem(&v.shards[shard]) {
			affected = append(affected, shard)
		}
	}
	if len(affected) == 0 {
		return nil
	}
	return fmt.Errorf("%d of %d shards %s (first: shard %d)", len(affected), len(v.shards), problem, affected[0])
}

func (v *View) checkLeaders() error {
	for _, node := range v.nodes {
		if node.placement.HasUncreatedShards {
			return fmt.Errorf("node %d: %w", node.ID, replication.ErrNotCreated)
		}
	}
	return v.checkShards("have no leader", func(shard *shardView) bool { return shard.Leader == 0 })
}

// checkNoSealedReplica returns an error if assignment puts a shard on a node whose replica of it is sealed.
func (v *View) checkNoSealedReplica(assignment Assignment) error {
	for shard, nodes := range assignment {
		for _, node := range v.shards[shard].sealedNodes {
			if slices.Contains(nodes, node) {
				return fmt.Errorf(`node %d has a sealed replica of shard %d, which cannot join that shard; `+
					`run "edgechase recover --dry-run" for a plan that replaces it, or drain that node`, node, shard)
			}
		}
	}
	return nil
}

// isPlacedOn reports whether exactly the desired nodes are recovered voters.
func (s *shardView) isPlacedOn(desired []model.NodeID) bool {
	return slices.Equal(s.Desired, desired) && len(s.Learners) == 0 &&
		len(s.Voters) == len(desired) && containsAll(s.Voters, desired) && containsAll(s.recoveredNodes, desired)
}

// listUsableNodes returns the nodes whose replicas are usable, in their own view and the leader's.
func (s *shardView) listUsableNodes() []model.NodeID {
	return subtractNodes(s.usableNodes, s.AbsentVoters)
}

func (s *shardView) isMoving() bool { return !s.isServed || !s.isPlacedOn(s.Desired) }

// checkIdleLeadersAreEven returns an error while package balancer is certain to move a leader. Under load, it may prefer uneven counts.
func (v *View) checkIdleLeadersAreEven() error {
	idleLeaderCounts := map[model.NodeID]int{}
	for _, node := range v.nodes {
		if node.err == nil && node.placement.IsIdle {
			idleLeaderCounts[node.ID] = len(node.placement.ServingShards)
		}
	}
	return v.checkShards("can move their leader to a node with fewer", func(s *shardView) bool {
		return slices.ContainsFunc(subtractNodes(s.Desired, s.SlowNodes), func(node model.NodeID) bool {
			leaderCount, isIdle := idleLeaderCounts[node]
			return isIdle && idleLeaderCounts[s.Leader] > leaderCount+1
		})
	})
}

func containsAll(nodes, required []model.NodeID) bool {
	return len(subtractNodes(required, nodes)) == 0
}

// listActiveNodes returns the nodes that may host replicas.
func listActiveNodes(cluster *config.Cluster) (ids []model.NodeID) {
	for _, node := range cluster.Nodes {
		if !node.IsDrained {
			ids = append(ids, node.ID)
		}
	}
	return ids
}

func (v *View) checkNoRestore() error {
	for _, node := range v.nodes {
		if count := node.placement.RestoringShardCount; count > 0 {
			return fmt.Errorf("node %d leads %d shards in a restore or import that has not finished; if that was interrupted, run it again", node.ID, count)
		}
	}
	return nil
}

func (v *View) checkNoHistoryConflict() error {
	for _, node := range v.nodes {
		if node.placement.HasHistoryConflict {
			return fmt.Errorf("node %d: %w", node.ID, replication.ErrHistoryConflict)
		}
	}
	return nil
}
