package eventloop

import (
	"sync/atomic"
	"time"

	"github.com/edgechase/edgechase/internal/engine/scheduler"
)

// The values are discussed in journal/node-ticks.md.
const (
	// Between these mean utilizations of a node's loops, the interval between its ticks rises from 0 to maxTickInterval.
	minPacedUtilization, fullyPacedUtilization = 0.65, 0.8
	maxTickInterval                            = 2 * time.Millisecond
	utilizationWeight                          = 0.25
	// Beside an input that takes longer than expectedInputTimeout, the wait for a tick matters little.
	expectedInputTimeout = 2 * maxTickInterval
)

// busyPacer makes all loops of a busy node begin their iterations at the same ticks, and write to each socket once per tick.
// They would otherwise fill their remaining time with short iterations, each of which costs a wake-up and a few small packets.
type busyPacer struct {
	// busyTime is the sum over all loops. The node has no ticks while interval is 0.
	busyTime, interval atomic.Int64

	// The remaining fields belong to the caller of updateInterval.
	sampleTime  time.Duration
	utilization float64
}

func (p *busyPacer) updateInterval(now time.Duration, loopCount int) {
	sample := float64(p.busyTime.Swap(0)) / float64(max(now-p.sampleTime, 1)) / float64(loopCount)
	p.sampleTime, p.utilization = now, p.utilization+utilizationWeight*(min(sample, 1)-p.utilization)
	share := min(max((p.utilization-minPacedUtilization)/(fullyPacedUtilization-minPacedUtilization), 0), 1)
	p.interval.Store(int64(share * float64(maxTickInterval)))
}

func (p *busyPacer) getInterval() time.Duration { return time.Duration(p.interval.Load()) }

// waitForTick returns at the first multiple of interval after the start of the last iteration that flushed.
// Until then it runs an iteration for each urgent or expected input. Those write only their urgent frames.
func (l *Loop) waitForTick(interval time.Duration) {
	tick := l.tickTime - (l.tickTime%interval+interval)%interval + interval
	for now := readQueueClock(); now < tick && !l.scheduler.HasWork(); now = readQueueClock() {
		expected := wakeUpCondition{hasCall: now < l.holderCallDeadline, hasSync: now < l.syncDeadline}
		if !l.inbox.waitForCondition(expected, tick-now) {
			return
		}
		l.runScheduler()
		if expected.hasCall {
			l.group.runFlushCallbacks()
		}
	}
}

// ExpectHolderCall follows the grant of a contended row to a client. For a short time, the calls of this
// loop's clients and their replies then wait for no tick. The row would otherwise pass on at most once per tick.
func (l *Loop) ExpectHolderCall() { l.holderCallDeadline = readQueueClock() + expectedInputTimeout }

// ExpectSync keeps the callbacks of PostUrgent from waiting for a tick, for a short time.
func (l *Loop) ExpectSync() { l.syncDeadline = readQueueClock() + expectedInputTimeout }

// wakeUpCondition selects the input that ends the wait for a tick, besides urgent messages and the callbacks of PostAwaited.
type wakeUpCondition struct{ hasCall, hasSync bool }

func (c wakeUpCondition) isMet(queued *scheduler.Inbox) bool {
	return queued.HasUrgentMessage() || c.hasCall && queued.HasInput(scheduler.ClassCall) || c.hasSync && queued.HasInput(scheduler.ClassControl)
}
