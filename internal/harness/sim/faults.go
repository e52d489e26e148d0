package sim

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/verify/history"
)

// trigger starts a fault just after a record, on the node that wrote it. A fault at a random
// time would seldom interrupt the short protocol step that follows the record.
type trigger struct {
	recordType eventlog.Type
	// subtype, if set, must match too.
	subtype eventlog.Subtype
	// targetsCoordinator selects the node on which the record's transaction began.
	targetsCoordinator bool
	// kindName, if set, replaces the random kind of fault, except in ModePlanned.
	kindName string
	// isLong makes the fault outlast Timers.Unavailable.
	isLong bool
}

var triggers = []trigger{
	{recordType: eventlog.Wait}, {recordType: eventlog.Pin}, {recordType: eventlog.Fence}, {recordType: eventlog.Abort},
	{recordType: eventlog.Unpin}, {recordType: eventlog.Prepare}, {recordType: eventlog.Release},
	{recordType: eventlog.TableOpen}, {recordType: eventlog.TableClose},
	{recordType: eventlog.Pin, kindName: "pause"},
	{recordType: eventlog.Release, kindName: "partition"},
	{recordType: eventlog.Pin, kindName: "crash"},
	{recordType: eventlog.Abort, kindName: "stalled-disk"},
	{recordType: eventlog.Pin, kindName: "stalled-disk", isLong: true},
	{recordType: eventlog.Prepare, kindName: "partition", isLong: true},
	{recordType: eventlog.Resume},
	{recordType: eventlog.Cancel}, {recordType: eventlog.Cancel, kindName: "crash"},
	{recordType: eventlog.Fence, kindName: "false-suspicion", targetsCoordinator: true},
	{recordType: eventlog.Release, subtype: eventlog.ReleaseProposed},
	{recordType: eventlog.Release, subtype: eventlog.ReleaseProposed, targetsCoordinator: true},
	{recordType: eventlog.Release, subtype: eventlog.ReleaseProposed, kindName: "crash", targetsCoordinator: true},
}

// faultInjector schedules faults and knows since when the cluster has been healthy.
type faultInjector struct {
	*world
	kinds   []faultKind
	endTime time.Duration
	// trigger fires at the last of the next remainingRecordCount records of its type.
	trigger              trigger
	remainingRecordCount int

	trackedFaults []*trackedFault
	activeCount   int
	healTime      time.Duration // when the last fault ended; 0 if none has
	// damagedNodes have had their disks emptied or rolled back, and may not have caught up.
	damagedNodes     []*node
	areDisksDetached bool
}

// startInjection injects a random subset of the mode's kinds of faults. All have healed by endTime.
func (f *faultInjector) startInjection(endTime time.Duration) {
	if f.plan.mode == ModeHealthy {
		return
	}
	for len(f.kinds) == 0 {
		f.kinds = slices.DeleteFunc(slices.Clone(faultKinds), func(kind faultKind) bool {
			return f.plan.mode == ModePlanned && !kind.isPlanned || f.random.drawBool(40)
		})
	}
	for _, n := range f.nodes {
		f.schedule(f.random.drawDuration(time.Second), func() { n.backup = n.disk.Clone() })
	}
	f.endTime = endTime
	f.scheduleNextFault()
}

func (f *faultInjector) scheduleNextFault() {
	delay := f.random.drawDuration(2 * f.plan.faultInterval)
	if f.random.drawBool(25) {
		delay = f.random.drawLogUniform(time.Millisecond, f.plan.faultInterval)
	}
	f.schedule(delay, func() {
		if f.now >= f.endTime {
			return
		}
		if f.remainingRecordCount == 0 && f.random.drawBool(60) {
			f.trigger = drawElement(f.random, triggers)
			f.remainingRecordCount = f.random.drawInt(1, 4)
		} else {
			f.remainingRecordCount = 0
			f.injectFault(drawElement(f.random, f.nodes), trigger{})
		}
		f.scheduleNextFault()
	})
}

func (f *faultInjector) observeRecord(source *node, record *eventlog.Record) {
	cause := f.trigger
	if f.remainingRecordCount == 0 || record.Type != cause.recordType || record.Carried || cause.subtype != 0 && record.Subtype != cause.subtype {
		return
	}
	f.remainingRecordCount--
	if f.remainingRecordCount == 0 {
		if cause.targetsCoordinator {
			id, _ := model.SplitCoordinatorID(record.Txn.Coordinator)
			source = f.getNode(id)
		}
		delay := f.random.drawDuration(4 * (f.plan.networkLatency + f.plan.diskLatency) >> f.random.IntN(4))
		f.schedule(delay, func() { f.injectFault(source, cause) })
	}
}

func (f *faultInjector) injectFault(target *node, cause trigger) {
	if f.now >= f.endTime {
		return
	}
	kind := drawElement(f.random, f.kinds)
	if cause.kindName != "" && f.plan.mode != ModePlanned {
		kind = faultKinds[slices.IndexFunc(faultKinds, func(k faultKind) bool { return k.name == cause.kindName })]
	}
	duration := min(f.drawFaultDuration(cause.isLong), f.endTime-f.now)
	f.tracef("fault %s on node %d for %s", kind.name, target.id, duration)
	affected, heal := kind.inject(f, target)
	if affected == nil {
		return
	}
	f.coverage[kind.getCounter()]++
	if !kind.isPlanned {
		heal = f.trackFault(kind.name, affected, heal)
	}
	f.schedule(duration, heal)
}

func (f *faultInjector) drawFaultDuration(isLong bool) time.Duration {
	if isLong || f.random.drawBool(3) {
		return f.cluster.Timers.Unavailable + f.random.drawDuration(3*time.Second)
	}
	minDuration := drawElement(f.random, []time.Duration{time.Millisecond, 200 * time.Millisecond})
	return f.random.drawLogUniform(minDuration, min(8*f.plan.faultInterval, 4*time.Second))
}

// trackFault records a fault that starts now. The returned function calls heal and records the end.
func (f *faultInjector) trackFault(name string, affected []*node, heal func()) func() {
	fault := history.Fault{Kind: name, StartTime: f.getUnixMicroseconds()}
	for _, n := range affected {
		fault.Nodes = append(fault.Nodes, n.id)
	}
	tracked := &trackedFault{nodes: affected}
	f.trackedFaults = append(f.trackedFaults, tracked)
	f.activeCount++
	return func() {
		f.tracef("fault %s on nodes %v ends", name, fault.Nodes)
		heal()
		f.activeCount--
		tracked.isOver, tracked.endTime = true, f.now
		f.healTime, fault.EndTime = f.now, f.getUnixMicroseconds()
		if f.recording != nil {
			f.recording.Faults = append(f.recording.Faults, fault)
		}
	}
}

// hasFaultSince reports whether a fault that is not planned has been active at or after startTime.
func (f *faultInjector) hasFaultSince(startTime time.Duration) bool {
	return f.activeCount > 0 || f.healTime > 0 && f.healTime >= startTime
}
