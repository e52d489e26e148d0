package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func TestWithdrawalThatFindsTheWaitOfAnEarlierOwnerIsAnswered(t *testing.T) {
	h := newProtocolHarness(t)
	h.lockRow()
	request := h.makeFirstRequest()
	h.deliver(request)
	h.deliver(&wire.Claim{Txn: request.Wait.Txn, Owner: resumedOwner, Epoch: request.Epoch, KeepsWait: true})
	h.applyProposals()
	h.takeSent()

	lost := model.WaitID{Txn: request.Wait.Txn, Request: resumedOwner.GetFirstRequest()}
	h.deliver(&wire.Withdrawal{Serial: h.nextSerial(), Owner: resumedOwner, Wait: lost, Outcome: model.OutcomeCanceled})
	sent := h.takeSent()
	var reply wire.LockReply
	require.NoError(t, codec.Unmarshal(sent[len(sent)-1].Payload, &reply))
	require.Equal(t, lost, reply.Wait)
	require.Equal(t, model.OutcomeCanceled, reply.Failure)
}
