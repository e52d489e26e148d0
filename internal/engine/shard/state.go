package shard

import (
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/flatmap"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/prefetch"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
	"github.com/edgechase/edgechase/internal/storage"
)

type commandBodies = flatmap.TxnMap[model.TxnID, []byte]

// replicatedState is what a replica knows besides its rows. Values are encoded command
// bodies, which a follower seldom needs to decode.
type replicatedState struct {
	prepared *commandBodies
	// decisions has the commits whose participants may not all have applied them.
	decisions commandBodies
	fences    map[model.TxnID][]byte
	handover  []byte
	// handoverParts has the bodies of the stored.KeepHandoverPart commands since the last stored.Open.
	handoverParts [][]byte
	retention     stored.Retention
	// epoch is that of the last lock table that may have opened, or 0.
	epoch        uint64
	restrictions restrictionSet
	refusals     refusalSet
	witnesses    stored.Witnesses
	// witnessID is not replicated. It is random, and ends with the intents in restrictions, at a restart or a snapshot.
	witnessID uint64
	// minIntentEpoch and missedIntents are not replicated either. See reportIntents.
	minIntentEpoch uint64
	missedIntents  missedIntents
	restore        model.RestoreState
	// outcomeFloor is the time at which the last restore ended or, without one, the shard's history began. An earlier
	// transaction may have committed in the restore's source or in another history. It is 0 in data of earlier releases.
	outcomeFloor model.Timestamp
	// isFromFirstRelease marks a checkpoint that has no epoch, although its shard has had a leader.
	isFromFirstRelease bool
	// lastCommit numbers the last stored.Commit command. Like a token, it has the term of the table
	// in its high bits, so a number that a leader gave to a lost command is never used again.
	lastCommit uint64
	// clockBound is the highest Timestamp of a stored.AdvanceClock command. Without it, a power loss could set the
	// Timestamps back, and give a reader a lock point before that of the commit that it read.
	clockBound model.Timestamp
	// leaseExtension is how much longer than its Raft lease a table may serve; see leaseExtender.
	leaseExtension time.Duration
	// recentCommits has the commits that are not yet in system records.
	recentCommits []model.TxnID
	callDigests   callDigests
	endedTokens   endedTokens
}

func newReplicatedState(rows storage.Rows) replicatedState {
	prepared := new(commandBodies)
	return replicatedState{
		prepared: prepared,
		fences:   map[model.TxnID][]byte{},

		restrictions: restrictionSet{prepared: prepared, archive: makeRestrictionArchive(rows, restrictionPrefix)},
		refusals:     refusalSet{txns: restrictionSet{archive: makeRestrictionArchive(rows, refusalPrefix)}},
	}
}

// Apply implements replication.StateMachine.
func (r *replica) Apply(index uint64, data []byte) {
	prefetch.LoadSlice(data)
	prefetch.LoadObject(r)
	prefetch.LoadObject(r.state.prepared)
	prefetch.LoadRegions(r.set.workingSets[r.id])
	r.appliedIndex = index
	// A table opens after its stored.Open command, so every later entry is one of its own proposals.
	author := r.table
	err := stored.VisitCommands(data, func(kind stored.Kind, txn model.TxnID, body []byte) error {
		err := r.applyCommand(kind, txn, body)
		if author != nil {
			author.finishCommand(kind, txn)
		}
		return err
	})
	if err != nil {
		panic(fmt.Errorf("shard %d, entry %d: %w", r.id, index, err))
	}
	if author != nil {
		author.proposer.finishEntry(data)
		author.votes.runWaiters()
		author.replier.resumeDurableReads()
	}
	if len(r.state.recentCommits) >= maxRecentCommits {
		r.storeRecentCommits()
	}
}

