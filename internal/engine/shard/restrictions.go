package shard

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/flatmap"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
)

const (
	// Above minRestrictionCount, a checkpoint drops the restrictions that have not changed for restrictionRetention.
	minRestrictionCount  = 256
	restrictionRetention = 2 * time.Minute
	// maxCallTimeError bounds how far a client's estimate of the cluster's clock is ahead.
	maxCallTimeError = restrictionRetention / 2
	// At maxRestrictionCount, the older half is dropped.
	maxRestrictionCount = 1 << 16
)

// restriction limits who may continue one transaction.
type restriction struct {
	owner     model.Owner
	isRevoked bool
	// hasIntent is an isRevoked that only this replica may know of.
	hasIntent bool
	// restoredEpoch is the last that restored the locks, or 0. A client knows only the epoch of each grant.
	restoredEpoch uint64
	// votedEpoch, unless it is 0, has confirmed the reads although the transaction may be revoked.
	votedEpoch uint64
	// abortedAt, unless it is 0, locates the certificate of a victim of this shard. Checkpoints omit it.
	abortedAt model.Timestamp
	// changedBy is the time of this replica's first checkpoint after the last change, or 0 until then.
	changedBy model.Timestamp
}

// restrictionSet is the replicated list of exceptions to the rule that a coordinator may reclaim its locks.
// Grants are not replicated, so a leader must add one before it ends a lock that a coordinator or client may still claim.
type restrictionSet struct {
	byTxn flatmap.TxnMap[model.TxnID, restriction]
	// prepared is replicatedState.prepared. Those restrictions are never dropped, because they have the current owner.
	prepared *commandBodies
	// floor is the highest TxnID.Sequence whose restriction may have been dropped. Each replica advances its own.
	floor uint64
	// droppedBy follows the last change of every dropped restriction, unless hasUndatedDrop is set.
	droppedBy      model.Timestamp
	hasUndatedDrop bool
	// unsettledFloor is the same for intents that this replica may have missed, until stored.SettleIntents.
	unsettledFloor uint64
	// intentFloor is the same for intents that the leader who settled them may have missed.
	intentFloor uint64
}

func (s *restrictionSet) add(id model.TxnID, added restriction) {
	merged := s.byTxn.Get(id)
	merged.changedBy = 0
	merged.isRevoked = merged.isRevoked || added.isRevoked
	merged.hasIntent = merged.hasIntent || added.hasIntent
	merged.restoredEpoch = max(merged.restoredEpoch, added.restoredEpoch)
	merged.votedEpoch = max(merged.votedEpoch, added.votedEpoch)
	merged.abortedAt = max(merged.abortedAt, added.abortedAt)
	if added.owner.Generation > merged.owner.Generation {
		merged.owner = added.owner
	}
	if s.byTxn.Len() >= maxRestrictionCount {
		s.dropThrough(collectSortedIDs(s.byTxn.Keys)[maxRestrictionCount/2].Sequence)
	}
	s.byTxn.Set(id, merged)
}

func (s *restrictionSet) dropThrough(sequence uint64) {
	for _, id := range slices.Collect(s.byTxn.Keys) {
		if id.Sequence <= sequence {
			s.dropRestriction(id)
		}
	}
}

func (s *restrictionSet) dropRestriction(id model.TxnID) {
	if s.prepared != nil && s.prepared.Get(id) != nil {
		return
	}
	changedBy := s.byTxn.Get(id).changedBy
	s.floor, s.droppedBy, s.hasUndatedDrop = max(s.floor, id.Sequence), max(s.droppedBy, changedBy), s.hasUndatedDrop || changedBy == 0
	s.byTxn.Delete(id)
}

