package replication

import (
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// checkpointTicks is the mean interval between the checkpoints of a replica that applies entries.
	checkpointTicks = 250
	maxDirtyBytes   = 2 << 20
	// minCheckpointRoundTicks spreads checkpoints that are due together over this many ticks.
	minCheckpointRoundTicks = 10

	// Limits on the applied entries that stay in memory for replicas that lag.
	maxNodeLogBytes    = 512 << 20
	maxReplicaLogBytes = 64 << 20
)

// checkpointState decides when entries are dropped from disk and from memory.
type checkpointState struct {
	checkpointIndex    uint64 // of the last durable checkpoint
	nextCheckpointTick int
	isCheckpointing    bool
	// replicatedIndex is held by all members, according to the leader.
	replicatedIndex uint64
	// retentionExpiryTick ends the larger memory limit that lets a follower continue from a snapshot.
	retentionExpiryTick int
}

// restoreLog sets the replica to a checkpoint and those stored entries that continue it.
// The log and the row store may have been rolled back independently.
func (r *replica) restoreLog(stored *checkpoint, entries []raftpb.Entry) {
	r.applied, r.membership, r.checkpointIndex = stored.applied, stored.membership, stored.applied.Index
	r.pendingMemberships = nil
	r.raiseTerm(r.applied.Term)
	r.scheduleCheckpoint()
	r.log = memoryLog{base: r.applied, entries: entries}
	if len(entries) > 0 && entries[0].Index != r.applied.Index+1 {
		r.log = memoryLog{base: getEntryPosition(&entries[0]), entries: entries[1:]}
	}
	if len(entries) == 0 || !r.log.hasPosition(r.applied) {
		if r.log.base.Index > r.applied.Index {
			r.host.context.Logger.Warn("row store is older than the Raft log; discarding the log",
				"shard", r.shard, "checkpoint_index", r.applied.Index, "first_log_index", r.log.base.Index)
		}
		r.log, r.hardState.Commit = memoryLog{base: r.applied}, r.applied.Index
		r.resetLog()
		return
	}
	r.log.sizeBytes = sumEntryBytes(r.log.entries)
	r.recordPendingMemberships(r.log.getEntriesAfter(r.applied.Index))
	r.hardState.Commit = min(max(r.hardState.Commit, r.applied.Index), r.log.getLastIndex())
	r.host.options.Log.Truncate(r.shard, r.applied.Index)
}

func (r *replica) scheduleCheckpoint() {
	r.nextCheckpointTick = r.host.tickCount + checkpointTicks/2 + r.host.context.Random.IntN(checkpointTicks)
}

// startCheckpoints examines every minCheckpointRoundTicks-th replica, in rotation.
func (h *Host) startCheckpoints() {
	for index := h.tickCount % minCheckpointRoundTicks; index < len(h.replicas); index += minCheckpointRoundTicks {
		if r := h.replicas[index]; r.applied.Index == r.checkpointIndex {
			r.scheduleCheckpoint() // keeps idle replicas staggered
		} else if r.isCheckpointDue() {
			r.startCheckpoint()
		}
	}
}

func (r *replica) isCheckpointDue() bool {
	if r.raft == nil || r.isCheckpointing {
		return false
	}
	return r.host.tickCount >= r.nextCheckpointTick || r.rows.GetDirtyBytes() >= maxDirtyBytes ||
		r.host.options.Log.GetReclaimIndex(r.shard) > r.checkpointIndex
}

func (r *replica) startCheckpoint() {
	index := r.applied.Index
	r.isCheckpointing = true
	r.scheduleCheckpoint()
	r.rows.Checkpoint(r.encodeCheckpoint(), func() {
		r.isCheckpointing = false
		r.host.stats.Checkpoints++
		if !r.isClosed && index > r.checkpointIndex {
			r.checkpointIndex = index
			r.host.options.Log.Truncate(r.shard, index)
		}
	})
}

func (r *replica) encodeCheckpoint() []byte {
	return encodeVersioned(&checkpoint{applied: r.applied, membership: r.membership, machineState: r.machine.SaveState()})
}

// trimMemoryLog drops the applied entries that all members hold, and more if the log exceeds its share of memory.
func (r *replica) trimMemoryLog() {
	maxBytes := maxReplicaLogBytes
	if r.host.tickCount >= r.retentionExpiryTick {
		maxBytes = min(maxBytes, maxNodeLogBytes/r.host.context.LoopCount/len(r.host.replicas))
	}
	r.log.discardPrefix(r.replicatedIndex, r.applied.Index, maxBytes)
}
