package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// drainCommits ends an iteration, and returns the number of commit requests that it began to send to each node, and the sent markers.
func drainCommits(t *testing.T, c *Coordinator) (requestCounts map[model.NodeID]int, markers []wire.CreditMarker) {
	t.Helper()
	c.Links.Flush()
	requestCounts = map[model.NodeID]int{}
	c.Context.DrainFrames(func(node model.NodeID, _ wire.Lane, frame []byte) {
		_, envelopes, err := wire.ParseFrame(frame, nil)
		require.NoError(t, err)
		for _, envelope := range envelopes {
			if envelope.Kind == wire.KindFragment {
				var fragment wire.Fragment
				require.NoError(t, codec.Unmarshal(envelope.Payload, &fragment))
				require.Equal(t, wire.KindCommitRequest, fragment.MessageKind)
				if fragment.Offset == 0 {
					requestCounts[node]++
				}
			}
			if envelope.Kind == wire.KindCreditMarker {
				marker := wire.CreditMarker{}
				require.NoError(t, new(codec.Codec).Decode(envelope.Payload, &marker))
				markers = append(markers, marker)
			}
		}
	})
	return requestCounts, markers
}

func startLargeCommits(c *Coordinator, count int) (txns []*transaction) {
	for range count {
		txns = append(txns, startTestCommit(c, "{0}key", model.MaxValueBytes))
	}
	return txns
}

func TestCommitRequestsWaitForLinkCredit(t *testing.T) {
	c := newTestCoordinator()
	txns := startLargeCommits(c, 3)
	requestCounts, markers := drainCommits(t, c)
	require.Equal(t, map[model.NodeID]int{2: 1}, requestCounts, "one commit fills the window")
	require.False(t, txns[1].mayHaveCommitted())

	c.commits.abandonCommit(txns[1], makeUnavailable(0))
	laterCount := 0
	for len(markers) > 0 {
		last := markers[len(markers)-1]
		last.IsReturned = true
		c.Links.HandleMarker(2, 0, &last)
		requestCounts, markers = drainCommits(t, c)
		laterCount += requestCounts[2]
	}
	require.Equal(t, 1, laterCount, "a commit that ended in the queue is not sent")
	require.True(t, txns[2].mayHaveCommitted())
}

func TestFullLinkDoesNotDelayCommitsToOtherNodes(t *testing.T) {
	c := newTestCoordinator()
	startLargeCommits(c, 3)
	require.True(t, startTestCommit(c, "{1}key", 2<<10).mayHaveCommitted())
}

func TestQueuedCommitsFollowTheLeaderOnce(t *testing.T) {
	c := newTestCoordinator()
	startLargeCommits(c, 3)
	drainCommits(t, c)
	c.Router.HandleLeaderInfo(3, &wire.LeaderInfo{Shard: 0, Epoch: 1, OpenIndex: 1})
	c.HandleRouteReady(0)
	totalCount := 0
	for range 100 {
		requestCounts, _ := drainCommits(t, c)
		require.Zero(t, requestCounts[2], "requests to the former leader")
		require.LessOrEqual(t, requestCounts[3], 1, "the new leader's window limits the repeated requests")
		totalCount += requestCounts[3]
		c.Links.HandleLinkReset(2)
		c.Links.HandleLinkReset(3)
	}
	require.Equal(t, 4, totalCount, "only the request in flight is sent again for each route change")
}
