package localcluster

import (
	"fmt"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
)

// NodeSelection lists node IDs. An empty list selects all nodes.
type NodeSelection []uint

// HasNode reports whether node id is selected.
func (s NodeSelection) HasNode(id model.NodeID) bool {
	return len(s) == 0 || slices.Contains(s, uint(id))
}

// CheckSelection returns an error that names flagName if selection lists a node that the cluster lacks.
func (c *Cluster) CheckSelection(flagName string, selection NodeSelection) error {
	for _, id := range selection {
		if id > model.MaxNodeID || !slices.Contains(c.ListNodeIDs(), model.NodeID(id)) {
			return fmt.Errorf("%w: %s lists %d, which is not one of the nodes %v", ErrInvalidOptions, flagName, id, c.ListNodeIDs())
		}
	}
	return nil
}
