package replication

import (
	"github.com/edgechase/edgechase/internal/base/memorybudget"
	"github.com/edgechase/edgechase/internal/engine/replication/generation"
	"github.com/edgechase/edgechase/internal/engine/replication/retention"
)

const (
	// checkpointTicks is the mean interval between the checkpoints of a replica that applies entries.
	checkpointTicks = 250
	// maxCheckpointBytes of writes start a checkpoint earlier. Larger ones cost less per row, but those of 240 replicas would
	// fill half of the default log, and each would stall a volume that is throttled in time slices. See journal/value-passes.md.
	maxCheckpointBytes = 3584 << 10
	// maxReplicaLogBytes bounds the applied entries that stay in memory for replicas that lag. Older ones move to the retained log.
	maxReplicaLogBytes = 64 << 20
	// relocationTicks is the least interval between two relocations of a replica's entries.
	relocationTicks = 30
)

// checkpoint is the replicated state besides the rows, as of one entry.
type checkpoint struct {
	applied      position
	membership   membership
	machineState []byte
	history      historyID
	generation   generation.Generation
}

// checkpointer makes a replica's rows durable, and decides when entries are dropped from disk and from memory.
type checkpointer struct {
	env     *environment
	log     *replicaLog
	applier *applier

	// durable is the position of the last durable checkpoint. Only entries through it may leave the disk.
	durable                    position
	nextTick, intervalTicks    int
	isWriting, hasCheckpointed bool
	// isLimitedBySize means that the size of its writes started the last checkpoint, and that the replica has not been idle since.
	isLimitedBySize bool
	// releasedIndex is the last result of retention.Log.Release.
	releasedIndex      uint64
	nextRelocationTick int
}

// recordDurable records the checkpoint that was loaded or imported.
func (c *checkpointer) recordDurable(applied position) {
	c.durable = applied
	c.scheduleNext()
}

// scheduleNext draws both limits at random, because evenly loaded replicas would otherwise all checkpoint at once.
func (c *checkpointer) scheduleNext() {
	tickCount := checkpointTicks/2 + c.env.context.Random.IntN(checkpointTicks)
	if !c.hasCheckpointed { // Replicas that start together would all defer their work for half an interval, and then overload the disk.
		tickCount = 1 + c.env.context.Random.IntN(tickCount)
	}
	c.nextTick, c.intervalTicks = c.env.tickCount+tickCount, tickCount
	c.isLimitedBySize = false
}

// computeMaxDirtyBytes keeps the dirty rows of a loop's replicaCount replicas below the store's debt, even if all have their longest interval.
// It is random from a third of its maximum on, or from three quarters once earlier checkpoints have staggered the replicas.
func (c *checkpointer) computeMaxDirtyBytes(replicaCount int) int {
	const maxIntervalTicks, staggeredShare = checkpointTicks * 3 / 2, 5.0 / 8
	share := float64(c.intervalTicks) / maxIntervalTicks
	if c.isLimitedBySize {
		share = staggeredShare + (1-staggeredShare)*share
	}
	return int(share * float64(min(memorybudget.DirtyRows.GetBytes()/4*3/c.env.context.LoopCount/replicaCount, maxCheckpointBytes)))
}

// runRound must not run while a snapshot is installed, which may move durable back.
func (c *checkpointer) runRound(replicaCount int) {
	reclaimIndex := c.log.state.getReclaimIndex()
	if !c.applier.hasRows {
		if reclaimIndex > 0 && c.truncateReleasedEntries() < reclaimIndex {
			c.relocateEntries()
		}
		return
	}
	c.truncateDiskLog(reclaimIndex > 0)
	switch {
	case c.log.applied == c.durable:
		c.scheduleNext()                           // keeps idle replicas staggered
		if reclaimIndex > c.log.getCommitIndex() { // entries stay uncommitted while the shard lacks a quorum
			c.relocateEntries()
		}
	case c.isWriting:
	case c.durable.Index < c.log.state.truncated.Index && c.log.applied.Index >= c.log.state.truncated.Index:
		c.startCheckpoint() // A repair has installed rows that the log on disk does not continue.
	case c.applier.rows.GetDirtyBytes() >= c.computeMaxDirtyBytes(replicaCount):
		c.startCheckpoint()
		c.isLimitedBySize = true
	case c.env.tickCount >= c.nextTick:
		c.startCheckpoint()
	case reclaimIndex > c.durable.Index && c.env.syncs.store.GetDebt() <= c.env.syncs.log.GetDebt():
		// One segment holds entries of all replicas. If all began at once, that backlog would stop the writers while the log still has room.
		c.startCheckpoint()
	}
}

