package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func TestCommitWindowLimitsBytesInFlight(t *testing.T) {
	const valueBytes = commitWindowBytes / 2
	c := newTestCoordinator()
	requireSentBytes := func(expected int, reason string) {
		t.Helper()
		sentBytes := 0
		c.Context.DrainFrames(func(_ model.NodeID, _ wire.Lane, frame []byte) { sentBytes += len(frame) })
		const maxOverheadBytes = 800
		require.InDelta(t, expected, sentBytes, maxOverheadBytes, reason)
	}
	var txns [5]*transaction
	for index := range txns {
		txns[index] = startTestCommit(c, "{0}key", valueBytes)
	}
	requireSentBytes(commitWindowBytes, "two commits fill the window")
	c.HandleRouteReady(0)
	requireSentBytes(commitWindowBytes, "a route change repeats only the commits in flight")
	startTestCommit(c, "{0}key", 1000)
	requireSentBytes(1000, "a small commit bypasses the window")
	c.commits.handleReply(&wire.CommitReply{Txn: txns[2].id, Status: wire.CommitLockLost})
	requireSentBytes(0, "a queued commit frees no space")
	c.commits.handleReply(&wire.CommitReply{Txn: txns[0].id, Status: wire.CommitApplied})
	requireSentBytes(valueBytes, "a successful commit frees its space")
	c.commits.handleReply(&wire.CommitReply{Txn: txns[1].id, Status: wire.CommitLockLost})
	requireSentBytes(valueBytes, "a failed commit frees its space")
	require.Empty(t, c.commits.window.queue)
}

func TestCommitBacklogRefusesNewTransactions(t *testing.T) {
	c := newTestCoordinator()
	first := startTestCommit(c, "{0}key", model.MaxValueBytes)
	for range 1 + maxQueuedCommitBytes/model.MaxValueBytes {
		startTestCommit(c, "{0}key", model.MaxValueBytes)
	}
	session, begin := c.OpenSession(nil), &pb.Call{Begin: true}
	require.Equal(t, model.OutcomeOverloaded, session.checkBegin(begin).outcome)
	c.commits.handleReply(&wire.CommitReply{Txn: first.id, Status: wire.CommitApplied})
	require.Equal(t, model.OutcomeOpen, session.checkBegin(begin).outcome)
}

func TestUnreachableShardDoesNotDelayCommitsToOtherShards(t *testing.T) {
	c := newTestCoordinator()
	var stalled []*transaction
	for range 20 {
		stalled = append(stalled, startTestCommit(c, "{0}key", model.MaxValueBytes))
	}
	healthy := startTestCommit(c, "{1}key", 2<<10)
	elapsed := advanceUntil(c, func() bool {
		c.Router.MarkAlive(1)
		return healthy.mayHaveCommitted()
	})
	require.Less(t, elapsed, time.Second, "delay of a 2 KiB commit to the reachable shard")

	c.Router.HandleLeaderInfo(3, &wire.LeaderInfo{Shard: 0, Epoch: 1, OpenIndex: 1})
	for _, txn := range stalled {
		require.NotEqual(t, windowSuspended, txn.window.position)
	}
	require.InDelta(t, commitWindowBytes, c.commits.window.bytesAt[windowInFlight], 4<<10, "the window limits the resumed commits")
}
