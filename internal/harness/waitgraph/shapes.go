package waitgraph

import (
	"math/rand/v2"
	"slices"
)

// Shape is a family of graphs.
type Shape string

// Shapes.
const (
	// Random members hold Degree random rows, each with about Width holders, and request another.
	Random Shape = "random"
	// Layered members hold Degree of their layer's Width rows, and request a row of the next layer.
	Layered Shape = "layered"
	// Ring has Width holders of each row, which all request the next row.
	Ring Shape = "ring"
	// Ladder is a Ring in which every second holder requests the previous row instead.
	Ladder Shape = "ladder"
	// Star has Degree hubs, which each hold Width rows and request a row that all other members
	// share. Those each request a row of a hub.
	Star Shape = "star"
)

// shapeFunctions return the rows that the member at index holds, and one other row that it requests.
var shapeFunctions = map[Shape]func(s Spec, index int, random *rand.Rand) (heldRows []int, requestedRow int){
	Random: Spec.makeRandomMember, Layered: Spec.makeLayerMember, Ring: Spec.makeRingMember,
	Ladder: Spec.makeRingMember, Star: Spec.makeStarMember,
}

func (s Spec) makeRandomMember(_ int, random *rand.Rand) (heldRows []int, requestedRow int) {
	rows := drawRows(random, s.Degree+1, 0, max(s.Size*s.Degree/s.Width, s.Degree+1))
	return rows[1:], rows[0]
}

// findLayer divides the members into at least two layers of about Width.
func (s Spec) findLayer(index int) (layer, layerCount int) {
	layerCount = max(s.Size/s.Width, 2)
	return index * layerCount / s.Size, layerCount
}

func (s Spec) makeLayerMember(index int, random *rand.Rand) (heldRows []int, requestedRow int) {
	layer, layerCount := s.findLayer(index)
	return drawRows(random, min(s.Degree, s.Width), layer*s.Width, s.Width), (layer+1)%layerCount*s.Width + random.IntN(s.Width)
}

func (s Spec) makeRingMember(index int, _ *rand.Rand) (heldRows []int, requestedRow int) {
	row, rowCount := s.findLayer(index)
	if s.Shape == Ladder && index%2 == 1 {
		return []int{row}, (row + rowCount - 1) % rowCount
	}
	return []int{row}, (row + 1) % rowCount
}

func (s Spec) makeStarMember(index int, random *rand.Rand) (heldRows []int, requestedRow int) {
	hubCount := min(s.Degree, s.Size-1)
	if index < hubCount {
		return drawRows(random, s.Width, hubCount+index*s.Width, s.Width), index
	}
	return drawRows(random, hubCount, 0, hubCount), hubCount + random.IntN(hubCount*s.Width)
}

// drawRows returns count distinct rows among the rangeLength rows from firstRow.
func drawRows(random *rand.Rand, count, firstRow, rangeLength int) []int {
	rows := make([]int, 0, count)
	for len(rows) < count {
		if row := firstRow + random.IntN(rangeLength); !slices.Contains(rows, row) {
			rows = append(rows, row)
		}
	}
	return rows
}
