package eventloop

import (
	"bytes"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/clusterversion"
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/scheduler"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const (
	localNode, peerNode model.NodeID = 1, 2

	testTimeout = 20 * time.Second
)

var testVersion = clusterversion.NewTracker(clusterversion.State{}, nil)

var testCluster = &config.Cluster{InitialNodeCount: 1, Timers: config.Timers{Heartbeat: 100 * time.Millisecond, Election: 500 * time.Millisecond}}

type textMessage string

func (m *textMessage) Code(c *codec.Codec) { codec.String(c, (*string)(m)) }

func (*textMessage) Kind() wire.Kind { return 1 }

// recorder is a StateMachine and a Network that records its calls.
type recorder struct {
	queueDelay atomic.Int64
	events     []string
	// orderedEvents has the events of the messages that the scheduler may not reorder.
	orderedEvents []string
	flushCount    atomic.Int32
}

func (*recorder) CanDeliverEarly(wire.Envelope) bool { return false }

func (r *recorder) Deliver(from model.NodeID, envelope wire.Envelope) error {
	var text textMessage
	err := codec.Unmarshal(envelope.Payload, &text)
	r.events = append(r.events, fmt.Sprintf("%s from %d", bytes.TrimSpace([]byte(text)), from))
	if !envelope.IsUrgent() && !envelope.IsBulk() {
		r.orderedEvents = append(r.orderedEvents, r.events[len(r.events)-1])
	}
	return err
}

func (r *recorder) HandleLinkReset(model.NodeID) { r.events = append(r.events, "reset") }

func (r *recorder) Send(peer model.NodeID, _ wire.Lane, _ []byte) {
	r.events = append(r.events, fmt.Sprintf("frame to %d", peer))
}

func (r *recorder) Flush() { r.flushCount.Add(1) }

func (r *recorder) GetQueueDelay() time.Duration { return time.Duration(r.queueDelay.Load()) }

func (r *recorder) FlushLink(peer model.NodeID, _ wire.Lane) {
	r.events = append(r.events, fmt.Sprintf("flush to %d", peer))
}

// newManualGroup returns a group whose iterations the test runs itself.
func newManualGroup(loopCount int) (group *Group, machines []*recorder, network *recorder) {
	group, network = NewGroup(localNode, loopCount, testCluster, testVersion, slog.New(slog.DiscardHandler)), new(recorder)
	group.network = network
	for index, loop := range group.Loops {
		machines = append(machines, new(recorder))
		loop.setMachine(machines[index])
	}
	return group, machines, network
}

func runUntilIdle(loop *Loop) {
	for loop.runIteration(); !loop.beginSleep(); {
		loop.runIteration()
	}
}

func makeFrame(timestamp model.Timestamp, text textMessage, routes ...wire.Route) []byte {
	frame := make([]byte, wire.FrameHeaderBytes)
	wire.SetFrameHeader(frame, timestamp, wire.LaneMain)
	for _, route := range routes {
		frame = wire.AppendEnvelope(frame, new(codec.Codec), route, 0, &text)
	}
	return frame
}

func TestFramesAndResetsReachTheirLoopsInOrder(t *testing.T) {
	const futureTimestamp = model.Timestamp(1 << 63)
	group, machines, _ := newManualGroup(model.MaxLoopCount)
	group.HandleFrame(peerNode, makeFrame(futureTimestamp, "first", 1, model.MaxLoopCount+1))
	group.HandleFrame(peerNode, makeFrame(0, "truncated", 1, 1)[:30])
	group.HandleReset(peerNode)
	group.HandleFrame(peerNode, makeFrame(0, "second", wire.RouteAllLoops))
	for index, loop := range group.Loops {
		runUntilIdle(loop)
		expected := []string{"reset", "second from 2"}
		if index == 1 {
			expected = append([]string{"first from 2", "first from 2"}, expected...)
		}
		require.Equal(t, expected, machines[index].events)
		require.Equal(t, index == 1, loop.Context.NextTimestamp() > futureTimestamp)
	}
}

func TestLocalMessagesBypassTheNetwork(t *testing.T) {
	group, machines, network := newManualGroup(2)
	sender := group.Loops[0]
	sender.Post(func() {
		sender.Context.Send(localNode, wire.RouteAllLoops, new(textMessage("local")))
		sender.Context.Send(peerNode, 0, new(textMessage("remote")))
		sender.AfterFlush(func() { network.events = append(network.events, "after flush") })
	})
	runUntilIdle(sender)
	runUntilIdle(group.Loops[1])
	require.Equal(t, []string{"local from 1"}, machines[0].events)
	require.Equal(t, []string{"local from 1"}, machines[1].events)
	require.Equal(t, []string{"frame to 2", "after flush"}, network.events)
}

func TestOverlappingIterationsShareOneFlush(t *testing.T) {
	group, _, network := newManualGroup(4)
	group.runningLoops.Store(4)
	var callbackCount int32
	group.Loops[0].AfterFlush(func() { callbackCount++ })
	for _, step := range []struct {
		now                time.Duration
		expectedFlushCount int32
	}{
		{maxFlushInterval, 0},
		{2 * maxFlushInterval, 1}, // overdue
		{2 * maxFlushInterval, 1},
		{2 * maxFlushInterval, 2}, // the last running loop
	} {
		group.finishIteration(step.now)
		require.Equal(t, step.expectedFlushCount, network.flushCount.Load())
		require.Equal(t, min(step.expectedFlushCount, 1), callbackCount)
	}
}

