package explain

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/clusterversion"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/admission"
	"github.com/edgechase/edgechase/internal/engine/replication"
	"github.com/edgechase/edgechase/internal/server/admin"
)

const (
	// maxRecheckCount times recheckDelay exceeds a planned leader move, during which no node serves the shard.
	maxRecheckCount = 5
	recheckDelay    = 200 * time.Millisecond
)

// Status is the health of a cluster.
type Status struct {
	IsHealthy         bool            `json:"healthy"`
	Problems          []string        `json:"problems"`
	ShardCount        int             `json:"shard_count"`
	UnavailableShards []model.ShardID `json:"unavailable_shards"`
	// DataLostShards are stopped until an operator acts; see replication.ErrDataLost.
	DataLostShards []model.ShardID `json:"data_lost_shards"`
	// DegradedShards serve, but have a replica that is lagging or not usable.
	DegradedShards []model.ShardID `json:"degraded_shards"`
	// MovingShards are moving a replica to another node, which is not a problem.
	MovingShards []model.ShardID `json:"moving_shards"`
	// DamagedShards have a damaged replica, and no undamaged one on a reachable node.
	DamagedShards []model.ShardID `json:"damaged_shards"`
	// SharedZoneShards have their replicas in fewer zones than they could.
	SharedZoneShards []model.ShardID `json:"shared_zone_shards"`
	// RestoringShardCount is the number of shards that refuse clients until a restore or import finishes.
	RestoringShardCount int `json:"restoring_shard_count"`
	// CriticalNodes cannot stop or restart without stopping a shard.
	CriticalNodes []model.NodeID `json:"critical_nodes"`
	Nodes         []NodeSummary  `json:"nodes"`
	// ClusterVersion is the active one of most nodes. PendingUpgrade says what remains to be done if some support a higher one.
	ClusterVersion clusterversion.Version `json:"cluster_version"`
	PendingUpgrade string                 `json:"pending_upgrade,omitempty"`
	// DelayedClasses have transactions that wait for admission.
	DelayedClasses []admission.DelayedClass `json:"delayed_classes"`
	LoadLimits
}

// GetStatus asks every node for its state. If all answer, a shard has a problem only if repeated queries show it.
func GetStatus(ctx context.Context, client *admin.Client) *Status {
	client = client.WithFailFast()
	cluster := client.GetCluster()
	shards := make([]shardHealth, cluster.ShardCount)
	var results []nodeResult[admin.NodeReport]
	for recheckCount := 0; ; recheckCount++ {
		results = queryNodes(ctx, client, client.GetNodeReport)
		updateShardHealth(shards, results)
		hasUnreachableNode := slices.ContainsFunc(results, func(result nodeResult[admin.NodeReport]) bool { return result.err != nil })
		if hasUnreachableNode || recheckCount == maxRecheckCount || !slices.ContainsFunc(shards, shardHealth.hasProblem) {
			break
		}
		time.Sleep(recheckDelay)
	}
	status := &Status{
		ShardCount: cluster.ShardCount, Problems: []string{}, CriticalNodes: []model.NodeID{},
		UnavailableShards: []model.ShardID{}, DegradedShards: []model.ShardID{}, MovingShards: []model.ShardID{},
	}
	status.checkRevision(cluster.Revision, results)
	status.addClusterVersion(queryRefusedNodes(ctx, client, results))
	status.classifyShards(shards)
	status.addMissingReplicas(shards, cluster.GetReplicaCount())
	status.addDataLostShards(results)
	status.addAwaitedNodes(results)
	if err := joinNodeErrors(results); err != nil {
		status.Problems = append(status.Problems, err.Error())
	}
	status.DelayedClasses = listDelayedClasses(results)
	status.LoadLimits = rankLoads(results).LoadLimits
	for index := range results {
		status.addNode(&cluster.Nodes[index], &results[index])
	}
	status.addCriticalNodes(results)
	status.addDamage(results)
	status.addIncompleteRestore(results)
	if status.SharedZoneShards = listSharedZoneShards(cluster, collectVoters(results)); len(status.SharedZoneShards) > 0 {
		status.Problems = append(status.Problems, describeSharedZones(status.SharedZoneShards))
	}
	status.IsHealthy = len(status.Problems) == 0
	return status
}

func (s *Status) addNode(listed *config.Node, result *nodeResult[admin.NodeReport]) {
	node := &result.value.Status
	isRecovering := slices.ContainsFunc(result.value.Replicas, func(replica replication.ReplicaStatus) bool {
		return replica.IsRecovering &&
			(slices.Contains(s.DegradedShards, replica.Shard) || slices.Contains(s.UnavailableShards, replica.Shard))
	})
	summary := NodeSummary{
		Node: result.node, Address: listed.AdminAddress, Zone: listed.Zone,
		State: getNodeState(node, isRecovering, s.isOverloaded(result.node)), NodeCounts: NodeCounts{
			Leaders:  len(node.ServingShards),
			Replicas: len(result.value.Replicas), Recovering: node.RecoveringReplicas,
			OpenTransactions: node.Stats.OpenTransactions, Waiters: node.Stats.Waiters,
		},
	}
	if result.err != nil {
		summary.State = stateUnreachable
	} else if summary.State != stateHealthy {
		s.Problems = append(s.Problems, fmt.Sprintf("node %d: %s%s", result.node, summary.State, describeSlowness(node.Stats.Health)))
	}
	if blocked := node.Links.BlockedNodes; len(blocked) > 0 {
		s.Problems = append(s.Problems, fmt.Sprintf("node %d: only its small packets reach nodes %s; check the MTU of those paths",
			result.node, formatRanges(slices.Sorted(slices.Values(blocked)))))
	}
	if node.Stats.StalledShards > 0 {
		s.Problems = append(s.Problems, fmt.Sprintf(
			"node %d: %d of the shards that it leads have committed none of their pending entries for timers.unavailable", result.node, node.Stats.StalledShards))
	}
	s.Nodes = append(s.Nodes, summary)
}

