package eventloop

import "time"

// The values are discussed in journal/packet-cost.md.
const (
	// Iterations start at least 1/pacingDivisor of the network's queue delay apart, within these limits.
	pacingDivisor     = 2
	minPacingInterval = time.Millisecond
	maxPacingInterval = 10 * time.Millisecond
)

// paceIteration lets input accumulate while packets queue outside the process, so that more of it shares each packet and sync.
func (l *Loop) paceIteration() {
	if interval := l.group.network.GetQueueDelay() / pacingDivisor; interval >= minPacingInterval {
		time.Sleep(l.lastWakeTime + min(interval, maxPacingInterval) - readQueueClock())
		l.lastWakeTime = readQueueClock()
	}
}
