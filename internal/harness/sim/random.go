package sim

import (
	"math/bits"
	"math/rand/v2"
	"time"
)

// randomSource uses no floating-point function, whose results could differ between processors.
type randomSource struct{ *rand.Rand }

func newRandomSource(seed uint64) randomSource {
	const stream = 0x9e3779b97f4a7c15
	return randomSource{rand.New(rand.NewPCG(seed, stream))}
}

// drawBool returns true with a probability of percent/100.
func (r randomSource) drawBool(percent int) bool { return percent > 0 && r.IntN(100) < percent }

// drawInt is uniform from low to high, inclusive.
func (r randomSource) drawInt(low, high int) int { return low + r.IntN(high-low+1) }

// drawPercent is 0 in half of all calls, so that runs differ in which features they use at all.
func (r randomSource) drawPercent(high int) int { return r.IntN(2) * r.drawInt(1, high) }

// drawDuration is uniform from 1 ns to high.
func (r randomSource) drawDuration(high time.Duration) time.Duration {
	return 1 + time.Duration(r.Int64N(int64(max(high, 1))))
}

// drawLogUniform makes each doubling between low and high equally likely.
func (r randomSource) drawLogUniform(low, high time.Duration) time.Duration {
	limit := high >> r.IntN(bits.Len64(uint64(high/low)))
	return max(low, limit/2+r.drawDuration(limit/2))
}

// drawLatency is between half and 1.5 times typical, and in 2% of calls up to 8 times.
func (r randomSource) drawLatency(typical time.Duration) time.Duration {
	if r.drawBool(2) {
		return typical + r.drawDuration(7*typical)
	}
	return typical/2 + r.drawDuration(typical)
}

func drawElement[T any](random randomSource, elements []T) T {
	return elements[random.IntN(len(elements))]
}
