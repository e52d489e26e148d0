package admission

import (
	"math"
	"time"

	"github.com/edgechase/edgechase/internal/engine/loop"
)

// The values are discussed in journal/overload.md.
const (
	demandSampleInterval = 20 * time.Millisecond
	// A table surges while its recent arrival rate exceeds surgeFactor times its usual one, plus minSurgeRate per second.
	surgeFactor            = 1.5
	minSurgeRate           = 50
	recentRateTimeConstant = 250 * time.Millisecond
	usualRateTimeConstant  = 3 * time.Second
	// maxBurstDuration is how long a surge is only delayed.
	maxBurstDuration = time.Second
	// throttleMemory is how long a table counts as throttled after the load last delayed or refused it.
	throttleMemory = time.Second
)

// demand measures the arrivals of one table on one event loop.
type demand struct {
	arrivalCount int // since lastSample
	lastSample   time.Duration
	// usualRate does not change before throttledUntil. A lasting surge would otherwise
	// become usual, and the other tables would share its refusals.
	recentRate, usualRate float64
	throttledUntil        time.Duration
	surgeStart            time.Duration
}

func (d *demand) recordArrival(now time.Duration) {
	if elapsed := now - d.lastSample; elapsed >= demandSampleInterval {
		rate := float64(d.arrivalCount) / elapsed.Seconds()
		d.arrivalCount, d.lastSample = 0, now
		d.recentRate += (rate - d.recentRate) * computeSampleWeight(elapsed, recentRateTimeConstant)
		if now >= d.throttledUntil {
			d.usualRate += (rate - d.usualRate) * computeSampleWeight(elapsed, usualRateTimeConstant)
		}
	}
	if !d.isSurging() {
		d.surgeStart = now
	}
	d.arrivalCount++
}

// isSurging describes the time of the latest arrival.
func (d *demand) isSurging() bool {
	return d.recentRate+float64(d.arrivalCount)/recentRateTimeConstant.Seconds() > surgeFactor*d.usualRate+minSurgeRate
}

func computeSampleWeight(elapsed, timeConstant time.Duration) float64 {
	return -math.Expm1(-float64(elapsed) / float64(timeConstant))
}

func (d *demand) markThrottled(now time.Duration) { d.throttledUntil = now + throttleMemory }

// Shedder decides whose new transactions an overloaded event loop refuses: first those of the tables whose
// demand has risen. Equal shares would instead refuse the busiest table, whichever had caused the overload.
type Shedder struct {
	clock   Clock
	getLoad func() loop.Load
	tables  tableIndex
	demands [sharedGateIndex + 1]demand
}

// NewShedder returns a Shedder that has seen no arrival.
func NewShedder(clock Clock, getLoad func() loop.Load) *Shedder {
	return &Shedder{clock: clock, getLoad: getLoad}
}

// ShouldRefuse counts a new transaction whose first lock is on firstKey, and reports whether it must end as OVERLOADED.
func (s *Shedder) ShouldRefuse(firstKey []byte) bool {
	_, isRefused := s.recordArrival(firstKey)
	return isRefused
}

func (s *Shedder) recordArrival(firstKey []byte) (gateIndex uint64, isRefused bool) {
	now, load := s.clock.Now(), s.getLoad()
	gateIndex = s.tables.chooseGate(firstKey, now)
	table := &s.demands[gateIndex]
	table.recordArrival(now)
	if load >= loop.LoadExcessive && table.isSurging() {
		table.markThrottled(now)
		isRefused = now-table.surgeStart > maxBurstDuration
	}
	return gateIndex, isRefused || load == loop.LoadSaturated
}
