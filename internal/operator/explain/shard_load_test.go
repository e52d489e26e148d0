package explain

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/balancer"
	"github.com/edgechase/edgechase/internal/server/admin"
)

func makeLoadResult(node model.NodeID, loopLoad float64, shards ...balancer.ShardLoad) (result nodeResult[admin.NodeReport]) {
	result.node = node
	result.value.Status.Load = balancer.Status{NodeLoad: balancer.NodeLoad{Process: 0.5, Loops: []float64{0.1, loopLoad}}, Shards: shards}
	return result
}

func TestLoadRankingNamesTheHotShardAndTheLimitingNode(t *testing.T) {
	ranking := rankLoads([]nodeResult[admin.NodeReport]{
		makeLoadResult(1, 0.4, balancer.ShardLoad{Shard: 0, Load: 0.2, RequestsPerSecond: 100}, balancer.ShardLoad{Shard: 1, Load: 0.1, RequestsPerSecond: 100}),
		makeLoadResult(2, 0.97, balancer.ShardLoad{Shard: 7, Loop: 1, Load: 0.9, RequestsPerSecond: 800, BytesPerSecond: 4096}),
		{node: 3, err: errors.New("node 3 refused the connection")},
	})
	var text strings.Builder
	require.NoError(t, ranking.WriteText(&text))
	require.Equal(t, `SHARD  LEADER  LOOP  LOAD   REQUESTS/S  SHARE  KIB/S
7      2       1     90.0%  800         80.0%  4
0      1       0     20.0%  100         10.0%  0
1      1       0     10.0%  100         10.0%  0

NODE  LEADERS  LOAD  RESOURCE
2     1        97%   event loop 1
1     2        50%   all cores

shard 7 is hot: 80% of all requests, and a load of 90% on event loop 1 of node 2
node 2 is the limiting node: a load of 97% on event loop 1
`, text.String())
	require.ErrorContains(t, ranking.Err(), "node 3")
}

func TestEvenLoadHasNoHotShard(t *testing.T) {
	shard := balancer.ShardLoad{Load: 0.6, RequestsPerSecond: 1000}
	require.Empty(t, rankLoads([]nodeResult[admin.NodeReport]{makeLoadResult(1, 0.7, shard), makeLoadResult(2, 0.7, shard)}).DescribeLoad())
}
