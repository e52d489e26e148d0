package admin

import (
	"context"
	"net/http"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine"
	"github.com/edgechase/edgechase/internal/engine/replication"
	"github.com/edgechase/edgechase/internal/server/eventloop"
)

const replicasPath = "/api/v1/replicas"

// ListReplicas returns the status of every replica on node.
func (c *Client) ListReplicas(ctx context.Context, node model.NodeID) (replicas []replication.ReplicaStatus, err error) {
	err = c.callNode(ctx, node, http.MethodGet, replicasPath, nil, &replicas)
	return replicas, err
}

func (s *Server) listReplicas(request *http.Request) ([]replication.ReplicaStatus, error) {
	replicas := []replication.ReplicaStatus{}
	err := s.node.VisitEngines(request.Context(), func(_ *eventloop.Loop, loopEngine *engine.Engine) {
		replicas = append(replicas, loopEngine.Replication().GetReplicaStatuses()...)
	})
	if err != nil {
		return nil, err
	}
	return replicas, nil
}
