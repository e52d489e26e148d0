package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func TestConflictWithAProvisionalValueNamesItsRow(t *testing.T) {
	h := newProtocolHarness(t)
	writer, reader := h.lockAfterProposal()
	h.requireReplies(h.makeRelease(reader))
	request := h.makeFirstRequest()
	request.Keys, request.AcceptsProvisional, request.Timeout = [][]byte{[]byte("a free row"), protocolRowKey}, false, time.Millisecond
	requireConflict := func() {
		t.Helper()
		var reply wire.LockReply
		for _, envelope := range h.takeSent() {
			if envelope.Kind == wire.KindLockReply {
				require.NoError(t, codec.Unmarshal(envelope.Payload, &reply))
			}
		}
		require.Equal(t, model.OutcomeLockTimeout, reply.Failure)
		require.Equal(t, writer.id, reply.Blocker.Txn)
		require.Equal(t, protocolRowKey, reply.ConflictKey)
	}
	h.requireReplies(request)
	h.advanceTime(10 * time.Millisecond)
	requireConflict()

	h.applyProposals()
	h.handOver()
	h.takeSent()
	request.Serial = h.nextSerial()
	h.deliver(request)
	requireConflict()
}
