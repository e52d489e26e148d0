package scheduler

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const backlogLength = 20_000

func repeatText(text string, count int) []string { return slices.Repeat([]string{text}, count) }

func TestControlAndUrgentInputOvertakeABacklog(t *testing.T) {
	h := newHarness()
	h.receiveMessages(repeatText("request", backlogLength)...)
	h.onDeliver = func(string) {
		h.onDeliver = nil
		h.receiveMessages("dependent probe", "pin", "probe", "heartbeat", "release")
		h.inbox.AddCallback(ClassControl, h.makeCallback("synced"), h.clock)
	}
	h.runUntilIdle()
	require.Equal(t, []string{"heartbeat", "synced", "pin", "probe"}, h.events[sliceLength:][:4])
	require.ElementsMatch(t, []string{"dependent probe", "release"}, h.events[backlogLength+4:])
}

func TestEachInputRunsOnceAndOnlyUrgentOnesOvertake(t *testing.T) {
	kinds := []string{"request", "request", "pin", "dependent pin", "probe", "dependent probe", "bulk"}
	for seed := range uint64(20) {
		h, random, sentCount := newHarness(), rand.New(rand.NewPCG(seed, 0)), 0
		receiveBurst := func(maxCount int) {
			for range random.IntN(maxCount) {
				h.receiveMessages(fmt.Sprint(sentCount, " ", kinds[random.IntN(len(kinds))]))
				sentCount++
			}
		}
		h.onDeliver = func(string) { receiveBurst(2) }
		for range 20 {
			receiveBurst(2000)
			h.RunIteration()
		}
		h.runUntilIdle()
		require.Len(t, h.countEvents(), sentCount)
		require.Len(t, h.events, sentCount)
		lastNumbers, highestOrdered := map[string]int{}, -1
		for _, event := range h.events {
			prefix, kind, _ := strings.Cut(event, " ")
			var number int
			_, _ = fmt.Sscan(prefix, &number)
			require.GreaterOrEqual(t, number, lastNumbers[kind], kind)
			lastNumbers[kind] = number
			if strings.HasSuffix(kind, "pin") || kind == "request" {
				require.Greater(t, number, highestOrdered, "a later message has overtaken %q", event)
			}
			if kind == "request" || strings.HasPrefix(kind, "dependent") {
				highestOrdered = max(highestOrdered, number)
			}
		}
	}
}

func TestBulkMessageDoesNotWaitForABacklogOfOthers(t *testing.T) {
	h := newHarness()
	h.receiveMessages(repeatText("request", backlogLength)...)
	h.receiveMessages("bulk")
	h.runUntilIdle()
	require.LessOrEqual(t, slices.Index(h.events, "bulk"), 2*sliceLength)
}

func TestBusyClassesShareTheLoopByWeight(t *testing.T) {
	h := newHarness()
	for _, text := range []string{"bulk", "probe", "request"} {
		h.receiveMessages(repeatText(text, backlogLength)...)
	}
	for range backlogLength {
		h.inbox.AddCallback(ClassCall, h.makeCallback("call"), h.clock)
	}
	h.clock += lateMessageDelay
	for h.countEvents()["request"] == 0 {
		h.RunIteration()
	}
	h.events = nil
	h.receiveMessages(repeatText("append", backlogLength)...)
	for range 20 {
		h.RunIteration()
	}
	counts := h.countEvents()
	require.InEpsilon(t, 1.0/lateCallDivisor, float64(counts["call"])/float64(counts["request"]), 0.1)
	for text, class := range map[string]Class{"append": classReplication, "probe": classProbe, "bulk": classBulk} {
		require.InEpsilon(t, float64(weights[class])/baseWeight, float64(counts[text])/float64(counts["request"]), 0.1, text)
	}
}

func TestCallsHaveTheirFullShareUntilMessagesAreLate(t *testing.T) {
	h := newHarness()
	h.receiveMessages(repeatText("request", backlogLength)...)
	for range backlogLength {
		h.inbox.AddCallback(ClassCall, h.makeCallback("call"), h.clock)
	}
	for start := h.clock; h.clock < start+lateMessageDelay/2; {
		h.RunIteration()
	}
	require.InEpsilon(t, h.countEvents()["request"], h.countEvents()["call"], 0.1)
}

