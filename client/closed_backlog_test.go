package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/client"
)

func TestCloseEndsUnsentPipelinedCallsWithAKnownOutcome(t *testing.T) {
	t.Parallel()
	node := &fakeNode{initialCreditCount: 1, reservedIDs: &pb.ReservedIDs{FirstSequence: 100, Count: 1000}}
	node.intercept = func(*pb.Call, *pb.Reply) *pb.Reply { return nil }
	store := connectToFakes(t, client.Options{}, node)
	options, results := client.TxnOptions{Class: "flood"}, make(chan error, 2)
	go func() { _ = putRow(t.Context(), store, options) }()
	takeCredit(t, store, options.Class)
	require.Eventually(t, func() bool { return node.beginCount.Load() == 2 }, time.Minute, time.Millisecond)
	go func() {
		_, err := store.RunSteps(t.Context(), options, client.Put("key", nil))
		results <- err
	}()
	queued := newAsyncDriver(t, store)
	queued.Begin(options)
	queued.CommitSteps(nil, []client.Step{client.Put("key", nil)}, client.LockOption{})
	time.Sleep(100 * time.Millisecond) // RunSteps must end with ErrClosed whether or not it has queued its call.
	store.Close()
	for _, err := range []error{<-results, queued.waitForResult()} {
		require.ErrorIs(t, err, client.ErrClosed)
		require.NotErrorIs(t, err, client.ErrOutcomeUnknown)
	}
}
