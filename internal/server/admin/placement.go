package admin

import (
	"context"
	"fmt"
	"net/http"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/version"
	"github.com/edgechase/edgechase/internal/engine"
	"github.com/edgechase/edgechase/internal/engine/replication"
)

const (
	placementPath = "/api/v1/placement"
	moveShardPath = "/api/v1/placement/move"
	nodeListPath  = "/api/v1/placement/nodes"
)

// NodePlacement is what one node hosts, and the node list that it uses.
type NodePlacement struct {
	ClusterID           string                      `json:"cluster_id"`
	Node                model.NodeID                `json:"node"`
	InitialNodeCount    int                         `json:"initial_nodes"`
	ReplicationFactor   int                         `json:"replication_factor"`
	Version             string                      `json:"version"`
	Revision            uint64                      `json:"revision"`
	NodeListDigest      string                      `json:"node_list_digest"`
	IsConfigOutdated    bool                        `json:"config_outdated"`
	IsDraining          bool                        `json:"draining"`
	HasHistoryConflict  bool                        `json:"history_conflict"`
	HasUncreatedShards  bool                        `json:"uncreated_shards"`
	ServingShards       []model.ShardID             `json:"serving_shards"`
	IsIdle              bool                        `json:"idle"`
	RestoringShardCount uint64                      `json:"restoring_shard_count"`
	Replicas            []replication.ReplicaStatus `json:"replicas"`
}

type moveShardQuery struct {
	NodeListDigest string         `json:"node_list_digest"`
	Shard          model.ShardID  `json:"shard"`
	Desired        []model.NodeID `json:"desired"`
}

type nodeListQuery struct {
	ClusterID string          `json:"cluster_id"`
	List      config.NodeList `json:"list"`
}

// GetPlacement returns the placement of one node.
func (c *Client) GetPlacement(ctx context.Context, node model.NodeID) (placement NodePlacement, err error) {
	err = c.callNode(ctx, node, http.MethodGet, placementPath, nil, &placement)
	return placement, err
}

// MoveShard calls replication.Host.ChangeReplicas on leader, which must have the client's node list.
func (c *Client) MoveShard(ctx context.Context, leader model.NodeID, shard model.ShardID, desired []model.NodeID) error {
	_, err := postQuery[string](ctx, c, leader, moveShardPath,
		moveShardQuery{c.cluster.GetNodeList().ComputeDigest(), shard, desired})
	return err
}

// SendNodeList makes node write the client's node list to its configuration file, unless that has the same or a later revision.
func (c *Client) SendNodeList(ctx context.Context, node model.NodeID) error {
	_, err := postQuery[string](ctx, c, node, nodeListPath, nodeListQuery{c.cluster.ClusterID, c.cluster.GetNodeList()})
	return err
}

func (s *Server) getPlacement(request *http.Request) (*NodePlacement, error) {
	status, err := s.collectStatus(request.Context())
	if err != nil {
		return nil, err
	}
	cluster := s.node.GetCluster()
	return &NodePlacement{
		ClusterID: cluster.ClusterID, Node: status.Node, InitialNodeCount: cluster.InitialNodeCount, Version: version.Get(),
		Revision: cluster.Revision, NodeListDigest: cluster.GetNodeList().ComputeDigest(), IsConfigOutdated: status.IsConfigOutdated,
		IsDraining: status.IsDraining, ServingShards: status.ServingShards, RestoringShardCount: status.Stats.RestoringShards, Replicas: status.replicas,
		ReplicationFactor:  cluster.GetReplicationFactor(),
		IsIdle:             status.Load.IsIdle,
		HasHistoryConflict: status.Replication.ConflictingReplicas > 0, HasUncreatedShards: status.Replication.UncreatedReplicas > 0,
	}, nil
}

func (s *Server) moveShard(ctx context.Context, query moveShardQuery) (string, error) {
	cluster := s.node.GetCluster()
	if query.NodeListDigest != cluster.GetNodeList().ComputeDigest() {
		return "", fmt.Errorf("node_list_digest is not that of this node's revision %d", cluster.Revision)
	}
	if cluster.HasInitialNodeList() {
		return "", fmt.Errorf("shard %d cannot move while the cluster has its initial node list", query.Shard)
	}
	for _, id := range query.Desired {
		if node, isFound := cluster.FindNode(id); !isFound || node.IsDrained {
			return "", fmt.Errorf("desired node %d is drained or not in the configuration", id)
		}
	}
	var changeError error
	if err := s.node.VisitEngine(ctx, uint32(query.Shard), func(loopEngine *engine.Engine) {
		changeError = loopEngine.Replication().ChangeReplicas(query.Shard, query.Desired)
	}); err != nil {
		return "", err
	}
	return "ok", changeError
}

func (s *Server) saveNodeList(_ context.Context, query nodeListQuery) (string, error) {
	s.configFileMutex.Lock()
	defer s.configFileMutex.Unlock()
	// The file may have been replaced by an older one, which the node ignores.
	if err := query.List.CheckNotOlder(s.node.GetCluster().GetNodeList()); err != nil {
		return "", err
	}
	path := s.node.GetConfigPath()
	switch stored, err := config.Load(path); {
	case err != nil:
		return "", err
	case query.ClusterID != stored.ClusterID:
		return "", fmt.Errorf("cluster_id is %.80q, expected %q", query.ClusterID, stored.ClusterID)
	case query.List.ComputeDigest() == stored.GetNodeList().ComputeDigest():
		return "ok", nil
	}
	return "ok", config.SaveNodeList(path, query.List)
}
