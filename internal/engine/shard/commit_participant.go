package shard

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/flatmap"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

// commitParticipant answers commit requests, and keeps prepared transactions until their primary has decided.
type commitParticipant struct {
	env      *environment
	locks    *lockTable
	txns     *txnRegistry
	state    *replicatedState
	rows     storage.Rows
	proposer *proposer
	releaser *lockReleaser
	primary  *commitPrimary
	votes    *readVoter
	stager   *commitStager
	queue    *commitQueue
	sums     *sumProposer

	// unappliedCommits has the primary of each transaction whose stored.CommitPrepared is proposed but not applied.
	// An earlier acknowledgment would let the primary forget a decision that this shard's next leader still needs.
	unappliedCommits flatmap.TxnMap[model.TxnID, model.ShardID]
	// unappliedAborts has the outcome of each possible victim that keeps its locks until its stored.AbortPrepared is applied.
	unappliedAborts map[model.TxnID]model.Outcome
	// queriedTxns includes each transaction that isAwaitingDecision.
	queriedTxns []*transaction
}

// handleCommitRequest delivers a copy of message again if request has to wait for staged commits or for credit.
func (p *commitParticipant) handleCommitRequest(request *wire.CommitRequest, message deferredMessage) {
	id, owner := request.Txn, request.Owner
	p.txns.watermarks.observeSerial(owner.GetCoordinator(id), request.Serial)
	isPrimary := request.Primary == p.env.shard && len(request.Writes) > 0
	switch txn := p.txns.borrow(id); {
	case request.Staging == wire.StagingOnly:
		if canContinue(txn, request.Token) && txn.State.owner == owner && p.coversWrites(txn, request.Writes) && !p.isRefused(request) {
			p.primary.early.stageCommit(txn, request)
		}
	case txn != nil && txn.State.owner != owner && !txn.State.isReleased():
		p.env.sendCommitReply(id, owner, wire.CommitNotOwner)
	case txn != nil && txn.State.isLiveIn(phasePrepared):
		p.env.sendCommitReply(id, owner, p.checkRepeatedPrepare(txn, request))
	case txn != nil && txn.State.hasProposedWrites() && !txn.State.isEnded():
		// The reply follows when the command is applied.
	case p.isOwnerReplaced(txn, request): // The end of the locks may be the successor's, and is then no vote for this owner.
		p.env.sendCommitReply(id, owner, wire.CommitNotOwner)
	case len(request.Writes) == 0 && p.txns.wasEndedByCoordinator(id, owner, request.Token, &p.state.restrictions):
		p.votes.repeatVote(id, owner, request.NeedsLoggedVote)
	case !canCommit(txn, request.Token) && isPrimary:
		p.primary.repeatCommitReply(id, owner)
	case !canCommit(txn, request.Token), txn.State.phase != phaseStaged && p.isRefused(request):
		p.env.sendCommitReply(id, owner, wire.CommitLockLost)
	case len(request.Writes) > 0 && owner.Generation > 0 && p.state.endedTokens.hasEndedInEarlierEpoch(request.Token): // It was restored only for a vote.
		p.env.sendCommitReply(id, owner, wire.CommitLockLost)
	case isPrimary && owner.Generation > 0 && p.state.decisions.Get(id) != nil && !seededbug.IsActive(seededbug.RepeatCommittedSteps):
		// A second commit would replace the list of participants.
		p.env.sendCommitReply(id, owner, wire.CommitOutcomeUnknown)
	case txn.State.predecessors.contains((*stagedCommit).isLost):
		p.stager.refuseCommit(id, owner)
	case !p.coversWrites(txn, request.Writes) && !p.stager.hasStaged(txn, request.Writes), txn.State.phase == phaseStaged && !isPrimary:
		// The transaction stays until its coordinator's release, so that a repeated request gets the same answer.
		p.env.sendCommitReply(id, owner, wire.CommitKeyNotLocked)
	case txn.State.predecessors.contains((*stagedCommit).isPending) && !seededbug.IsActive(seededbug.CommitBeforePredecessor):
		p.stager.deferRequest(txn.Share(), makeDeferredMessage(message.from, message.envelope))
		if request.Staging == wire.StagingAllowed && txn.State.phase == phaseIdle {
			p.primary.early.stageCommit(txn, request)
		}
	case len(request.Writes) == 0 && request.HasClaimableRead && p.hasPrimary(request):
		p.castReplicatedVote(txn.Share(), request.Primary)
	case len(request.Writes) == 0 && request.HasClaimableRead:
		p.releaser.endWhenRevoked(txn.Share(), model.OutcomeOpen)
		p.votes.castVote(txn, false)
	case len(request.Writes) == 0:
		// The transaction held all its locks when the commit began, so it can be ordered at that instant.
		p.releaser.endTxn(txn, model.OutcomeOpen)
		p.votes.castVote(txn, request.NeedsLoggedVote)
	case isPrimary && p.sums.deferUntilLoaded(txn, message), !p.queue.reserveOrQueue(txn, request, message):
	case isPrimary:
		p.primary.startCommit(txn, request)
	default:
		p.startPrepare(txn, request)
	}
}

