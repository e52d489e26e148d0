package workload

import (
	"math"
	"math/rand/v2"
)

// zipf draws index k from 0 to count-1 with a probability proportional to (k+1)^-exponent.
// rand.Zipf cannot: it requires an exponent above 1.
type zipf struct {
	count    int
	exponent float64
}

// drawIndex uses rejection-inversion: it inverts the integral of the continuous density,
// and accepts the part of each rank's interval whose area equals the rank's weight.
func (z zipf) drawIndex(random *rand.Rand) int {
	if z.exponent == 0 {
		return random.IntN(z.count)
	}
	minArea, maxArea := z.integrateDensity(0.5), z.integrateDensity(float64(z.count)+0.5)
	for {
		area := minArea + random.Float64()*(maxArea-minArea)
		rank := min(max(math.Round(z.invertIntegral(area)), 1), float64(z.count))
		if area >= z.integrateDensity(rank+0.5)-math.Pow(rank, -z.exponent) {
			return int(rank) - 1
		}
	}
}

func (z zipf) integrateDensity(rank float64) float64 {
	if z.exponent == 1 {
		return math.Log(rank)
	}
	return math.Expm1((1-z.exponent)*math.Log(rank)) / (1 - z.exponent)
}

func (z zipf) invertIntegral(area float64) float64 {
	if z.exponent == 1 {
		return math.Exp(area)
	}
	return math.Exp(math.Log1p((1-z.exponent)*area) / (1 - z.exponent))
}
