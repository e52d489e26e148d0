package gateway

import (
	"context"
	"io"
	"net"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/memorybudget"
)

// retainingSender holds large messages as gRPC does for a client that does not read.
type retainingSender struct{ buffers mem.BufferSlice }

func (s *retainingSender) SendMsg(message any) error {
	s.buffers = append(s.buffers, message.(mem.Buffer))
	return nil
}

// openOutbox returns an outbox with a backlog of byteCount, and the context of its session.
func openOutbox(t *testing.T, budget *replyBudget, byteCount int) (*outbox, context.Context) {
	ctx, end := context.WithCancelCause(t.Context())
	socket, _ := net.Pipe()
	replies := newOutbox(budget, newWatchedConnection(socket), end)
	replies.applyChange(func() { replies.sendingBytes = byteCount })
	budget.enforceLimit()
	time.Sleep(time.Millisecond)
	return replies, ctx
}

func TestOutboxBlocksCallsUntilRepliesAreWritten(t *testing.T) {
	var budget replyBudget
	var sender retainingSender
	replies, _ := openOutbox(t, &budget, 0)
	replies.addReply(&pb.Reply{Rows: []*pb.Row{{Value: make([]byte, backpressureBytes)}}})
	replies.close()
	replies.wakeSender()
	require.ErrorIs(t, replies.sendUntilClosed(t.Context(), &sender, func() {}), io.EOF)
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, replies.waitForSpace(canceled, func() {}), context.Canceled)

	sender.buffers.Free()
	require.NoError(t, replies.waitForSpace(canceled, func() {}))
	require.Zero(t, budget.chargedBytes.Load())
	require.Empty(t, budget.listCandidates())
}

func TestBudgetEvictsLongestStalledLargeSession(t *testing.T) {
	var budget replyBudget
	_, small := openOutbox(t, &budget, chargeUnitBytes)
	reader, reading := openOutbox(t, &budget, memorybudget.UnreadReplies.GetBytes()/2)
	stalledOutbox, stalled := openOutbox(t, &budget, memorybudget.UnreadReplies.GetBytes()/4)
	reader.applyChange(func() { reader.sendingBytes -= chargeUnitBytes })
	_, latest := openOutbox(t, &budget, memorybudget.UnreadReplies.GetBytes()/3)

	require.ErrorIs(t, context.Cause(stalled), errSlowReader)
	for _, survivor := range []context.Context{small, reading, latest, stalledOutbox.connection.lifetime} {
		require.NoError(t, survivor.Err())
	}
}

func TestBudgetClosesConnectionThatRetainsRepliesOfEndedSessions(t *testing.T) {
	var budget replyBudget
	ended, _ := openOutbox(t, &budget, 0)
	ended.applyChange(func() { ended.transportBytes = 2 * memorybudget.UnreadReplies.GetBytes() / abandonedDivisor })
	ended.abandon()
	_, running := openOutbox(t, &budget, memorybudget.UnreadReplies.GetBytes())
	require.NoError(t, running.Err())
	require.Error(t, ended.connection.lifetime.Err())
}

func TestRequestsOfStalledSessionAreCharged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replies, ctx := openOutbox(t, new(replyBudget), memorybudget.UnreadReplies.GetBytes())
		require.Error(t, replies.waitForSpace(ctx, func() {}))
		require.ErrorIs(t, context.Cause(ctx), errSlowReader)
	})
}

func TestRepliesThatGRPCNeverFreesAreCollected(t *testing.T) {
	budget, stream := new(replyBudget), new(retainingSender)
	replies := newOutbox(budget, newWatchedConnection(nil), func(error) { runtime.KeepAlive(stream) })
	replies.addReply(&pb.Reply{Rows: []*pb.Row{{Value: make([]byte, chargeUnitBytes)}}})
	replies.close()
	replies.wakeSender()
	require.ErrorIs(t, replies.sendUntilClosed(t.Context(), stream, func() {}), io.EOF)
	replies.abandon()
	require.Eventually(t, func() bool {
		runtime.GC()
		return budget.chargedBytes.Load() == 0
	}, 10*time.Second, time.Millisecond)
}
