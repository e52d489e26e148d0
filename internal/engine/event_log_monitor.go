package engine

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/health"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

// eventLogCheckInterval is no shorter than the event log's own sync interval, so a check seldom causes a sync.
const eventLogCheckInterval = time.Second

// eventLogMonitor is a Sink that measures its syncs. The event log can stall while the Raft log, which is
// preallocated, still works, as on a full disk. A leader in that state can break no deadlock, so it must be replaced.
type eventLogMonitor struct {
	eventlog.Sink
	context      *loop.Context
	timer        health.SyncTimer
	stallTimeout time.Duration
	lastCheck    model.Timestamp
	// pendingChecks counts the checks since the unfinished sync was requested, that check included.
	pendingChecks int
}

func startEventLogMonitor(options Options) *eventLogMonitor {
	m := &eventLogMonitor{Sink: options.Events, context: options.Context, stallTimeout: options.Cluster.Timers.DiskStall}
	m.context.SchedulePeriodic(eventLogCheckInterval, m.checkProgress)
	return m
}

// Sync implements eventlog.Sink. A request for records that are already durable is not measured.
func (m *eventLogMonitor) Sync(through model.Timestamp, done func()) {
	var isDone, isMeasured bool
	m.Sink.Sync(through, func() {
		isDone = true
		if isMeasured {
			m.timer.RecordCompletion(m.context.Now())
		}
		done()
	})
	isMeasured = !isDone
	if isMeasured {
		m.timer.RecordStart(m.context.Now())
	}
}

func (m *eventLogMonitor) checkProgress() {
	wasStalled := m.isStalled()
	m.pendingChecks++
	if m.pendingChecks == 1 {
		m.Sync(m.lastCheck, func() { m.pendingChecks = 0 })
	}
	if m.isStalled() && !wasStalled {
		m.context.Logger.Warn("event log sync is stalled; the disk may be full", "timeout", m.stallTimeout)
	}
	m.lastCheck = m.context.NextTimestamp()
}

// isStalled reports whether a sync has been pending for stallTimeout, rounded down to whole checks.
func (m *eventLogMonitor) isStalled() bool {
	return time.Duration(m.pendingChecks)*eventLogCheckInterval > m.stallTimeout
}
