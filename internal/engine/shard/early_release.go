package shard

import (
	"slices"

	"github.com/edgechase/edgechase/deadlock"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

// maxEarlyReleaseHolders bounds the holders that one blocked request examines.
const maxEarlyReleaseHolders = 8

// earlyReleaser passes contended rows on when their commit is proposed or staged, one or two Raft rounds before it is applied.
//
// Only the primary does so. It decides the commit, so it learns the fate of every write that it has exposed without
// asking another shard. The transaction stays live, without grants, so that no query
// presumes its abort. A transaction that blocks nobody keeps its locks, and costs nothing. See journal/early-release.md.
type earlyReleaser struct {
	env      *environment
	locks    *lockTable
	detector *deadlock.Detector
	proposer *proposer
	commits  *commitSequence
	stager   *commitStager
	tokens   *tokenLogger
	sums     *sumProposer
	lease    *leaseExtender
}

// proposeCommit proposes the stored.Commit command of txn, and releases its locks if others wait for one.
func (r *earlyReleaser) proposeCommit(txn *transaction, body *stored.CommitBody, hasClaimableRead bool) {
	r.commits.lastProposed++
	wasStaged := txn.State.phase == phaseStaged
	txn.State.startCommit()
	txn.State.commit = proposedCommit{number: r.commits.lastProposed, offset: r.proposer.getNextOffset()}
	txn.State.hasClaimableRead = hasClaimableRead
	r.sums.resolveWrites(txn, body.Writes, txn.State.commit.number)
	r.proposer.propose(stored.Commit, txn.ID, body)
	if wasStaged {
		r.commits.exposeWrites(txn.State.commit.number, body.Writes)
		r.stager.settleCommit(txn, txn.State.commit.number)
	} else if slices.ContainsFunc(txn.Grants, (*lockRequest).HasWaiters) {
		r.releaseLocks(txn)
	}
}

// stageCommit releases the locks of an idle transaction that cannot propose its writes yet, if others wait for one.
// An increment has no value to stage. A slow leader stages nothing, because its move would have to wait for the votes (P3).
func (r *earlyReleaser) stageCommit(txn *transaction, request *wire.CommitRequest) {
	if r.canRelease(txn) && !slices.ContainsFunc(request.Writes, func(write wire.RowWrite) bool { return write.IsIncrement }) &&
		r.stager.hasSpace() && !r.lease.isQuorumSlow() && slices.ContainsFunc(txn.Grants, (*lockRequest).HasWaiters) &&
		!txn.State.predecessors.contains((*stagedCommit).isLost) &&
		(txn.State.computeStagingDepth(request) <= wire.MaxStagingDepth || seededbug.IsActive(seededbug.UnboundedStagingDepth)) {
		txn.State.stageCommit()
		r.stager.addCommit(txn.Share(), request)
		if hasUnwrittenGrant(txn, request.Writes) { // The next holder of that row can commit without txn.
			r.tokens.endToken(txn.State.token)
		}
		r.freeRows(txn)
	}
}

func hasUnwrittenGrant(txn *transaction, writes []wire.RowWrite) bool {
	return slices.ContainsFunc(txn.Grants, func(grant *lockRequest) bool {
		return !slices.ContainsFunc(writes, func(write wire.RowWrite) bool { return string(write.Key) == grant.GetKey() })
	})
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

// canRelease leaves a pinned, fenced or large transaction to the lockReleaser.
func (r *earlyReleaser) canRelease(txn *transaction) bool {
	return !txn.State.isFenced && !r.detector.IsPinned(txn.ID) && len(txn.Grants) <= maxImmediateReleaseLocks
}

func (r *earlyReleaser) releaseLocks(txn *transaction) (isReleased bool) {
	state := &txn.State
	if !state.isLiveIn(phaseCommitting) || !r.canRelease(txn) {
		return false
	}
	if !seededbug.IsActive(seededbug.HiddenEarlyWrite) {
		r.commits.exposeWrites(state.commit.number, r.findWrites(txn))
	}
	if state.hasClaimableRead {
		r.commits.minVoteDependency = max(r.commits.minVoteDependency, state.commit.number)
	}
	r.freeRows(txn)
	return true
}

func (r *earlyReleaser) freeRows(txn *transaction) {
	r.env.recorder.append(eventlog.Record{Type: eventlog.Release, Txn: txn.ID, Subtype: eventlog.ReleaseProposed})
	r.locks.Release(txn)
	r.env.markDirty()
}

// finishCommit reports that the commit of txn has been applied.
func (r *earlyReleaser) finishCommit(txn *transaction) {
	if wasReleasedEarly := len(txn.Grants) == 0; wasReleasedEarly {
		r.commits.removeWrites(txn.State.commit.number, r.findWrites(txn))
		r.env.recorder.append(eventlog.Record{Type: eventlog.Release, Txn: txn.ID, Outcome: model.OutcomeCommitted})
	}
}

func (r *earlyReleaser) findWrites(txn *transaction) []stored.Write {
	return r.env.buffers.decodeCommit(r.proposer.findBody(txn.State.commit.offset)).Writes
}

// proposedCommit locates a stored.Commit command in the commitSequence and in the proposer.
type proposedCommit struct {
	number uint64
	offset int
}
