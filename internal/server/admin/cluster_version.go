package admin

import (
	"context"
	"fmt"
	"net/http"
	"sync"

	"github.com/edgechase/edgechase/internal/base/clusterversion"
	"github.com/edgechase/edgechase/internal/base/model"
)

const clusterVersionPath = "/api/v1/cluster-version"

// RaiseClusterVersion activates the highest version that all nodes support, and returns their states from before.
// It activates nothing unless every node responds. After an error, it can be repeated.
func (c *Client) RaiseClusterVersion(ctx context.Context) (clusterversion.Version, map[model.NodeID]clusterversion.State, error) {
	var mutex sync.Mutex
	var common clusterversion.Version
	states := map[model.NodeID]clusterversion.State{}
	if err := c.callAllNodes(func(node model.NodeID) error {
		var state clusterversion.State
		err := c.callNode(ctx, node, http.MethodGet, clusterVersionPath, nil, &state)
		mutex.Lock()
		defer mutex.Unlock()
		if states[node] = state; len(states) == 1 || state.Highest < common {
			common = state.Highest
		}
		return err
	}); err != nil {
		return 0, nil, err
	}
	for _, progress := range []clusterversion.Progress{{Prepared: common}, {Activated: common}} {
		if err := c.callAllNodes(func(node model.NodeID) error {
			_, err := postQuery[string](ctx, c, node, clusterVersionPath, versionChange{c.cluster.ListNodeIDs(), progress})
			return err
		}); err != nil {
			return 0, nil, err
		}
	}
	return common, states, nil
}

// versionChange has the caller's node list, because a node that it omits could lack the version.
type versionChange struct {
	NodeIDs []model.NodeID `json:"node_ids"`
	clusterversion.Progress
}

func (s *Server) getClusterVersion(*http.Request) (clusterversion.State, error) {
	return s.node.GetVersionTracker().GetState(), nil
}

func (s *Server) raiseClusterVersion(_ context.Context, change versionChange) (string, error) {
	if err := s.checkNodesAreListed(change.NodeIDs); err != nil {
		return "", err
	}
	tracker := s.node.GetVersionTracker()
	if prepared := tracker.GetState().Prepared; change.Activated > prepared {
		return "", fmt.Errorf("cluster version %d cannot be activated, because this node has prepared only %d", change.Activated, prepared)
	}
	return "ok", tracker.Raise(change.Progress)
}
