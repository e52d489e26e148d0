package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func TestNextLeaderRestoresNoReturnedRowOfALateFence(t *testing.T) {
	h := newProtocolHarness(t)
	request := h.makeFirstRequest()
	request.Action, request.Keys = wire.ActionTry, [][]byte{[]byte("kept"), protocolRowKey}
	caller := h.requireGrant(request)
	h.replica.table.victims.commitFence(request.Wait, []model.ShardID{localShard, remoteShard}, func() {})
	h.applyProposals()

	request.Serial, request.Action, request.Token = h.nextSerial(), wire.ActionReturn, caller.grant.Token
	request.ReturnedTry, request.Wait.Request, request.KeptKeyCount, request.Keys = 1, 3, 1, request.Keys[:1]
	h.requireGrant(request)
	writer := h.lockRow()
	h.deliver(h.makeCommitRequest(writer, remoteShard, "prepared"))
	h.applyProposals()
	h.loseLeader()

	locks := h.replica.table.locks
	require.Len(t, locks.GetHolders("kept"), 1)
	require.Len(t, locks.GetHolders(string(protocolRowKey)), 1)
	h.requireHolder(writer)
}

func TestMalformedTryIsRefused(t *testing.T) {
	for _, change := range []func(*wire.LockRequest){
		func(request *wire.LockRequest) { request.Modes = []model.Mode{model.Shared, model.Shared} },
		func(request *wire.LockRequest) { request.Modes = []model.Mode{0} },
		func(request *wire.LockRequest) { request.KeptKeyCount = 2 },
	} {
		h := newProtocolHarness(t)
		request := h.makeFirstRequest()
		request.Action = wire.ActionTry
		change(request)
		h.requireReplies(request, &wire.LockReply{Wait: request.Wait, Status: wire.LockFailed, Failure: model.OutcomeInvalidArgument})
	}
}
