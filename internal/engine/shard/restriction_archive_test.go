package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/storage"
)

// exchangeMessage delivers message, applies its proposals, and decodes the shard's only answer into reply.
func (h *protocolHarness) exchangeMessage(message, reply wire.Message) {
	h.t.Helper()
	h.deliver(message)
	h.applyProposals()
	sent := h.takeSent()
	require.Len(h.t, sent, 1)
	require.Equal(h.t, reply.Kind(), sent[0].Kind)
	require.NoError(h.t, codec.Unmarshal(sent[0].Payload, reply))
}

func (h *protocolHarness) claimGrantedRow(txn *grantedTxn, owner model.Owner) wire.ClaimStatus {
	h.t.Helper()
	var reply wire.ClaimReply
	h.exchangeMessage(&wire.Claim{
		Txn: txn.id, Owner: owner, Epoch: h.replica.table.epoch, Token: txn.grant.Token, HeldEpoch: txn.request.Epoch,
		Grants: []wire.ClaimedGrant{{Key: string(protocolRowKey), Mode: model.Exclusive}},
	}, &reply)
	return reply.Status
}

func TestRefusedClaimOfCanceledTransactionIsNotRetryable(t *testing.T) {
	h := newProtocolHarness(t)
	txn := h.lockRow()
	h.deliver(&wire.Release{Serial: h.nextSerial(), Txn: txn.id, Outcome: model.OutcomeCanceled, MayBeResumed: true})
	h.exchangeMessage(&wire.RevocationRequest{Txn: txn.id}, new(wire.RevocationReply))
	require.Equal(t, wire.ClaimCanceled, h.claimGrantedRow(txn, resumedOwner))
	h.restartReplica()
	require.Equal(t, wire.ClaimCanceled, h.claimGrantedRow(txn, resumedOwner))
	h.archiveRestrictions()
	require.Equal(t, wire.ClaimCanceled, h.claimGrantedRow(txn, resumedOwner))
}

func TestOldHolderReclaimsAfterUnrelatedRevocationsWereDropped(t *testing.T) {
	h := newProtocolHarness(t)
	txn := h.lockRow()
	h.loseLeader()
	require.Equal(t, wire.ClaimAccepted, h.claimGrantedRow(txn, model.Owner{}))
	h.addDroppableRevocations()
	context := h.replica.context
	context.SetTime(context.Now(), context.WallTime()+int64(restrictionRetention+time.Second))
	h.replica.SaveState()
	h.loseLeader()
	status := h.claimGrantedRow(txn, model.Owner{})
	require.Equal(t, wire.ClaimAccepted, status)
}

func TestPipelinedCommitSucceedsAfterManyUnrelatedLookups(t *testing.T) {
	h := newProtocolHarness(t)
	txn := h.lockRow()
	for range maxRestrictionCount + 1 {
		h.deliver(&wire.OutcomeQuery{Txn: h.makeFirstRequest().Wait.Txn})
		h.applyProposals()
		h.takeSent()
	}
	commit := h.makeCommitRequest(txn, localShard, "value")
	commit.IsPipelined = true
	var reply wire.CommitReply
	h.exchangeMessage(commit, &reply)
	require.Equal(t, wire.CommitApplied, reply.Status)
}

func TestLookupBeforeFirstLockExcludesInteractiveCommit(t *testing.T) {
	h := newProtocolHarness(t)
	request := h.makeFirstRequest()
	var lookup wire.OutcomeReply
	h.exchangeMessage(&wire.OutcomeQuery{Txn: request.Wait.Txn}, &lookup)
	require.Equal(t, model.OutcomeLockLost, lookup.Outcome)
	var reply wire.CommitReply
	h.exchangeMessage(h.makeCommitRequest(h.requireGrant(request), localShard, "value"), &reply)
	require.Equal(t, wire.CommitLockLost, reply.Status)
}

// restartReplica replaces the state with its checkpoint, and opens a new epoch.
func (h *protocolHarness) restartReplica() {
	h.replica.StopLeading()
	require.NoError(h.t, h.replica.RestoreState(h.replica.SaveState()))
	h.loseLeader()
}

