package replication

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/prefetch"
	"github.com/edgechase/edgechase/internal/storage"
)

// maxApplyBytes bounds the backlog that one replica applies per loop iteration,
// so that the replay after a restart does not delay heartbeats.
const maxApplyBytes = 32 << 10

// followerBatchEntries is the backlog that a follower collects between ticks, so that those entries share their cache misses.
const followerBatchEntries = 32

// applier applies committed entries to a replica's state machine and rows.
type applier struct {
	env          *environment
	log          *replicaLog
	machine      StateMachine
	rows         storage.Replica
	onMembership func(next *membership) // may close the applier
	onResume     func()

	// hasRows means that machine and rows hold the result of all entries through log.applied. Without it
	// neither may be used, and only membership entries take effect, until a snapshot is installed.
	// It changes only while Raft is stopped, so StartLeading and StopLeading stay paired.
	hasRows bool
	// replay, unless nil, uses machine and rows although hasRows is false.
	replay *rowReplay
	// appendedBytes of committed entries have arrived since the last batch. The next is larger by twice that, so that
	// a replica that catches up does not collect the entries in memory faster than it applies them.
	appendedBytes int
	isDeferred    bool
	isClosed      bool
	loggedDamage  storage.Damage
	// isBatching is set from an append until the next other message or tick. A replica thus never
	// campaigns or leads while it is set. It does not delay a membership, which changes the quorum.
	isBatching bool
}

// restoreMachine sets the state machine to the checkpoint that the rows hold.
func (a *applier) restoreMachine(stored *checkpoint) error {
	a.hasRows = false
	if len(stored.machineState) > 0 { // otherwise the shard is empty, like a new state machine
		if err := a.machine.RestoreState(stored.machineState); err != nil {
			return fmt.Errorf("restore checkpoint at index %d: %w", stored.applied.Index, err)
		}
	}
	a.hasRows = true
	return nil
}

// saveMachine returns the metadata for an immediate checkpoint or export of the rows, which hold the entries through applied.
func (a *applier) saveMachine(applied position, members membership) []byte {
	assertInvariant(a.hasRows || a.replay != nil, "a replica without rows saves no state")
	return encodeCheckpoint(&checkpoint{
		applied: applied, membership: members, machineState: a.machine.SaveState(),
		history: a.log.state.history, generation: a.log.state.generation,
	})
}

func (a *applier) getDamage() storage.Damage {
	if !a.hasRows {
		return storage.DamageTotal
	}
	return a.rows.GetDamage()
}

func (a *applier) logDamageChange() {
	damage := a.getDamage()
	if damage == a.loggedDamage {
		return
	}
	a.loggedDamage = damage
	if logger := a.env.context.Logger; damage == storage.DamageNone {
		logger.Info("damaged rows were replaced by a snapshot", "shard", a.log.state.shard)
	} else {
		logger.Error("rows are damaged; they are kept until an undamaged replica sends a snapshot",
			"shard", a.log.state.shard, "all_rows", damage == storage.DamageTotal)
	}
}

func (a *applier) hasBacklog() bool {
	return a.log.applied.Index < a.log.getCommitIndex() && !a.isDeferred && !a.isClosed
}

// canApply is hasBacklog, except that it lets a follower's batch grow.
func (a *applier) canApply() bool {
	return a.hasBacklog() &&
		(!a.isBatching || len(a.log.pendingMemberships) > 0 || a.log.getCommitIndex() >= a.log.applied.Index+followerBatchEntries)
}

// observeMessage must precede the handling of each Raft message. leader is 0 if it is unknown.
func (a *applier) observeMessage(message *raftpb.Message, leader model.NodeID) {
	if message.Type == raftpb.MsgApp && message.From == uint64(leader) {
		a.isBatching = true
	} else {
		a.endBatch()
	}
}

func (a *applier) endBatch() {
	if a.isBatching {
		a.isBatching = false
		a.onResume()
	}
}

func (a *applier) applyCommitted() {
	backlog := a.log.memory.getEntriesAfter(a.log.applied.Index)[:a.log.getCommitIndex()-a.log.applied.Index]
	for index := range min(len(backlog), followerBatchEntries) {
		prefetch.LoadSlice(backlog[index].Data)
	}
	maxBytes := maxApplyBytes + 2*a.appendedBytes
	a.appendedBytes = 0
	for appliedBytes := 0; a.hasBacklog(); {
		if appliedBytes >= maxBytes {
			a.deferToNextIteration()
			return
		}
		entry := &a.log.memory.getEntriesAfter(a.log.applied.Index)[0]
		appliedBytes += getEntryBytes(entry)
		if entry.Term != a.log.applied.Term {
			a.log.state.recordTermEnd(a.log.applied)
		}
		a.log.applied = getEntryPosition(entry)
		if entry.Type != raftpb.EntryNormal {
			a.applyNextMembership()
		} else if len(entry.Data) > 0 && a.hasRows {
			a.env.stats.EntriesApplied++
			a.machine.Apply(entry.Index, entry.Data)
		}
	}
}

func (a *applier) applyNextMembership() {
	next := &a.log.pendingMemberships[0]
	a.log.pendingMemberships = a.log.pendingMemberships[1:]
	assertInvariant(next.Position == a.log.applied, "pendingMemberships match the log")
	if next.isNewerThan(&a.log.membership) {
		a.onMembership(next)
	}
}

func (a *applier) deferToNextIteration() {
	a.isDeferred = true
	a.env.context.Schedule(time.Nanosecond, func() {
		a.isDeferred = false
		a.onResume()
	})
}

func (a *applier) close() {
	a.isClosed = true
	a.machine.Close()
}