func TestEachInputSeesFreshTime(t *testing.T) {
	group, _, _ := newManualGroup(1)
	loop := group.Loops[0]
	var times []time.Duration
	for range 2 {
		loop.Post(func() {
			times = append(times, loop.Context.Now())
			time.Sleep(time.Millisecond)
		})
	}
	runUntilIdle(loop)
	require.GreaterOrEqual(t, times[1]-times[0], time.Millisecond)
}

func TestFullInboxBlocksOnlyPeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group, _, _ := newManualGroup(1)
		frame := makeFrame(0, textMessage(make([]byte, scheduler.MaxQueuedBytes)), 0)
		accepted := make(chan bool, 3)
		go func() {
			for range cap(accepted) {
				group.HandleFrame(peerNode, frame)
				accepted <- true
			}
		}()
		for expectedCount, unblock := range []func(){
			func() { group.Loops[0].Post(func() {}) },
			func() { group.Loops[0].inbox.moveInputTo(group.Loops[0].scheduler) },
			group.Stop,
		} {
			unblock()
			synctest.Wait()
			require.Len(t, accepted, expectedCount+1)
		}
	})
}

func TestRunningLoopFiresTimersMeasuresQueueDelayAndStops(t *testing.T) {
	group := NewGroup(localNode, 2, testCluster, testVersion, slog.New(slog.DiscardHandler))
	group.Start(new(recorder), []StateMachine{new(recorder), new(recorder)})
	loop, isLoaded := group.Loops[1], true
	var runSlowInput func()
	runSlowInput = func() {
		if isLoaded {
			loop.Post(runSlowInput)
			time.Sleep(2 * wire.TargetQueueDelay)
		}
	}
	loop.Post(func() { loop.Context.Schedule(time.Millisecond, runSlowInput) })
	hasQueue := func() (isLate bool) {
		_ = loop.Call(t.Context(), func() { isLate = loop.Context.QueueDelay() > wire.TargetQueueDelay })
		return isLate
	}
	require.Eventually(t, hasQueue, testTimeout, time.Millisecond)
	require.NoError(t, loop.Call(t.Context(), func() { isLoaded = false }))
	require.Eventually(t, func() bool { return !hasQueue() }, testTimeout, time.Millisecond)
	group.Stop()
	require.ErrorIs(t, loop.Call(t.Context(), func() {}), ErrStopped)
}

func FuzzFrameRouting(f *testing.F) {
	f.Add(makeFrame(7, "text", 0, 1, 5, wire.RouteAllLoops))
	f.Add(append(makeFrame(7, "first", 0), makeFrame(7, "second", wire.RouteAllLoops)[wire.FrameHeaderBytes:]...))
	f.Fuzz(func(t *testing.T, frame []byte) {
		const loopCount = 3
		group, machines, _ := newManualGroup(loopCount)
		group.HandleFrame(peerNode, frame)
		_, envelopes, _ := wire.ParseFrame(frame, nil)
		for index, loop := range group.Loops {
			var expected recorder
			for _, envelope := range envelopes {
				if envelope.Route == wire.RouteAllLoops || int(envelope.Route)%loopCount == index {
					_ = expected.Deliver(peerNode, envelope)
				}
			}
			runUntilIdle(loop)
			require.ElementsMatch(t, expected.events, machines[index].events)
			require.Equal(t, expected.orderedEvents, machines[index].orderedEvents)
		}
	})
}

func TestUrgentFrameIsWrittenBeforeTheNextInput(t *testing.T) {
	group, _, network := newManualGroup(1)
	loop := group.Loops[0]
	loop.Post(func() {
		loop.Context.Send(peerNode+1, 0, new(textMessage("commit")))
		loop.Context.Send(peerNode, 0, new(wire.Intent))
		loop.PostUrgent(func() { network.events = append(network.events, "synced") })
	})
	loop.Post(func() { network.events = append(network.events, "next input") })
	runUntilIdle(loop)
	require.Equal(t, []string{"frame to 2", "flush to 2", "synced"}, network.events[:3])
	require.ElementsMatch(t, []string{"next input", "frame to 3"}, network.events[3:])
}

func TestFullInboxDoesNotBlockTheControlLane(t *testing.T) {
	group, machines, _ := newManualGroup(1)
	group.HandleFrame(peerNode, makeFrame(0, textMessage(make([]byte, scheduler.MaxQueuedBytes)), 0))
	heartbeat := makeFrame(0, "heartbeat", 0)
	wire.SetFrameHeader(heartbeat, 0, wire.LaneControl)
	group.HandleFrame(peerNode, heartbeat)
	runUntilIdle(group.Loops[0])
	require.Len(t, machines[0].events, 2)
	require.Equal(t, "heartbeat from 2", machines[0].events[0])
}

func (*recorder) Prefetch([]wire.Envelope) {}
