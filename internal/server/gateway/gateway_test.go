package gateway

import (
	"context"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
)

// The tests of whole sessions run against real nodes, in package e2e.

func TestRegistryGivesEachConnectionEveryLoop(t *testing.T) {
	sessions := newRegistry(2)
	loopIndexes := map[string][]int{}
	for _, address := range []string{"a", "b", "a", "b", "c", "d"} {
		sessions.add(address, func(loopIndex int) *session {
			loopIndexes[address] = append(loopIndexes[address], loopIndex)
			return new(session)
		})
	}
	require.Equal(t, map[string][]int{"a": {0, 1}, "b": {1, 0}, "c": {0}, "d": {1}}, loopIndexes)
	for session := range sessions.sessions {
		sessions.remove(session)
	}
	require.Equal(t, newRegistry(2), sessions)
}

type discardingSender struct{}

func (discardingSender) SendMsg(any) error { return nil }

func TestOutboxBlocksCallsUntilRepliesAreSent(t *testing.T) {
	replies := newOutbox()
	require.NoError(t, replies.addReply(&pb.Reply{Rows: []*pb.Row{{Value: make([]byte, backpressureBytes)}}}))
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, replies.waitForSpace(canceled), context.Canceled)

	replies.close()
	replies.wakeSender()
	require.ErrorIs(t, replies.sendUntilClosed(t.Context(), discardingSender{}), io.EOF)
	require.NoError(t, replies.waitForSpace(canceled))
}

func TestOutboxRefusesRepliesOverItsLimit(t *testing.T) {
	replies := newOutbox()
	replies.sendingBytes = maxUnsentBytes
	require.NoError(t, replies.addReply(&pb.Reply{Handle: 1}))
	require.ErrorIs(t, replies.addReply(&pb.Reply{Handle: 2}), errSlowReader)
}
