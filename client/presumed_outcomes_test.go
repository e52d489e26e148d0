package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/client"
)

func TestClientUsesThePresumedOutcome(t *testing.T) {
	store := connectToFakes(t, client.Options{}, &fakeNode{intercept: func(_ *pb.Call, reply *pb.Reply) *pb.Reply {
		reply.Outcome, reply.PresumedOutcome = pb.Outcome_OUTCOME_UNKNOWN, pb.Outcome_OUTCOME_UNAVAILABLE
		return reply
	}})
	require.ErrorIs(t, store.Begin(client.TxnOptions{}).Delete(t.Context(), "key"), client.ErrUnavailable)
	require.ErrorIs(t, newAsyncDriver(t, store).lockKeys("key"), client.ErrUnavailable)
}
