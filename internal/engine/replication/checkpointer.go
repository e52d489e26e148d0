package replication

const (
	// checkpointTicks is the mean interval between the checkpoints of a replica that applies entries.
	checkpointTicks = 250
	// checkpointBytes is the mean size of the writes that start a checkpoint earlier.
	checkpointBytes = 2 << 20

	// Limits on the applied entries that stay in memory for replicas that lag.
	maxNodeLogBytes    = 512 << 20
	maxReplicaLogBytes = 64 << 20
	// snapshotRetentionTicks is the time that a follower has to catch up from the log after a snapshot.
	snapshotRetentionTicks = 30
	// relocationTicks is the least interval between two relocations of a replica's entries.
	relocationTicks = 30
)

// checkpoint is the replicated state besides the rows, as of one entry.
type checkpoint struct {
	applied      position
	membership   membership
	machineState []byte
	history      historyID
	branches     branchList
}

// checkpointer makes a replica's rows durable, and decides when entries are dropped from disk and from memory.
type checkpointer struct {
	env     *environment
	log     *replicaLog
	applier *applier

	// durable is the position of the last durable checkpoint. Only entries through it may leave the disk.
	durable                    position
	nextTick, maxDirtyBytes    int
	isWriting, hasCheckpointed bool
	// retentionExpiryTick ends the larger memory limit that lets a replica continue from a snapshot.
	retentionExpiryTick int
	nextRelocationTick  int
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
	c.nextTick, c.maxDirtyBytes = c.env.tickCount+tickCount, checkpointBytes*tickCount/checkpointTicks
}

// runRound must not run while a snapshot is installed, which may move durable back.
func (c *checkpointer) runRound() {
	reclaimIndex := c.log.state.getReclaimIndex()
	if !c.applier.hasRows {
		if reclaimIndex > 0 && c.truncateReplicatedEntries() < reclaimIndex {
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
	case c.env.tickCount >= c.nextTick, c.applier.rows.GetDirtyBytes() >= c.maxDirtyBytes:
		c.startCheckpoint()
	case reclaimIndex > c.durable.Index && c.env.syncs.store.GetDebt() <= c.env.syncs.log.GetDebt():
		// One segment holds entries of all replicas. If all began at once, that backlog would stop the writers while the log still has room.
		c.startCheckpoint()
	}
}

func (c *checkpointer) startCheckpoint() {
	applied := c.log.applied
	c.isWriting, c.hasCheckpointed = true, true
	c.scheduleNext()
	c.applier.rows.Checkpoint(c.applier.saveMachine(), func() {
		c.isWriting, c.durable = false, applied
		c.env.stats.Checkpoints++
	})
}

// truncateDiskLog keeps the entries that a member still lacks, unless the log is near its size limit.
// If the other members' rows are found damaged after a restart, that member needs them to become the good copy.
func (c *checkpointer) truncateDiskLog(isNearLimit bool) {
	last := c.durable
	if base := c.log.memory.base; base.Index < last.Index && !isNearLimit {
		last = base
	}
	if isNearLimit || last.Index > c.log.state.truncated.Index {
		c.log.state.truncateLog(last)
	}
}

// truncateReplicatedEntries lets a replica without rows drop the entries that all members hold, and returns the last dropped index.
// It has no checkpoint to apply them to, and the leader that reported them has rows which include them.
func (c *checkpointer) truncateReplicatedEntries() uint64 {
	state := c.log.state
	last := state.truncated
	index := min(c.log.replicatedIndex, c.log.applied.Index)
	if term, err := c.log.memory.getTerm(index); err == nil {
		last = position{Term: term, Index: index}
	}
	state.truncateLog(last)
	return state.truncated.Index
}

// relocateEntries appends the entries of a replica that cannot checkpoint again, once the log is near its size limit.
// Segments are released oldest first, so these entries would otherwise retain all later ones of every shard.
func (c *checkpointer) relocateEntries() {
	state, memory := c.log.state, &c.log.memory
	if state.getReclaimIndex() == 0 || c.env.tickCount < c.nextRelocationTick {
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

// trimMemoryLog drops the applied entries that all members hold, and more if the log exceeds its share of memory.
func (c *checkpointer) trimMemoryLog(isSendingSnapshot, isReceivingSnapshot bool) {
	if isSendingSnapshot || isReceivingSnapshot {
		c.retentionExpiryTick = c.env.tickCount + snapshotRetentionTicks
	}
	maxBytes := maxReplicaLogBytes
	if c.env.tickCount >= c.retentionExpiryTick {
		maxBytes = min(maxBytes, c.env.logShareBytes)
	}
	if !c.applier.hasRows { // If no member has rows, the log does not grow, and relocateEntries needs all of it.
		maxBytes += c.log.recoveredBytes
	}
	obsoleteIndex := c.log.replicatedIndex
	if isReceivingSnapshot || !c.applier.hasRows {
		obsoleteIndex = 0 // a damaged replica applies the entries after the snapshot again
	}
	c.log.memory.discardPrefix(obsoleteIndex, c.log.applied.Index, maxBytes)
}
