package shard

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/flatmap"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
)

const (
	// Above minRestrictionCount, a checkpoint archives the restrictions that have not changed for restrictionRetention.
	minRestrictionCount  = 256
	restrictionRetention = 2 * time.Minute
	// maxCallTimeError bounds how far a client's estimate of the cluster's clock is ahead.
	maxCallTimeError = time.Minute
	// At maxRestrictionCount, the half that has been unchanged for longest is archived.
	maxRestrictionCount = 1 << 16
	// pipelinedVoteEpoch is the votedEpoch of a vote for a pipelined call. It matches no epoch, so no resumed commit reuses the vote.
	pipelinedVoteEpoch = math.MaxUint64
)

// restriction limits who may continue one transaction.
type restriction struct {
	owner     model.Owner
	isRevoked bool
	// refusesResumes means that an operator, the idle timeout or a rollback has caused the revocation. No claim is accepted afterwards.
	refusesResumes bool
	// isCanceled means that it was an operator. No retry that names the transaction is accepted either.
	isCanceled bool
	// isRepeated means that the client may have begun again under another ID, which a cancel of this one would not end.
	isRepeated bool
	// hasIntent is an isRevoked that only this replica may know of.
	hasIntent bool
	// restoredEpoch is the last that restored the locks, or 0. A client knows only the epoch of each grant.
	restoredEpoch uint64
	// votedEpoch, unless it is 0, has confirmed the reads although the transaction may be revoked.
	votedEpoch uint64
	// resumePoint, unless it is 0, has the generation and the state's checksum of the last resume.
	resumePoint uint64
	// abortedAt, unless it is 0, locates the certificate of a victim of this shard. Checkpoints omit it.
	abortedAt model.Timestamp
	// isLoaded means that the archived records of the transaction have been merged into this entry.
	isLoaded bool
	// changedBy is the time of this replica's first checkpoint after the last change, or 0 until then.
	changedBy model.Timestamp
	// changeNumber orders the entries by their last change or load.
	changeNumber uint64
}

// merge adds the later restriction added to r.
func (r *restriction) merge(added restriction) {
	r.changedBy = 0
	r.isRevoked = r.isRevoked || added.isRevoked
	r.refusesResumes = r.refusesResumes || added.refusesResumes
	r.isCanceled = r.isCanceled || added.isCanceled
	r.isRepeated = r.isRepeated || added.isRepeated
	r.hasIntent = r.hasIntent || added.hasIntent
	r.restoredEpoch = max(r.restoredEpoch, added.restoredEpoch)
	r.votedEpoch = max(r.votedEpoch, added.votedEpoch)
	r.resumePoint = max(r.resumePoint, added.resumePoint)
	r.abortedAt = max(r.abortedAt, added.abortedAt)
	if added.owner.Generation > r.owner.Generation {
		r.owner = added.owner
	}
}

// isEmpty reports whether r only records that the archive has nothing.
func (r *restriction) isEmpty() bool { return !r.hasIntent && r.makeRecord() == stored.Restriction{} }

func (r *restriction) hasUnloggedIntent() bool { return r.hasIntent && !r.isRevoked }

// restrictionSet is the replicated list of exceptions to the rule that a coordinator may reclaim its locks.
// Grants are not replicated, so a leader must add one before it ends a lock that a coordinator or client may still claim.
//
// byTxn has the recent restrictions, and archive the others. Unless isLoaded holds for a transaction, the set assumes its revocation.
type restrictionSet struct {
	byTxn       flatmap.TxnMap[model.TxnID, restriction]
	archive     restrictionArchive
	changeCount uint64
	// isArchivingPaused is set during an opening, whose claims must stay loaded until it handles them.
	isArchivingPaused bool
	// prepared is replicatedState.prepared. Those restrictions stay in memory, because an opening needs their current owner.
	prepared *commandBodies
	// floor is the highest TxnID.Sequence whose restriction may have been deleted. Each replica advances its own.
	floor uint64
	// unsettledFloor is the same for intents that this replica may have missed, until stored.SettleIntents.
	unsettledFloor uint64
	// intentFloor is the same for intents that the leader who settled them may have missed.
	intentFloor uint64
}

func (s *restrictionSet) add(id model.TxnID, added restriction) {
	merged := s.byTxn.Get(id)
	merged.merge(added)
	s.setRestriction(id, merged)
}

func (s *restrictionSet) applyOwnerCommand(kind stored.Kind, id model.TxnID, body *stored.OwnerBody) {
	if refusesResumes := kind == stored.Cancel || kind == stored.RefuseResumes; !refusesResumes || !s.isReplaced(id, body.Owner) {
		s.add(id, restriction{
			owner: body.Owner, restoredEpoch: body.RestoredEpoch, isRevoked: kind != stored.SetOwner,
			refusesResumes: refusesResumes, isCanceled: kind == stored.Cancel,
		})
	}
}

