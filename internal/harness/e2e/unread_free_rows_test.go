package e2e

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/engine"
	"github.com/edgechase/edgechase/internal/server/admin"
)

// The replies total 600 MiB, which exceeds what a node may hold.
func TestUnreadRepliesAreBoundedForFreeRows(t *testing.T) {
	const sessionCount, callCount = 4, 150
	const expectedBytes, toleranceBytes = 128 << 20, 32 << 20
	f := startFixture(t, 2)
	large := bytes.Repeat([]byte("v"), client.MaxValueBytes)
	writer := beginWriter(t, f.store, "small", "{0}small")
	require.NoError(t, writer.Put(t.Context(), "{1}large", large))
	require.NoError(t, writer.Commit(t.Context()))
	var request pb.SessionRequest
	for handle := range uint64(callCount) {
		call := makeFirstCall(handle, "{1}large")
		call.Keys = append(call.Keys, []byte("{0}small"))
		request.Calls = append(request.Calls, call)
	}
	var sessions []pb.StoreService_SessionClient
	var unreadBytes int64
	f.store = f.connectTo(t, f.getAddress(1))
	for range sessionCount {
		session := f.openSession(t)
		require.NoError(t, session.Send(&request))
		sessions = append(sessions, session)
		f.waitForStats(t, func(stats *engine.Stats) bool { return int(stats.OpenTransactions) == len(sessions)*callCount })

		// Each read follows the messages before it: first the session's requests, and then their replies.
		f.waitForStats(t, func(stats *engine.Stats) bool { return stats.Admission.DelayedTransactions == 0 })
		require.Len(t, f.readValues(t, "{0}small", "{1}large")[1], len(large))
		f.waitForStats(t, func(stats *engine.Stats) bool { return stats.Credit.QueuedBytes == 0 })
		require.Len(t, f.readValues(t, "{0}small", "{1}large")[1], len(large))
		status, err := f.admin.GetNodeStatus(t.Context(), 1)
		require.NoError(t, err)
		unreadBytes = status.UnreadReplyBytes
		require.LessOrEqual(t, unreadBytes, int64(expectedBytes+toleranceBytes))
	}
	require.InDelta(t, expectedBytes, unreadBytes, toleranceBytes)

	for _, session := range sessions {
		for _, reply := range receiveReplies(t, session, callCount) {
			require.Len(t, reply.Rows, 2, reply.Outcome)
			require.True(t, bytes.Equal(large, reply.Rows[0].Value))
			require.Equal(t, "small", string(reply.Rows[1].Value))
		}
	}
	f.waitForNodeStatus(t, 1, func(status *admin.NodeStatus) bool { return status.UnreadReplyBytes == 0 })
}
