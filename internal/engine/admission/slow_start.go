package admission

import "time"

const (
	minSlowStartLimit = 8
	// slowStartGrowth, once per tick, admits a burst of any size about as fast as an event loop can start it.
	slowStartGrowth = 1.4
	// throttledShare of the admitted transactions is the limit after a throttled tick.
	throttledShare    = 0.95
	slowStartHalfLife = 2 * time.Second
)

// slowStart bounds how fast the number of transactions at an open gate can rise above its recent peak. Transactions
// that read first conflict only at their last lock, and a whole burst would have been admitted by then.
type slowStart struct {
	limit                int
	lastDecay, lastRaise time.Duration
	// lastFurtherGrant is when a transaction that held a lock was last granted another without a wait.
	lastFurtherGrant time.Duration
}

func (s *slowStart) hasCapacity(admittedCount int, now time.Duration) bool {
	if halvings := (now - s.lastDecay) / slowStartHalfLife; halvings > 0 || s.limit == 0 {
		s.limit, s.lastDecay = max(s.limit>>halvings, 2*admittedCount, minSlowStartLimit), now
	}
	return admittedCount < s.limit
}

// raiseLimit runs at each tick with a delayed transaction. While the admitted ones are still taking locks, their conflicts
// show only after about roundTime, so the limit rises once in that time. Members of a barrier or chain have stopped taking locks.
func (s *slowStart) raiseLimit(admittedCount int, now, roundTime time.Duration) {
	if now-s.lastFurtherGrant >= tickInterval || now-s.lastRaise >= roundTime {
		s.limit, s.lastRaise = int(float64(max(s.limit, admittedCount))*slowStartGrowth), now
	}
}

// lowerLimit postpones the decay too, which would allow twice admittedCount.
func (s *slowStart) lowerLimit(admittedCount int, now time.Duration) {
	s.limit, s.lastDecay = max(int(float64(admittedCount)*throttledShare), minSlowStartLimit), now
}