func (s *restrictionSet) setRestriction(id model.TxnID, entry restriction) {
	if s.byTxn.Len() >= maxRestrictionCount && !s.isArchivingPaused {
		s.archiveOlderHalf()
	}
	s.changeCount++
	entry.changeNumber = s.changeCount
	s.byTxn.Set(id, entry)
}

// archiveOlderHalf leaves the entries that a claim in progress has loaded, and the highest IDs; see maxFutureRefusals.
func (s *restrictionSet) archiveOlderHalf() {
	ids := collectSortedIDs(s.byTxn.Keys)[:s.byTxn.Len()-maxFutureRefusals]
	slices.SortFunc(ids, func(left, right model.TxnID) int {
		return cmp.Compare(s.byTxn.Get(left).changeNumber, s.byTxn.Get(right).changeNumber)
	})
	for _, id := range ids[:maxRestrictionCount/2] {
		s.archiveRestriction(id)
	}
}

// archiveRestriction keeps an entry that is being loaded, because that read would miss its record.
// It also keeps an unlogged intent, which the next leader must be able to list.
func (s *restrictionSet) archiveRestriction(id model.TxnID) {
	known := s.byTxn.Get(id)
	if s.prepared != nil && s.prepared.Get(id) != nil || s.archive.loads[id] != nil || known.hasUnloggedIntent() {
		return
	}
	if !known.isEmpty() {
		s.archive.storeRestriction(id, known.makeRecord())
	}
	s.byTxn.Delete(id)
}

// archiveUnchanged dates the changes since its last call, and archives the restrictions of restrictionRetention ago.
func (s *restrictionSet) archiveUnchanged(now model.Timestamp) {
	mayArchive := s.byTxn.Len() > minRestrictionCount && !s.isArchivingPaused
	for _, id := range collectSortedIDs(s.byTxn.Keys) {
		switch known := s.byTxn.Get(id); {
		case known.changedBy == 0:
			known.changedBy = now
			s.byTxn.Set(id, known)
		case mayArchive && id.Sequence < uint64(now) && known.changedBy+model.Timestamp(restrictionRetention) <= now:
			s.archiveRestriction(id)
		}
	}
}

// deleteExpiredRecords keeps every record for at least outcomeRetention, which bounds the age of a transaction.
func (s *restrictionSet) deleteExpiredRecords(now model.Timestamp, outcomeRetention time.Duration) {
	s.floor = max(s.floor, s.archive.rotateSegments(now, max(archiveSegmentDuration, outcomeRetention)))
}

func (s *restrictionSet) mayBeRevoked(id model.TxnID) bool {
	return s.mayHaveRevocation(id) || id.Sequence <= s.floor
}

// mayHaveRevocation is mayBeRevoked without the deleted restrictions.
func (s *restrictionSet) mayHaveRevocation(id model.TxnID) bool {
	known := s.byTxn.Get(id)
	return known.isRevoked || known.hasIntent || !s.isLoaded(id)
}

// mustRefuse also covers the intents that may have been missed. Those matter only if the transaction has
// an unanswered request on this shard: a resolver aborts only its own waiters, and grants them nothing afterwards.
func (s *restrictionSet) mustRefuse(id model.TxnID, mayBeVictim bool) bool {
	return s.mayBeRevoked(id) || mayBeVictim && id.Sequence <= max(s.unsettledFloor, s.intentFloor)
}

// mustRefuseCall is mustRefuse for a transaction that knows of no lock on this shard. Only its pending lock call, first
// sent at callTime or else 0, can have caused a restriction that matters. So a recent call passes, however old the transaction is.
func (s *restrictionSet) mustRefuseCall(id model.TxnID, mayBeVictim bool, callTime model.Timestamp) bool {
	if callTime <= s.archive.DeletedBy+model.Timestamp(maxCallTimeError) {
		return s.mustRefuse(id, mayBeVictim)
	}
	return s.mayHaveRevocation(id) || id.Sequence <= max(s.unsettledFloor, s.intentFloor)
}

func (s *restrictionSet) listUnloggedIntents() []model.TxnID {
	return slices.DeleteFunc(collectSortedIDs(s.byTxn.Keys), func(id model.TxnID) bool {
		known := s.byTxn.Get(id)
		return !known.hasUnloggedIntent()
	})
}

// isReplaced prefers the first of two owners to which a client has given the same generation.
func (s *restrictionSet) isReplaced(id model.TxnID, owner model.Owner) bool {
	latest := s.byTxn.Get(id).owner
	return latest != owner && latest.Generation >= owner.Generation
}

func (s *restrictionSet) getLatestOwner(id model.TxnID, known model.Owner) model.Owner {
	if s.isReplaced(id, known) {
		return s.byTxn.Get(id).owner
	}
	return known
}

