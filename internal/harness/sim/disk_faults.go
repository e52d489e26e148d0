package sim

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication"
	"github.com/edgechase/edgechase/internal/storage/memstore"
	"github.com/edgechase/edgechase/internal/verify"
)

func (f *faultInjector) emptyDisk(target *node) ([]*node, func()) {
	return f.replaceDisk(target, memstore.NewDisk())
}

// rollBackDisk restores the backup of target, and takes new backups of some nodes.
func (f *faultInjector) rollBackDisk(target *node) ([]*node, func()) {
	restored := target.backup.Clone()
	for _, n := range f.nodes {
		if f.random.drawBool(50) {
			n.backup = n.disk.Clone()
		}
	}
	return f.replaceDisk(target, restored)
}

// replaceDisk keeps to the fault model of package replication: damage to a minority of each shard at a time.
func (f *faultInjector) replaceDisk(target *node, replacement *memstore.Disk) ([]*node, func()) {
	if len(f.nodes) < 3 || !f.areDisksIntactExcept(target) && !f.mayDamageSecondDisk(target) {
		return nil, nil
	}
	affected, heal := f.crashNode(target)
	target.disk, f.damagedNodes = replacement, append(deleteElement(f.damagedNodes, target), target)
	clear(target.registry)
	return affected, func() {
		heal()
		f.scrubUntilRepaired() // a backup can hold latent damage
	}
}

// areDisksIntactExcept ignores an unrepaired replacement of the disk of excepted, which may be nil.
func (f *faultInjector) areDisksIntactExcept(excepted *node) bool {
	return f.countUnrepairedDisks(excepted) == 0 && !f.areDisksDetached && !f.hasDefects()
}

// mayDamageSecondDisk requires that every shard has always had five replicas.
func (f *faultInjector) mayDamageSecondDisk(target *node) bool {
	return f.plan.replicaCount == config.MaxReplicationFactor && len(f.replicas.absenceTimes) == 0 &&
		f.countUnrepairedDisks(target) == 1 && !f.areDisksDetached && !f.hasDefects()
}

func (f *faultInjector) countUnrepairedDisks(excepted *node) int {
	f.damagedNodes = slices.DeleteFunc(f.damagedNodes, func(n *node) bool { return n != excepted && f.isRepaired(n) })
	return len(deleteElement(slices.Clone(f.damagedNodes), excepted))
}

func (f *faultInjector) hasDefects() bool {
	for shard := range model.ShardID(f.plan.shardCount) {
		if slices.ContainsFunc(f.nodes, func(n *node) bool { return n.disk.HasDamage(shard) }) {
			return true
		}
	}
	return false
}

// damageRows makes some rows and retained entries of every shard's leader unreadable. The damage is latent until a read or the scrub finds it.
func (f *faultInjector) damageRows(*node) ([]*node, func()) {
	if len(f.nodes) < 2 || !f.areDisksIntactExcept(nil) {
		return nil, nil
	}
	for shard, leader := range f.findLeaders() {
		leader.disk.DamageRows(model.ShardID(shard), f.random.Rand)
		if leader.disk.DamageRetainedLog(model.ShardID(shard), f.random.Rand) {
			f.retention.excuseAllEntries(replicaKey{leader.id, model.ShardID(shard)})
		}
	}
	if !f.hasDefects() {
		return nil, nil // no leader has a checkpoint
	}
	return f.nodes, f.scrubUntilRepaired
}

// damageFiles is a power loss after which one replica of every shard has damaged rows, checkpoint metadata or entries.
func (f *faultInjector) damageFiles(*node) ([]*node, func()) {
	if len(f.nodes) < 3 || !f.areDisksIntactExcept(nil) {
		return nil, nil
	}
	leaders := f.findLeaders()
	affected, startAll := f.crashAllNodes(nil)
	for index, leader := range leaders {
		switch shard := model.ShardID(index); f.random.IntN(3) {
		case 0:
			leader.disk.DamageRows(shard, f.random.Rand)
		case 1:
			leader.disk.DamageCheckpoint(shard)
		default:
			leader.disk.DamageLog(shard, f.random.Rand)
		}
	}
	return affected, func() {
		startAll()
		f.scrubUntilRepaired()
	}
}

