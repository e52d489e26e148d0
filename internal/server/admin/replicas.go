package admin

import (
	"context"
	"net/http"

	"github.com/edgechase/edgechase/internal/base/clusterversion"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication"
)

const (
	replicasPath   = "/api/v1/replicas"
	nodeReportPath = "/api/v1/report"
)

// NodeReport combines several answers, which saves calls of a query of all nodes.
type NodeReport struct {
	Status         NodeStatus                  `json:"status"`
	Replicas       []replication.ReplicaStatus `json:"replicas"`
	ClusterVersion clusterversion.State        `json:"cluster_version"`
}

// GetNodeReport returns the status of node and of every replica on it.
func (c *Client) GetNodeReport(ctx context.Context, node model.NodeID) (report NodeReport, err error) {
	err = c.callNode(ctx, node, http.MethodGet, nodeReportPath, nil, &report)
	return report, err
}

func (s *Server) buildNodeReport(request *http.Request) (*NodeReport, error) {
	status, err := s.collectStatus(request.Context())
	if err != nil {
		return nil, err
	}
	return &NodeReport{*status, status.replicas, s.node.GetVersionTracker().GetState()}, nil
}

func (s *Server) listReplicas(request *http.Request) ([]replication.ReplicaStatus, error) {
	status, err := s.collectStatus(request.Context())
	if err != nil {
		return nil, err
	}
	return status.replicas, nil
}
