package routing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func TestRouteFollowsALaterGenerationAndNeverReturns(t *testing.T) {
	router := newTestRouter(3)
	router.onReady = func(model.ShardID) {}
	undone := wire.LeaderInfo{Term: 2000, Leader: 2, Epoch: 2000, OpenIndex: 900, Replicas: []model.NodeID{2, 3}}
	router.HandleLeaderInfo(2, &undone)
	router.HandleLeaderInfo(1, &wire.LeaderInfo{Term: 1030, Leader: 1, Epoch: 1030, OpenIndex: 50, Replicas: []model.NodeID{1}, Generation: 7})
	require.EqualValues(t, 1030, router.GetEpoch(0))

	countQueries(router, 5*ticksBeforeSearch) // The new leader is silent, and the leases have ended.
	router.HandleLeaderInfo(2, &undone)
	require.Zero(t, router.GetEpoch(0))
	require.EqualValues(t, 1, router.GetLeader(0))
}
