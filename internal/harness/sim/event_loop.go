package sim

import (
	"log/slog"
	"math"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/engine"
	"github.com/edgechase/edgechase/internal/engine/health"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/scheduler"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/diskshare"
	"github.com/edgechase/edgechase/internal/storage/memstore"
)

// snapshotChunkBytes is small, so that a snapshot takes several chunks.
const snapshotChunkBytes = 2 << 10

// eventLoop drives one engine. An iteration starts after a scheduling latency and takes effect
// at once. The loop is then busy for the cost of its inputs, so a backlog delays all that follow it.
type eventLoop struct {
	*node
	context *loop.Context
	engine  *engine.Engine
	sink    *eventSink

	scheduler         *scheduler.Scheduler
	inbox             *scheduler.Inbox
	heartbeats        *scheduler.HeartbeatRepeater
	inboxBytes        int
	busyTime          time.Duration // since the start
	wakeTimer         *timers.Timer
	wakeTime          time.Duration
	busyUntil         time.Duration
	onWake            func() // runIteration, bound once
	skipsNextInput    bool
	hasCrashed        bool
	lastEventSyncTime time.Duration
}

func startEventLoop(n *node, index, loopCount int) *eventLoop {
	l := &eventLoop{node: n, context: &loop.Context{
		Node: n.id, LoopIndex: index, LoopCount: loopCount,
		Random: newRandomSource(n.random.Uint64()).Rand, Logger: n.newLogger(),
	}}
	l.onWake, l.sink, l.inbox = l.runIteration, newEventSink(l), scheduler.NewInbox(n.id, index)
	l.context.RunInBackground = func(work, done func()) {
		work()
		l.scheduleDiskCompletion(done)
	}
	l.context.WriteSpillFile = l.writeSpillFile
	l.heartbeats = scheduler.NewHeartbeatRepeater(n.settings.cluster.Timers)
	l.updateTime()
	log, store, retained := l.openStorage()
	observed := observedStorage{store, retained, l}
	var err error
	l.engine, err = engine.New(engine.Options{
		Context: l.context, Cluster: n.settings.cluster, Log: log, Store: observed, RetainedLogs: observed, Registry: n.registry, History: n.history, Events: l.sink,
		GetRunQueueWait: func() health.RunQueueWait {
			steal := health.CPUSliceTime * time.Duration(n.stolenPercent) / time.Duration(100-n.stolenPercent)
			wait := time.Duration(n.competitorCount)*health.CPUSliceTime + steal
			usage := loop.CPUUsage{Demand: n.otherThreadLoad, CoreCount: float64(loopCount), StolenShare: float64(n.stolenPercent) / 100}
			return health.RunQueueWait{PerSlice: wait, PerWakeUp: wait, Steal: steal, Usage: usage}
		},
		WriteScratchFile: func(byteCount int, done func()) { l.transferBytes(int64(max(byteCount, 1)), 1, done) },
		ProbeDisk:        l.probeDisk,
	})
	if err != nil {
		panic(err)
	}
	// The operator repeats the creation after each start, so only the witnesses keep a shard from starting empty again.
	for _, shard := range l.engine.Replication().ListUncreatedShards() {
		l.engine.Replication().CreateShard(shard)
	}
	l.scheduler = scheduler.New(l.context, loopDriver{l}, loopDriver{l})
	l.wakeUp()
	return l
}

// newLogger writes to the trace, with the simulated time instead of the real one.
func (n *node) newLogger() *slog.Logger {
	if n.trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	replaceTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.Duration(slog.TimeKey, n.now)
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(n.trace, &slog.HandlerOptions{ReplaceAttr: replaceTime})).With("node", n.id)
}

func (l *eventLoop) openStorage() (storage.Log, storage.Store, storage.RetainedLogs) {
	if l.limits != nil {
		handle := newModeledHandle(l)
		return modeledLog{handle}, handle, handle
	}
	handle := l.disk.NewHandle(memstore.Options{
		Schedule:      l.scheduleDiskCompletion,
		IsCached:      func() bool { return !l.random.drawBool(l.plan.cacheMissPercent) },
		MaxLogEntries: l.plan.maxLogEntries,
		ChunkBytes:    snapshotChunkBytes,
	})
	return handle, handle, handle
}

// getPieceRecordCount returns how many event records leave the page cache together without a sync.
func (l *eventLoop) getPieceRecordCount() int {
	if l.limits == nil {
		return math.MaxInt
	}
	return l.resources.disk.scheduler.policy.GetPieceBytes(diskshare.Checkpoint) / eventRecordBytes
}

func (l *eventLoop) transferEventRecords(recordCount int, flushCount int64, done func()) {
	transfer := func() { l.transferBytes(int64(recordCount)*eventRecordBytes, flushCount, done) }
	if l.limits != nil && flushCount > 0 {
		l.resources.disk.waitForSyncInterval(&l.lastEventSyncTime, diskshare.EventSyncIntervalFactor, transfer)
	} else {
		transfer()
	}
}