func TestAppendsOvertakeABacklogOfRequestsInOrder(t *testing.T) {
	h := newHarness()
	h.receiveMessages(repeatText("request", backlogLength)...)
	h.receiveMessages("append 1", "append 2")
	h.RunIteration()
	require.Equal(t, []string{"append 1", "append 2"}, h.events[:2])
}

func TestLateProbesDelayTheStartOfTransactions(t *testing.T) {
	h := newHarness()
	h.receiveMessages(repeatText("probe", 4*backlogLength)...)
	for h.context.QueueDelay() <= lateMessageDelay || !h.backlog.queues[ClassMessage].isEmpty() {
		h.RunIteration()
	}
	for range backlogLength {
		h.context.DeferStart(h.makeCallback("start"))
	}
	h.events = nil
	h.RunIteration()
	require.Equal(t, 1, h.countEvents()["start"])
	require.GreaterOrEqual(t, h.countEvents()["probe"], int(maxInputTime/messageCost))
}

func TestCallsDoNotWaitForABacklogOfStarts(t *testing.T) {
	h := newHarness()
	for range backlogLength {
		h.context.DeferStart(h.makeCallback("start"))
	}
	h.RunIteration()
	require.Len(t, h.events, sliceLength)
	h.events = nil
	for range 100 {
		h.inbox.AddCallback(ClassCall, h.makeCallback("call"), h.clock)
	}
	h.RunIteration()
	require.Equal(t, repeatText("call", 100), h.events[:100])
	require.True(t, h.context.HasBacklog)
	require.Positive(t, h.context.StartDelay)
	h.events = nil
	h.receiveMessages(repeatText("request", backlogLength)...)
	h.RunIteration()
	require.Equal(t, 1, h.countEvents()["start"], "a backlog of messages slows the starts, but does not starve them")
	h.runUntilIdle()
	h.RunIteration()
	require.False(t, h.context.HasBacklog)
	require.Zero(t, h.context.StartDelay)
}

func TestBulkMessagesAreDeliveredByShardAndBeforeBulkProbes(t *testing.T) {
	var queued bulkQueue
	var pool batchPool
	add := func(text string, shard uint8) {
		envelope := makeEnvelope(text)
		envelope.Route += 1 << shard
		queued.getOpenBatch(envelope, &pool).addMessage(peerNode, 0, envelope, 0)
	}
	add("bulk probe", 0)
	for range maxShardTurnLength + 1 {
		add("bulk a", 0)
		add("bulk b", 1)
	}
	var delivered []string
	for !queued.isEmpty() {
		queued.runNext(func(source *batch, next *input) {
			delivered = append(delivered, string(source.getEnvelope(next).Payload[1:]))
		})
	}
	turns := slices.Concat(repeatText("bulk a", maxShardTurnLength), repeatText("bulk b", maxShardTurnLength))
	require.Equal(t, append(turns, "bulk a", "bulk b", "bulk probe"), delivered)
}

func TestOnlyBulkMessagesAreMarkedAsBulk(t *testing.T) {
	h := newHarness()
	h.onDeliver = func(text string) { require.Equal(t, text == "bulk", h.context.IsDeliveringBulk) }
	h.receiveMessages("bulk", "malformed", "pin", "bulk")
	h.runUntilIdle()
	require.Len(t, h.events, 4)
	require.False(t, h.context.IsDeliveringBulk)
	require.EqualValues(t, 1, h.GetMalformedCount())
}

func TestTimersAndInputDoNotStarveEachOther(t *testing.T) {
	const planTime = 5 * maxInputTime
	h := newHarness()
	h.receiveMessages(repeatText("request", backlogLength)...)
	h.context.Schedule(1, func() { h.clock += planTime })
	h.RunIteration()
	require.InDelta(t, int(maxInputTime/messageCost), len(h.events), sliceLength)
	h.events = nil
	h.RunIteration()
	require.InDelta(t, int(planTime/messageCost), len(h.events), sliceLength)
	require.Greater(t, h.context.InputDelay, planTime)
}

