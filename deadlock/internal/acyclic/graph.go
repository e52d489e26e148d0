// Package acyclic keeps a directed graph acyclic while arcs are added.
//
// It maintains a topological order as Pearce and Kelly describe in "A Dynamic Topological Sort Algorithm
// for Directed Acyclic Graphs". An arc that agrees with the order costs constant time. Any other starts a
// bidirectional breadth-first search of the vertices between its ends, so a reported cycle is short.
package acyclic

import (
	"cmp"
	"iter"
	"slices"
)

// Vertex is an index below the vertex count of a Graph.
type Vertex int32

// Graph is a directed acyclic graph whose arcs have labels of type L.
type Graph[L any] struct {
	// positions is a permutation in which every arc's source precedes its target.
	positions []int32
	// connected has the source and target of each arc. Parallel arcs would only slow the searches down.
	connected         map[[2]Vertex]struct{}
	forward, backward search[L]
	// callCount varies the arc that a search follows first. Otherwise most cycles would share the earliest arcs.
	callCount int
}

// NewGraph returns a graph without arcs. Arcs from a higher Vertex to a lower one are the cheapest to add.
func NewGraph[L any](vertexCount int) *Graph[L] {
	g := &Graph[L]{
		positions: make([]int32, vertexCount),
		connected: map[[2]Vertex]struct{}{},
		forward:   newSearch[L](vertexCount),
		backward:  newSearch[L](vertexCount),
	}
	for vertex := range g.positions {
		g.positions[vertex] = int32(vertexCount - 1 - vertex)
	}
	return g
}

// GetStepCount returns the number of vertices and arcs that all searches have visited.
func (g *Graph[L]) GetStepCount() int { return g.forward.stepCount + g.backward.stepCount }

// AddArcs adds an arc from each of sources to target, which must not be among them, and returns nil. If that
// would close a cycle, it adds none, and returns label followed by the labels of a path from target to a source.
func (g *Graph[L]) AddArcs(sources []Vertex, target Vertex, label L) (cycle []L) {
	g.callCount++
	g.forward.reset()
	g.backward.reset()
	low, high := g.positions[target], g.positions[target]
	for _, source := range sources {
		if source == target {
			panic("acyclic: sources contains target")
		}
		if g.positions[source] > low {
			g.backward.addRoot(source)
			high = max(high, g.positions[source])
		}
	}
	if high > low {
		g.forward.addRoot(target)
		if common, exists := g.findCommonVertex(low, high); exists {
			cycle = g.forward.appendPathToRoot([]L{label}, common)
			slices.Reverse(cycle[1:])
			return g.backward.appendPathToRoot(cycle, common)
		}
		g.reorderVisited()
	}
	for _, source := range sources {
		if _, exists := g.connected[[2]Vertex{source, target}]; !exists {
			g.connected[[2]Vertex{source, target}] = struct{}{}
			g.forward.arcs[source] = append(g.forward.arcs[source], arc[L]{target, label})
			g.backward.arcs[target] = append(g.backward.arcs[target], arc[L]{source, label})
		}
	}
	return nil
}

// findCommonVertex runs both searches over the positions from low to high, until they meet or both have ended.
func (g *Graph[L]) findCommonVertex(low, high int32) (Vertex, bool) {
	active, other := &g.forward, &g.backward
	for !active.hasEnded() || !other.hasEnded() {
		if active.hasEnded() || !other.hasEnded() && len(other.visited) < len(active.visited) {
			active, other = other, active
		}
		vertex := active.takeNextVertex()
		arcs := active.arcs[vertex]
		for index := range arcs {
			next := arcs[(index+g.callCount)%len(arcs)]
			if position := g.positions[next.end]; position < low || position > high || active.isVisited[next.end] {
				continue
			}
			active.visit(next.end, arc[L]{vertex, next.label})
			if other.isVisited[next.end] {
				return next.end, true
			}
		}
	}
	return 0, false
}

// reorderVisited moves the ancestors of the sources before the descendants of the target, within their own positions.
func (g *Graph[L]) reorderVisited() {
	comparePositions := func(left, right Vertex) int { return cmp.Compare(g.positions[left], g.positions[right]) }
	slices.SortFunc(g.backward.visited, comparePositions)
	slices.SortFunc(g.forward.visited, comparePositions)
	vertices := slices.Concat(g.backward.visited, g.forward.visited)
	positions := make([]int32, len(vertices))
	for index, vertex := range vertices {
		positions[index] = g.positions[vertex]
	}
	slices.Sort(positions)
	for index, vertex := range vertices {
		g.positions[vertex] = positions[index]
	}
}

// GetTopologicalOrder returns all vertices, with the source of every arc before its target.
func (g *Graph[L]) GetTopologicalOrder() []Vertex {
	order := make([]Vertex, len(g.positions))
	for vertex, position := range g.positions {
		order[position] = Vertex(vertex)
	}
	return order
}

// ListSources yields the source of each arc to target.
func (g *Graph[L]) ListSources(target Vertex) iter.Seq[Vertex] {
	return func(yield func(Vertex) bool) {
		for _, incoming := range g.backward.arcs[target] {
			if !yield(incoming.end) {
				return
			}
		}
	}
}