// isOwnerReplaced reports whether this shard has answered the claim of a later owner, even with a refusal.
// A staged commit stays with its owner. txn may be nil.
func (p *commitParticipant) isOwnerReplaced(txn *transaction, request *wire.CommitRequest) bool {
	if txn != nil && txn.State.isLiveIn(phaseStaged) {
		return false
	}
	return p.state.restrictions.isReplaced(request.Txn, request.Owner) ||
		txn != nil && txn.State.owner != request.Owner && txn.State.owner.Generation >= request.Owner.Generation // Its restriction may be archived.
}

// castReplicatedVote votes for a pipelined call. Its primary need not be in the client's resume state, so a resume
// with another call may ask only this shard. The next leader must then know of the vote, or the transaction could commit twice (P5).
func (p *commitParticipant) castReplicatedVote(txn *transaction, primary model.ShardID) {
	txn.State.primary, txn.State.hasVotedForPrimary = primary, true
	p.state.restrictions.add(txn.ID, restriction{votedEpoch: pipelinedVoteEpoch})
	p.proposer.proposeLazily(stored.KeepVote, txn.ID, &stored.EpochBody{Epoch: pipelinedVoteEpoch})
	p.releaser.restrictor.propose(stored.Revoke, txn.ID, txn.State.owner, func() {
		p.releaser.endUnlessCommitting(txn, model.OutcomeOpen)
		p.votes.castVote(txn, false)
	})
}

func (p *commitParticipant) hasPrimary(request *wire.CommitRequest) bool {
	return uint64(request.Primary) < uint64(p.env.cluster.ShardCount)
}

// checkRepeatedPrepare returns the vote of the prepared txn on request, which a resume may have changed.
func (p *commitParticipant) checkRepeatedPrepare(txn *transaction, request *wire.CommitRequest) wire.CommitStatus {
	switch prepare := p.env.buffers.decodePrepare(p.state.prepared.Get(txn.ID)); {
	case p.hasUnappliedAbort(txn.ID):
		return wire.CommitLockLost
	case request.IsPipelined && !p.hasPrimary(request): // It validates a failed condition, and a release follows.
		return wire.CommitVotedYes
	case request.Primary == prepare.Primary && slices.EqualFunc(prepare.Writes, request.Writes,
		func(prepared stored.Write, requested wire.RowWrite) bool {
			return isSameWrite(wire.RowWrite(prepared), requested)
		}):
		return wire.CommitVotedYes
	default:
		return wire.CommitPrepareMismatch
	}
}

func (p *commitParticipant) hasUnappliedAbort(id model.TxnID) bool {
	_, exists := p.unappliedAborts[id]
	return exists
}

func (p *commitParticipant) hasUnappliedCommit(id model.TxnID) bool {
	_, exists := p.unappliedCommits.Lookup(id)
	return exists
}

