package transport

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func exchangeFrames(t *testing.T, first, second *testNode, frameCount uint64) {
	expected := listNumbersThrough(frameCount)
	for _, number := range expected {
		first.sendFrame(2, number, int(number%700))
		second.sendFrame(1, number, int(number%300))
	}
	for _, node := range []*testNode{first, second} {
		node.waitForEvent(t, frameCount)
		waitUntil(t, func() bool { return node.GetStats().QueuedBytes == 0 })
		require.Equal(t, expected, node.getEvents())
	}
}

func runWithAndWithoutTLS(t *testing.T, test func(t *testing.T, usesTLS bool)) {
	for _, usesTLS := range []bool{false, true} {
		t.Run(fmt.Sprintf("tls=%t", usesTLS), func(t *testing.T) { test(t, usesTLS) })
	}
}

func TestSimultaneousDialsDeliverInOrderWithoutReset(t *testing.T) {
	t.Parallel()
	runWithAndWithoutTLS(t, func(t *testing.T, usesTLS bool) {
		first, second := new(testNetwork).startNodePair(t, usesTLS)
		exchangeFrames(t, first, second, 3000)
	})
}

func TestBrokenConnectionsLoseAndDuplicateNothing(t *testing.T) {
	t.Parallel()
	runWithAndWithoutTLS(t, func(t *testing.T, usesTLS bool) {
		first, second := (&testNetwork{maxConnectionBytes: 150_000}).startNodePair(t, usesTLS)
		exchangeFrames(t, first, second, 3000)
		require.Greater(t, first.GetStats().Connections, uint64(5))
	})
}

func TestConcurrentSendersKeepTheirOrder(t *testing.T) {
	t.Parallel()
	const senderCount, frameCount = 4, 2000
	first, second := new(testNetwork).startNodePair(t, false)
	var senders sync.WaitGroup
	for sender := range uint64(senderCount) {
		senders.Go(func() {
			for _, number := range listNumbersThrough(frameCount) {
				first.sendFrame(2, number*senderCount+sender, 0)
			}
		})
	}
	senders.Wait()
	waitUntil(t, func() bool { return len(second.getEvents()) == senderCount*frameCount })
	var lastNumbers [senderCount]uint64
	for _, event := range second.getEvents() {
		lastNumbers[event%senderCount]++
		require.Equal(t, lastNumbers[event%senderCount], event/senderCount)
	}
}

func TestSilentConnectionIsReplacedWithoutLoss(t *testing.T) {
	t.Parallel()
	var network testNetwork
	first, second := network.startNodePair(t, false)
	first.sendFrame(2, 1, 0)
	second.waitForEvent(t, 1)
	network.isPartitioned.Store(true)
	first.sendFrame(2, 2, 0)
	waitUntil(t, func() bool { return first.GetStats().StalledLinks == 1 })
	network.isPartitioned.Store(false)
	first.sendFrame(2, 3, 0)
	second.waitForEvent(t, 3)
	require.Equal(t, []uint64{1, 2, 3}, second.getEvents())
	require.Empty(t, first.getEvents())
}

func TestFramesForUnreachablePeerAreDroppedAndBothEndsReset(t *testing.T) {
	t.Parallel()
	var network testNetwork
	network.isRefusing.Store(true)
	first, second := network.startNodePair(t, false)
	first.sendFrame(2, 1, 0)
	waitUntil(t, func() bool { return first.GetStats().QueuedBytes == frameLengthBytes })
	require.Empty(t, first.getEvents(), "the reset must wait until the link works")
	network.isRefusing.Store(false)
	first.waitForEvent(t, resetEvent)
	second.waitForEvent(t, resetEvent)
	first.sendFrame(2, 2, 0)
	second.waitForEvent(t, 2)
	require.Equal(t, []uint64{resetEvent, 2}, second.getEvents())
}

func TestRestartAtNewAddressResetsBothEndsWithoutDuplicates(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, false)
	restarted, second, first := startNode(t, cluster, 2), startNode(t, cluster, 2), startNode(t, cluster, 1)
	first.setPeerAddress(2, second.address)
	first.sendFrame(2, 1, 0)
	second.waitForEvent(t, 1)
	first.setPeerAddress(2, restarted.address)
	second.Close() // usually before it has acknowledged frame 1
	first.waitForEvent(t, resetEvent)
	first.sendFrame(2, 2, 0)
	restarted.waitForEvent(t, 2)
	require.Equal(t, []uint64{resetEvent, 2}, restarted.getEvents())
	restarted.sendFrame(1, 3, 0)
	first.waitForEvent(t, 3)
}

