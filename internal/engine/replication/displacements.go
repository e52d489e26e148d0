package replication

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

// maxRelapseCount bounds the doubling of a displacement's delay.
const maxRelapseCount = 8

// displacement records that a node has lost its replica for lagging. The node gets it back after Timers.Rebuild if it is healthy.
// Otherwise each slow period would shrink the cluster until an operator rebalances it. Heartbeats carry it to the next leader.
type displacement struct {
	Node model.NodeID
	// Substitute has the replica. It is 0 after the return, for as long as a relapse doubles the delay.
	Substitute     model.NodeID
	RemainingTicks int
	RelapseCount   uint8
}

func (d *displacement) Code(c *codec.Codec) {
	codec.Int(c, &d.Node)
	codec.Int(c, &d.Substitute)
	codec.Int(c, &d.RemainingTicks)
	codec.Int(c, &d.RelapseCount)
}

// displacementList has at most one element for each node.
type displacementList []displacement

// runTick drops the displacements that have expired, or that another change of desired has superseded.
func (l *displacementList) runTick(desired []model.NodeID) {
	for index := range *l {
		(*l)[index].RemainingTicks = max((*l)[index].RemainingTicks-1, 0)
	}
	*l = slices.DeleteFunc(*l, func(d displacement) bool {
		isSuperseded := d.Substitute == 0 || !slices.Contains(desired, d.Substitute) || slices.Contains(desired, d.Node)
		return d.RemainingTicks == 0 && isSuperseded
	})
}

// findDue returns a displacement whose replica may return, or nil.
func (l displacementList) findDue() *displacement {
	if index := slices.IndexFunc(l, func(d displacement) bool { return d.RemainingTicks == 0 && d.Substitute != 0 }); index >= 0 {
		return &l[index]
	}
	return nil
}

// recordMove must follow the start of each rebuild.
func (l *displacementList) recordMove(source, target model.NodeID, reason rebuildReason, delayTicks int) {
	index := slices.IndexFunc(*l, func(d displacement) bool { return d.Substitute == source || d.Node == source })
	switch {
	case index < 0 && reason == reasonLagging:
		*l = append(*l, displacement{Node: source, Substitute: target, RemainingTicks: delayTicks})
	case index < 0:
	case (*l)[index].Node == target:
		(*l)[index].Substitute, (*l)[index].RemainingTicks = 0, delayTicks
	case (*l)[index].Substitute == source:
		(*l)[index].Substitute = target
	case reason == reasonLagging:
		relapseCount := min((*l)[index].RelapseCount+1, maxRelapseCount)
		(*l)[index] = displacement{source, target, delayTicks << relapseCount, relapseCount}
	}
}
