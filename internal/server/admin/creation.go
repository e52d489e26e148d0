package admin

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine"
	"github.com/edgechase/edgechase/internal/server/eventloop"
)

const (
	uncreatedShardsPath = "/api/v1/placement/uncreated"
	createShardsPath    = "/api/v1/placement/create"
)

// creationQuery has the caller's node list, because a node that it omits could know that a shard exists.
type creationQuery struct {
	ClusterID string          `json:"cluster_id"`
	NodeIDs   []model.NodeID  `json:"node_ids"`
	Shards    []model.ShardID `json:"shards"`
}

// CreateMissingShards asks all nodes to create the shards that none of them knows to exist, and returns the number of those.
// It requests nothing unless every node responds. A restart discards the request, so the caller repeats it until the result is 0.
func (c *Client) CreateMissingShards(ctx context.Context) (missingCount int, err error) {
	query := creationQuery{ClusterID: c.cluster.ClusterID, NodeIDs: c.cluster.ListNodeIDs()}
	var mutex sync.Mutex
	reportCounts := map[model.ShardID]int{}
	if err := c.callAllNodes(func(node model.NodeID) error {
		shards, err := postQuery[[]model.ShardID](ctx, c, node, uncreatedShardsPath, query)
		mutex.Lock()
		defer mutex.Unlock()
		for _, shard := range shards {
			reportCounts[shard]++
		}
		return err
	}); err != nil {
		return 0, err
	}
	for shard, reportCount := range reportCounts {
		if reportCount == len(c.cluster.Nodes) {
			query.Shards = append(query.Shards, shard)
		}
	}
	if len(query.Shards) == 0 {
		return 0, nil
	}
	if _, _, err := c.RaiseClusterVersion(ctx); err != nil { // A new cluster has no release to return to.
		return 0, err
	}
	return len(query.Shards), c.callAllNodes(func(node model.NodeID) error {
		_, err := postQuery[string](ctx, c, node, createShardsPath, query)
		return err
	})
}

func (c *Client) callAllNodes(call func(model.NodeID) error) error {
	var calls errgroup.Group
	for _, node := range c.cluster.Nodes {
		calls.Go(func() error { return call(node.ID) })
	}
	return calls.Wait()
}

func (s *Server) checkCreationQuery(query *creationQuery) error {
	cluster := s.node.GetCluster()
	if query.ClusterID != cluster.ClusterID {
		return fmt.Errorf("cluster_id is %.80q, expected %q", query.ClusterID, cluster.ClusterID)
	}
	return s.checkNodesAreListed(query.NodeIDs)
}

// checkNodesAreListed sorts ids, and returns an error if they lack a node that this one knows.
func (s *Server) checkNodesAreListed(ids []model.NodeID) error {
	cluster := s.node.GetCluster()
	slices.Sort(ids)
	for _, node := range cluster.Nodes {
		if _, isListed := slices.BinarySearch(ids, node.ID); !isListed {
			return fmt.Errorf("the configuration lacks node %d, which this node's revision %d lists", node.ID, cluster.Revision)
		}
	}
	return nil
}

func (s *Server) listUncreatedShards(ctx context.Context, query creationQuery) ([]model.ShardID, error) {
	if err := s.checkCreationQuery(&query); err != nil {
		return nil, err
	}
	var shards []model.ShardID
	if err := s.node.VisitEngine(ctx, 0, func(loopEngine *engine.Engine) {
		shards = loopEngine.Replication().ListUncreatedShards()
	}); err != nil {
		return nil, err
	}
	return shards, nil
}

func (s *Server) createShards(ctx context.Context, query creationQuery) (string, error) {
	if err := s.checkCreationQuery(&query); err != nil {
		return "", err
	}
	return "ok", s.node.VisitEngines(ctx, func(_ *eventloop.Loop, loopEngine *engine.Engine) {
		for _, shard := range query.Shards {
			loopEngine.Replication().CreateShard(shard)
		}
	})
}
