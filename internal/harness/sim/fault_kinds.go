package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

type faultKind struct {
	name string
	// isPlanned marks an event that excuses neither a late abort nor a lost lock.
	isPlanned bool
	// inject returns no affected nodes if the fault is not possible now.
	inject func(f *faultInjector, target *node) (affected []*node, heal func())
}

var faultKinds = []faultKind{
	{"drain", true, (*faultInjector).drainNode},
	{"change-replicas", true, (*faultInjector).changeReplicas},
	{"clock-step", true, (*faultInjector).stepClock},
	{"overload", true, (*faultInjector).overloadNode},
	{"uneven-cpu", true, (*faultInjector).makeCPUUneven},
	{"false-suspicion", true, (*faultInjector).evacuateHealthyNode},
	{"delay", false, (*faultInjector).delayFrames},
	{"link-reset", false, (*faultInjector).resetLinks},
	{"one-way-cut", false, (*faultInjector).cutOneWay},
	{"black-hole", false, (*faultInjector).blockLargeFrames},
	{"partition", false, (*faultInjector).partitionCluster},
	{"zone-partition", false, (*faultInjector).partitionZone},
	{"client-disconnect", false, (*faultInjector).closeSessions},
	{"client-cut", false, (*faultInjector).cutClients},
	{"pause", false, (*faultInjector).pauseNode},
	{"crash", false, (*faultInjector).crashNode},
	{"clean-restart", false, (*faultInjector).restartCleanly},
	{"power-loss", false, (*faultInjector).crashAllNodes},
	{"empty-disk", false, (*faultInjector).emptyDisk},
	{"old-disk", false, (*faultInjector).rollBackDisk},
	{"damaged-rows", false, (*faultInjector).damageRows},
	{"damaged-files", false, (*faultInjector).damageFiles},
	{"missing-disks", false, (*faultInjector).detachDisks},
	{"slow-disk", false, (*faultInjector).slowDownDisk},
	{"stalled-disk", false, (*faultInjector).stallDisk},
	{"slow-cpu", false, (*faultInjector).starveNode},
	{"flapping", false, (*faultInjector).makeNodeFlap},
}

func (k faultKind) getCounter() Counter { return Counter("fault: " + k.name) }

func (f *faultInjector) drainNode(target *node) ([]*node, func()) {
	target.setDraining(true)
	return []*node{target}, func() { target.setDraining(false) }
}

func (f *faultInjector) changeReplicas(*node) ([]*node, func()) {
	shard := model.ShardID(f.random.IntN(f.plan.shardCount))
	var desired []model.NodeID
	order, replicaCounts := f.random.Perm(len(f.nodes)), []int{3, 3, 3, 4}
	if f.plan.replicaCount != 0 {
		replicaCounts = []int{3, 5, 5, 5}
	}
	if f.countUnrepairedDisks(nil) > 1 {
		return nil, nil // a smaller group would exceed the fault model
	}
	for _, index := range order[:min(drawElement(f.random, replicaCounts), len(f.nodes))] {
		desired = append(desired, f.nodes[index].id)
	}
	for l := range f.listLoops {
		l.post(func() {
			if err := l.engine.Replication().ChangeReplicas(shard, desired); err == nil {
				f.tracef("shard %d moves to nodes %v", shard, desired)
				f.replicas.observeMoveRequest(shard)
			} else if !errors.Is(err, replication.ErrNotLeader) {
				f.reportViolation(Internal, "%v", err)
			}
		})
	}
	return f.nodes, func() {}
}

func (f *faultInjector) stepClock(target *node) ([]*node, func()) {
	// Recording.HasAlignedClocks requires a correct wall time in a process's first record.
	if !f.plan.keepsClockSteps && !slices.ContainsFunc(target.loops, func(l *eventLoop) bool { return l.sink.durableCount > 0 }) {
		return nil, nil
	}
	target.clock.wallStep = f.random.drawLogUniform(time.Millisecond, 365*24*time.Hour) * drawElement(f.random, []time.Duration{-1, 1})
	return []*node{target}, func() { target.clock.wallStep = 0 }
}

func (f *faultInjector) overloadNode(target *node) ([]*node, func()) {
	target.queueDelay = 2 * wire.TargetQueueDelay
	return []*node{target}, func() { target.queueDelay = 0 }
}

func (f *faultInjector) delayFrames(target *node) ([]*node, func()) {
	target.extraSendLatency = f.random.drawLogUniform(20*time.Millisecond, time.Second)
	return []*node{target}, func() {
		// The fault lasts until the delayed frames have arrived.
		f.schedule(target.extraSendLatency, f.trackFault("delay", []*node{target}, func() {}))
		target.extraSendLatency = 0
	}
}

