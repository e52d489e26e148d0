package eventloop

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

type urgentMessage struct{ textMessage }

func (*urgentMessage) Kind() wire.Kind { return wire.KindShardDetection }

// Code starts with a text whose length, as the first byte, has no flag of a detector message set.
func (m *urgentMessage) Code(c *codec.Codec) {
	new(textMessage(fmt.Sprintf("%8s", m.textMessage))).Code(c)
}

// receiveUrgentFrame queues one frame from peerNode.
func receiveUrgentFrame(group *Group, texts ...textMessage) {
	frame := make([]byte, wire.FrameHeaderBytes)
	for _, text := range texts {
		frame = wire.AppendEnvelope(frame, new(codec.Codec), 0, 0, &urgentMessage{text})
	}
	group.HandleFrame(peerNode, frame)
}

func TestUrgentInputOvertakesABacklogUnlessTheMachineRefuses(t *testing.T) {
	group, machines, _ := newManualGroup(1)
	loop, machine := group.Loops[0], machines[0]
	loop.Post(func() {
		receiveUrgentFrame(group, "probe", "pin")
		group.HandleFrame(peerNode, makeFrame(0, "release", 0))
		loop.PostUrgent(func() { machine.events = append(machine.events, "synced") })
	})
	group.HandleFrame(peerNode, makeFrame(0, "request", 0))
	runUntilIdle(loop)
	require.Equal(t, []string{"pin from 2", "synced", "request from 2", "probe from 2", "release from 2"}, machine.events)
}

func TestBurstOfUrgentMessagesKeepsItsOrderAndStarvesNoOtherInput(t *testing.T) {
	group, machines, _ := newManualGroup(1)
	loop := group.Loops[0]
	loop.Post(func() {
		loop.urgent.usage = urgentUsage{} // as in a new iteration
		receiveUrgentFrame(group, "unpin")
	})
	group.HandleFrame(peerNode, makeFrame(0, "request", 0))
	receiveUrgentFrame(group, slices.Repeat([]textMessage{"pin"}, maxEarlyDeliveries+1)...)
	runUntilIdle(loop)
	require.Equal(t, []string{"request from 2", "pin from 2", "unpin from 2"}, machines[0].events[maxEarlyDeliveries:])
}

func TestEarlyFlushesOfOneIterationAreBounded(t *testing.T) {
	group, machines, _ := newManualGroup(1)
	loop := group.Loops[0]
	loop.Context.NeedsEarlyFlush = true
	for range maxEarlyFlushes + 1 {
		loop.expediteMessages()
	}
	require.EqualValues(t, maxEarlyFlushes, machines[0].flushCount.Load())
}

func TestUrgentFrameIsWrittenBeforeTheNextInput(t *testing.T) {
	group, _, network := newManualGroup(1)
	loop := group.Loops[0]
	loop.Post(func() {
		loop.Context.Send(peerNode+1, 0, new(textMessage("commit")))
		loop.Context.Send(peerNode, 0, &urgentMessage{"probe"})
	})
	loop.Post(func() { network.events = append(network.events, "next input") })
	runUntilIdle(loop)
	require.Equal(t, []string{"frame to 2", "flush to 2"}, network.events[:2])
	require.ElementsMatch(t, []string{"next input", "frame to 3"}, network.events[2:])
}

func TestUrgentMessageFollowsEarlierMessagesOfItsLoop(t *testing.T) {
	group, machines, _ := newManualGroup(2)
	sender := group.Loops[0]
	sender.Post(func() { sender.Context.Send(localNode, wire.RouteAllLoops, new(textMessage("request"))) })
	sender.Post(func() { sender.Context.Send(localNode, wire.RouteAllLoops, &urgentMessage{"probe"}) })
	group.HandleFrame(peerNode, makeFrame(0, "queued", 0))
	runUntilIdle(sender)
	runUntilIdle(group.Loops[1])
	require.Equal(t, []string{"request from 1", "probe from 1", "queued from 2"}, machines[0].events)
	require.Equal(t, []string{"request from 1", "probe from 1"}, machines[1].events)
}

func TestUrgentWritesOfOneIterationAreBounded(t *testing.T) {
	group, _, network := newManualGroup(1)
	loop := group.Loops[0]
	expected := append(slices.Repeat([]string{"frame to 2", "flush to 2"}, maxUrgentWrites), "frame to 2")
	for range 2 {
		network.events = nil
		loop.Post(func() {
			for range maxUrgentWrites + 1 {
				loop.Context.Send(peerNode, 0, &urgentMessage{"probe"})
				loop.expediteMessages()
			}
		})
		runUntilIdle(loop)
		require.Equal(t, expected, network.events)
	}
}

// echoMachine answers each message with an urgent one to its own loop.
type echoMachine struct {
	*recorder
	loop *Loop
}

func (m echoMachine) Deliver(from model.NodeID, envelope wire.Envelope) error {
	m.loop.Context.Send(localNode, 0, &urgentMessage{"echo"})
	return m.recorder.Deliver(from, envelope)
}

func TestMessagesToSelfDoNotStarveOtherInput(t *testing.T) {
	group, machines, _ := newManualGroup(1)
	loop := group.Loops[0]
	loop.machine = echoMachine{machines[0], loop}
	for _, text := range []textMessage{"first", "second"} {
		group.HandleFrame(peerNode, makeFrame(0, text, 0))
		loop.runIteration()
		require.Contains(t, machines[0].events, string(text)+" from 2")
		require.False(t, loop.beginSleep())
	}
}
