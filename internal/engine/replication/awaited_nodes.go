package replication

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
)

// A Host first names the nodes that its replicas await after awaitedLogDelayTicks, and then every awaitedLogPeriodTicks.
const (
	awaitedLogDelayTicks  = 50
	awaitedLogPeriodTicks = 600
)

func (h *Host) logAwaitedNodes() {
	if h.env.tickCount%awaitedLogPeriodTicks != awaitedLogDelayTicks {
		return
	}
	var nodes []model.NodeID
	for _, r := range h.replicas.open {
		nodes = append(nodes, r.listAwaitedNodes()...)
	}
	if slices.Sort(nodes); len(nodes) > 0 {
		h.env.context.Logger.Warn(`replicas wait for nodes that may have newer data; start those, or run "edgechase recover"`,
			"awaited_nodes", slices.Compact(nodes))
	}
}
