package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func TestRefusalBindsASuccessorWithALowerFloor(t *testing.T) {
	h := newProtocolHarness(t)
	request := h.makeFirstRequest()
	id, floor := request.Wait.Txn, &h.replica.state.refusals.txns.floor
	*floor = id.Sequence // Only this replica has dropped the refusal of a younger transaction.
	h.deliver(&wire.DecisionQuery{Txn: id, Shard: remoteShard})
	h.applyProposals()
	h.requireSent(&wire.Decision{Txn: id, IsCommitted: false})

	*floor = 0
	h.handOver()
	txn := h.requireGrant(request)
	commit := h.makeCommitRequest(txn, localShard, "value")
	commit.IsPipelined = true
	h.deliver(commit)
	h.applyProposals()
	h.requireSent(txn.makeCommitReply(wire.CommitLockLost))
}

func TestLookupsOfFutureIDsRefuseNoOtherTransaction(t *testing.T) {
	h := newProtocolHarness(t)
	id := model.TxnID{Sequence: 1 << 63}
	h.deliver(&wire.OutcomeQuery{Txn: id})
	h.applyProposals()
	h.requireSent(&wire.OutcomeReply{Txn: id, Outcome: model.OutcomeLockLost})
	for range maxRestrictionCount {
		id.Sequence++
		h.deliver(&wire.OutcomeQuery{Txn: id})
		h.applyProposals()
	}
	require.False(t, h.replica.state.refusals.contains(h.makeFirstRequest().Wait.Txn))
}

func TestCheckpointAfterManyLookupsRefusesNoSlowTransaction(t *testing.T) {
	refusals, slow := newReplicatedState(openMemoryRows()).refusals, model.TxnID{Sequence: 1}
	for index := range uint64(10 * minRestrictionCount) {
		refusals.txns.add(model.TxnID{Sequence: slow.Sequence + 1 + index}, restriction{isRevoked: true})
	}
	refusals.appendCommands(nil, new(codec.Codec), model.Timestamp(12*time.Hour))
	require.False(t, refusals.contains(slow))
}
