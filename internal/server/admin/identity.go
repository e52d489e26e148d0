package admin

import (
	"fmt"
	"net/http"

	"github.com/edgechase/edgechase/internal/base/model"
)

// identityHeader names the node and cluster for which a request to the API is meant. Another one may have taken over the address.
const identityHeader = "Edgechase-Identity"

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
		handler.ServeHTTP(writer, request)
	}
}