// archiveRestrictions removes all restrictions and refusals from memory.
func (h *protocolHarness) archiveRestrictions() {
	for _, set := range []*restrictionSet{&h.replica.state.restrictions, &h.replica.state.refusals.txns} {
		for _, id := range collectSortedIDs(set.byTxn.Keys) {
			set.archiveRestriction(id)
		}
	}
}

// delayedRows completes the scans of records only in finishScans.
type delayedRows struct {
	storage.Rows
	callbacks []func()
}

func (r *delayedRows) ScanRecords(start, end []byte, limit int, descending bool, done func([]storage.Record, error)) {
	r.Rows.ScanRecords(start, end, limit, descending, func(records []storage.Record, err error) {
		r.callbacks = append(r.callbacks, func() { done(records, err) })
	})
}

func (r *delayedRows) finishScans() {
	for ; len(r.callbacks) > 0; r.callbacks = r.callbacks[1:] {
		r.callbacks[0]()
	}
}

func TestCancelOfAReplacedOwnerHasNoEffect(t *testing.T) {
	h := newProtocolHarness(t)
	txn := h.lockRow()
	h.deliver(&wire.Claim{Txn: txn.id, Owner: resumedOwner, Epoch: txn.request.Epoch, Token: txn.grant.Token})
	h.deliver(&wire.RevocationRequest{Txn: txn.id})
	h.applyProposals()
	h.takeSent()
	h.loseLeader()
	require.Equal(t, wire.ClaimAccepted, h.claimGrantedRow(txn, resumedOwner))
}

func TestArchivedRestrictionsStillBindClaims(t *testing.T) {
	for expected, added := range map[wire.ClaimStatus]restriction{
		wire.ClaimAccepted: {votedEpoch: 1},
		wire.ClaimLockLost: {isRevoked: true},
		wire.ClaimNotOwner: {owner: resumedOwner},
	} {
		h := newProtocolHarness(t)
		txn := h.lockRow()
		for _, part := range []restriction{added, {abortedAt: 1}} {
			h.replica.state.restrictions.add(txn.id, part)
			h.archiveRestrictions()
		}
		h.restartReplica()
		require.Equal(t, expected, h.claimGrantedRow(txn, model.Owner{}))
	}
}

func TestArchivedRefusalExcludesTheCommit(t *testing.T) {
	h := newProtocolHarness(t)
	request := h.makeFirstRequest()
	h.exchangeMessage(&wire.OutcomeQuery{Txn: request.Wait.Txn}, new(wire.OutcomeReply))
	h.archiveRestrictions()
	h.restartReplica()
	request.Epoch = h.replica.table.epoch
	var reply wire.CommitReply
	h.exchangeMessage(h.makeCommitRequest(h.requireGrant(request), localShard, "value"), &reply)
	require.Equal(t, wire.CommitLockLost, reply.Status)
}

func TestResumesOfFutureIDsEndNoOtherTransaction(t *testing.T) {
	h := newProtocolHarness(t)
	future := uint64(h.replica.context.NextTimestamp()) + uint64(55*time.Second)
	for offset := range uint64(maxRestrictionCount + 1) {
		h.deliver(&wire.Claim{Txn: model.TxnID{Sequence: future + offset}, Owner: resumedOwner, Epoch: h.replica.table.epoch, MayRepeatSteps: true})
		h.applyProposals()
		h.takeSent()
	}
	txn := h.lockRow()
	h.restartReplica()
	require.Equal(t, wire.ClaimAccepted, h.claimGrantedRow(txn, model.Owner{}))
	commit := h.makeCommitRequest(txn, localShard, "value")
	commit.IsPipelined = true
	var reply wire.CommitReply
	h.exchangeMessage(commit, &reply)
	require.Equal(t, wire.CommitApplied, reply.Status)
}

