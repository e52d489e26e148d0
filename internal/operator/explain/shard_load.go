package explain

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/balancer"
	"github.com/edgechase/edgechase/internal/server/admin"
)

const (
	// A shard is hot if it has minHotLoad, and gets minHotRatio times the mean requests of the others.
	minHotLoad, minHotRatio = 0.2, 4
	maxDescribedHotShards   = 3
	// minLimitingLoad is the load from which the most loaded node limits the cluster's rate.
	minLimitingLoad = 0.9
)

// ShardLoad is the load of a shard on its leader.
type ShardLoad struct {
	balancer.ShardLoad
	Leader model.NodeID `json:"leader"`
	// RequestShare is the shard's part of the requests of all shards.
	RequestShare float64 `json:"request_share"`
	IsHot        bool    `json:"hot"`
}

// NodeLoad is the load of a node. 1 means saturated, and a queue raises it further.
type NodeLoad struct {
	Node model.NodeID `json:"node"`
	// Peak is the highest of Process, Loops and Reads.
	Peak float64 `json:"peak"`
	balancer.NodeLoad
	LeaderCount int `json:"leaders"`
}

// LoadLimits names what is most likely to limit the cluster's rate.
type LoadLimits struct {
	HotShards []ShardLoad `json:"hot_shards"`
	// LimitingNode is nil unless the CPU or the reads of a node are nearly saturated.
	LimitingNode *NodeLoad `json:"limiting_node"`
}

// LoadRanking has the most loaded shards and nodes, in descending order.
type LoadRanking struct {
	Shards []ShardLoad `json:"shards"`
	Nodes  []NodeLoad  `json:"nodes"`
	LoadLimits
	err error
}

// GetLoadRanking asks every node for its load. Shards and Nodes have at most limit entries each.
func GetLoadRanking(ctx context.Context, client *admin.Client, limit int) *LoadRanking {
	client = client.WithFailFast()
	ranking := rankLoads(queryNodes(ctx, client, client.GetNodeReport))
	ranking.Shards, ranking.Nodes = ranking.Shards[:min(len(ranking.Shards), limit)], ranking.Nodes[:min(len(ranking.Nodes), limit)]
	return ranking
}

func rankLoads(results []nodeResult[admin.NodeReport]) *LoadRanking {
	ranking := &LoadRanking{Shards: []ShardLoad{}, Nodes: []NodeLoad{}, LoadLimits: LoadLimits{HotShards: []ShardLoad{}}, err: joinNodeErrors(results)}
	totalRequests := 0.0
	for index := range results {
		if result := &results[index]; result.err == nil {
			load := &result.value.Status.Load
			ranking.Nodes = append(ranking.Nodes, NodeLoad{result.node, load.GetPeak(), load.NodeLoad, len(load.Shards)})
			for _, shard := range load.Shards {
				ranking.Shards = append(ranking.Shards, ShardLoad{ShardLoad: shard, Leader: result.node})
				totalRequests += shard.RequestsPerSecond
			}
		}
	}
	slices.SortFunc(ranking.Shards, func(a, b ShardLoad) int { return cmp.Or(cmp.Compare(b.Load, a.Load), cmp.Compare(a.Shard, b.Shard)) })
	slices.SortStableFunc(ranking.Nodes, func(a, b NodeLoad) int { return cmp.Compare(b.Peak, a.Peak) })
	for index := range ranking.Shards {
		shard := &ranking.Shards[index]
		shard.RequestShare = shard.RequestsPerSecond / max(totalRequests, 1)
		meanOfOthers := (totalRequests - shard.RequestsPerSecond) / float64(max(len(ranking.Shards)-1, 1))
		if shard.IsHot = shard.Load >= minHotLoad && shard.RequestsPerSecond > minHotRatio*meanOfOthers; shard.IsHot {
			ranking.HotShards = append(ranking.HotShards, *shard)
		}
	}
	if len(ranking.Nodes) > 0 && ranking.Nodes[0].Peak >= minLimitingLoad {
		ranking.LimitingNode = &ranking.Nodes[0]
	}
	return ranking
}

func formatPercent(share float64) string { return fmt.Sprintf("%.0f%%", 100*share) }

func (n *NodeLoad) describePeakResource() string {
	if index := slices.Index(n.Loops, n.Peak); index >= 0 {
		return fmt.Sprintf("event loop %d", index)
	}
	if n.Reads > n.Process {
		return "disk reads"
	}
	return "all cores"
}

// DescribeLoad returns one line for each of the hottest shards, and one for the limiting node.
func (l *LoadLimits) DescribeLoad() (lines []string) {
	for _, shard := range l.HotShards[:min(len(l.HotShards), maxDescribedHotShards)] {
		lines = append(lines, fmt.Sprintf("shard %d is hot: %s of all requests, and a load of %s on event loop %d of node %d",
			shard.Shard, formatPercent(shard.RequestShare), formatPercent(shard.Load), shard.Loop, shard.Leader))
	}
	if node := l.LimitingNode; node != nil {
		lines = append(lines, fmt.Sprintf("node %d is the limiting node: a load of %s on %s", node.Node, formatPercent(node.Peak), node.describePeakResource()))
	}
	return lines
}

// Err returns an error if a node did not answer.
func (r *LoadRanking) Err() error { return r.err }

// WriteText writes the ranking for a terminal.
func (r *LoadRanking) WriteText(output io.Writer) error {
	t := newTable(output)
	t.writeRow("SHARD", "LEADER", "LOOP", "LOAD", "REQUESTS/S", "SHARE", "KIB/S")
	for _, shard := range r.Shards {
		t.writeRow(shard.Shard, shard.Leader, shard.Loop, fmt.Sprintf("%.1f%%", 100*shard.Load), int(shard.RequestsPerSecond),
			fmt.Sprintf("%.1f%%", 100*shard.RequestShare), int(shard.BytesPerSecond)>>10)
	}
	fmt.Fprintln(t)
	t.writeRow("NODE", "LEADERS", "LOAD", "RESOURCE")
	for _, node := range r.Nodes {
		t.writeRow(node.Node, node.LeaderCount, formatPercent(node.Peak), node.describePeakResource())
	}
	for index, line := range r.DescribeLoad() {
		if index == 0 {
			fmt.Fprintln(t)
		}
		fmt.Fprintln(t, line)
	}
	return t.Flush()
}
