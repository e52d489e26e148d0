package admin

import (
	"fmt"
	"net/http"

	"github.com/edgechase/edgechase/internal/base/model"
)

// identityHeader names the node and cluster for which a request to the API is meant. Another one may have taken over the address.
const identityHeader = "Edgechase-Identity"

// shardCountHeader has the shard count of the caller's configuration. With another one, it would ask about the wrong shards.
const shardCountHeader = "Edgechase-Shard-Count"

// ConfigMismatchError is a node's refusal of the caller's cluster.yaml.
type ConfigMismatchError string

func (e ConfigMismatchError) Error() string { return string(e) }

// GetConfigMismatch returns the last ConfigMismatchError of any call, or nil. A report would show it as an outage.
func (c *Client) GetConfigMismatch() error {
	if mismatch := c.configMismatch.Load(); mismatch != nil {
		return *mismatch
	}
	return nil
}

func formatIdentity(node model.NodeID, clusterID string) string {
	return fmt.Sprintf("node %d of cluster %+q", node, clusterID)
}

// requireIdentity refuses a request whose identityHeader names another node. The answer at placementPath
// names its node instead, so that a procedure can tell a wrong configuration from a node that is down.
func (s *Server) requireIdentity(handler http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		expected, actual := request.Header.Get(identityHeader), formatIdentity(s.node.GetID(), s.node.GetCluster().ClusterID)
		if expected != "" && expected != actual && request.URL.Path != placementPath {
			http.Error(writer, fmt.Sprintf("this is %s, expected %.200s", actual, expected), http.StatusMisdirectedRequest)
			return
		}
		configured, shardCount := request.Header.Get(shardCountHeader), fmt.Sprint(s.node.GetCluster().ShardCount)
		if expected == actual && configured != "" && configured != shardCount {
			http.Error(writer, fmt.Sprintf("the configuration has shards: %.20s, but the cluster has %s; use a copy of a node's cluster.yaml",
				configured, shardCount), http.StatusPreconditionFailed)
			return
		}
		handler.ServeHTTP(writer, request)
	}
}