// isRefused reports whether this shard, as the primary, may have answered that the transaction of request will not commit.
// It never gives that answer during a staged commit. A refusal on another shard must not count: it would abort one without a fault.
// Every shard refuses an owner whose call another has repeated.
func (p *commitParticipant) isRefused(request *wire.CommitRequest) bool {
	// After a failed condition the request names no primary, but a refusal may have released the rows that were prepared ahead.
	mayBePrimary := request.Primary == p.env.shard || !p.hasPrimary(request)
	if !request.IsPipelined && seededbug.IsActive(seededbug.ReclaimAfterLookup) {
		return false
	}
	return mayBePrimary && p.state.refusals.contains(request.Txn) ||
		request.IsPipelined && p.state.refusals.mayRefuseOwner(request.Txn, request.Owner)
}

func (p *commitParticipant) coversWrites(txn *transaction, writes []wire.RowWrite) bool {
	for index := range writes {
		if !coversWrite(p.locks.FindGrant(txn, writes[index].Key), &writes[index]) {
			return false
		}
	}
	return true
}

func (p *commitParticipant) startPrepare(txn *transaction, request *wire.CommitRequest) {
	if owner := txn.State.owner; owner.Generation > p.state.restrictions.byTxn.Get(txn.ID).owner.Generation {
		// No claim has reached this shard. An earlier owner could prepare here next, and get the decision of this one (P5).
		p.releaser.restrictor.propose(stored.SetOwner, txn.ID, owner, func() {})
	}
	txn.State.startPrepare()
	txn.State.primary = request.Primary
	p.env.buffers.proposed.prepare = stored.PrepareBody{
		Token:   txn.State.token,
		Primary: request.Primary,
		Writes:  p.env.buffers.convertWrites(request.Writes),
		Grants:  appendGrantImages(p.env.buffers.proposed.prepare.Grants[:0], txn),
		Owner:   txn.State.owner,
	}
	p.proposer.propose(stored.Prepare, txn.ID, &p.env.buffers.proposed.prepare)
	if txn.State.dependency > 0 || txn.State.predecessors != nil { // In a chain of waits, the delays of all prepares would add up.
		p.proposer.endCommitDelay()
	}
	clear(p.env.buffers.proposed.prepare.Grants)
}

func (p *commitParticipant) finishPrepare(id model.TxnID) {
	if txn := p.txns.borrow(id); txn != nil && txn.State.isLiveIn(phasePreparing) {
		txn.State.finishPrepare()
		p.txns.held.retryRequests(id)
		p.env.recorder.append(eventlog.Record{Type: eventlog.Prepare, Txn: id})
		p.env.sendCommitReply(id, txn.State.owner, wire.CommitVotedYes)
	}
}

// handleRelease ignores a transaction in phaseCommitting, whose proposed command decides its outcome.
func (p *commitParticipant) handleRelease(release *wire.Release) {
	p.txns.watermarks.observeSerial(release.Owner.GetCoordinator(release.Txn), release.Serial)
	if release.Outcome == model.OutcomeInvalidArgument && release.MayBeResumed {
		p.releaser.waits.replier.keepInvalidCall(release.Txn)
	}
	switch txn := p.txns.find(release.Txn); {
	case txn == nil && p.state.restrictions.isReplaced(release.Txn, release.Owner): // Its successor may still reclaim.
	case txn == nil:
		p.primary.reclaims.closeTxn(release.Txn)
		// Until this owner is replicated, an earlier one can still be granted a lock, which it will not release.
		if release.Owner.Generation > p.state.restrictions.byTxn.Get(release.Txn).owner.Generation {
			p.releaseForLaterOwner(*release)
		}
	case txn.State.owner.Generation < release.Owner.Generation:
		p.releaseForLaterOwner(*release)
	case txn.State.owner != release.Owner && !seededbug.IsActive(seededbug.ObeyOldOwner):
	case txn.State.isLiveIn(phasePrepared) && txn.State.isOwnerUnconfirmed: // An earlier owner may have committed it.
		p.queryDecision(txn)
	case txn.State.hasProposedPrepare() && release.MayBeResumed:
		// A later owner could commit the prepare on a successor that lacks the abort, after others have read its rows.
		p.abortWhenApplied(txn, release.Outcome)
	case txn.State.hasProposedPrepare():
		p.abortPrepared(txn, release.Outcome)
	case release.MayBeResumed:
		p.releaseWhenRevoked(txn, release.Outcome)
	default:
		if release.Outcome == model.OutcomeDeadlock && holdsLocks(txn) { // A resume would otherwise take this end for a vote.
			p.releaser.restrictor.revokeLazily(txn)
		}
		p.releaser.endUnlessCommitting(txn, release.Outcome)
	}
}