// dropUnchanged dates the changes and drops since its last call, and drops the restrictions of restrictionRetention ago.
func (s *restrictionSet) dropUnchanged(now model.Timestamp) {
	if s.hasUndatedDrop {
		s.droppedBy, s.hasUndatedDrop = now, false
	}
	isAboveMinimum := s.byTxn.Len() > minRestrictionCount
	for _, id := range slices.Collect(s.byTxn.Keys) {
		switch known := s.byTxn.Get(id); {
		case known.changedBy == 0:
			known.changedBy = now
			s.byTxn.Set(id, known)
		case isAboveMinimum && max(known.changedBy, model.Timestamp(id.Sequence))+model.Timestamp(restrictionRetention) <= now:
			s.dropRestriction(id)
		}
	}
}

func (s *restrictionSet) dropExpired(now model.Timestamp, maxAge time.Duration) {
	if retention := model.Timestamp(maxAge); s.byTxn.Len() > minRestrictionCount && now > retention {
		s.dropThrough(uint64(now - retention))
	}
}

func (s *restrictionSet) mayBeRevoked(id model.TxnID) bool {
	return s.byTxn.Get(id).isRevoked || s.byTxn.Get(id).hasIntent || id.Sequence <= s.floor
}

// mustRefuse also covers the intents that may have been missed. Those matter only if the transaction has
// an unanswered request on this shard: a resolver aborts only its own waiters, and grants them nothing afterwards.
func (s *restrictionSet) mustRefuse(id model.TxnID, mayBeVictim bool) bool {
	return s.mayBeRevoked(id) || mayBeVictim && id.Sequence <= max(s.unsettledFloor, s.intentFloor)
}

// mustRefuseCall is mustRefuse for a transaction that knows of no lock on this shard. Only its pending lock call, first
// sent at callTime or else 0, can have caused a restriction that matters. So a recent call passes, however old the transaction is.
func (s *restrictionSet) mustRefuseCall(id model.TxnID, mayBeVictim bool, callTime model.Timestamp) bool {
	if s.hasUndatedDrop || callTime <= s.droppedBy+model.Timestamp(maxCallTimeError) {
		return s.mustRefuse(id, mayBeVictim)
	}
	known := s.byTxn.Get(id)
	return known.isRevoked || known.hasIntent || id.Sequence <= max(s.unsettledFloor, s.intentFloor)
}

func (s *restrictionSet) listUnloggedIntents() []model.TxnID {
	return slices.DeleteFunc(collectSortedIDs(s.byTxn.Keys), func(id model.TxnID) bool {
		known := s.byTxn.Get(id)
		return !known.hasIntent || known.isRevoked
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
	if s.intentFloor != 0 {
		batch = stored.AppendCommand(batch, c, stored.SettleIntents, model.TxnID{}, &stored.FloorBody{Sequence: s.intentFloor})
	}
	body := new(stored.OwnerBody)
	for _, id := range collectSortedIDs(s.byTxn.Keys) {
		kind, saved := stored.SetOwner, s.byTxn.Get(id)
		if saved.isRevoked {
			kind = stored.Revoke
		}
		*body = stored.OwnerBody{RestoredEpoch: saved.restoredEpoch, Owner: saved.owner}
		batch = stored.AppendCommand(batch, c, kind, id, body)
		if saved.votedEpoch != 0 {
			batch = stored.AppendCommand(batch, c, stored.KeepVote, id, &stored.EpochBody{Epoch: saved.votedEpoch})
		}
		if saved.hasIntent && !saved.isRevoked {
			batch = stored.AppendCommand(batch, c, stored.KeepIntent, id, nil)
		}
	}
	return batch
}

// restrictor adds to the restrictionSet through the Raft log.
type restrictor struct {
	set      *restrictionSet
	proposer *proposer
	// onApplied has one callback for each unapplied stored.Revoke and stored.SetOwner command, in order.
	onApplied []func()
}

func (r *restrictor) propose(kind stored.Kind, id model.TxnID, owner model.Owner, done func()) {
	r.onApplied = append(r.onApplied, done)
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
	if txn.State.isReleased() || r.set.byTxn.Get(txn.ID).isRevoked {
		release()
		return
	}
	owner := txn.State.owner
	r.propose(stored.Revoke, txn.ID, owner, func() {
		if txn.State.owner == owner {
			release()
		}
	})
}
