package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/edgechase/edgechase/internal/base/config"
)

const (
	proxyCheckPath = "/api/v1/proxy"
	// proxySampleSize random peers are called, and a majority of them has proxyCheckDelay to respond.
	proxySampleSize = 9
	proxyCheckDelay = 150 * time.Millisecond
)

// checkProxy returns nil once candidate has answered as a node of the client's cluster.
func (c *Client) checkProxy(ctx context.Context, candidate config.Node) error {
	var clusterID string
	answer, err := c.exchange(ctx, candidate, apiCall{node: candidate.ID, method: http.MethodGet, path: proxyCheckPath})
	if err == nil && (json.Unmarshal(answer, &clusterID) != nil || clusterID != c.cluster.ClusterID) {
		return fmt.Errorf("%s has cluster_id %.80q, expected %q", candidate.AdminAddress, clusterID, c.cluster.ClusterID)
	}
	return err
}

// checkProxy returns the cluster ID, but late if this node reaches few others. A client takes the
// first node that answers, and so prefers a well-connected proxy, yet can use an isolated one.
func (s *Server) checkProxy(request *http.Request) (string, error) {
	ctx, cancel := context.WithTimeout(request.Context(), proxyCheckDelay)
	defer cancel()
	nodes, ended := s.node.GetCluster().Nodes, make(chan struct{}, proxySampleSize)
	for range proxySampleSize {
		go func() {
			if peer := nodes[rand.IntN(len(nodes))].ID; peer != s.node.GetID() {
				_, _ = s.node.CallPeer(ctx, peer, nil, func() {}) // The refusal of an empty request is a response.
			}
			ended <- struct{}{}
		}()
	}
	for range proxySampleSize/2 + 1 {
		<-ended
	}
	return s.node.GetCluster().ClusterID, nil
}
