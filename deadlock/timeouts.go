package deadlock

import (
	"math"
	"time"

	"github.com/edgechase/edgechase/internal/base/timers"
)

// timeoutQueue has the timers that are nearly always stopped, behind one timer of the host.
// Those of the host cannot be stopped, and a victim would leave about ten of them behind.
type timeoutQueue struct {
	host    Environment
	pending timers.Queue
	// wakeUpAt, unless zero, is the deadline of a host timer. No pending timer is due earlier.
	wakeUpAt time.Duration
}

// startTimeout runs callback after delay, even if the Detector has closed.
func (q *timeoutQueue) startTimeout(delay time.Duration, callback func()) *timers.Timer {
	timer := q.pending.Schedule(q.host.Now()+delay, callback)
	q.scheduleWakeUp()
	return timer
}

func (q *timeoutQueue) scheduleWakeUp() {
	deadline := q.pending.GetNextDeadline()
	if deadline == math.MaxInt64 || q.wakeUpAt != 0 && q.wakeUpAt <= deadline {
		return
	}
	q.wakeUpAt = deadline
	q.host.Schedule(max(deadline-q.host.Now(), yieldDelay), func() {
		if q.wakeUpAt == deadline {
			q.pending.Run(q.host.Now())
			q.wakeUpAt = 0
			q.scheduleWakeUp()
		}
	})
}