// appendCommands appends the commands that rebuild the set.
func (s *restrictionSet) appendCommands(batch []byte, c *codec.Codec) []byte {
	batch = stored.AppendCommand(batch, c, stored.SetClaimFloor, model.TxnID{}, &stored.FloorBody{Sequence: s.floor})
	batch = stored.AppendCommand(batch, c, stored.SetRestrictionArchive, model.TxnID{}, &s.archive.ArchiveBody)
	if s.intentFloor != 0 {
		batch = stored.AppendCommand(batch, c, stored.SettleIntents, model.TxnID{}, &stored.FloorBody{Sequence: s.intentFloor})
	}
	body := new(stored.OwnerBody)
	for _, id := range collectSortedIDs(s.byTxn.Keys) {
		kind, saved := stored.SetOwner, s.byTxn.Get(id)
		switch {
		case saved.isEmpty():
			continue
		case saved.isCanceled:
			kind = stored.Cancel
		case saved.refusesResumes:
			kind = stored.RefuseResumes
		case saved.isRevoked:
			kind = stored.Revoke
		}
		*body = stored.OwnerBody{RestoredEpoch: saved.restoredEpoch, Owner: saved.owner}
		batch = stored.AppendCommand(batch, c, kind, id, body)
		if saved.votedEpoch != 0 {
			batch = stored.AppendCommand(batch, c, stored.KeepVote, id, &stored.EpochBody{Epoch: saved.votedEpoch})
		}
		if saved.resumePoint != 0 {
			batch = stored.AppendCommand(batch, c, stored.KeepResumePoint, id, &stored.ResumePointBody{Point: saved.resumePoint})
		}
		if saved.isRepeated {
			batch = stored.AppendCommand(batch, c, stored.KeepRepetition, id, nil)
		}
		if saved.hasUnloggedIntent() {
			batch = stored.AppendCommand(batch, c, stored.KeepIntent, id, nil)
		}
	}
	return batch
}

// restrictor adds to the restrictionSet through the Raft log.
type restrictor struct {
	set      *restrictionSet
	proposer *proposer
	// onApplied has one callback for each unapplied command that it has proposed, in order.
	onApplied []func()
	// proposedOwners has the latest resumed owner of each transaction in those commands.
	proposedOwners flatmap.TxnMap[model.TxnID, model.Owner]
}

// hasProposedSuccessor reports whether an unapplied command will replace owner.
func (r *restrictor) hasProposedSuccessor(id model.TxnID, owner model.Owner) bool {
	proposed, exists := r.proposedOwners.Lookup(id)
	return exists && proposed != owner && proposed.Generation >= owner.Generation
}

func (r *restrictor) propose(kind stored.Kind, id model.TxnID, owner model.Owner, done func()) {
	onApplied := done
	if owner.Generation > r.proposedOwners.Get(id).Generation {
		r.proposedOwners.Set(id, owner)
		onApplied = func() {
			if r.proposedOwners.Get(id) == owner {
				r.proposedOwners.Delete(id)
			}
			done()
		}
	}
	r.onApplied = append(r.onApplied, onApplied)
	r.proposer.propose(kind, id, setBody(&r.proposer.env.buffers.proposed.owner, stored.OwnerBody{Owner: owner}))
}

func (r *restrictor) proposeLazily(kind stored.Kind, id model.TxnID, body *stored.OwnerBody, done func()) {
	r.onApplied = append(r.onApplied, done)
	r.proposer.proposeLazily(kind, id, body)
}

func (r *restrictor) finishCommand() {
	callback := r.onApplied[0]
	r.onApplied = r.onApplied[1:]
	callback()
}

// revokeLazily revokes txn before any later command of this table takes effect.
func (r *restrictor) revokeLazily(txn *transaction) {
	if !txn.State.isFenced && !r.set.byTxn.Get(txn.ID).isRevoked { // A stored.Fence command has revoked it, or precedes later ones.
		r.proposeLazily(stored.Revoke, txn.ID, &stored.OwnerBody{}, func() {})
	}
}

// runWhenRevoked runs release once no later epoch can restore the locks of txn. It does not if the owner has changed by then.
func (r *restrictor) runWhenRevoked(txn *transaction, release func()) {
	r.runWhenRevokedOrReplaced(txn, release, func() {})
}

// runWhenRevokedOrReplaced is runWhenRevoked that runs onReplaced instead of release if the owner has changed.
func (r *restrictor) runWhenRevokedOrReplaced(txn *transaction, release, onReplaced func()) {
	if txn.State.isReleased() || r.set.byTxn.Get(txn.ID).isRevoked {
		release()
		return
	}
	owner := txn.State.owner
	kind, next := stored.Revoke, release
	if r.hasProposedSuccessor(txn.ID, owner) { // A revocation would stay with that owner, and end it at the next failover (P9).
		kind, next = stored.SetOwner, func() { r.runWhenRevokedOrReplaced(txn, release, onReplaced) }
	}
	r.propose(kind, txn.ID, owner, func() {
		if txn.State.owner == owner {
			next()
		} else {
			onReplaced()
		}
	})
}
