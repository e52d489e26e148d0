package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func TestRepetitionOfACanceledFirstCallIsRefused(t *testing.T) {
	h := newProtocolHarness(t)
	canceled := h.makeFirstRequest().Wait.Txn
	var confirmation wire.RevocationReply
	h.exchangeMessage(&wire.RevocationRequest{Txn: canceled}, &confirmation)
	require.False(t, confirmation.IsReplaced)
	h.archiveRestrictions()
	h.restartReplica()

	request := h.makeFirstRequest()
	request.PreviousTxns = []model.TxnID{canceled, h.makeFirstRequest().Wait.Txn}
	var reply wire.LockReply
	h.exchangeMessage(request, &reply)
	require.Equal(t, model.OutcomeCanceled, reply.Failure)
}

func TestCancelOfARepeatedFirstCallIsNotConfirmed(t *testing.T) {
	h := newProtocolHarness(t)
	cancel, request := &wire.RevocationRequest{Txn: h.makeFirstRequest().Wait.Txn}, h.makeFirstRequest()
	request.PreviousTxns = []model.TxnID{cancel.Txn}
	h.deliver(cancel) // Its command is not applied before the request.
	h.deliver(request)
	h.applyProposals()
	expected := &wire.RevocationReply{RevocationRequest: *cancel, IsReplaced: true}
	h.requireSent(expected, &wire.LockReply{Wait: request.Wait, Token: h.replica.table.txns.lastToken, Values: []model.Value{{}}})
	h.restartReplica()
	h.requireReplies(cancel, expected)
}

func TestCancelIsNotConfirmedAfterAResumeWasToldThatThereIsNone(t *testing.T) {
	h := newProtocolHarness(t)
	txn := h.lockRow()
	h.exchangeMessage(&wire.Claim{Txn: txn.id, Owner: resumedOwner, Epoch: txn.request.Epoch, Action: wire.ActionQueryCancel}, new(wire.ClaimReply))
	cancel := &wire.RevocationRequest{Txn: txn.id}
	h.requireReplies(cancel, &wire.RevocationReply{RevocationRequest: *cancel, IsReplaced: true})
}

// A granted repetition could reclaim its lock from the next leader, and commit.
func TestRepetitionIsGrantedOnlyOnceEveryLeaderKnowsOfIt(t *testing.T) {
	h := newProtocolHarness(t)
	cancel, request := &wire.RevocationRequest{Txn: h.makeFirstRequest().Wait.Txn}, h.makeFirstRequest()
	request.PreviousTxns = []model.TxnID{cancel.Txn}
	h.requireReplies(request)
	h.loseLeader() // This replica still has the repetition in memory.

	request.Serial, request.Epoch = h.nextSerial(), h.replica.table.epoch
	var grant wire.LockReply
	h.exchangeMessage(request, &grant)
	require.Equal(t, wire.LockGranted, grant.Status)
	h.restartReplica()
	h.requireReplies(cancel, &wire.RevocationReply{RevocationRequest: *cancel, IsReplaced: true})
}
