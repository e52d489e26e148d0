package admission

import "time"

const (
	minSlowStartLimit = 8
	// slowStartGrowthPerTick admits a burst of any size about as fast as an event loop can start it.
	slowStartGrowthPerTick = 1.4
	slowStartHalfLife      = 2 * time.Second
)

// slowStart bounds how fast the number of transactions at an open gate can rise above its recent peak. Transactions
// that read first conflict only at their last lock, and a whole burst would have been admitted by then.
type slowStart struct {
	limit     int
	lastDecay time.Duration
}

func (s *slowStart) hasCapacity(admittedCount int, now time.Duration) bool {
	if halvings := (now - s.lastDecay) / slowStartHalfLife; halvings > 0 || s.limit == 0 {
		s.limit, s.lastDecay = max(s.limit>>halvings, 2*admittedCount, minSlowStartLimit), now
	}
	return admittedCount < s.limit
}

func (s *slowStart) raiseLimit() { s.limit = int(float64(s.limit) * slowStartGrowthPerTick) }