func (c *checkpointer) startCheckpoint() {
	c.writeCheckpoint(c.log.applied, c.log.membership, func() {})
}

// writeCheckpoint requires rows that hold the entries through applied.
func (c *checkpointer) writeCheckpoint(applied position, members membership, done func()) {
	c.isWriting, c.hasCheckpointed = true, true
	c.scheduleNext()
	c.applier.rows.Checkpoint(c.applier.saveMachine(applied, members), func() {
		c.isWriting, c.durable = false, applied
		c.env.stats.Checkpoints++
		done()
	})
}

// truncateDiskLog keeps the entries that are still in memory, because a member lacks them and the retained log does too.
func (c *checkpointer) truncateDiskLog(isNearLimit bool) {
	last := c.durable
	if base := c.log.memory.base; base.Index < last.Index {
		last = base
	}
	if isNearLimit || last.Index > c.log.state.truncated.Index {
		c.log.state.truncateLog(last)
	}
}

// truncateReleasedEntries lets a replica without rows drop the entries that no member needs or that are in the retained log, and returns
// the last dropped index. It has no checkpoint to apply them to, and the leader has rows which include them.
func (c *checkpointer) truncateReleasedEntries() uint64 {
	state := c.log.state
	last := state.truncated
	index := min(c.releasedIndex, c.log.applied.Index)
	if term, err := c.log.memory.getTerm(index); err == nil && c.log.replicatedIndex != 0 {
		last = position{Term: term, Index: index}
	}
	state.truncateLog(last)
	return state.truncated.Index
}

// relocateEntries appends the entries of a replica that cannot checkpoint again, once the log is near its size limit.
// Segments are released oldest first, so these entries would otherwise retain all later ones of every shard.
func (c *checkpointer) relocateEntries() {
	state, memory := c.log.state, &c.log.memory
	if state.getReclaimIndex() == 0 || c.log.deferredCount > 0 || c.env.tickCount < c.nextRelocationTick {
		return
	}
	if detached := c.log.detachedEntries; len(detached) > 0 {
		c.nextRelocationTick = c.env.tickCount + relocationTicks
		state.appendEntries(detached, false)
		state.log.Truncate(state.shard, detached[0].Index-1)
		return
	}
	c.log.discardUnusableEntries() // They precede memory.base, or conflict with that committed position.
	isBaseCheckpointed := c.applier.hasRows && memory.base.Index <= c.durable.Index
	if memory.base.Index > state.truncated.Index && !isBaseCheckpointed {
		return // some entries are only on disk
	}
	c.nextRelocationTick = c.env.tickCount + relocationTicks
	state.appendEntries(memory.getEntriesAfter(max(memory.base.Index, state.truncated.Index)), false)
	state.truncateLog(memory.base)
}

// trimMemoryLog drops the applied entries that no member needs. It moves more to the retained log if the memory or the Raft log is short.
func (c *checkpointer) trimMemoryLog() {
	log := c.log
	maxBytes, reclaimIndex := c.env.maxMemoryLogBytes, log.state.getReclaimIndex()
	switch {
	case c.applier.hasRows:
		reclaimIndex = min(reclaimIndex, c.durable.Index)
	case log.replicatedIndex == 0: // If no member has rows, the log does not grow, and relocateEntries needs all of it.
		maxBytes, reclaimIndex = maxBytes+log.recoveredBytes, 0
	}
	excessIndex := log.memory.findExcessIndex(maxBytes)
	c.releasedIndex = log.retained.Release(c.listHolds(), max(excessIndex, reclaimIndex), min(log.applied.Index, log.getWrittenIndex()))
	if c.applier.hasRows {
		log.memory.discardPrefix(c.releasedIndex)
	} else {
		log.memory.discardPrefix(min(c.releasedIndex, excessIndex))
	}
}

// listHolds returns a buffer that all replicas share.
func (c *checkpointer) listHolds() []retention.Hold {
	// A new leader with a shorter log may report less than its predecessor, which must not void this hold.
	holds := c.env.holdBuffer[:0]
	holds = append(holds, retention.Hold{Index: max(c.log.replicatedIndex, c.log.retained.GetBaseIndex()), MaxBytes: retention.Unlimited})
	for _, hold := range c.log.holds {
		holds = append(holds, hold.Hold)
	}
	if replay := c.applier.replay; replay != nil {
		holds = append(holds, retention.Hold{Index: replay.applied.Index, MaxBytes: retention.Unlimited})
	}
	if totalBytes := c.applier.machine.GetRetainedLogBytes(); totalBytes > 0 {
		holds = append(holds, c.log.retained.MakeRollingHold(totalBytes))
	}
	c.env.holdBuffer = holds
	return holds
}
