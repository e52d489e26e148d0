package shard

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// readVoter votes yes for transactions that only read on this shard. Such a vote has no Raft entry of its own, so it
// waits until a later epoch would have everything that it confirms: the values that were read, and the lock point.
type readVoter struct {
	env      *environment
	epoch    uint64
	state    *replicatedState
	commits  *commitSequence
	proposer *proposer
	// waiters are dropped with the table if their entries are never applied.
	waiters []voteWaiter
	// generations has the owners of the recent votes for resumed transactions. See recordGeneration.
	generations map[model.TxnID]uint8
}

type voteWaiter struct {
	commitNumber uint64
	clockBound   model.Timestamp
	run          func()
}

// castVote answers the commit request that has just ended the locks of txn. needsEntry is as for runWhenDurable.
func (v *readVoter) castVote(txn *transaction, needsEntry bool) {
	v.keepVoteIfRevoked(txn)
	v.recordGeneration(txn)
	v.sendVote(txn.ID, txn.State.owner, max(txn.State.getDependency(), v.commits.minVoteDependency), needsEntry)
}

// keepVoteIfRevoked is for the member of a cycle that a fence or an intent has revoked, and that has survived. Its resume must still find the vote (P9).
func (v *readVoter) keepVoteIfRevoked(txn *transaction) {
	if (txn.State.wasVictimCandidate || v.state.restrictions.mayBeRevoked(txn.ID)) && !seededbug.IsActive(seededbug.FenceRevokesSurvivor) {
		v.keepVote(txn.ID)
	}
}

func (v *readVoter) keepVote(id model.TxnID) {
	if v.state.restrictions.byTxn.Get(id).votedEpoch != v.epoch {
		v.state.restrictions.add(id, restriction{votedEpoch: v.epoch})
		v.proposer.proposeLazily(stored.KeepVote, id, &stored.EpochBody{Epoch: v.epoch})
	}
}

// repeatVote waits for every early release, because the dependency was removed with the transaction.
func (v *readVoter) repeatVote(id model.TxnID, owner model.Owner, needsEntry bool) {
	v.sendVote(id, owner, v.commits.lastReleased, needsEntry)
}

func (v *readVoter) sendVote(id model.TxnID, owner model.Owner, dependency uint64, needsEntry bool) {
	send := func() { v.env.sendCommitReply(id, owner, wire.CommitVotedYes) }
	if seededbug.IsActive(seededbug.EarlyReadOnlyVote) {
		send()
	} else {
		v.runWhenDurable(dependency, needsEntry, send)
	}
}

// isClockCovered reports whether the next epoch will open above this loop's Timestamp, and so above every lock point
// that it has confirmed. Only the log can ensure that, because all wall clocks may be behind after a power loss.
func (v *readVoter) isClockCovered() bool {
	return v.env.context.NextTimestamp() <= v.state.clockBound+model.Timestamp(minOpeningDuration)
}

// runWhenDurable calls run once the commits up to dependency are applied, the current Timestamp is covered, and the leadership is confirmed.
// With needsEntry it also waits for a new entry, which lists the tokens that have ended so far.
func (v *readVoter) runWhenDurable(dependency uint64, needsEntry bool, run func()) {
	waiter := voteWaiter{commitNumber: dependency, run: run}
	if needsEntry || !v.isClockCovered() {
		waiter.clockBound = v.env.context.NextTimestamp()
		v.proposer.propose(stored.AdvanceClock, model.TxnID{Sequence: uint64(waiter.clockBound)}, nil)
	}
	if !v.tryRun(waiter) {
		v.waiters = append(v.waiters, waiter)
	}
}

func (v *readVoter) tryRun(waiter voteWaiter) (hasRun bool) {
	if !v.commits.isApplied(waiter.commitNumber) || waiter.clockBound > v.state.clockBound {
		return false
	}
	if waiter.clockBound != 0 { // Its own entry has confirmed the leadership.
		waiter.run()
	} else {
		v.proposer.runWhenConfirmed(waiter.run)
	}
	return true
}

// runWaiters must follow each applied entry.
func (v *readVoter) runWaiters() { v.waiters = slices.DeleteFunc(v.waiters, v.tryRun) }
