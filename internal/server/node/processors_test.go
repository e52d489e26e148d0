package node

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyASteadyModerateLoadIsLight(t *testing.T) {
	repeatSample := func(usedCores float64) []float64 { return slices.Repeat([]float64{usedCores}, lightSampleCount) }
	for name, test := range map[string]struct {
		samples         []float64
		isLightExpected bool
	}{
		"idle":             {repeatSample(0.1), false},
		"too few samples":  {repeatSample(1.5)[1:], false},
		"steady":           {repeatSample(1.5), true},
		"high":             {repeatSample(2.8), false},
		"bursts":           {[]float64{1, 1, 1, 1, 5, 1, 1, 1, 1}, false},
		"small rise":       {append(repeatSample(1.5), 2.8), true},
		"saturation":       {append(repeatSample(1.5), 3), false},
		"end of the load":  {append(repeatSample(1.5), 0.1), false},
		"fall of the load": {slices.Concat(repeatSample(5.5), repeatSample(1.5)), true},
	} {
		t.Run(name, func(t *testing.T) {
			var detector lightLoadDetector
			isLight := false
			for _, usedCores := range test.samples {
				isLight = detector.addSample(usedCores, 0)
			}
			require.Equal(t, test.isLightExpected, isLight)
			require.False(t, detector.addSample(1.5, 2*maxSampleLateness), "after a late sample")
		})
	}
}