func TestOpeningAndRequestsWaitForAClaimThatReadsTheArchive(t *testing.T) {
	for _, readDuration := range []time.Duration{openingPollInterval, 2 * maxOpeningExtension} {
		h := newProtocolHarness(t)
		txn := h.lockRow()
		h.addDroppableRevocations()
		h.archiveRestrictions()
		rows := &delayedRows{Rows: h.replica.rows}
		h.replica.state.restrictions.archive.rows = rows
		term := h.replica.term + 1
		h.replica.StopLeading()
		h.replica.StartLeading(term)
		h.applyProposals()
		h.deliver(&wire.Claim{
			Txn: txn.id, Epoch: term, Token: txn.grant.Token, HeldEpoch: txn.request.Epoch,
			Grants: []wire.ClaimedGrant{{Key: string(protocolRowKey), Mode: model.Exclusive}},
		})
		h.deliver(h.makeCommitRequest(txn, localShard, "value"))
		h.advanceTime(h.replica.cluster.Timers.Lease)
		for range readDuration / openingPollInterval {
			h.advanceTime(openingPollInterval)
		}
		require.Equal(t, readDuration < maxOpeningExtension, h.replica.table == nil)
		rows.finishScans()
		h.advanceTime(openingPollInterval)
		h.applyProposals()
		h.requireSent(&wire.ClaimReply{Txn: txn.id, Epoch: term, Token: txn.grant.Token}, txn.makeCommitReply(wire.CommitApplied))
	}
}

func TestRestrictionThatChangesDuringItsLoadStaysInMemory(t *testing.T) {
	h := newProtocolHarness(t)
	id, set, rows := h.makeFirstRequest().Wait.Txn, &h.replica.state.restrictions, &delayedRows{Rows: h.replica.rows}
	h.addDroppableRevocations()
	h.archiveRestrictions()
	set.archive.rows = rows
	set.startLoad(id, loadCallback{onSuccess: func() {}})
	set.add(id, restriction{isRevoked: true})
	h.archiveRestrictions()
	rows.finishScans()
	require.True(t, set.isLoaded(id))
	require.True(t, set.mayBeRevoked(id))
}

func TestReleaseDoesNotOvertakeALockRequestThatReadsTheArchive(t *testing.T) {
	h := newProtocolHarness(t)
	request, rows := h.makeFirstRequest(), &delayedRows{Rows: h.replica.rows}
	h.addDroppableRevocations()
	h.archiveRestrictions()
	h.replica.state.restrictions.archive.rows = rows
	h.requireReplies(request)
	h.requireReplies(&wire.Release{Serial: h.nextSerial(), Txn: request.Wait.Txn, Outcome: model.OutcomeRolledBack})
	rows.finishScans()
	sent := h.takeSent()
	require.Len(t, sent, 1)
	require.Equal(t, wire.KindLockReply, sent[0].Kind)
	h.requireNoState()
}

func TestFullSetKeepsTheRecentRestrictionOfAnOldTransaction(t *testing.T) {
	set, old := newReplicatedState(openMemoryRows()).restrictions, model.TxnID{Sequence: 1}
	for sequence := range uint64(maxRestrictionCount + 1) {
		set.add(old, restriction{owner: resumedOwner})
		set.add(model.TxnID{Sequence: sequence + 2}, restriction{isRevoked: true})
		require.True(t, set.isReplaced(old, model.Owner{}))
	}
}

func TestTransactionWithinTheOutcomeRetentionSurvivesAFailover(t *testing.T) {
	h := newProtocolHarness(t)
	h.replica.cluster.Limits.OutcomeRetention = 10 * archiveSegmentDuration
	txn, context := h.lockRow(), h.replica.context
	h.addDroppableRevocations()
	for range 9 {
		context.SetTime(context.Now(), context.WallTime()+int64(archiveSegmentDuration))
		h.replica.SaveState()
	}
	h.restartReplica()
	require.Equal(t, wire.ClaimAccepted, h.claimGrantedRow(txn, model.Owner{}))
}

func TestClaimOfAnIDFromTheFutureIsNotRecorded(t *testing.T) {
	h := newProtocolHarness(t)
	h.deliver(&wire.Claim{Txn: model.TxnID{Sequence: 1 << 63}, Owner: resumedOwner, Epoch: h.replica.table.epoch, MayRepeatSteps: true})
	h.requireNoState()
	require.Zero(t, h.replica.state.restrictions.byTxn.Len())
}

// addRevocations revokes count transactions that are younger than all earlier ones.
func (h *protocolHarness) addRevocations(count int) {
	for range count {
		h.replica.state.restrictions.add(model.TxnID{Sequence: uint64(h.replica.context.NextTimestamp())}, restriction{isRevoked: true})
	}
}

