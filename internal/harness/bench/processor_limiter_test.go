package bench

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProcessorsFollowTheDemand(t *testing.T) {
	limiter := processorLimiter{count: 32, maxCount: 32}
	addSamples := func(sampleCount int, demand float64) int {
		for range sampleCount {
			limiter.addSample(min(demand, float64(limiter.count)), 0)
		}
		return limiter.count
	}
	require.Equal(t, 32, addSamples(1, 4))
	require.Equal(t, 32, addSamples(surplusSampleCount-2, 0.1))
	require.Equal(t, 6, addSamples(1, 0.1), "the peak of the samples counts")
	require.Equal(t, minProcessorCount, addSamples(surplusSampleCount, 0.1))
	require.Equal(t, 32, addSamples(7, 100))

	addSamples(surplusSampleCount, 0.1)
	limiter.addSample(0.5, 2)
	require.Equal(t, 3, limiter.count, "the loops wait for the host's cores")
}