func (l *eventLoop) transferBytes(byteCount, flushCount int64, done func()) {
	if l.limits == nil {
		l.scheduleDiskCompletion(done)
	} else {
		l.resources.disk.scheduler.transferAfterProbe(byteCount, flushCount, func() { l.postCompletion(done) })
	}
}

func (l *eventLoop) crash() {
	l.hasCrashed = true
	l.wakeTimer.Stop()
	l.sink.loseUnsyncedTail()
	l.coverage.addEngineStats(l.engine)
	l.costs.crashedMessageCount += l.engine.GetStats().DetectorMessages
}

func (l *eventLoop) scheduleDiskCompletion(callback func()) {
	l.schedule(l.drawDiskLatency(), func() { l.postCompletion(callback) })
}

func (l *eventLoop) postCompletion(callback func()) {
	l.addCallback(scheduler.ClassControl, 0, callback)
}

func (l *eventLoop) postAfter(delay time.Duration, callback func()) {
	l.schedule(delay, func() { l.post(callback) })
}

// post queues the call of a client or an operator.
func (l *eventLoop) post(callback func()) { l.addCallback(scheduler.ClassCall, 0, callback) }

// postWithMessages queues callback in order with the messages of other nodes.
func (l *eventLoop) postWithMessages(callback func()) {
	l.addCallback(scheduler.ClassMessage, 0, callback)
}

func (l *eventLoop) addCallback(class scheduler.Class, byteCount int, callback func()) {
	l.prepareForInput(byteCount)
	l.inbox.AddCallback(class, func() {
		l.chargeInput(byteCount)
		callback()
	}, l.now)
}

func (l *eventLoop) addMessage(m message) {
	l.prepareForInput(len(m.Payload))
	l.inbox.AddMessage(m.from, m.timestamp, m.Envelope, l.now)
}

func (l *eventLoop) prepareForInput(byteCount int) {
	l.inboxBytes += byteCount
	if l.inbox.IsEmpty() {
		l.wakeUp()
	}
}

func (l *eventLoop) wakeUp() { l.wakeUpAt(l.now + l.random.drawLatency(l.plan.schedulingLatency)) }

func (l *eventLoop) wakeUpAt(wakeTime time.Duration) {
	wakeTime = max(wakeTime, l.busyUntil)
	if !l.hasCrashed && (!l.wakeTimer.IsPending() || wakeTime < l.wakeTime) {
		l.wakeTimer.Stop()
		l.wakeTimer, l.wakeTime = l.events.Schedule(wakeTime, l.onWake), wakeTime
	}
}

func (l *eventLoop) updateTime() {
	l.context.SetTime(l.clock.readMonotonic(l.now), l.clock.readWall(l.now))
	l.updateClusterVersion()
}

func (l *eventLoop) runIteration() {
	if l.isPaused {
		return
	}
	if l.now < l.busyUntil { // The wake-up was scheduled before the last iteration's cost was known.
		l.wakeUpAt(l.busyUntil)
		return
	}
	if delay := l.scheduler.GetPacingDelay(); delay > 0 && !l.scheduler.HasWork() {
		l.wakeUpAt(l.now + delay)
		return
	}
	if l.skipsNextInput {
		l.skipsNextInput = false
		l.updateTime()
		l.context.RunTimers()
	}
	l.scheduler.RunIteration()
	l.scheduleHeartbeatRepetition(l.now)
	if l.scheduler.HasWork() || !l.inbox.IsEmpty() {
		l.wakeUpAt(l.busyUntil)
	}
	l.wakeUpAt(max(l.clock.findTrueTime(l.scheduler.GetNextDeadline()), l.now+time.Microsecond))
}

// scheduleHeartbeatRepetition stands for the server's goroutine that watches the loops, while the iteration from startTime lasts.
func (l *eventLoop) scheduleHeartbeatRepetition(startTime time.Duration) {
	if interval := l.heartbeats.GetInterval(); l.now+interval < l.busyUntil {
		l.schedule(interval, func() {
			if !l.hasCrashed && !l.isPaused {
				l.heartbeats.RepeatHeartbeats(l.now, startTime, func(to model.NodeID, frame []byte) {
					l.network.sendFrame(l.node, l.getNode(to), wire.LaneControl, frame)
				})
				l.scheduleHeartbeatRepetition(startTime)
			}
		})
	}
}

// useCPU delays the next iteration by duration.
func (l *eventLoop) useCPU(duration time.Duration) {
	duration = duration * time.Duration((100+l.extraCPUPercent)*(1+l.competitorCount)) / time.Duration(100-l.stolenPercent)
	l.busyUntil, l.busyTime = max(l.busyUntil, l.now)+duration, l.busyTime+duration
}

func (l *eventLoop) chargeInput(byteCount int) {
	l.inboxBytes -= byteCount
	l.useCPU(l.plan.inputCost + l.limits.computeByteCost(byteCount))
}
