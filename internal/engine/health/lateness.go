package health

import (
	"time"

	"github.com/edgechase/edgechase/internal/engine/loop"
)

const (
	timersPerTick = 5
	// Further timers run only while ticks are minLateness late, so that they never wake an idle node.
	minLateness = 5 * time.Millisecond
)

// latenessMeter averages how late timers are. One timer per tick meets a random phase of each pause, so the median
// of a node that runs a tenth of the time would stay near its limit for seconds.
type latenessMeter struct {
	context *loop.Context
	// total and count describe the timers since the last tick.
	total time.Duration
	count int
}

// finishTick returns the mean for the period that ends with a tick of tickLateness. isRecentlyLate describes the earlier ticks.
func (m *latenessMeter) finishTick(tickLateness time.Duration, isRecentlyLate bool) (meanLateness time.Duration) {
	meanLateness = (m.total + tickLateness) / time.Duration(m.count+1)
	m.total, m.count = 0, 0
	if tickLateness < minLateness && !isRecentlyLate {
		return meanLateness
	}
	now := m.context.Now()
	for index := range time.Duration(timersPerTick - 1) {
		dueTime := now.Truncate(tickInterval) + (index+1)*tickInterval/timersPerTick
		m.context.Schedule(max(dueTime-now, 0), func() { m.total, m.count = m.total+m.context.Now()-dueTime, m.count+1 })
	}
	return meanLateness
}
