package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func TestLateLockRequestDoesNotRestoreRemovedTransaction(t *testing.T) {
	for name, makeFinalMessage := range map[string]func(*protocolHarness, *grantedTxn) wire.Message{
		"release": func(h *protocolHarness, txn *grantedTxn) wire.Message { return h.makeRelease(txn) },
		"read-only vote": func(h *protocolHarness, txn *grantedTxn) wire.Message {
			return h.makeCommitRequest(txn, remoteShard, "")
		},
		"commit": func(h *protocolHarness, txn *grantedTxn) wire.Message {
			return h.makeCommitRequest(txn, localShard, "value")
		},
		"liveness reply": func(h *protocolHarness, txn *grantedTxn) wire.Message {
			return &wire.LivenessReply{Serial: h.nextSerial(), Coordinator: testCoordinator, Ended: []model.TxnID{txn.id}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newProtocolHarness(t)
			txn := h.lockRow()
			repeated := *txn.request
			repeated.Serial = h.nextSerial()
			h.deliver(makeFinalMessage(h, txn))
			h.applyProposals()
			h.takeSent()
			for _, request := range []*wire.LockRequest{&repeated, txn.request} {
				h.requireReplies(request, &wire.RepeatRequest{Wait: request.Wait, HighestSerial: h.lastSerial})
				h.requireNoState()
				h.handOver()
			}
		})
	}
}

func TestRestartsOfACoordinatorShareOneWatermark(t *testing.T) {
	marks := watermarks{}
	for incarnation := range uint32(100) {
		previous := marks.observeSerial(model.MakeCoordinatorID(peerNode, 0, incarnation), wire.Serial(incarnation+1))
		require.EqualValues(t, incarnation, previous)
	}
	require.Len(t, marks.makeImages(), 1)
	require.Zero(t, marks.observeSerial(model.MakeCoordinatorID(peerNode, 1, 0), 1))
}
