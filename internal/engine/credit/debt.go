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
	// paidTimes are when the small and the large values so far would have been sent at the rate that level allows.
	// With one time for both, a large value would stop all small ones for seconds.
	paidTimes [2]time.Duration
}

func (p *debtPacer) addBytes(byteCount int, now time.Duration) {
	if p.level > 0 {
		headroom := float64(math.MaxUint8-p.level) / float64(p.level)
		bytesPerSecond := max(halfDebtBytesPerSecond*headroom*headroom, minDebtBytesPerSecond)
		paidTime := p.selectPaidTime(byteCount)
		*paidTime = max(*paidTime, now) + time.Duration(float64(byteCount)/bytesPerSecond*float64(time.Second))
	}
}

func (p *debtPacer) isAhead(byteCount int, now time.Duration) bool {
	return *p.selectPaidTime(byteCount) > now+wire.TargetQueueDelay
}

func (p *debtPacer) selectPaidTime(byteCount int) *time.Duration {
	return &p.paidTimes[min(byteCount/minTimedBytes, 1)]
}
