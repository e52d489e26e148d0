package diskshare

import (
	"math"
	"time"
)

const (
	// minSlowPieceCount consecutive slow pieces show a queue in the disk. A busy CPU delays only some of them.
	minSlowPieceCount = 8
	// The disk becomes the bottleneck when it is saturated for highSaturation of the time, and stays so down to
	// lowSaturation. The gap is wide because stronger compression itself lowers the saturation.
	lowSaturation, highSaturation = 0.02, 0.25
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
	if m.slowPieceCount >= minSlowPieceCount {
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