// findLeaders returns, for each shard, a node that considers itself the leader, or else a random node.
func (f *faultInjector) findLeaders() []*node {
	leaders := make([]*node, f.plan.shardCount)
	for shard := range leaders {
		leaders[shard] = drawElement(f.random, f.nodes)
	}
	for l := range f.listLoops {
		for _, status := range l.engine.Replication().GetReplicaStatuses() {
			if status.Role == replication.RoleLeader {
				leaders[status.Shard] = l.node
			}
		}
	}
	return leaders
}

// scrubUntilRepaired extends the fault for as long as a read can fail.
func (f *faultInjector) scrubUntilRepaired() {
	const scrubInterval = 500 * time.Millisecond
	if !f.hasDefects() {
		return
	}
	for _, n := range f.nodes {
		n.disk.Scrub()
	}
	f.schedule(scrubInterval, f.trackFault("unrepaired-damage", f.nodes, f.scrubUntilRepaired))
}

// detachDisks exceeds the fault model: all nodes, or all but target, restart with empty disks, and only target
// keeps its registry. No shard may serve until the disks return, and the row oracle notices if one serves as empty.
func (f *faultInjector) detachDisks(target *node) ([]*node, func()) {
	if len(target.registry) < f.plan.shardCount || !f.areDisksIntactExcept(nil) {
		return nil, nil
	}
	affected := slices.Clone(f.nodes)
	if len(f.nodes) >= 3 && f.random.drawBool(50) && !f.isOneOfTwoVoters(target) {
		affected = deleteElement(affected, target)
	}
	var detached []*memstore.Disk
	for _, n := range affected {
		n.crashProcess()
		detached, n.disk = append(detached, n.disk), memstore.NewDisk()
		if n != target {
			clear(n.registry)
		}
		n.startProcess()
	}
	f.areDisksDetached = true
	return affected, func() {
		for index, n := range affected {
			for _, l := range n.loops {
				if l.engine.Replication().GetStats().ElectionsWon > 0 {
					f.reportViolation(verify.P5, "node %d won an election although a majority of the disks is missing", n.id)
				}
			}
			n.crashProcess()
			n.disk = detached[index]
			n.startProcess()
		}
		f.areDisksDetached = false
	}
}

// isOneOfTwoVoters reports whether n may be in every quorum of a shard, as after a demotion. The others can then recover from it alone.
func (f *faultInjector) isOneOfTwoVoters(n *node) bool {
	for l := range f.listLoops {
		for _, status := range l.engine.Replication().GetReplicaStatuses() {
			if len(status.Voters) <= 2 && slices.Contains(status.Voters, n.id) {
				return true
			}
		}
	}
	return false
}

// isRepaired reports whether damaged has a recovered replica of each shard of which any node thinks it a member.
func (f *faultInjector) isRepaired(damaged *node) bool {
	if slices.ContainsFunc(f.nodes, func(n *node) bool { return !n.isRunning() }) {
		return false
	}
	var required, recovered []model.ShardID
	for l := range f.listLoops {
		for _, status := range l.engine.Replication().GetReplicaStatuses() {
			if slices.Contains(status.Voters, damaged.id) || slices.Contains(status.Learners, damaged.id) {
				required = append(required, status.Shard)
			}
			if l.node == damaged && !status.IsRecovering {
				recovered = append(recovered, status.Shard)
			}
		}
	}
	return !slices.ContainsFunc(required, func(shard model.ShardID) bool { return !slices.Contains(recovered, shard) })
}

func (f *faultInjector) slowDownDisk(target *node) ([]*node, func()) {
	target.extraDiskLatency = f.random.drawLogUniform(20*time.Millisecond, 500*time.Millisecond)
	return []*node{target}, func() { target.extraDiskLatency = 0 }
}

func (f *faultInjector) stallDisk(target *node) ([]*node, func()) {
	target.setDiskStalled(true)
	return []*node{target}, func() { target.setDiskStalled(false) }
}
