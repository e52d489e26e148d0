package credit

import (
	"math"
	"time"

	"github.com/edgechase/edgechase/internal/engine/wire"
)

const (
	// halfDebtBytesPerSecond is a window's rate at half of the maximum Debt. Debt accumulates until
	// the rate fits the disk, so this value only decides at which debt that happens.
	halfDebtBytesPerSecond = 4 << 20
	minDebtBytesPerSecond  = 256 << 10
)

// Debt is storage.GetDebt in units of 1/255.
type Debt uint8

// MakeDebt converts a fraction from 0 to 1.
func MakeDebt(fraction float64) Debt { return Debt(fraction * math.MaxUint8) }

// debtPacer limits a window's rate by the debt of its node.
type debtPacer struct {
	level Debt
	// excessBytes are the small and the large values that were sent ahead of the rate, as of updateTime. With one count
	// for both, a large value would stop all small ones for seconds. They drain at the current rate, not at that of
	// their send time, so that a short peak of the debt does not cause a long pause.
	excessBytes [2]float64
	updateTime  time.Duration
}

// computeRate returns bytes per second. It requires a level above 0.
func (p *debtPacer) computeRate() float64 {
	headroom := float64(math.MaxUint8-p.level) / float64(p.level)
	return max(halfDebtBytesPerSecond*headroom*headroom, minDebtBytesPerSecond)
}

func (p *debtPacer) addBytes(byteCount int, now time.Duration) {
	if p.drainExcess(now); p.level > 0 {
		*p.selectExcess(byteCount) += float64(byteCount)
	}
}

func (p *debtPacer) isAhead(byteCount int, now time.Duration) bool {
	p.drainExcess(now)
	return p.level > 0 && *p.selectExcess(byteCount) > p.computeRate()*wire.TargetQueueDelay.Seconds()
}

func (p *debtPacer) drainExcess(now time.Duration) {
	if p.level == 0 {
		p.excessBytes = [2]float64{}
	} else {
		drainedBytes := p.computeRate() * (now - p.updateTime).Seconds()
		p.excessBytes = [2]float64{max(p.excessBytes[0]-drainedBytes, 0), max(p.excessBytes[1]-drainedBytes, 0)}
	}
	p.updateTime = now
}

func (p *debtPacer) selectExcess(byteCount int) *float64 {
	return &p.excessBytes[min(byteCount/minTimedBytes, 1)]
}
