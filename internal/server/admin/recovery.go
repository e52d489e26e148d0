package admin

import (
	"cmp"
	"context"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine"
	"github.com/edgechase/edgechase/internal/engine/recoveryplan"
	"github.com/edgechase/edgechase/internal/server/eventloop"
)

const recoveryPath = "/api/v1/recovery"

// recoveryQuery has the caller's node list, because a node that it omits could have a better copy.
type recoveryQuery struct {
	NodeIDs []model.NodeID       `json:"node_ids"`
	Request recoveryplan.Request `json:"request"`
}

// SendRecoveryRequest returns the state of the shards on node after request. An empty request changes nothing.
func (c *Client) SendRecoveryRequest(ctx context.Context, node model.NodeID, request *recoveryplan.Request) (*recoveryplan.NodeReport, error) {
	return postQuery[*recoveryplan.NodeReport](ctx, c, node, recoveryPath, recoveryQuery{c.cluster.ListNodeIDs(), *request})
}

func (s *Server) handleRecovery(ctx context.Context, query recoveryQuery) (*recoveryplan.NodeReport, error) {
	if err := s.checkNodesAreListed(query.NodeIDs); err != nil {
		return nil, ConfigMismatchError(err.Error() + "; use the newest cluster.yaml") // Any other error lets the caller list this node as lost.
	}
	var report recoveryplan.NodeReport
	var refusal error
	if err := s.node.VisitEngines(ctx, func(_ *eventloop.Loop, loopEngine *engine.Engine) {
		refusal = cmp.Or(refusal, loopEngine.Replication().HandleRecovery(&query.Request, &report))
	}); err != nil {
		return nil, err
	}
	return &report, refusal
}