// releaseWhenRevoked also aborts a prepare whose request, deferred before the release, starts during the revocation.
func (p *commitParticipant) releaseWhenRevoked(txn *transaction, outcome model.Outcome) {
	p.releaser.restrictor.runWhenRevoked(txn, func() {
		if txn.State.hasProposedPrepare() {
			p.abortWhenApplied(txn, outcome)
		} else {
			p.releaser.endUnlessCommitting(txn, outcome)
		}
	})
}

// releaseForLaterOwner handles the release of an owner whose claim this shard has refused, or not yet applied.
// The earlier owner may have left the locks to it. The proposal orders the release after that claim.
func (p *commitParticipant) releaseForLaterOwner(release wire.Release) {
	p.releaser.restrictor.propose(stored.SetOwner, release.Txn, release.Owner, func() { p.continueRelease(release) })
}

// continueRelease requires that the owner of release is replicated. A pin or a snapshot's hold may still defer
// its claim, which then changes the owner of the transaction during the revocation.
func (p *commitParticipant) continueRelease(release wire.Release) {
	switch txn := p.txns.find(release.Txn); {
	case txn == nil || p.state.restrictions.isReplaced(release.Txn, release.Owner):
	case txn.State.owner == release.Owner:
		p.handleRelease(&release)
	case txn.State.phase != phaseStaged: // The earlier owner may still complete a commit.
		p.releaser.restrictor.runWhenRevokedOrReplaced(txn, func() { p.releaser.revokeTxn(txn, func() {}) }, func() { p.continueRelease(release) })
	}
}

// queryDecision asks the primary of the prepared txn for its decision, once. That presumes an abort, so the coordinator must have failed or left txn.
func (p *commitParticipant) queryDecision(txn *transaction) {
	if txn.State.hasDecisionQuery {
		return
	}
	if len(p.queriedTxns) == cap(p.queriedTxns) {
		p.queriedTxns = slices.DeleteFunc(p.queriedTxns, func(queried *transaction) bool { return !isAwaitingDecision(queried) })
		p.queriedTxns = slices.Grow(p.queriedTxns, len(p.queriedTxns))
	}
	txn.State.hasDecisionQuery, p.queriedTxns = true, append(p.queriedTxns, txn)
	p.env.router.Send(txn.State.primary, &wire.DecisionQuery{Txn: txn.ID, Shard: p.env.shard, IsAfterLoss: p.state.generation.mayHaveLostEnd(txn.State.token)})
}

func isAwaitingDecision(txn *transaction) bool {
	return txn.State.hasDecisionQuery && txn.State.isLiveIn(phasePrepared)
}

// handleDecision obeys only the primary of the prepare. The log gets at most one command that ends a prepare.
func (p *commitParticipant) handleDecision(decision *wire.Decision, message deferredMessage) {
	txn := p.txns.borrow(decision.Txn)
	isPrepared := txn != nil && txn.State.isLiveIn(phasePrepared) && txn.State.primary == decision.Shard && !p.hasUnappliedAbort(txn.ID)
	switch {
	case isPrepared && decision.IsCommitted && p.sums.deferUntilLoaded(txn, message):
	case isPrepared && decision.IsCommitted:
		p.commitPrepared(txn, decision.Shard, decision.Timestamp)
	case isPrepared:
		p.abortPrepared(txn.Share(), model.OutcomeLockLost)
	case decision.IsCommitted && !p.hasUnappliedCommit(decision.Txn):
		// A deposed leader also lacks the prepares of its successor, and the primary forgets an acknowledged decision.
		id, primary := decision.Txn, decision.Shard
		p.proposer.runWhenConfirmed(func() { p.acknowledgeDecision(id, primary) })
	}
}

