package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// queueingLoop keeps its callbacks until a test runs them.
type queueingLoop struct {
	Loop
	ordinary, urgent chan func()
}

func (l queueingLoop) Post(callback func()) { l.ordinary <- callback }

func (l queueingLoop) PostUrgent(callback func()) { l.urgent <- callback }

func openQueuedSession(t *testing.T) (*receiver, queueingLoop) {
	loop := queueingLoop{ordinary: make(chan func(), 16), urgent: make(chan func(), 16)}
	return newReceiver(&session{loop: loop, ctx: t.Context()}, false), loop
}

func TestOnlyADelayedPingOvertakesCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, loop := openQueuedSession(t)
		s.postPing(0)
		(<-loop.ordinary)()
		time.Sleep(2 * maxPingDelay)
		require.Empty(t, loop.urgent)
		s.postPing(0)
		time.Sleep(2 * maxPingDelay)
		require.Len(t, loop.urgent, 1)
	})
}

func TestBlockedReceiverRequestsPlacementsPeriodically(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, loop := openQueuedSession(t)
		require.NoError(t, s.acquirePostedBytes(maxPostedBytes))
		require.Empty(t, loop.urgent)
		go func() { assert.NoError(t, s.acquirePostedBytes(1)) }()
		time.Sleep(5 * maxPingDelay / 2)
		s.postedBytes.Release(maxPostedBytes)
		time.Sleep(2 * maxPingDelay)
		require.Len(t, loop.urgent, 3)
	})
}
