package explain_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/operator/explain"
	"github.com/edgechase/edgechase/internal/server/admin"
)

func TestShardIsUnavailableOnlyIfTwoQueriesFindNoLeader(t *testing.T) {
	var queryCount atomic.Int32
	// The node serves shard 1 at the first query, and shard 2 at the second.
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var reply any
		if !strings.HasSuffix(request.URL.Path, "/replicas") {
			reply = &admin.NodeStatus{ServingShards: []model.ShardID{model.ShardID(queryCount.Add(1))}}
		}
		assert.NoError(t, json.NewEncoder(writer).Encode(reply))
	}))
	defer server.Close()
	client, err := admin.NewClient(config.New([]config.Node{{ID: 1, AdminAddress: server.Listener.Addr().String()}}, 3))
	require.NoError(t, err)

	require.Equal(t, []model.ShardID{0}, explain.GetStatus(t.Context(), client).UnavailableShards)
}
