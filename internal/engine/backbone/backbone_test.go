package backbone

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
)

func makeGraph(nodeCount, idStep int) Graph {
	nodes := make([]config.Node, nodeCount)
	for index := range nodes {
		nodes[index].ID = model.NodeID(1 + index*idStep)
	}
	return New(nodes)
}

func TestAllNodesAreWithinThreeHops(t *testing.T) {
	for _, graph := range []Graph{makeGraph(5, 1), makeGraph(17, 1), makeGraph(40, 6), makeGraph(100, 7), makeGraph(940, 1)} {
		reached := []model.NodeID{1}
		for range 3 {
			for _, node := range reached {
				reached = append(reached, graph.ListNeighbors(node)...)
			}
			slices.Sort(reached)
			reached = slices.Compact(reached)
		}
		require.Len(t, reached, len(graph.nodes))
	}
}

func TestNeighborsAreFewAndMutual(t *testing.T) {
	graph := makeGraph(1000, 1)
	for _, node := range []model.NodeID{1, 500, 1000} {
		neighbors := graph.ListNeighbors(node)
		require.LessOrEqual(t, len(neighbors), 64)
		for _, neighbor := range neighbors {
			require.Contains(t, graph.ListNeighbors(neighbor), node)
		}
	}
}
