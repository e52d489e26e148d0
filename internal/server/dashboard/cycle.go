package dashboard

import (
	"fmt"
	"math"
	"strconv"

	"github.com/edgechase/edgechase/internal/operator/explain"
)

// Lengths are SVG user units. The cycle's center is the origin.
const (
	maxDrawnVertices = 7
	cycleRadius      = 62.0
	// arcGapAngle keeps an arc and its arrowhead clear of the vertices.
	arcGapAngle = 19 / cycleRadius
)

// cycleVertex is one circle of a drawing, with the arc to the next.
type cycleVertex struct {
	X, Y float64
	Name string
	// ArcPath is SVG path data.
	ArcPath string
	// Member is nil if the vertex represents all remaining members of a long cycle.
	Member *explain.Member
}

// layOutCycle places the members clockwise, with the victim at the top.
func layOutCycle(members []explain.Member) []cycleVertex {
	vertices := make([]cycleVertex, min(len(members), maxDrawnVertices))
	stepAngle := 2 * math.Pi / float64(len(vertices))
	for index := range vertices {
		angle := float64(index) * stepAngle
		x, y := computePosition(angle)
		startX, startY := computePosition(angle + arcGapAngle)
		endX, endY := computePosition(angle + stepAngle - arcGapAngle)
		vertices[index] = cycleVertex{
			X: x, Y: y, Name: strconv.Itoa(index + 1), Member: &members[index],
			ArcPath: fmt.Sprintf("M %g %g A %g %[3]g 0 0 1 %g %g", startX, startY, cycleRadius, endX, endY),
		}
	}
	if len(members) > len(vertices) {
		last := &vertices[len(vertices)-1]
		last.Name, last.Member = fmt.Sprintf("+%d", len(members)-len(vertices)+1), nil
	}
	return vertices
}

func computePosition(angle float64) (x, y float64) {
	sine, cosine := math.Sincos(angle)
	return math.Round(10*cycleRadius*sine) / 10, math.Round(-10*cycleRadius*cosine) / 10
}