func (r *replica) applyCommand(kind stored.Kind, txn model.TxnID, body []byte) error {
	state := &r.state
	switch kind {
	case stored.Open:
		if state.epoch == 0 && !state.isFromFirstRelease {
			state.outcomeFloor = max(state.outcomeFloor, state.clockBound) // This entry has set clockBound to its own time.
		}
		handover, parts := state.handover, state.handoverParts
		state.handover, state.handoverParts = nil, nil
		state.endWitnesses(handover == nil)
		if handover == nil {
			state.endedTokens.startEpoch()
		}
		return r.handleOpenApplied(decodeBody(r.buffers, body, new(stored.OpenBody)).Term, handover, parts)
	case stored.KeepHandoverPart:
		state.handoverParts = append(state.handoverParts, body)
	case stored.Handover:
		state.handover = body
		r.handleHandoverApplied()
	case stored.Commit:
		commit := r.buffers.decodeCommit(body)
		r.applyWrites(txn, commit.Writes)
		state.recentCommits = append(state.recentCommits, txn)
		state.callDigests.addDigest(commit.CallDigest)
		state.lastCommit++
		if len(commit.Participants) > 0 {
			state.decisions.Set(txn, body)
		}
	case stored.Prepare:
		state.prepared.Set(txn, body)
	case stored.CommitPrepared:
		r.applyCommitPrepared(txn)
	case stored.AbortPrepared:
		state.restrictions.add(txn, restriction{isRevoked: true})
		state.prepared.Delete(txn)
	case stored.KeepDecision:
		state.decisions.Set(txn, body)
	case stored.ForgetDecision:
		state.decisions.Delete(txn)
	case stored.Fence:
		state.fences[txn] = body
		state.restrictions.add(txn, restriction{isRevoked: true})
	case stored.LiftFence:
		delete(state.fences, txn)
	case stored.Revoke, stored.SetOwner, stored.Cancel:
		state.restrictions.applyOwnerCommand(kind, txn, decodeBody(r.buffers, body, &r.buffers.decoded.owner))
	case stored.KeepVote:
		state.restrictions.add(txn, restriction{votedEpoch: decodeBody(r.buffers, body, new(stored.EpochBody)).Epoch})
	case stored.EndTokens:
		state.endedTokens.addTokens(decodeBody(r.buffers, body, &r.buffers.decoded.tokens).Tokens)
	case stored.SetEndedTokens:
		state.endedTokens.restoreRanges(decodeBody(r.buffers, body, new(stored.EndedTokensBody)))
	case stored.AdvanceClock:
		state.clockBound = max(state.clockBound, model.Timestamp(txn.Sequence))
	case stored.SetLeaseExtension:
		state.leaseExtension = decodeBody(r.buffers, body, new(stored.LeaseExtensionBody)).Extension
	case stored.KeepRepetition:
		state.restrictions.add(txn, restriction{isRepeated: true})
	case stored.KeepResumePoint:
		state.restrictions.add(txn, restriction{resumePoint: decodeBody(r.buffers, body, new(stored.ResumePointBody)).Point})
	case stored.KeepIntent:
		state.restrictions.add(txn, restriction{hasIntent: true})
	case stored.SettleIntents:
		state.restrictions.intentFloor = max(state.restrictions.intentFloor, decodeBody(r.buffers, body, new(stored.FloorBody)).Sequence)
		state.restrictions.unsettledFloor = 0
	case stored.SetWitnesses:
		decoded := decodeBody(r.buffers, body, new(stored.WitnessesBody))
		state.restrictions.unsettledFloor, state.witnesses = decoded.UnsettledFloor, decoded.Witnesses
	case stored.Refuse, stored.SetRefusalFloor:
		state.refusals.applyCommand(kind, txn)
	case stored.RefuseEarlierOwners:
		state.refusals.txns.add(txn, restriction{owner: decodeBody(r.buffers, body, &r.buffers.decoded.owner).Owner})
	case stored.SetLastCommit:
		state.lastCommit = decodeBody(r.buffers, body, new(stored.LastCommitBody)).CommitNumber
	case stored.SetEpoch:
		state.epoch = decodeBody(r.buffers, body, new(stored.EpochBody)).Epoch
	case stored.SetClaimFloor:
		state.restrictions.floor = decodeBody(r.buffers, body, new(stored.FloorBody)).Sequence
		state.restrictions.archive.DeletedBy = r.context.NextTimestamp() // Earlier releases save no stored.SetRestrictionArchive.
	case stored.SetRestrictionArchive:
		decodeBody(r.buffers, body, &state.restrictions.archive.ArchiveBody)
	case stored.SetRefusalArchive:
		decodeBody(r.buffers, body, &state.refusals.txns.archive.ArchiveBody)
	case stored.CutSnapshot, stored.SealSnapshot, stored.RenewSnapshot, stored.CloseSnapshot:
		return r.applySnapshotCommand(kind, txn, body)
	case stored.Restore, stored.SetRestoreState:
		return r.applyRestoreCommand(kind, body)
	case stored.Certify:
		return r.storeCertificate(txn, decodeBody(r.buffers, body, &r.buffers.decoded.certify).Certificate)
	case stored.KeepEvidence:
		r.storeEvidence(decodeBody(r.buffers, body, &r.buffers.decoded.evidence))
	case stored.SetRetentionV1:
		state.isFromFirstRelease = true
		return r.restoreRetention(body, (*stored.RetentionV1)(&state.retention))
	case stored.SetRetention:
		return r.restoreRetention(body, &state.retention)
	default:
		return errors.New("unknown kind")
	}
	return nil
}

// applyCommitPrepared accepts the log of an earlier release, in which stored.AbortPrepared can precede the commit.
// The writes are not recovered, because a replica with a checkpoint between the two commands no longer has them.
func (r *replica) applyCommitPrepared(txn model.TxnID) {
	body := r.state.prepared.Get(txn)
	if body == nil {
		r.context.Logger.Error("a committed transaction lacks its writes on this shard, because an earlier release aborted its prepare; write those rows again",
			"shard", r.id, "txn", txn.String(), "entry", r.appliedIndex)
		return
	}
	r.applyWrites(txn, r.buffers.decodePrepare(body).Writes)
	r.state.prepared.Delete(txn)
}

