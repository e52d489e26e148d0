package acyclic

// arc is an entry of an adjacency list.
type arc[L any] struct {
	end   Vertex
	label L
}

// search is the adjacency lists of one direction, and a breadth-first search along them.
type search[L any] struct {
	arcs [][]arc[L]
	// visited is in the order of discovery. The arcs of its first expandedCount vertices have been followed.
	visited       []Vertex
	expandedCount int
	isVisited     []bool
	// parents leads from each visited vertex toward a root, which is its own parent.
	parents   []arc[L]
	stepCount int
}

func newSearch[L any](vertexCount int) search[L] {
	return search[L]{arcs: make([][]arc[L], vertexCount), isVisited: make([]bool, vertexCount), parents: make([]arc[L], vertexCount)}
}

func (s *search[L]) reset() {
	for _, vertex := range s.visited {
		s.isVisited[vertex] = false
	}
	s.visited, s.expandedCount = s.visited[:0], 0
}

func (s *search[L]) addRoot(vertex Vertex) {
	if !s.isVisited[vertex] {
		s.visit(vertex, arc[L]{end: vertex})
	}
}

func (s *search[L]) visit(vertex Vertex, parent arc[L]) {
	s.isVisited[vertex], s.parents[vertex] = true, parent
	s.visited = append(s.visited, vertex)
}

func (s *search[L]) hasEnded() bool { return s.expandedCount == len(s.visited) }

func (s *search[L]) takeNextVertex() Vertex {
	vertex := s.visited[s.expandedCount]
	s.expandedCount++
	s.stepCount += 1 + len(s.arcs[vertex])
	return vertex
}

func (s *search[L]) appendPathToRoot(labels []L, vertex Vertex) []L {
	for ; s.parents[vertex].end != vertex; vertex = s.parents[vertex].end {
		labels = append(labels, s.parents[vertex].label)
	}
	return labels
}
