package replication

import (
	"errors"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/engine/replication/retention"
	"github.com/edgechase/edgechase/internal/storage"
)

const (
	// maxReplayBytes bounds one step of a rowReplay. It exceeds maxApplyBytes, because the log grows meanwhile.
	maxReplayBytes = 256 << 10
	// A replay waits for each of its checkpoints, so they are large enough for it to outrun a busy shard.
	replayCheckpointBytes = 32 << 20
)

// rowReplay applies the retained log to a copy that has repaired a replica. That replica has acknowledged entries during the
// transfer, so it cannot discard them and take them from the leader again. It runs as one without rows until the rows reach memoryLog.base.
type rowReplay struct {
	replica *replica
	reader  *retention.Reader
	// applied and membership describe the rows.
	applied    position
	membership membership
}

func (r *replica) startReplay(received *checkpoint) {
	replay := &rowReplay{replica: r, applied: received.applied, membership: received.membership}
	replay.reader = r.log.retained.NewReader(replay.scheduleStep)
	r.applier.hasRows, r.applier.replay = false, replay
	replay.scheduleStep()
}

func (p *rowReplay) scheduleStep() { p.replica.env.context.Schedule(time.Nanosecond, p.runStep) }

func (p *rowReplay) runStep() {
	r := p.replica
	r.driver.flush()
	if r.applier.replay != p || r.phase != replicaRunning || r.checkpointer.isWriting {
		return
	}
	entries, err := p.reader.Read(p.applied.Index)
	switch {
	case errors.Is(err, retention.ErrPending):
	case err != nil || entries.Base != storage.LogPosition(p.applied):
		r.env.context.Logger.Warn("the retained log does not continue the received copy", "shard", r.log.state.shard, "index", p.applied.Index)
		r.applier.replay = nil
	case p.applied.Index >= r.log.memory.base.Index:
		r.driver.stop()
		r.applier.hasRows, r.applier.replay = true, nil
		r.log.moveTo(p.applied, p.membership)
		r.driver.start()
	case r.applier.rows.GetDirtyBytes() >= replayCheckpointBytes:
		r.checkpointer.writeCheckpoint(p.applied, p.membership, p.scheduleStep)
	default:
		p.applyEntries(limitEntries(entries.Entries, maxReplayBytes))
		p.scheduleStep()
	}
}

func (p *rowReplay) applyEntries(entries []raftpb.Entry) {
	for index := range entries {
		entry := &entries[index]
		if entry.Index > p.replica.log.memory.base.Index {
			return
		}
		if next := decodeMembershipEntry(entry); next != nil && next.isNewerThan(&p.membership) {
			p.membership = *next
		} else if entry.Type == raftpb.EntryNormal && len(entry.Data) > 0 {
			p.replica.applier.machine.Apply(entry.Index, entry.Data)
		}
		p.applied = getEntryPosition(entry)
	}
}