func TestLongRoundTripCausesNoReset(t *testing.T) {
	t.Parallel()
	first, second := (&testNetwork{delay: 40 * time.Millisecond}).startNodePair(t, true)
	expected := listNumbersThrough(2 * dropTicks)
	for _, number := range expected {
		first.sendFrame(2, number, 0)
		time.Sleep(tickInterval)
	}
	second.waitForEvent(t, 2*dropTicks)
	require.Equal(t, expected, second.getEvents())
}

func TestBackpressureNeitherBlocksSendNorResets(t *testing.T) {
	t.Parallel()
	first, second := new(testNetwork).startNodePair(t, true)
	expected := listNumbersThrough(24)
	second.mutex.Lock() // blocks HandleFrame
	for _, number := range expected {
		first.sendFrame(2, number, 1<<20)
	}
	time.Sleep((dropTicks + redialTicks) * tickInterval)
	second.mutex.Unlock()
	second.waitForEvent(t, 24)
	require.Equal(t, expected, second.getEvents())
}

func TestQueueOverflowResetsBeforeEachGap(t *testing.T) {
	t.Parallel()
	const maxQueueBytes = 64 << 10
	first, second := new(testNetwork).startNodePair(t, false, func(options *Options) { options.MaxQueueBytes = maxQueueBytes })
	second.mutex.Lock()
	for _, number := range listNumbersThrough(200) {
		first.sendFrame(2, number, 1<<10)
		require.LessOrEqual(t, first.GetStats().QueuedBytes, maxQueueBytes+frameLengthBytes)
	}
	second.mutex.Unlock()
	first.waitForEvent(t, resetEvent)
	waitUntil(t, func() bool { return first.GetStats().QueuedBytes == 0 })
	first.sendFrame(2, 201, 0)
	second.waitForEvent(t, 201)
	events := second.getEvents()
	require.Contains(t, events, uint64(resetEvent))
	for index, event := range events[1:] {
		previous := events[index]
		require.True(t, event == resetEvent || previous == resetEvent || event == previous+1, "events: %v", events)
	}
	require.IsIncreasing(t, slices.DeleteFunc(events, func(event uint64) bool { return event == resetEvent }))
}

// frameHandler adapts a function to Handler.
type frameHandler func(frame []byte)

func (h frameHandler) HandleFrame(_ model.NodeID, frame []byte) { h(frame) }

func (frameHandler) HandleReset(model.NodeID) {}

func TestBlockedBulkLaneDoesNotDelayMainLane(t *testing.T) {
	t.Parallel()
	received := [wire.LaneCount]chan bool{make(chan bool, 1), make(chan bool)}
	first, _ := new(testNetwork).startNodePair(t, false, func(options *Options) {
		options.Handler = frameHandler(func(frame []byte) { received[frame[0]] <- true })
	})
	first.Send(2, wire.LaneBulk, []byte{byte(wire.LaneBulk)})
	first.Send(2, wire.LaneBulk, []byte{byte(wire.LaneBulk)})
	first.Flush()
	<-received[wire.LaneBulk]
	first.Send(2, wire.LaneMain, []byte{byte(wire.LaneMain)})
	first.Flush()
	waitUntil(t, func() bool { return len(received[wire.LaneMain]) == 1 })
	<-received[wire.LaneBulk]
}

func BenchmarkRoundTrip(b *testing.B) {
	for _, usesTLS := range []bool{false, true} {
		b.Run(fmt.Sprintf("tls=%t", usesTLS), func(b *testing.B) {
			cluster, replies := newTestCluster(b, usesTLS), make(chan bool, 1)
			var server *testNode
			server = startNode(b, cluster, 2, func(options *Options) {
				options.Handler = frameHandler(func([]byte) { server.sendFrame(1, 1, 100) })
			})
			client := startNode(b, cluster, 1, func(options *Options) {
				options.Handler = frameHandler(func([]byte) { replies <- true })
			})
			client.setPeerAddress(2, server.address)
			for b.Loop() {
				client.sendFrame(2, 1, 100)
				<-replies
			}
		})
	}
}
