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

// recordWriteTime is what one record may add to a sync: 1 MiB/s, a small share of a saturated disk.
// Such a delay follows the load to any other leader, so it does not count toward the node's health.
const recordWriteTime = 40 * time.Microsecond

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
	// recordCount records were appended, of which syncedCount before the start of the last measured sync.
	recordCount, syncedCount int64
}

func startEventLogMonitor(options Options) *eventLogMonitor {
	m := &eventLogMonitor{Sink: options.Events, context: options.Context, stallTimeout: options.Cluster.Timers.DiskStall}
	m.context.SchedulePeriodic(eventLogCheckInterval, m.checkProgress)
	return m
}

// Append implements eventlog.Sink.
func (m *eventLogMonitor) Append(record *eventlog.Record) {
	m.recordCount++
	m.Sink.Append(record)
}

// Sync implements eventlog.Sink. A request for records that are already durable is not measured.
func (m *eventLogMonitor) Sync(through model.Timestamp, done func()) {
	var isDone, isMeasured bool
	recordCount := m.recordCount
	m.Sink.Sync(through, func() {
		isDone = true
		if isMeasured {
			m.syncedCount = recordCount
			m.timer.RecordCompletion(m.context.Now())
		}
		done()
	})
	isMeasured = !isDone
	if isMeasured {
		m.timer.RecordStart(m.context.Now() + min(time.Duration(recordCount-m.syncedCount)*recordWriteTime, eventLogCheckInterval))
	}
}

func (m *eventLogMonitor) checkProgress() {
	if m.context.IsRestatingTables {
		return
	}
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

// FinishEvents must be called between the end of the loop and the close of Options.Events.
func (e *Engine) FinishEvents() { e.shards.FinishEvents() }
