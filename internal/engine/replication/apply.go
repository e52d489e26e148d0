package replication

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// maxApplyBytes bounds the backlog that one replica applies per loop iteration,
// so that the replay after a restart does not delay heartbeats.
const maxApplyBytes = 32 << 10

func (r *replica) canApply() bool {
	return r.applied.Index < r.hardState.Commit && !r.isApplyDeferred && !r.isClosed
}

// applyCommitted reads memoryLog directly. The library's MsgStorageApply is left
// unanswered, which stops it from building more of them.
func (r *replica) applyCommitted() {
	for appliedBytes := 0; r.canApply(); {
		if appliedBytes >= maxApplyBytes {
			r.deferApply()
			return
		}
		entry := &r.log.getEntriesAfter(r.applied.Index)[0]
		appliedBytes += getEntryBytes(entry)
		r.applied = getEntryPosition(entry)
		if entry.Type != raftpb.EntryNormal {
			r.applyNextMembership()
		} else if len(entry.Data) > 0 {
			r.host.stats.EntriesApplied++
			r.machine.Apply(entry.Index, entry.Data)
		}
	}
}

func (r *replica) deferApply() {
	r.isApplyDeferred = true
	r.host.context.Schedule(time.Nanosecond, func() {
		r.isApplyDeferred = false
		r.markTouched()
	})
}

// reportApplied must precede a campaign, before which the library searches the
// unapplied entries for membership changes.
func (r *replica) reportApplied() {
	r.stepRaft(&raftpb.Message{
		Type: raftpb.MsgStorageApplyResp, From: raft.LocalApplyThread, Entries: []raftpb.Entry{{Index: r.applied.Index}},
	})
}
