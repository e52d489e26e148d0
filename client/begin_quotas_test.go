package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/model"
)

func TestFirstCallsBeyondTheQuotaStayInTheClient(t *testing.T) {
	t.Parallel()
	node, options := new(fakeNode), client.TxnOptions{Class: "flood"}
	node.quota.Store(&pb.BeginQuota{Class: options.Class})
	store := connectToFakes(t, client.Options{}, node)
	queued, canceled := newAsyncDriver(t, store), newAsyncDriver(t, store)
	queued.Begin(options)
	queued.Lock([]string{"key"}, client.Shared, client.LockOption{})
	canceled.Begin(options)
	canceled.Lock([]string{"key"}, client.Shared, client.LockOption{})
	canceled.Cancel()
	require.ErrorIs(t, canceled.waitForResult(), client.ErrCanceled)
	require.ErrorIs(t, store.Begin(options).Delete(t.Context(), "key", client.WithNoWait()), client.ErrOverloaded)
	require.NoError(t, putRow(t.Context(), store, client.TxnOptions{Class: "bystander"}))
	require.EqualValues(t, 1, node.beginCount.Load())

	node.quota.Store(&pb.BeginQuota{Class: options.Class, Unlimited: true}) // The answer to a health check carries it.
	require.NoError(t, queued.waitForResult())
	require.EqualValues(t, 2, node.beginCount.Load())
}

func TestPipelinedCallAfterAQuotaIsResolvedByTheIDThatItWasSentWith(t *testing.T) {
	t.Parallel()
	sequences := make(chan uint64, 2)
	node := &fakeNode{reservedIDs: &pb.ReservedIDs{FirstSequence: 100, Count: 1000}, intercept: func(call *pb.Call, reply *pb.Reply) *pb.Reply {
		if call.Begin {
			sequences <- call.TxnSequence
		}
		if reply.Outcome = pb.Outcome_OUTCOME_COMMITTED; call.Class == "bystander" {
			return reply
		}
		return nil
	}}
	node.quota.Store(&pb.BeginQuota{Class: "flood"})
	store := connectToFakes(t, client.Options{OutcomeTimeout: time.Millisecond}, node)
	queued := newAsyncDriver(t, store)
	queued.Begin(client.TxnOptions{Class: "flood"})
	queued.CommitSteps(nil, []client.Step{client.Put("key", nil)}, client.LockOption{})
	_, err := store.RunSteps(t.Context(), client.TxnOptions{Class: "bystander"}, client.Put("key", nil))
	require.NoError(t, err)
	bystanderSequence := <-sequences

	node.quota.Store(&pb.BeginQuota{Class: "flood", Unlimited: true})
	sequence := <-sequences
	require.Greater(t, sequence, bystanderSequence)
	queued.Cancel()
	var unknown *client.UnknownOutcomeError
	require.ErrorAs(t, queued.waitForResult(), &unknown)
	require.Equal(t, model.TxnID{Sequence: sequence}.String(), unknown.TxnID)
}
