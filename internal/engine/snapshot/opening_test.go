package snapshot

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/routing"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/harness/knownissue"
)

// openOnOneNode opens a snapshot of 4,096 shards, whose only leader accepts one step per stepDuration.
func openOnOneNode(t *testing.T, stepDuration time.Duration) (result *Failure) {
	const shardCount = 4096
	h := newReadHarness(t, 0, nil)
	cluster := config.New([]config.Node{{ID: 1}}, shardCount)
	router := routing.New(h.context, cluster, func(model.ShardID) {})
	h.driver = NewDriver(h.context, cluster, router, nil)
	announceLeader := func() {
		for shard := range model.ShardID(shardCount) {
			router.HandleLeaderInfo(1, &wire.LeaderInfo{Shard: shard, Epoch: 1, Replicas: []model.NodeID{1}})
		}
	}
	announceLeader()
	isFinished := false
	h.driver.Open("", time.Minute, func(_ wire.SnapshotID, failure *Failure) { result, isFinished = failure, true })
	for now := h.context.Now(); !isFinished; now += routePollInterval / 4 {
		require.Less(t, now, time.Minute)
		h.context.SetTime(now, int64(now))
		announceLeader()
		h.context.RunTimers()
		h.visitSent(wire.KindSnapshotControl, func(_ model.NodeID, payload []byte) {
			var request wire.SnapshotControl
			require.NoError(t, codec.Unmarshal(payload, &request))
			h.busyUntil = max(h.busyUntil, now) + stepDuration
			h.context.Schedule(h.busyUntil-now, func() { h.driver.HandleReply(&wire.CallReply{Call: request.Call}) })
		})
	}
	return result
}

func TestSnapshotOfManyShardsOpensOnAStarvedNode(t *testing.T) {
	require.Nil(t, openOnOneNode(t, 20*time.Microsecond))
	failure := openOnOneNode(t, 500*time.Microsecond)
	knownissue.ExpectFailure(t, "A starved node cannot hold thousands of shards at once", func(t require.TestingT) { require.Nil(t, failure) })
}
