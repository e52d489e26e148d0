package snapshot

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// The followers apply the seal after catchUpDelay. The leader stays one entry ahead of them, as under load.
func TestRefusalIsFinalOnlyFromAReplicaThatHasCaughtUp(t *testing.T) {
	const shortDelay, sealIndex = 300 * time.Millisecond, 10
	for name, test := range map[string]struct {
		leaderStatus, expectedStatus wire.CallStatus
		catchUpDelay, maxDuration    time.Duration
	}{
		"damaged leader":    {wire.StatusDamaged, wire.StatusOK, shortDelay, time.Second},
		"restarted leader":  {wire.StatusMissing, wire.StatusOK, shortDelay, time.Second},
		"expired snapshot":  {wire.StatusMissing, wire.StatusMissing, shortDelay, time.Second},
		"lagging followers": {wire.StatusMissing, wire.StatusSilent, time.Hour, time.Minute},
	} {
		h := newReadHarness(t, 0, nil)
		startTime, result := h.context.Now(), (*wire.CallReply)(nil)
		h.driver.Read(0, wire.SnapshotRead{MaxRows: 1, MaxBytes: 1}, func() bool { return false }, func(reply *wire.CallReply) { result = reply })
		for elapsed := time.Duration(0); result == nil; elapsed += time.Millisecond {
			require.Less(t, elapsed, test.maxDuration, name)
			h.context.SetTime(startTime+elapsed, int64(startTime+elapsed))
			h.context.RunTimers()
			h.driver.Flush()
			var replies []wire.CallReply
			h.visitSent(wire.KindSnapshotRead, func(node model.NodeID, payload []byte) {
				var request wire.SnapshotRead
				require.NoError(t, codec.Unmarshal(payload, &request))
				reply := wire.CallReply{Call: request.Call, Status: wire.StatusMissing, AppliedIndex: sealIndex - 1}
				if laterCount := uint64(elapsed / test.catchUpDelay); node == 1 {
					reply.Status, reply.AppliedIndex, reply.IsCurrent = test.leaderStatus, sealIndex+laterCount, true
				} else if laterCount > 0 {
					reply.Status, reply.AppliedIndex = test.expectedStatus, sealIndex-1+laterCount
				}
				replies = append(replies, reply)
			})
			for index := range replies {
				h.driver.HandleReply(&replies[index])
			}
		}
		require.Equal(t, test.expectedStatus, result.Status, name)
	}
}
