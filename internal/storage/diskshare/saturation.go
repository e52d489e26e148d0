package diskshare

import (
	"math"
	"time"
)

const (
	// minSlowPieceCount consecutive slow pieces show a queue in the disk. A busy CPU delays only some of them.
	minSlowPieceCount = 8
	// minStallDelay shows the same in a disk that is throttled in time slices: it is fast until the slice's quota is used, and then stops.
	minStallDelay = 4 * targetDelay
	// The disk becomes the bottleneck when it is saturated for highSaturation of the time, and stays so down to
	// lowSaturation. The gap is wide because less Maintenance itself lowers the saturation.
	// Both are low because byte credits slow the writers before the disk is saturated all the time.
	lowSaturation, highSaturation = 0.01, 0.1
)

// saturationMeter measures the part of the time for which requests queue in the disk.
type saturationMeter struct {
	slowPieceCount int
	saturation     movingRate
	isBottleneck   bool
}

func (m *saturationMeter) addPiece(delay, now time.Duration) {
	if m.slowPieceCount++; delay < targetDelay/2 {
		m.slowPieceCount = 0
	}
	if m.slowPieceCount >= minSlowPieceCount || delay >= minStallDelay {
		m.saturation.addAmount(min(delay, activePeriod).Seconds(), now)
	}
	saturation := m.saturation.getRate(now)
	m.isBottleneck = saturation > highSaturation || m.isBottleneck && saturation > lowSaturation
}

// averagePeriod is the time constant of a movingRate.
const averagePeriod = 10 * time.Second

// movingRate is an exponential moving average of an amount per second.
type movingRate struct {
	rate       float64
	updateTime time.Duration
}

func (r *movingRate) getRate(now time.Duration) float64 {
	return r.rate * math.Exp(-float64(now-r.updateTime)/float64(averagePeriod))
}

func (r *movingRate) addAmount(amount float64, now time.Duration) {
	r.rate, r.updateTime = r.getRate(now)+amount/averagePeriod.Seconds(), now
}
