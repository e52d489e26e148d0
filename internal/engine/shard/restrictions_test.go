package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func TestDroppedRevocationsStillRefuseClaimsAfterACheckpoint(t *testing.T) {
	r := newProtocolHarness(t).replica
	for sequence := range uint64(maxRestrictionCount + 1) {
		r.state.restrictions.add(model.TxnID{Sequence: sequence + 1}, restriction{isRevoked: true})
	}
	resumed := model.TxnID{Sequence: 2 * maxRestrictionCount}
	expected := restriction{owner: model.Owner{Coordinator: 5, Generation: 2}, restoredEpoch: 3}
	r.state.restrictions.add(resumed, expected)

	require.NoError(t, r.RestoreState(r.SaveState()))
	restored := &r.state.restrictions
	require.Less(t, restored.byTxn.Len(), maxRestrictionCount)
	for sequence := range uint64(maxRestrictionCount + 1) {
		require.True(t, restored.mayBeRevoked(model.TxnID{Sequence: sequence + 1}))
	}
	require.False(t, restored.mayBeRevoked(resumed))
	expected.changeNumber = restored.changeCount
	require.Equal(t, expected, restored.byTxn.Get(resumed))
	require.Equal(t, r.table.epoch, r.state.epoch)
}

// addDroppableRevocations revokes enough transactions, of which the result is the oldest, for later checkpoints to drop them.
func (h *protocolHarness) addDroppableRevocations() (oldest model.TxnID) {
	oldest = h.makeFirstRequest().Wait.Txn
	for offset := range uint64(2 * minRestrictionCount) {
		h.replica.state.restrictions.add(model.TxnID{Sequence: oldest.Sequence + offset}, restriction{isRevoked: true})
	}
	h.replica.SaveState()
	return oldest
}

func TestOldTransactionResumesOnlyARecentCallAfterRevocationsWereDeleted(t *testing.T) {
	for name, test := range map[string]struct {
		callAge           time.Duration
		isRestored        bool
		isRevokedRecently bool
		expected          wire.ClaimStatus
	}{
		"recent call":                      {callAge: time.Second, expected: wire.ClaimAccepted},
		"call from before the revocations": {callAge: 2*archiveSegmentDuration + restrictionRetention + time.Second, expected: wire.ClaimLockLost},
		"call within the clock's error":    {callAge: archiveSegmentDuration - maxCallTimeError, expected: wire.ClaimLockLost},
		"recent call after a restart":      {callAge: time.Second, isRestored: true, expected: wire.ClaimAccepted},
		"recent victim":                    {callAge: time.Second, isRevokedRecently: true, expected: wire.ClaimLockLost},
	} {
		t.Run(name, func(t *testing.T) {
			h := newProtocolHarness(t)
			context, restrictions := h.replica.context, &h.replica.state.restrictions
			context.SetTime(context.Now(), int64(time.Hour))
			id := h.addDroppableRevocations()
			for _, elapsed := range []time.Duration{restrictionRetention + time.Millisecond, archiveSegmentDuration} {
				context.SetTime(context.Now(), context.WallTime()+int64(elapsed))
				h.replica.SaveState()
			}
			context.SetTime(context.Now(), context.WallTime()+int64(archiveSegmentDuration+time.Millisecond))
			if test.isRevokedRecently {
				restrictions.add(id, restriction{isRevoked: true})
			}
			state := h.replica.SaveState()
			require.Greater(t, restrictions.floor, id.Sequence)
			if test.isRestored {
				require.NoError(t, h.replica.RestoreState(state))
			}
			callTime := context.NextTimestamp() - model.Timestamp(test.callAge+2*time.Millisecond)
			request := h.makeFirstRequest()
			h.deliver(&wire.Claim{Txn: id, Owner: resumedOwner, Epoch: request.Epoch, MayBeVictim: true, CallTime: callTime})
			h.applyProposals()
			request.Wait.Txn, request.Owner, request.QueuedAt = id, resumedOwner, callTime
			request.IsRequeued, request.HeldShards = true, []model.ShardID{remoteShard}
			h.requireSent(&wire.ClaimReply{Txn: id, Owner: resumedOwner, Epoch: request.Epoch, Status: test.expected})
			h.deliver(request)
			require.Equal(t, test.expected == wire.ClaimAccepted, h.replica.table.txns.find(id) != nil)
		})
	}
}
