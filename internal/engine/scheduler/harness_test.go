package scheduler

import (
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const (
	localNode, peerNode model.NodeID = 1, 2
	messageCost                      = 2 * time.Microsecond
)

// harness is the Driver and the Machine of one Scheduler. Its clock advances by messageCost for each message.
type harness struct {
	*Scheduler
	inbox  *Inbox
	clock  time.Duration
	events []string
	// onDeliver, unless it is nil, is called with the text of each message.
	onDeliver                    func(text string)
	flushCount, urgentFrameCount int
}

func newHarness() *harness {
	h := &harness{inbox: NewInbox(localNode, 0), clock: time.Second}
	h.Scheduler = New(&loop.Context{Node: localNode, LoopCount: 1, Logger: slog.New(slog.DiscardHandler)}, h, h)
	h.UpdateTime()
	return h
}

func (h *harness) ReadClock() time.Duration { return h.clock }

func (h *harness) UpdateTime() { h.context.SetTime(h.clock, 0) }

func (h *harness) CollectInput(isUrgentOnly bool) {
	if !isUrgentOnly || h.inbox.HasUrgentInput() {
		h.TakeInput(h.inbox)
	}
}

func (h *harness) SendFrame(node model.NodeID, _ wire.Lane, frame []byte, isUrgent bool) {
	if node != localNode {
		if isUrgent {
			h.urgentFrameCount++
		}
		return
	}
	timestamp, envelopes, _ := wire.ParseFrame(frame, nil)
	for _, envelope := range envelopes {
		h.inbox.AddMessage(localNode, timestamp, envelope, h.clock)
	}
}

func (*harness) GetNetworkDelay() time.Duration { return 0 }

func (*harness) CanDeliverEarly(envelope wire.Envelope) bool {
	return !strings.Contains(string(envelope.Payload), "dependent")
}

func (h *harness) Deliver(_ model.NodeID, envelope wire.Envelope) error {
	text := string(envelope.Payload[1:])
	h.clock, h.events = h.clock+messageCost, append(h.events, text)
	if h.onDeliver != nil {
		h.onDeliver(text)
	}
	if text == "malformed" {
		return fmt.Errorf("message %q", text)
	}
	return nil
}

func (h *harness) Flush() { h.flushCount++ }

// makeEnvelope derives the class of a message from the words in text.
func makeEnvelope(text string) wire.Envelope {
	const probeFlag, bulkFlag = 1, 2
	envelope := wire.Envelope{Kind: wire.KindRelease, Payload: append([]byte{0}, text...)}
	for word, flags := range map[string]byte{"pin": 0, "probe": probeFlag, "bulk": bulkFlag} {
		if strings.Contains(text, word) {
			envelope.Kind = wire.KindShardDetection
			envelope.Payload[0] |= flags
		}
	}
	if strings.Contains(text, "append") {
		envelope.Kind = wire.FirstReplicationKind
	}
	if strings.Contains(text, "heartbeat") {
		envelope.Lane = wire.LaneControl
	}
	return envelope
}

func (h *harness) receiveMessages(texts ...string) {
	for _, text := range texts {
		h.inbox.AddMessage(peerNode, 0, makeEnvelope(text), h.clock)
	}
}

func (h *harness) sendMessage(node model.NodeID, text string) {
	envelope := makeEnvelope(text)
	h.context.Send(node, 0, &wire.Encoded{PayloadKind: envelope.Kind, Payload: envelope.Payload})
}

// makeCallback returns a callback that records text, and takes as long as a message.
func (h *harness) makeCallback(text string) func() {
	return func() { h.clock, h.events = h.clock+messageCost, append(h.events, text) }
}

func (h *harness) runUntilIdle() {
	for h.RunIteration(); h.HasWork() || !h.inbox.IsEmpty(); {
		h.RunIteration()
	}
}

func (h *harness) countEvents() map[string]int {
	counts := map[string]int{}
	for _, event := range h.events {
		counts[event]++
	}
	return counts
}

func (*harness) Prefetch([]wire.Envelope) {}