func TestHeartbeatsPrecedeTimersAfterAPause(t *testing.T) {
	h := newHarness()
	h.context.Schedule(time.Millisecond, h.makeCallback("timeout"))
	h.clock += 2 * pauseThreshold
	h.RunIteration()
	h.receiveMessages("heartbeat")
	h.clock = h.GetNextDeadline()
	h.RunIteration()
	require.Equal(t, []string{"heartbeat", "timeout"}, h.events)
}

func TestUrgentWritesAndEarlyFlushesOfOneIterationAreBounded(t *testing.T) {
	h := newHarness()
	for iterationCount := 1; iterationCount <= 2; iterationCount++ {
		for range 2 * maxUrgentWrites {
			h.inbox.AddCallback(ClassCall, func() {
				h.sendMessage(peerNode, "pin")
				h.context.NeedsEarlyFlush = true
			}, h.clock)
		}
		h.RunIteration()
		require.Equal(t, iterationCount*maxUrgentWrites, h.urgentFrameCount)
		require.Equal(t, iterationCount*(maxEarlyFlushes+1), h.flushCount)
	}
}

func TestMessagesToSelfKeepTheirOrderAndStarveNoOtherInput(t *testing.T) {
	h := newHarness()
	h.inbox.AddCallback(ClassMessage, func() {
		h.sendMessage(localNode, "request")
		h.sendMessage(localNode, "pin")
	}, h.clock)
	h.onDeliver = func(text string) {
		if text == "pin" {
			h.sendMessage(localNode, text)
		}
	}
	h.receiveMessages("release")
	h.RunIteration()
	require.Equal(t, []string{"request", "pin"}, h.events[:2])
	require.Contains(t, h.events, "release")
	require.True(t, h.HasWork())
}

func TestExchangeWithinALoopEndsInTheRoundOfItsCallOrFlush(t *testing.T) {
	h := newHarness()
	h.inbox.AddCallback(ClassCall, func() {
		h.clock += maxExtraRoundsTime
		h.sendMessage(localNode, "request")
	}, h.clock)
	h.onDeliver = func(text string) {
		if text == "request" {
			require.Zero(t, h.flushCount)
			h.sendMessage(localNode, "reply")
			h.context.Schedule(1, func() { h.sendMessage(localNode, "output") })
			h.clock += maxTimeAge
		}
	}
	h.RunIteration()
	require.Equal(t, []string{"request", "reply", "output"}, h.events)
	require.False(t, h.HasWork() || !h.inbox.IsEmpty())
}

func TestBacklogOfMessagesFillsTheInbox(t *testing.T) {
	h, large := newHarness(), strings.Repeat("x", MaxQueuedBytes)
	for range 2 {
		h.receiveMessages(large)
		h.TakeInput(h.inbox)
	}
	require.True(t, h.inbox.IsFull(makeEnvelope("request").Lane))
	require.False(t, h.inbox.IsFull(makeEnvelope("heartbeat").Lane))
	h.runUntilIdle()
	require.Len(t, h.events, 2)
	require.LessOrEqual(t, h.backlog.pools[ClassMessage].freeBytes, maxFreeBytes)
}

// discardingMachine is a Machine that allocates nothing.
type discardingMachine struct{ Machine }

func (discardingMachine) CanDeliverEarly(wire.Envelope) bool { return true }

func (discardingMachine) Deliver(model.NodeID, wire.Envelope) error { return nil }

func TestSteadyTrafficAllocatesNothing(t *testing.T) {
	h := newHarness()
	h.backlog.machine = discardingMachine{h}
	envelopes := []wire.Envelope{makeEnvelope("request"), makeEnvelope("pin"), makeEnvelope("probe"), makeEnvelope("heartbeat")}
	require.Zero(t, testing.AllocsPerRun(100, func() {
		for _, envelope := range envelopes {
			h.inbox.AddMessage(peerNode, 0, envelope, h.clock)
		}
		h.runUntilIdle()
	}))
}

func (discardingMachine) Prefetch([]wire.Envelope) {}