// checkRevision explains why the shards of nodes that the caller does not know appear unavailable.
func (s *Status) checkRevision(revision uint64, results []nodeResult[admin.NodeReport]) {
	for index := range results {
		if result := &results[index]; result.value.Status.Revision > revision {
			s.Problems = append(s.Problems, fmt.Sprintf(
				"this report may omit nodes: its configuration has revision %d, but node %d has revision %d; use a copy of that node's file",
				revision, result.node, result.value.Status.Revision))
			return
		}
	}
}

func (s *Status) classifyShards(shards []shardHealth) {
	for index, health := range shards {
		shard := model.ShardID(index)
		if !health.isServed {
			s.UnavailableShards = append(s.UnavailableShards, shard)
		} else if !health.isReplicated {
			s.DegradedShards = append(s.DegradedShards, shard)
		}
		if health.isMoving {
			s.MovingShards = append(s.MovingShards, shard)
		}
	}
	if len(s.UnavailableShards) > 0 {
		s.Problems = append(s.Problems, "unavailable shards: "+formatRanges(s.UnavailableShards))
	}
	if len(s.DegradedShards) > 0 {
		s.Problems = append(s.Problems, fmt.Sprintf("%d of %d shards have an unresponsive, lagging or recovering replica",
			len(s.DegradedShards), s.ShardCount))
	}
}

func (s *Status) addDataLostShards(results []nodeResult[admin.NodeReport]) {
	shards := []model.ShardID{}
	var total replication.Stats
	for index := range results {
		total.Add(&results[index].value.Status.Replication)
		for _, replica := range results[index].value.Replicas {
			if replica.IsDataLost {
				shards = append(shards, replica.Shard)
			}
		}
	}
	slices.Sort(shards)
	s.DataLostShards = slices.Compact(shards)
	if len(shards) > 0 {
		s.Problems = append(s.Problems, fmt.Sprintf("stopped shards: %s: %v", formatRanges(s.DataLostShards), total.GetStopCause()))
	}
	if total.UncreatedReplicas > 0 {
		s.Problems = append(s.Problems, fmt.Sprintf("shards are not created: %v", replication.ErrNotCreated))
	}
}

// FormatSummary returns the health and the number of serving shards in one line.
func (s *Status) FormatSummary() string {
	if !slices.ContainsFunc(s.Nodes, func(node NodeSummary) bool { return node.State != stateUnreachable }) {
		return "unhealthy: no node answered"
	}
	health := "healthy"
	if !s.IsHealthy {
		health = "unhealthy"
	}
	return fmt.Sprintf("%s: %d of %d shards serve", health, max(s.ShardCount-len(s.UnavailableShards)-s.RestoringShardCount, 0), s.ShardCount)
}

// DescribeCriticalNodes returns "" if there are none.
func (s *Status) DescribeCriticalNodes() string {
	if len(s.CriticalNodes) == 0 {
		return ""
	}
	return "stopping or restarting any of these nodes stops shards: " + formatRanges(slices.Sorted(slices.Values(s.CriticalNodes)))
}

// Err returns an error if the cluster is unhealthy.
func (s *Status) Err() error {
	if s.IsHealthy {
		return nil
	}
	return errors.New("the cluster is unhealthy")
}

// WriteText writes the status for a terminal.
func (s *Status) WriteText(output io.Writer) error {
	t := newTable(output)
	t.writeRow("NODE", "ADDRESS", "STATE", "LEADERS", "REPLICAS", "RECOVERING", "TRANSACTIONS", "WAITERS")
	for _, node := range s.Nodes {
		t.writeRow(append([]any{node.Node, node.Address, node.State}, node.FormatCounts()...)...)
	}
	fmt.Fprintf(t, "\n%s\n", s.FormatSummary())
	if len(s.MovingShards) > 0 {
		fmt.Fprintf(t, "  %d shards are moving a replica\n", len(s.MovingShards))
	}
	if s.PendingUpgrade != "" {
		fmt.Fprintf(t, "  %s\n", s.PendingUpgrade)
	}
	if len(s.CriticalNodes) > 0 {
		fmt.Fprintf(t, "  %s\n", s.DescribeCriticalNodes())
	}
	for _, line := range slices.Concat(s.Problems, s.DescribeDelayedClasses(), s.DescribeLoad()) {
		fmt.Fprintf(t, "  %s\n", line)
	}
	return t.Flush()
}