// resetLinks resets the links of target repeatedly.
func (f *faultInjector) resetLinks(target *node) ([]*node, func()) {
	interval, isHealed := f.random.drawLogUniform(10*time.Millisecond, time.Second), false
	var resetAll func()
	resetAll = func() {
		if isHealed {
			return
		}
		for _, peer := range f.nodes {
			if f.random.drawBool(50) {
				f.network.dropSuffix(peer, target)
				f.network.resetLink(target, peer)
			}
		}
		f.schedule(f.random.drawDuration(2*interval), resetAll)
	}
	resetAll()
	return []*node{target}, func() { isHealed = true }
}

func (f *faultInjector) cutOneWay(target *node) ([]*node, func()) {
	ends := []*node{target, drawElement(f.random, f.nodes)}
	if ends[1] == target {
		return nil, nil
	}
	senderIndex := f.random.IntN(2)
	return ends, f.network.cutLink(ends[senderIndex], ends[1-senderIndex])
}

// blockLargeFrames models a wrong MTU. The main and bulk lanes of target stop in one direction or both, while its heartbeats
// continue. About a second later the transport blocks the control lane of each such link too, so a leader that cannot commit steps down.
func (f *faultInjector) blockLargeFrames(target *node) ([]*node, func()) {
	return f.blockDirections(target, drawElement(f.random, [][]bool{{true}, {false}, {true, false}})...)
}

// blockDirections takes true for what target sends, and false for what it receives.
func (f *faultInjector) blockDirections(target *node, directions ...bool) ([]*node, func()) {
	const queryInterval, stallTime = 100 * time.Millisecond, 400 * time.Millisecond
	var heals []func()
	isHealed := false
	for _, peer := range deleteElement(slices.Clone(f.nodes), target) {
		for _, isOutgoing := range directions {
			from, to := peer, target
			if isOutgoing {
				from, to = target, peer
			}
			heals = append(heals, f.network.cutLanes(from, to, wire.LaneMain, wire.LaneBulk))
		}
		isBlocked := false
		var reportStall func()
		reportStall = func() {
			if !isHealed {
				target.reportStalledLink(peer, isBlocked)
				peer.reportStalledLink(target, isBlocked)
				f.schedule(queryInterval, reportStall)
			}
		}
		// The report that follows the blockage is the first to name it.
		delay := f.random.drawDuration(150 * time.Millisecond)
		f.schedule(stallTime+delay, reportStall)
		f.schedule(time.Second+delay-1, func() {
			if isBlocked = true; !isHealed {
				heals = append(heals, f.network.cutLanes(target, peer, wire.LaneControl), f.network.cutLanes(peer, target, wire.LaneControl))
			}
		})
	}
	return []*node{target}, func() {
		isHealed = true
		for _, heal := range heals {
			heal()
		}
	}
}

func (n *node) reportStalledLink(peer *node, isBlocked bool) {
	for _, l := range n.loops {
		l.post(func() { l.engine.Replication().HandleStalledLink(peer.id, isBlocked) })
	}
}

func (f *faultInjector) partitionCluster(target *node) ([]*node, func()) {
	side := slices.DeleteFunc(slices.Clone(f.nodes), func(n *node) bool { return n != target && f.random.drawBool(80) })
	return side, f.network.partitionNodes(side...)
}

func (f *faultInjector) partitionZone(target *node) ([]*node, func()) {
	if target.getZone() == "" {
		return nil, nil
	}
	side := slices.DeleteFunc(slices.Clone(f.nodes), func(n *node) bool { return n.getZone() != target.getZone() })
	return side, f.network.partitionNodes(side...)
}

func (f *faultInjector) closeSessions(target *node) ([]*node, func()) {
	target.disconnectClients()
	return []*node{target}, func() {}
}

func (f *faultInjector) pauseNode(target *node) ([]*node, func()) {
	target.setPaused(true)
	return []*node{target}, func() { target.setPaused(false) }
}

func (f *faultInjector) crashNode(target *node) ([]*node, func()) {
	target.crashProcess()
	return []*node{target}, target.startProcess
}

func (f *faultInjector) crashAllNodes(*node) ([]*node, func()) {
	for _, n := range f.nodes {
		n.crashProcess()
	}
	return f.nodes, func() {
		for _, n := range f.nodes {
			n.startProcess()
		}
	}
}
