package replication

import (
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication/replicacopy"
	"github.com/edgechase/edgechase/internal/storage"
)

// copyPiece is a controlMessage.
type copyPiece struct{ replicacopy.Piece }

func (m *copyPiece) isValid() bool { return m.IsValid() }

// snapshotTarget implements replicacopy.Target.
type snapshotTarget struct{ *replica }

// CanImport reports whether Raft runs as a follower, and the replica's admission is durable. A snapshot is
// acknowledged without a log sync, so a learner could otherwise be promoted while its disk still records a loss.
func (t snapshotTarget) CanImport() bool {
	return t.phase == replicaRunning && t.driver.leadership == nil && t.applier.replay == nil && t.env.syncs.isComplete(t.recovery.admissionSync)
}

func (t snapshotTarget) IsFollowing(node model.NodeID) bool {
	return t.CanImport() && t.election.leader == node
}

func (t snapshotTarget) IsCookieValid(node model.NodeID, cookie uint64) bool {
	return cookie == t.peers.get(node).incomingCookie
}

func (t snapshotTarget) SendReply(node model.NodeID, reply *replicacopy.Reply) {
	t.env.sendMessage(node, t.log.state.shard, reply)
}

// BeginInstall also refuses a position that the log has. An acceptance would acknowledge it, although the log may hold it only in memory.
func (t snapshotTarget) BeginInstall(metadata []byte) (finish func(isInstalled bool)) {
	var received checkpoint
	if err := decodeCheckpoint(metadata, &received); err != nil {
		t.env.context.Logger.Error("malformed snapshot", "shard", t.log.state.shard, "error", err)
		return nil
	}
	if !t.beginInstall(received.applied) {
		return nil
	}
	return func(isInstalled bool) {
		if isInstalled {
			t.finishInstall(&received)
			return
		}
		t.changePhase(replicaInstalling, replicaRunning)
		t.driver.start()
	}
}

func (r *replica) getCopyProgress() copyProgress {
	if replay := r.applier.replay; replay != nil {
		return copyProgress{Index: replay.applied.Index, Sender: r.env.self}
	}
	return r.receiver.GetProgress()
}

// isInRetainedLog reports whether the entries after index have left the memory, but can be read.
func (r *replica) isInRetainedLog(index uint64) bool {
	return r.log.retained.GetBaseIndex() <= index && index < r.log.memory.base.Index
}

// beginInstall accepts a position that the replica already holds only to replace damaged rows.
func (r *replica) beginInstall(received position) (isAccepted bool) {
	r.driver.flush()
	isInLog := r.log.memory.hasPosition(received) || r.isInRetainedLog(received.Index)
	isNew := !isInLog && received.Index > r.log.getCommitIndex()
	// The log on disk may start after received. A crash before the next checkpoint then leaves the replica without rows.
	isRepair := isInLog && r.applier.getDamage() != storage.DamageNone
	if r.phase == replicaClosed || !isNew && !isRepair {
		return false
	}
	r.changePhase(replicaRunning, replicaInstalling)
	r.stopRaft()
	return true
}

// finishInstall keeps a log that continues past the snapshot, because its entries were acknowledged.
// Any other log is discarded, here or, after a crash, at the next start.
func (r *replica) finishInstall(received *checkpoint) {
	r.changePhase(replicaInstalling, replicaRunning)
	if err := r.applier.restoreMachine(received); err != nil {
		r.env.context.Logger.Error("cannot load the received snapshot", "shard", r.log.state.shard, "error", err)
	}
	r.env.stats.SnapshotsInstalled++
	r.checkpointer.recordDurable(received.applied)
	if received.applied.Index < r.log.memory.base.Index {
		if r.applier.hasRows {
			r.startReplay(received)
		}
		r.driver.start()
		return
	}
	r.log.moveTo(received.applied, received.membership)
	r.log.overlapEnd = r.env.context.Now() + minLogOverlap
	r.log.discardUnusableEntries()
	r.recovery.checkCatchUp()
	r.driver.start()
	r.learnMembership(&received.membership)
}
