package admission

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// Bottleneck is a congested resource. Node is 0 if there is none.
type Bottleneck struct {
	Resource wire.MarkCause `json:"resource"`
	Node     model.NodeID   `json:"node"`
}

// IsCapacity reports whether b is the CPU, the disk or a link of its node.
func (b Bottleneck) IsCapacity() bool { return b.Resource != wire.CauseLocks }

// bottleneckSampleCount is about how many marks a bottleneckVote remembers.
const bottleneckSampleCount = 16

// bottleneckVote finds what most recent marks name. The last mark alone would not do: a
// class that waits for a disk holds its rows for longer, and so gets some marks at locks too.
type bottleneckVote struct {
	shares [wire.MarkCauseCount]float32
	// nodes and leads are Boyer and Moore's majority vote for each resource.
	nodes [wire.MarkCauseCount]model.NodeID
	leads [wire.MarkCauseCount]uint8
}

func (v *bottleneckVote) addMark(mark Bottleneck) {
	for resource := range v.shares {
		v.shares[resource] -= v.shares[resource] / bottleneckSampleCount
	}
	v.shares[mark.Resource]++
	if node, lead := &v.nodes[mark.Resource], &v.leads[mark.Resource]; *lead == 0 || *node == mark.Node {
		*node, *lead = mark.Node, min(*lead+1, bottleneckSampleCount)
	} else {
		*lead--
	}
}

func (v *bottleneckVote) getWinner() Bottleneck {
	resource := slices.Index(v.shares[:], slices.Max(v.shares[:]))
	return Bottleneck{wire.MarkCause(resource), v.nodes[resource]}
}
