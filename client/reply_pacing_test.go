package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/client"
)

func TestReadsWithADeadlineWaitWhileLargeRepliesAreOutstanding(t *testing.T) {
	t.Parallel()
	const readerCount = 32
	var sentCount atomic.Int32
	node := &fakeNode{intercept: func(call *pb.Call, reply *pb.Reply) *pb.Reply {
		switch {
		case call.Label == "unanswered":
			sentCount.Add(1)
			return nil
		case call.Begin:
			reply.Rows[0].Value = make([]byte, client.MaxValueBytes)
		}
		return reply
	}}
	store := connectToFakes(t, client.Options{NodeTimeout: testTimeout}, node)
	options := client.TxnOptions{Class: "large", DeadlineHint: time.Now().Add(time.Hour)}
	driver, startTime := newAsyncDriver(t, store), time.Now()
	driver.Begin(options)
	require.NoError(t, driver.lockKeys("row"))

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	options.Label = "unanswered"
	for range readerCount / 2 {
		go func() { _, _ = store.Begin(options).Get(ctx, "row") }()
		reader := newAsyncDriver(t, store)
		reader.Begin(options)
		reader.Lock([]string{"row"}, client.Shared, client.LockOption{})
	}
	require.Eventually(t, func() bool { return sentCount.Load() > 0 }, testTimeout, time.Millisecond)
	_, err := store.Begin(client.TxnOptions{Class: "large"}).Get(ctx, "row")
	require.NoError(t, err, "a call without a deadline does not wait")
	if actual := int(sentCount.Load()); time.Since(startTime) < 2*time.Second { // The estimate and the charges then expire.
		require.Less(t, actual, readerCount/4)
	}
}
