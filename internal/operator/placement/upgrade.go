package placement

import (
	"context"
	"fmt"
	"strings"

	"github.com/edgechase/edgechase/internal/base/clusterversion"
)

// FinalizeUpgrade activates the highest cluster version that all nodes support, and returns it.
// It fails if only some nodes support a higher one.
func (o *Operator) FinalizeUpgrade(ctx context.Context) (clusterversion.Version, error) {
	nodes := o.cluster.ListNodeIDs()
	if _, err := o.requirePrecondition(ctx, func(view *View) error { return view.checkNodesRun(nodes) }); err != nil {
		return 0, fmt.Errorf("every listed node must run, or be removed: %w", err)
	}
	active, states, err := o.client.RaiseClusterVersion(ctx)
	if err != nil {
		return 0, err
	}
	var outdated []string
	highest := active
	for _, node := range nodes {
		if highest = max(highest, states[node].Highest); states[node].Highest == active {
			outdated = append(outdated, fmt.Sprint(node))
		}
	}
	if highest > active {
		return 0, fmt.Errorf("the binaries of nodes %s do not support cluster version %d; upgrade them first", strings.Join(outdated, ", "), highest)
	}
	return active, nil
}
