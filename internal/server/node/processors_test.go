package node

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProcessorScalerReducesOnlyForASteadyLoad(t *testing.T) {
	repeatSample := func(usedCores float64) []float64 { return slices.Repeat([]float64{usedCores}, steadySampleCount) }
	for name, test := range map[string]struct {
		samples       []float64
		expectedCount int
	}{
		"idle":             {repeatSample(0.1), 8},
		"too few samples":  {repeatSample(1.5)[1:], 8},
		"low load":         {repeatSample(0.8), 2},
		"medium load":      {repeatSample(3.6), 4},
		"full load":        {repeatSample(7.9), 8},
		"bursts":           {[]float64{1, 1, 7, 1, 1, 1}, 8},
		"own saving":       {append(repeatSample(3.6), repeatSample(3.2)...), 4},
		"saturation":       {append(repeatSample(1.5), 2), 8},
		"end of the load":  {append(repeatSample(1.5), 0.1), 8},
		"fall of the load": {slices.Concat(repeatSample(5.5), repeatSample(1.5), repeatSample(1.5)), 2},
	} {
		t.Run(name, func(t *testing.T) {
			scaler, count := processorScaler{maxCount: 8, currentCount: 8}, 0
			for _, usedCores := range test.samples {
				count = scaler.addSample(usedCores, 0)
			}
			require.Equal(t, test.expectedCount, count)
			require.Equal(t, 8, scaler.addSample(0.8*float64(count), 2*maxSampleLateness), "after a late sample")
		})
	}
}