func (r *replica) applyWrites(txn model.TxnID, writes []stored.Write) {
	r.prefetchWrites(txn, writes)
	writeRows(r.rows, writes)
	r.views.observeCommit(txn, writes)
}

func writeRows(rows storage.Rows, writes []stored.Write) {
	for index := range seededbug.SelectValue(seededbug.LostWrite, len(writes), 1) {
		rows.Write(writes[index].Key, writes[index].Value)
	}
}

// SaveState implements replication.StateMachine. The state is the commands that rebuild it.
func (r *replica) SaveState() []byte {
	r.storeRecentCommits()
	r.deleteExpiredRecords()
	var batch []byte
	if r.state.isFromFirstRelease && r.state.epoch == 0 {
		batch = stored.AppendCommand(batch, &r.buffers.codec, stored.SetRetentionV1,
			model.TxnID{}, &stored.RetentionBody{Retention: (*stored.RetentionV1)(&r.state.retention)})
	}
	batch = stored.AppendCommand(batch, &r.buffers.codec, stored.SetRetention,
		model.TxnID{}, &stored.RetentionBody{Retention: &r.state.retention})
	appendBody := func(kind stored.Kind, txn model.TxnID, body []byte) {
		batch = stored.AppendCommand(batch, &r.buffers.codec, kind, txn, new(stored.EncodedBody(body)))
	}
	for _, txn := range collectSortedIDs(r.state.prepared.Keys) {
		appendBody(stored.Prepare, txn, r.state.prepared.Get(txn))
	}
	for _, txn := range collectSortedIDs(r.state.decisions.Keys) {
		appendBody(stored.KeepDecision, txn, r.state.decisions.Get(txn))
	}
	for _, txn := range sortTxnIDs(r.state.fences) {
		appendBody(stored.Fence, txn, r.state.fences[txn])
	}
	r.state.restrictions.deleteExpiredRecords(r.context.NextTimestamp(), r.cluster.Limits.OutcomeRetention)
	r.state.restrictions.archiveUnchanged(r.context.NextTimestamp())
	batch = r.state.restrictions.appendCommands(batch, &r.buffers.codec)
	batch = r.state.endedTokens.appendCommands(batch, &r.buffers.codec)
	batch = r.state.refusals.appendCommands(batch, &r.buffers.codec, r.context.NextTimestamp())
	batch = stored.AppendCommand(batch, &r.buffers.codec, stored.SetEpoch, model.TxnID{}, &stored.EpochBody{Epoch: r.state.epoch})
	if r.state.restore.Phase != model.RestoreNone || r.state.outcomeFloor != 0 {
		batch = stored.AppendCommand(batch, &r.buffers.codec, stored.SetRestoreState, model.TxnID{},
			&stored.RestoreStep{State: r.state.restore, OutcomeFloor: r.state.outcomeFloor})
	}
	batch = stored.AppendCommand(batch, &r.buffers.codec, stored.SetWitnesses, model.TxnID{},
		&stored.WitnessesBody{UnsettledFloor: r.state.restrictions.unsettledFloor, Witnesses: r.state.witnesses})
	batch = stored.AppendCommand(batch, &r.buffers.codec, stored.SetLastCommit, model.TxnID{},
		&stored.LastCommitBody{CommitNumber: r.state.lastCommit})
	if r.state.clockBound != 0 {
		batch = r.buffers.appendClockBound(batch, r.state.clockBound)
	}
	if r.state.leaseExtension != 0 {
		batch = stored.AppendCommand(batch, &r.buffers.codec, stored.SetLeaseExtension, model.TxnID{},
			&stored.LeaseExtensionBody{Extension: r.state.leaseExtension})
	}
	for _, part := range r.state.handoverParts {
		appendBody(stored.KeepHandoverPart, model.TxnID{}, part)
	}
	if r.state.handover != nil {
		appendBody(stored.Handover, model.TxnID{}, r.state.handover)
	}
	return batch
}

// RestoreState implements replication.StateMachine.
func (r *replica) RestoreState(saved []byte) error {
	r.views.closeAll()
	r.state = newReplicatedState(r.rows)
	return stored.VisitCommands(slices.Clone(saved), r.applyCommand)
}

func sortTxnIDs[V any](byTxn map[model.TxnID]V) []model.TxnID {
	return collectSortedIDs(maps.Keys(byTxn))
}

func collectSortedIDs(ids iter.Seq[model.TxnID]) []model.TxnID {
	return slices.SortedFunc(ids, model.TxnID.Compare)
}
