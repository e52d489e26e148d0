package explain_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/admission"
	"github.com/edgechase/edgechase/internal/engine/replication"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/operator/explain"
	"github.com/edgechase/edgechase/internal/server/admin"
)

// fakeNode serves servingShards[i] at query i, and the last element at later queries.
type fakeNode struct {
	servingShards [][]model.ShardID
	replicas      []replication.ReplicaStatus
	delayed       []admission.DelayedClass
	stalledShards []model.ShardID
	queryCount    atomic.Int32
}

func getFakeStatus(t *testing.T, shardCount int, nodes ...*fakeNode) *explain.Status {
	cluster := config.New(nil, shardCount)
	for index, node := range nodes {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			reply := admin.NodeReport{Replicas: node.replicas}
			reply.Status.ServingShards = node.servingShards[min(int(node.queryCount.Add(1)), len(node.servingShards))-1]
			reply.Status.Stats.Admission.DelayedClasses = node.delayed
			reply.Status.StalledShards, reply.Status.Stats.StalledShards = node.stalledShards, uint64(len(node.stalledShards))
			assert.NoError(t, json.NewEncoder(writer).Encode(reply))
		}))
		defer server.Close()
		cluster.Nodes = append(cluster.Nodes, config.Node{ID: model.NodeID(index + 1), AdminAddress: server.Listener.Addr().String()})
	}
	client, err := admin.NewClient(cluster)
	require.NoError(t, err)
	return explain.GetStatus(t.Context(), client)
}

func TestLeaderThatCannotCommitIsAProblem(t *testing.T) {
	status := getFakeStatus(t, 2, &fakeNode{servingShards: [][]model.ShardID{{0, 1}}, stalledShards: []model.ShardID{1}})
	require.Equal(t, "unhealthy: 1 of 2 shards serve", status.FormatSummary())
	require.Equal(t, []model.ShardID{1}, status.UnavailableShards)
	require.Contains(t, status.Problems, "node 1: 1 of the shards that it leads have committed none of their pending entries for timers.unavailable")
}

func TestShardIsUnavailableOnlyIfNoQueryFindsLeader(t *testing.T) {
	status := getFakeStatus(t, 3, &fakeNode{servingShards: [][]model.ShardID{{1}, {}, {2}}})
	require.Equal(t, []model.ShardID{0}, status.UnavailableShards)
}

func TestStatusNamesTheDelayedClassesAndOnlyTheLimitingNode(t *testing.T) {
	delayed := []admission.DelayedClass{
		{Name: "import", DelayedTransactions: 500, InClients: 450, Bottleneck: admission.Bottleneck{Resource: wire.CauseDisk, Node: 3}},
		{Name: "booking", DelayedTransactions: 40, Bottleneck: admission.Bottleneck{Resource: wire.CauseLocks, Node: 1}},
		{Name: "booking", DelayedTransactions: 2},
	}
	noShards := [][]model.ShardID{{}}
	status := getFakeStatus(t, 0,
		&fakeNode{servingShards: noShards, delayed: delayed}, &fakeNode{servingShards: noShards, delayed: delayed[:1]}, &fakeNode{servingShards: noShards})
	require.Equal(t, []string{"node 3: overloaded"}, status.Problems)
	require.Equal(t, []string{
		`class "import": 1000 delayed by the disk of node 3; clients hold 900 of them`,
		`class "booking": 40 delayed by row contention on node 1`,
		`class "booking": 2 delayed in a burst, or for a shard's leader`,
	}, status.DescribeDelayedClasses())
}

func TestAdditionalReplicaOfMoveIsNoProblem(t *testing.T) {
	type nodes = []model.NodeID
	for name, test := range map[string]struct {
		voters, laggingNodes nodes
		isHealthy            bool
	}{
		"learner catches up":              {nodes{1, 3, 4}, nodes{2}, true},
		"fourth voter recovers":           {nodes{1, 2, 3, 4}, nil, true},
		"voter lags during the move":      {nodes{1, 3, 4}, nodes{2, 3}, false},
		"voter recovers outside any move": {nodes{1, 2, 3}, nil, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			leader := &fakeNode{servingShards: [][]model.ShardID{{0}}, replicas: []replication.ReplicaStatus{
				{Role: replication.RoleLeader, Voters: test.voters, Desired: nodes{1, 2, 3}, LaggingNodes: test.laggingNodes},
			}}
			recovering := &fakeNode{servingShards: [][]model.ShardID{{}}, replicas: []replication.ReplicaStatus{{IsRecovering: true}}}
			status := getFakeStatus(t, 1, leader, recovering)
			require.Equal(t, test.isHealthy, status.IsHealthy, status.Problems)
			require.Equal(t, test.isHealthy, status.Nodes[1].State == "ok")
		})
	}
}
