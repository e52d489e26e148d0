package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReadTimeoutExcludesOnlyTheTimeOfTransfers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout, transferDuration = 15 * time.Second, time.Minute
		transfers, startTime := new(transferClock), time.Now()
		transfers.addTransfers(2)
		time.AfterFunc(transferDuration, func() { transfers.addTransfers(-2) })
		ctx, cancel := withReadTimeout(t.Context(), timeout, transfers)
		defer cancel()
		<-ctx.Done()
		require.Equal(t, transferDuration+timeout, time.Since(startTime))
		require.ErrorIs(t, context.Cause(ctx), context.DeadlineExceeded)
	})
}

func TestOnlyALargeMessageCountsAsATransfer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transfers := new(transferClock)
		receiveMessage := func(chunkCount int) {
			for range chunkCount {
				transfers.addReceivedBytes(minLargeMessageBytes / 4)
				time.Sleep(time.Second)
			}
			transfers.finishMessage()
		}
		for range 100 {
			receiveMessage(3)
		}
		require.Zero(t, transfers.getTotal())
		receiveMessage(13)
		receiveMessage(3)
		require.Equal(t, 10*time.Second, transfers.getTotal())
	})
}
