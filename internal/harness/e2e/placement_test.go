package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
)

func TestRepliesAnnounceNewLeadersWithoutAPing(t *testing.T) {
	f := startFixture(t, 12)
	session := f.openSession(t)
	require.NoError(t, session.Send(new(pb.SessionRequest)))
	response, err := session.Recv()
	require.NoError(t, err)
	initialCount := len(response.GetPlacement().GetServingShards())
	require.NoError(t, f.StopNodes(2))
	for deadline := time.Now().Add(time.Minute); len(response.GetPlacement().GetServingShards()) <= initialCount; {
		require.True(t, time.Now().Before(deadline), "no placement has more than %d shards", initialCount)
		require.NoError(t, session.Send(&pb.SessionRequest{Calls: []*pb.Call{{Handle: 1, Begin: true}}})) // Its reply needs no shard.
		response, err = session.Recv()
		require.NoError(t, err)
	}
}
