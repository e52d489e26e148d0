package shard

import (
	"github.com/edgechase/edgechase/deadlock"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

// claimKeeper lets a transaction continue in a new epoch, under a new owner, or both. Every step may be repeated.
type claimKeeper struct {
	env        *environment
	txns       *txnRegistry
	detector   *deadlock.Detector
	waits      *waitManager
	period     *reclaimPeriod
	restrictor *restrictor
	votes      *readVoter
	releaser   *lockReleaser
	refusals   *refusalSet
	digests    *callDigests
	tokens     *tokenLogger
	holds      *holdKeeper
	increments *incrementKeeper
	findCommit func(txn model.TxnID, done func(model.Outcome))
	sendReply  func(*wire.Claim, wire.ClaimReply)
	auditor    *txnAuditor
	sweeper    *livenessSweeper
	// loadForRequest is replica.loadForRequest.
	loadForRequest func(set *restrictionSet, txn model.TxnID, request wire.Message, done func())

	blocked blockedClaims
}

func (k *claimKeeper) handleClaim(claim *wire.Claim) {
	restrictions := k.restrictor.set
	if claim.Action == wire.ActionQueryOwner {
		if restrictions.isReplaced(claim.Txn, claim.Owner) {
			k.sendReply(claim, wire.ClaimReply{Status: wire.ClaimReplaced})
		} else if k.txns.find(claim.Txn) != nil {
			k.txns.held.holdMessage(claim.Txn, makeOwnMessage(k.env.context, k.env.shard, claim))
		} else if blocked := k.blocked.findTxn(claim.Txn); blocked != nil {
			blocked.claims = append(blocked.claims, claim)
		}
		return
	}
	k.period.lastClaimTime = k.env.context.Now()
	if claim.Action == wire.ActionReserve || claim.Action == wire.ActionUnreserve {
		if k.sweeper.updateAwaitedResume(claim); claim.HeldEpoch < claim.Epoch {
			k.period.updateReservations(claim)
		}
		return
	}
	if restrictions.byTxn.Get(claim.Txn).refusesResumes {
		k.sendReply(claim, wire.ClaimReply{Status: wire.ClaimCanceled})
		return
	}
	if claim.Action == wire.ActionQueryCancel {
		k.restrictor.recordRepetition(claim.Txn)
		k.sendReply(claim, wire.ClaimReply{Status: wire.ClaimLockLost})
		return
	}
	if restrictions.isReplaced(claim.Txn, claim.Owner) {
		k.sendReply(claim, wire.ClaimReply{Status: wire.ClaimNotOwner})
		return
	}
	if k.isBoundToOtherCall(k.txns.find(claim.Txn), claim) || restrictions.hasForkedState(claim) {
		k.sendReply(claim, wire.ClaimReply{Status: wire.ClaimCallMismatch})
		return
	}
	k.restrictor.recordResumePoint(claim)
	if claim.Owner.Generation > 0 {
		k.env.recorder.append(eventlog.Record{Type: eventlog.Resume, Txn: claim.Txn, Coordinator: claim.Owner.Coordinator})
	}
	if claim.HeldEpoch != 0 {
		claim.HeldEpoch = max(claim.HeldEpoch, restrictions.byTxn.Get(claim.Txn).restoredEpoch)
	}
	if k.tryDeferClaim(claim) {
		return
	}
	if k.mayRestore(claim) && k.period.canRestore(claim) {
		// The token is kept, because the locks were never anyone else's. Requests that follow the claim need not wait for its reply.
		txn := k.txns.add(claim.Txn, txnState{token: claim.Token, label: claim.Label, className: claim.ClassName, owner: claim.Owner})
		k.period.restoreGrants(txn, claim)
		if k.tokens.ended.hasEndedInEarlierEpoch(claim.Token) { // The next epoch must know that too.
			k.tokens.endToken(claim.Token)
		}
		restrictions.add(txn.ID, restriction{restoredEpoch: claim.Epoch}) // A vote and a resume can precede the next entry.
		k.restrictor.proposeLazily(stored.SetOwner, txn.ID, &stored.OwnerBody{RestoredEpoch: claim.Epoch}, func() {})
		k.waits.probeOwner(txn)
		k.auditor.addSuspect(txn)
	}
	switch {
	case claim.MayRepeatSteps && claim.Owner.Generation > k.refusals.getMinGeneration(claim.Txn):
		k.restrictor.propose(stored.SetOwner, claim.Txn, claim.Owner, func() {})
		k.restrictor.propose(stored.RefuseEarlierOwners, claim.Txn, claim.Owner, func() { k.answerStepsClaim(claim) })
	case claim.MayRepeatSteps:
		k.answerStepsClaim(claim)
	case claim.Owner.Generation > restrictions.byTxn.Get(claim.Txn).owner.Generation:
		// Otherwise an earlier owner could reclaim the locks from the next leader, and commit a second time.
		k.restrictor.propose(stored.SetOwner, claim.Txn, claim.Owner, func() { k.answerUnlessCommitted(claim) })
	default:
		k.answerUnlessCommitted(claim)
	}
}

// mayRestore reports whether claim names locks that the table lacks, and that nothing in the log denies it.
func (k *claimKeeper) mayRestore(claim *wire.Claim) bool {
	mayBeRevoked := k.restrictor.set.mustRefuse(claim.Txn, claim.MayBeVictim) && !seededbug.IsActive(seededbug.ReclaimRevoked)
	return claim.Token != 0 && k.txns.find(claim.Txn) == nil && !mayBeRevoked && !k.needsReleasedLocks(claim, claim.Token)
}

// needsReleasedLocks reports whether claim resumes, for more than a repeated vote, locks of token that an earlier epoch has ended.
func (k *claimKeeper) needsReleasedLocks(claim *wire.Claim, token uint64) bool {
	return claim.IsResume && (!claim.IsCommitting || claim.MayHaveCommitted) && k.tokens.ended.hasEndedInEarlierEpoch(token)
}

// refuseClaim reports a possible vote only after the pending commands, because one of them may be the revocation. txn may be nil.
func (k *claimKeeper) refuseClaim(txn *transaction, claim *wire.Claim) {
	if !k.mayHaveVoted(txn, claim) {
		k.sendReply(claim, wire.ClaimReply{Status: wire.ClaimLockLost})
		return
	}
	k.restrictor.propose(stored.SetOwner, claim.Txn, claim.Owner, func() {
		k.sendReply(claim, wire.ClaimReply{Status: wire.ClaimLockLost, MayHaveVoted: k.mayHaveVoted(txn, claim)})
	})
}

// mayHaveVoted reports whether a commit call may have ended the locks that claim resumes. Every other
// end that a client may not know of has a revocation. txn may be nil.
func (k *claimKeeper) mayHaveVoted(txn *transaction, claim *wire.Claim) bool {
	switch restrictions := k.restrictor.set; {
	case !claim.IsResume:
		return false
	case restrictions.byTxn.Get(claim.Txn).votedEpoch != 0, !restrictions.isLoaded(claim.Txn):
		return true
	case claim.Token == 0 || restrictions.mustRefuse(claim.Txn, claim.MayBeVictim):
		return false
	case claim.Token>>tokenEpochShift == claim.Epoch:
		return txn == nil || txn.State.isEnded()
	default:
		return txn != nil && txn.State.isEnded() || k.tokens.ended.contains(claim.Token)
	}
}

func (k *claimKeeper) isBoundToOtherCall(txn *transaction, claim *wire.Claim) bool {
	return isBoundToOtherPrimary(txn, claim) || k.releaser.stager.hasStagedOtherCall(txn, claim)
}

// isBoundToOtherPrimary reports whether txn, which may be nil, is in a commit that claim.Primary does not decide, or with another token.
// Only the deciding shard can exclude the earlier owner, so the claimant could otherwise abort a part of that commit (P5).
func isBoundToOtherPrimary(txn *transaction, claim *wire.Claim) bool {
	if txn == nil || !claim.IsResume {
		return false
	}
	hasOtherToken := claim.Token != 0 && claim.Token != txn.State.token
	return txn.State.isBoundToPrimary() && txn.State.primary != claim.Primary || txn.State.isLiveIn(phaseStaged) && !claim.MayHaveCommitted ||
		hasOtherToken && (txn.State.hasProposedWrites() || txn.State.isLiveIn(phaseStaged))
}

// answerStepsClaim requires that earlier owners are refused. Until then, one could lock its last row and commit,
// although the transaction was absent when the claim arrived. So the primary looks for the commit again.
func (k *claimKeeper) answerStepsClaim(claim *wire.Claim) {
	txn := k.txns.find(claim.Txn)
	if txn != nil {
		for _, grant := range txn.Grants {
			k.period.observeGrant(grant) // The call uses the row anew, so no other holder of the previous epoch may reclaim it.
		}
	}
	switch {
	case txn != nil && (txn.State.isLiveIn(phaseCommitting) || txn.State.isLiveIn(phasePreparing)):
		k.restrictor.propose(stored.SetOwner, claim.Txn, claim.Owner, func() { k.answerStepsClaim(claim) }) // It follows that command.
	case txn != nil && txn.State.isLiveIn(phaseStaged): // Only the earlier owner can complete it, and is not refused.
		k.sendReply(claim, wire.ClaimReply{Status: wire.ClaimOutcomeUnknown})
	case seededbug.IsActive(seededbug.RepeatCommittedSteps):
		k.answerClaim(claim)
	default:
		k.answerUnlessCommitted(claim)
	}
}

// answerUnlessCommitted looks for a commit before it answers the resume of a transaction that is not open here.
// Every shard does so, because the earlier owner's call may have had another primary.
func (k *claimKeeper) answerUnlessCommitted(claim *wire.Claim) {
	if txn := k.txns.find(claim.Txn); !claim.IsResume || claim.Token == 0 && !claim.MayRepeatSteps || txn != nil && mayBeOpen(txn) {
		k.answerClaim(claim)
		return
	}
	k.findCommit(claim.Txn, func(outcome model.Outcome) {
		if status := convertOutcome(claim, outcome, k.digests); status == wire.ClaimAccepted {
			k.answerClaim(claim)
		} else {
			k.sendReply(claim, wire.ClaimReply{Status: status})
		}
	})
}

// convertOutcome returns the status that the result of findCommit implies for claim, or ClaimAccepted if claim may proceed.
func convertOutcome(claim *wire.Claim, outcome model.Outcome, digests *callDigests) wire.ClaimStatus {
	switch {
	case outcome == model.OutcomeCommitted && claim.MayHaveCommitted && (!claim.IsResume || digests.contains(claim.CallDigest)):
		return wire.ClaimCommitted
	case outcome == model.OutcomeCommitted:
		return wire.ClaimCallMismatch
	case outcome == model.OutcomeUnknown && claim.MayHaveCommitted:
		return wire.ClaimOutcomeUnknown
	default:
		return wire.ClaimAccepted
	}
}

func (k *claimKeeper) answerClaim(claim *wire.Claim) {
	switch txn := k.txns.find(claim.Txn); {
	case !k.env.isCurrent:
	case !k.restrictor.set.isLoaded(claim.Txn):
		k.loadForRequest(k.restrictor.set, claim.Txn, claim, func() { k.answerClaim(claim) })
	case claim.IsResume && claim.IsCommitting && !k.refusals.txns.isLoaded(claim.Txn): // See describeClaimedTxn.
		k.loadForRequest(&k.refusals.txns, claim.Txn, claim, func() { k.answerClaim(claim) })
	case k.restrictor.set.byTxn.Get(claim.Txn).refusesResumes:
		k.sendReply(claim, wire.ClaimReply{Status: wire.ClaimCanceled})
	case k.restrictor.set.isReplaced(claim.Txn, claim.Owner):
		k.sendReply(claim, wire.ClaimReply{Status: wire.ClaimNotOwner})
	case k.isBoundToOtherCall(txn, claim):
		k.sendReply(claim, wire.ClaimReply{Status: wire.ClaimCallMismatch})
	case seededbug.IsActive(seededbug.ResumeSkipsVote) && k.hasVoted(txn, claim):
		k.sendReply(claim, wire.ClaimReply{})
	case k.hasVoted(txn, claim): // The reply replaces the vote, which may still be waiting for a commit that was read.
		reply := wire.ClaimReply{HasVoted: true, VoteGeneration: k.votes.generations[claim.Txn]}
		k.votes.runWhenDurable(k.votes.commits.lastReleased, false, func() { k.sendReply(claim, reply) })
	case txn == nil && claim.Token == 0 && !k.restrictor.set.mustRefuseCall(claim.Txn, claim.MayBeVictim, claim.CallTime):
		k.sendReply(claim, wire.ClaimReply{})
	case txn == nil || !mayBeOpen(txn) || claim.Token != 0 && claim.Token != txn.State.token,
		claim.IsResume && txn.State.hasVotedForPrimary, k.needsReleasedLocks(claim, txn.State.token):
		k.refuseClaim(txn, claim)
	case txn.State.owner == claim.Owner:
		k.sendReply(claim, k.describeClaimedTxn(txn))
	case txn.State.owner.Generation >= claim.Owner.Generation:
		k.sendReply(claim, wire.ClaimReply{Status: wire.ClaimNotOwner})
	default:
		k.changeOwner(txn, claim)
	}
}

// hasVoted reports whether this epoch has ended the locks of a commit that it does not decide, for a yes vote. Without
// a revocation, only a commit request without writes can have ended them. txn may be nil.
func (k *claimKeeper) hasVoted(txn *transaction, claim *wire.Claim) bool {
	isResumedVote := claim.IsCommitting && !claim.MayHaveCommitted && claim.HeldEpoch == claim.Epoch && claim.Owner.Generation > 0
	restrictions := k.restrictor.set
	votedEpoch := restrictions.byTxn.Get(claim.Txn).votedEpoch
	return isResumedVote && (txn == nil || txn.State.isEnded()) && votedEpoch != pipelinedVoteEpoch &&
		(votedEpoch == claim.Epoch || !restrictions.mustRefuse(claim.Txn, claim.MayBeVictim))
}

// handleRevocationRequest makes an operator's cancel, an idle timeout or a rollback final.
func (k *claimKeeper) handleRevocationRequest(request *wire.RevocationRequest) {
	id, restrictions := request.Txn, k.restrictor.set
	kind, isRecorded := stored.Cancel, restrictions.byTxn.Get(id).isCanceled
	if request.AllowsRetry {
		kind, isRecorded = stored.RefuseResumes, restrictions.byTxn.Get(id).refusesResumes
	}
	isReplaced := restrictions.byTxn.Get(id).isRepeated || !isRecorded && restrictions.isReplaced(id, request.Owner)
	reply := &wire.RevocationReply{RevocationRequest: *request, IsReplaced: isReplaced}
	switch txn := k.txns.find(id); {
	case !k.env.isCurrent:
	case !restrictions.isLoaded(id):
		k.loadForRequest(restrictions, id, request, func() { k.handleRevocationRequest(request) })
	case !reply.IsReplaced && !isRecorded && k.restrictor.hasProposedSuccessor(id, request.Owner):
		// A replica that has archived that successor would apply the command.
		k.restrictor.propose(stored.SetOwner, id, model.Owner{}, func() { k.handleRevocationRequest(request) })
	case !reply.IsReplaced && !isRecorded:
		k.restrictor.propose(kind, id, request.Owner, func() { k.handleRevocationRequest(request) })
	case !reply.IsReplaced && txn != nil && !txn.State.isEnded():
		k.txns.held.holdMessage(id, makeOwnMessage(k.env.context, k.env.shard, request))
		if !txn.State.hasProposedWrites() { // The prepare of a pipelined call ends with its abort.
			k.releaser.revokeTxn(txn, func() {})
		}
	default:
		k.env.context.SendToCoordinator(request.Owner.GetCoordinator(id), reply)
	}
}

func (k *claimKeeper) changeOwner(txn *transaction, claim *wire.Claim) {
	mustWithdraw := txn.Wait != nil && !claim.KeepsWait
	switch phase := txn.State.phase; {
	case phase == phaseCommitting || phase == phasePreparing:
		k.txns.held.holdMessage(txn.ID, makeOwnMessage(k.env.context, k.env.shard, claim))
	case (phase == phasePrepared || phase == phaseStaged) && !claim.IsResume:
		k.sendReply(claim, wire.ClaimReply{Status: wire.ClaimLockLost})
	case k.holds.blockingHold != nil:
		k.holds.blockingHold.onEnded = append(k.holds.blockingHold.onEnded, func() { k.answerClaim(claim) })
	case (mustWithdraw || findUntestedGrant(txn) >= 0) && k.detector.IsPinned(txn.ID):
		k.detector.RunWhenUnpinned(txn.ID, func() { k.answerClaim(claim) })
	default:
		k.increments.returnUntestedGrants(txn)
		reply := k.describeClaimedTxn(txn)
		k.txns.removeFromOwner(txn)
		k.txns.setOwner(txn, claim.Owner)
		txn.State.isOwnerUnconfirmed = false
		k.auditor.addSuspect(txn)
		k.txns.held.retryRequests(txn.ID)
		if mustWithdraw {
			k.waits.dropReplacedWait(txn)
			reply.Floor = txn.State.request.rankFloor
		}
		if phase == phaseDeferred {
			txn.State.grantKeys(0)
			k.env.markDirty()
		}
		k.waits.probeOwner(txn)
		k.sendReply(claim, reply)
	}
}

func (k *claimKeeper) describeClaimedTxn(txn *transaction) (reply wire.ClaimReply) {
	reply.HasVoted = txn.State.phase == phaseStaged || k.tokens.ended.hasEndedInEarlierEpoch(txn.State.token)
	reply.MinVoteGeneration = max(txn.State.excludedGeneration, k.refusals.getMinGeneration(txn.ID))
	reply.Floor = txn.State.request.rankFloor
	if len(txn.Grants) > 0 || txn.State.phase == phaseStaged {
		reply.Token = txn.State.token
	}
	if txn.Wait != nil {
		reply.QueuedAt = txn.State.waiting.queuedAt
	}
	return reply
}
