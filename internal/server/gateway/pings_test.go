package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
)

// queueingLoop keeps its callbacks until a test runs them.
type queueingLoop struct {
	Loop
	ordinary, urgent chan func()
	isLate           bool
}

func (l queueingLoop) IsLate() bool { return l.isLate }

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

func TestLastPlacementAnswersForALateLoop(t *testing.T) {
	s, loop := openQueuedSession(t)
	s.outbox = newOutbox(new(replyBudget), nil, nil)
	s.outbox.addPlacement(&pb.Placement{LoopCount: 1})
	placementBytes := s.outbox.getBacklogBytes()
	s.answerPingUrgently()
	require.Equal(t, placementBytes, s.outbox.getBacklogBytes())
	loop.isLate = true
	s.loop = loop
	s.answerPingUrgently()
	require.Equal(t, 2*placementBytes, s.outbox.getBacklogBytes())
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
