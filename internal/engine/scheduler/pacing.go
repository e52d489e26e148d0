package scheduler

import "time"

const (
	// Iterations start at least 1/pacingDivisor of the network's queue delay apart, within these limits.
	pacingDivisor     = 2
	minPacingInterval = time.Millisecond
	maxPacingInterval = 10 * time.Millisecond
)

// GetPacingDelay returns how long a loop that has slept should wait before its next iteration.
// Input thus accumulates while packets queue outside the process, so that more of it shares each packet and sync.
func (s *Scheduler) GetPacingDelay() time.Duration {
	if interval := s.driver.GetNetworkDelay() / pacingDivisor; interval >= minPacingInterval {
		return max(s.iterationStart+min(interval, maxPacingInterval)-s.driver.ReadClock(), 0)
	}
	return 0
}