// commitPrepared writes and releases at once, and lets its command share a later entry. The prepare and
// the decision are both durable, so a successor that does not see the command reaches the same rows. Applying
// it repeats the writes, which is harmless, because every later write to these rows follows it in the log.
// The sums of increments are not written before that: earlier sums of their rows may be unapplied.
func (p *commitParticipant) commitPrepared(txn *transaction, primary model.ShardID, timestamp model.Timestamp) {
	writes := p.env.buffers.decodePreparedWrites(p.state.prepared.Get(txn.ID))
	p.queue.table.replica.prefetchWrites(writes)
	writeRows(p.rows, writes)
	p.unappliedCommits.Set(txn.ID, primary)
	p.releaser.endToken(txn) // The command may fill its entry.
	if seededbug.IsActive(seededbug.ParticipantTimestamp) {
		timestamp = p.env.context.NextTimestamp()
	}
	body := stored.CommitPreparedBody{Sums: p.sums.resolvePrepare(txn, writes), Timestamp: timestamp}
	p.proposer.proposeLazily(stored.CommitPrepared, txn.ID, setBody(&p.env.buffers.proposed.commitPrepared, body))
	p.votes.keepVoteIfRevoked(txn)
	p.releaser.endTxn(txn, model.OutcomeCommitted)
}

func (p *commitParticipant) finishCommitPrepared(id model.TxnID) {
	p.acknowledgeDecision(id, p.unappliedCommits.Take(id))
}

func (p *commitParticipant) acknowledgeDecision(id model.TxnID, primary model.ShardID) {
	p.env.router.Send(primary, setBody(&p.env.buffers.sentDecisionAck, wire.DecisionAck{Txn: id, Shard: p.env.shard}))
}

// abortPrepared releases at once. Later commands on these rows follow the abort in the log, and a successor that does not
// see it asks the primary. A possible victim waits for the log instead, or that successor would give it its locks back (P7).
func (p *commitParticipant) abortPrepared(txn *transaction, outcome model.Outcome) {
	switch {
	case txn.State.isEnded() || p.hasUnappliedAbort(txn.ID):
	case outcome == model.OutcomeDeadlock || txn.State.isFenced:
		p.abortWhenApplied(txn, outcome)
	default:
		p.proposer.proposeLazily(stored.AbortPrepared, txn.ID, nil)
		p.releaser.endTxn(txn, outcome)
	}
}

// abortPreparedVictim leaves a resumed transaction to its owner's release or to its primary. The aborted wait
// may be that of an earlier owner, on a shard that the resume did not claim, while the current owner commits (P5).
func (p *commitParticipant) abortPreparedVictim(txn *transaction) {
	if txn.State.owner.Generation == 0 {
		p.abortPrepared(txn, model.OutcomeDeadlock)
	} else if txn.State.isLiveIn(phasePrepared) {
		p.queryDecision(txn)
	}
}

// abortWhenApplied keeps the locks of a prepared transaction until its stored.AbortPrepared is applied.
func (p *commitParticipant) abortWhenApplied(txn *transaction, outcome model.Outcome) {
	if !p.hasUnappliedAbort(txn.ID) && !txn.State.isEnded() {
		p.unappliedAborts[txn.ID], txn.State.hasEndedAtCoordinator = outcome, true
		p.proposer.propose(stored.AbortPrepared, txn.ID, nil)
	}
}

func (p *commitParticipant) finishAbortPrepared(id model.TxnID) {
	if outcome, isHeld := p.unappliedAborts[id]; isHeld {
		delete(p.unappliedAborts, id)
		p.releaser.endTxn(p.txns.find(id), outcome)
	}
}
