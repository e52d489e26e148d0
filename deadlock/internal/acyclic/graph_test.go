package acyclic

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// insertion is the arguments of one AddArcs call, and its label.
type insertion struct {
	sources []Vertex
	target  Vertex
}

// closesCycle is the reference implementation.
func closesCycle(kept []*insertion, next *insertion) bool {
	reached := []Vertex{next.target}
	for index := 0; index < len(reached); index++ {
		for _, earlier := range kept {
			if slices.Contains(earlier.sources, reached[index]) && !slices.Contains(reached, earlier.target) {
				reached = append(reached, earlier.target)
			}
		}
	}
	return slices.ContainsFunc(next.sources, func(source Vertex) bool { return slices.Contains(reached, source) })
}

func TestAddArcsRejectsExactlyTheArcsThatCloseACycle(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		vertexCount := 4 + random.IntN(40)
		graph := NewGraph[*insertion](vertexCount)
		var kept []*insertion
		for range 3 * vertexCount {
			vertices := random.Perm(vertexCount)
			next := &insertion{target: Vertex(vertices[0])}
			for _, source := range vertices[1 : 1+random.IntN(4)] {
				next.sources = append(next.sources, Vertex(source))
			}
			cycle := graph.AddArcs(next.sources, next.target, next)
			require.Equal(t, closesCycle(kept, next), cycle != nil, "seed %d", seed)
			for index, label := range cycle {
				require.True(t, index == 0 && label == next || index > 0 && slices.Contains(kept, label))
				require.Contains(t, cycle[(index+1)%len(cycle)].sources, label.target)
			}
			if cycle == nil {
				kept = append(kept, next)
			}
		}
		order := graph.GetTopologicalOrder()
		for _, added := range kept {
			require.Subset(t, order[:slices.Index(order, added.target)], added.sources)
			require.Subset(t, slices.Collect(graph.ListSources(added.target)), added.sources)
		}
	}
}

func TestDenseGraphCostsFewStepsPerInsertion(t *testing.T) {
	const vertexCount, insertionCount, sourceCount = 1000, 20_000, 5
	random, graph := rand.New(rand.NewPCG(1, 0)), NewGraph[int](vertexCount)
	for label := range insertionCount {
		target, sources := random.IntN(vertexCount), make([]Vertex, sourceCount)
		for index := range sources {
			sources[index] = Vertex((target + 1 + random.IntN(vertexCount-1)) % vertexCount)
		}
		graph.AddArcs(sources, Vertex(target), label)
	}
	t.Logf("steps per insertion: %d", graph.GetStepCount()/insertionCount)
	require.Less(t, graph.GetStepCount(), 200*insertionCount)
}
