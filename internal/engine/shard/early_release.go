package shard

import (
	"slices"

	"github.com/edgechase/edgechase/deadlock"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

// maxEarlyReleaseHolders bounds the holders that one blocked request examines.
const maxEarlyReleaseHolders = 8

// earlyReleaser passes contended rows on when their commit is proposed, one Raft round before it is applied.
//
// Only the primary does so. All other shards have voted by then, so only the loss of this leader's log can undo the commit,
// and no dependency crosses shards. The transaction stays live in phaseCommitting, without grants, so that no query
// presumes its abort. A transaction that blocks nobody keeps its locks, and costs nothing. See journal/early-release.md.
type earlyReleaser struct {
	env      *environment
	locks    *lockTable
	detector *deadlock.Detector
	proposer *proposer
	commits  *commitSequence
}

// proposeCommit proposes the stored.Commit command of txn, and releases its locks if others wait for one.
func (r *earlyReleaser) proposeCommit(txn *transaction, body *stored.Body) {
	r.commits.lastProposed++
	txn.State.commit = proposedCommit{number: r.commits.lastProposed, offset: r.proposer.getNextOffset()}
	r.proposer.propose(stored.Commit, txn.ID, body)
	if slices.ContainsFunc(txn.Grants, (*lockRequest).HasWaiters) {
		r.releaseLocks(txn)
	}
}

// releaseHolders serves the first request that finds key locked after its holder's proposal. It reports whether any lock ended.
func (r *earlyReleaser) releaseHolders(key []byte) (hasReleased bool) {
	holders := r.locks.GetUnqueuedHolders(key)
	if len(holders) > maxEarlyReleaseHolders {
		return false
	}
	for _, grant := range slices.Backward(holders) { // A release moves only the last holder.
		hasReleased = r.releaseLocks(grant.Txn) || hasReleased
	}
	return hasReleased
}

// releaseLocks leaves a pinned, fenced or large transaction to the lockReleaser.
func (r *earlyReleaser) releaseLocks(txn *transaction) (isReleased bool) {
	state := &txn.State
	if !state.isLiveIn(phaseCommitting) || state.isFenced || r.detector.IsPinned(txn.ID) || len(txn.Grants) > maxImmediateReleaseLocks {
		return false
	}
	if !seededbug.IsActive(seededbug.HiddenEarlyWrite) {
		r.commits.exposeWrites(state.commit.number, r.findWrites(txn))
	}
	r.env.recorder.append(eventlog.Record{Type: eventlog.Release, Txn: txn.ID, Outcome: eventlog.OutcomeProposed})
	r.locks.Release(txn)
	r.env.markDirty()
	return true
}

// finishCommit reports that the commit of txn has been applied.
func (r *earlyReleaser) finishCommit(txn *transaction) {
	if wasReleasedEarly := len(txn.Grants) == 0; wasReleasedEarly {
		r.commits.removeWrites(txn.State.commit.number, r.findWrites(txn))
		r.env.recorder.append(eventlog.Record{Type: eventlog.Release, Txn: txn.ID, Outcome: model.OutcomeCommitted})
	}
}

func (r *earlyReleaser) findWrites(txn *transaction) []stored.Write {
	return r.env.buffers.decodeBody(r.proposer.findBody(txn.State.commit.offset)).Writes
}

// proposedCommit locates a stored.Commit command in the commitSequence and in the proposer.
type proposedCommit struct {
	number uint64
	offset int
}