func TestArchivingDuringAnOpeningDelaysNoClaim(t *testing.T) {
	for name, startArchiving := range map[string]func(*protocolHarness){
		"full set": func(h *protocolHarness) { h.addRevocations(maxRestrictionCount) },
		"checkpoint": func(h *protocolHarness) {
			context := h.replica.context
			context.SetTime(context.Now(), context.WallTime()+int64(restrictionRetention+time.Second))
			h.replica.SaveState()
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newProtocolHarness(t)
			txn := h.lockRow()
			h.addDroppableRevocations()
			h.replica.state.restrictions.archive.rows = &delayedRows{Rows: h.replica.rows}
			term := h.replica.term + 1
			h.replica.StopLeading()
			h.replica.StartLeading(term)
			h.applyProposals()
			h.deliver(&wire.Claim{
				Txn: txn.id, Epoch: term, Token: txn.grant.Token, HeldEpoch: txn.request.Epoch,
				Grants: []wire.ClaimedGrant{{Key: string(protocolRowKey), Mode: model.Exclusive}},
			})
			startArchiving(h)
			h.advanceTime(h.replica.cluster.Timers.Lease)
			h.requireHolder(txn)
			h.addRevocations(1)
			require.Less(t, h.replica.state.restrictions.byTxn.Len(), maxRestrictionCount)
		})
	}
}

// Each replica archives at its own times, so the result of a command must not depend on what is in memory.
func TestCancelOfAReplacedOwnerHasNoEffectOnAReplicaThatHasArchivedTheOwner(t *testing.T) {
	h := newProtocolHarness(t)
	txn := h.lockRow()
	h.deliver(&wire.Claim{Txn: txn.id, Owner: resumedOwner, Epoch: txn.request.Epoch, Token: txn.grant.Token})
	h.deliver(&wire.RevocationRequest{Txn: txn.id})
	require.Len(t, h.group.proposals, 2)
	h.replica.Apply(h.replica.appliedIndex+1, h.group.proposals[0])
	h.group.proposals = h.group.proposals[1:]
	h.archiveRestrictions()
	h.applyProposals()
	h.takeSent()
	h.loseLeader()
	require.Equal(t, wire.ClaimAccepted, h.claimGrantedRow(txn, resumedOwner))
}

func TestArchivingDoesNotEndABlockedClaim(t *testing.T) {
	h := newProtocolHarness(t)
	prepared, _ := h.prepareWrite()
	decision := &wire.Decision{Txn: prepared.id, Shard: remoteShard, IsCommitted: true}
	h.requireReplies(decision)
	holder := h.lockRow()
	h.loseLeader()
	h.deliver(&wire.Claim{
		Txn: holder.id, Epoch: h.replica.table.epoch, Token: holder.grant.Token, HeldEpoch: holder.request.Epoch,
		Grants: []wire.ClaimedGrant{{Key: string(protocolRowKey), Mode: model.Exclusive}},
	})
	require.NotNil(t, h.replica.table.claims.blocked.findTxn(holder.id))
	h.replica.state.restrictions.archiveRestriction(model.TxnID{Sequence: h.addDroppableRevocations().Sequence})
	h.deliver(decision)
	h.requireHolder(holder)
}

func (*bufferingGroup) MayHaveIntactFollower() bool { return false }

// failingRows fails every scan of records, as damaged rows do.
type failingRows struct{ storage.Rows }

func (failingRows) ScanRecords(_, _ []byte, _ int, _ bool, done func([]storage.Record, error)) {
	done(nil, storage.ErrCorrupt)
}

// Coordinators repeat these requests only to another leader, and the harness has no other replica.
func TestRequestsAreAnsweredIfTheArchiveCannotBeRead(t *testing.T) {
	h := newProtocolHarness(t)
	txn, request, state := h.lockRow(), h.makeFirstRequest(), &h.replica.state
	state.refusals.applyCommand(stored.Refuse, h.addDroppableRevocations())
	h.archiveRestrictions()
	state.restrictions.archive.rows, state.refusals.txns.archive.rows = failingRows{}, failingRows{}
	h.deliver(h.makeCommitRequest(txn, localShard, "value"))
	h.deliver(request)
	h.advanceTime(0)
	h.requireSent(txn.makeCommitReply(wire.CommitOutcomeUnknown),
		&wire.LockReply{Wait: request.Wait, Status: wire.LockFailed, Failure: model.OutcomeUnavailable})
}
