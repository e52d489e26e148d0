package snapshot

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func TestLostCloseIsRepeatedUntilItIsConfirmed(t *testing.T) {
	h := newReadHarness(t, 0, nil)
	var requestCount, resultCount int
	h.driver.Close(wire.SnapshotID{Sequence: 1}, []model.ShardID{0}, func(failure *Failure) {
		require.Nil(t, failure)
		resultCount++
	})
	for now := h.context.Now(); now < time.Minute; now += routePollInterval {
		h.context.SetTime(now, int64(now))
		h.driver.router.HandleLeaderInfo(1, &wire.LeaderInfo{Epoch: 1, Replicas: []model.NodeID{1, 2, 3}})
		h.context.RunTimers()
		h.visitSent(wire.KindSnapshotControl, func(_ model.NodeID, payload []byte) {
			var request wire.SnapshotControl
			require.NoError(t, codec.Unmarshal(payload, &request))
			if requestCount++; requestCount == 2 {
				h.driver.HandleReply(&wire.CallReply{Call: request.Call})
			}
		})
	}
	require.Equal(t, 2, requestCount)
	require.Equal(t, 1, resultCount)
}

// visitSent drains the sent messages, and visits those of kind.
func (h *readHarness) visitSent(kind wire.Kind, visit func(node model.NodeID, payload []byte)) {
	h.context.DrainFrames(func(node model.NodeID, _ wire.Lane, frame []byte) {
		_, envelopes, err := wire.ParseFrame(frame, nil)
		require.NoError(h.t, err)
		for _, envelope := range envelopes {
			if envelope.Kind == kind {
				visit(node, envelope.Payload)
			}
		}
	})
}
