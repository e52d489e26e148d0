package admission

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// modelLoad is an open-loop load on one table whose keys are bare identifiers. Row 1 is the hottest.
type modelLoad struct {
	rate, skew                             float64
	rowCount                               int
	privateRowCount, readCount, writeCount int
	roundTrip                              time.Duration
}

func makeModelKey(row int) []byte { return fmt.Appendf(nil, "%016x", row) }

func (l modelLoad) startArrivals(m *clusterModel) {
	request := modelRequest{readCount: l.privateRowCount + l.readCount, arrival: m.clock.Now()}
	for range l.privateRowCount {
		request.keys = append(request.keys, makeModelKey(m.random.Int()))
	}
	minArea, maxArea := math.Pow(0.5, 1-l.skew), math.Pow(float64(l.rowCount)+0.5, 1-l.skew)
	for rows := []int{}; len(rows) < l.readCount+l.writeCount; {
		if row := int(math.Round(math.Pow(minArea+m.random.Float64()*(maxArea-minArea), 1/(1-l.skew)))); !slices.Contains(rows, row) {
			rows, request.keys = append(rows, row), append(request.keys, makeModelKey(row))
		}
	}
	m.startAttempt(request)
	m.clock.Schedule(1+time.Duration(m.random.ExpFloat64()/l.rate*float64(time.Second)), func() { l.startArrivals(m) })
}

func TestGoodputRecoversAfterAStalledHolder(t *testing.T) {
	const loopCount, stallStart, stallDuration, lastSecond = 4, time.Second, 3 * time.Second, 13
	for name, load := range map[string]modelLoad{
		"reads and a write":            {rate: 600, rowCount: 500, readCount: 5, writeCount: 1, roundTrip: 5 * time.Millisecond},
		"a private first row":          {rate: 1000, rowCount: 1000, privateRowCount: 1, writeCount: 4, roundTrip: 4 * time.Millisecond},
		"hot rows over their capacity": {rate: 15_000, rowCount: 1_000_000, skew: 0.7, writeCount: 3, roundTrip: 7 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			m := newClusterModel(1, loopCount, load.roundTrip)
			load.startArrivals(m)
			m.runUntil(stallStart)
			m.startAttempt(modelRequest{keys: [][]byte{makeModelKey(1)}, hold: stallDuration})
			m.runUntil((lastSecond + 1) * time.Second)
			require.Greater(t, float64(m.commitCounts[lastSecond]), 0.9*load.rate, "commits by second: %v", m.commitCounts[:lastSecond+1])
		})
	}
}
