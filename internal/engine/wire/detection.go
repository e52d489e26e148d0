package wire

import (
	"github.com/edgechase/edgechase/deadlock"
	"github.com/edgechase/edgechase/internal/base/codec"
)

// ShardDetection carries a detector message to a shard.
type ShardDetection struct{ deadlock.Message }

// Code implements codec.Value.
func (m *ShardDetection) Code(c *codec.Codec) { codeDetection(c, &m.Message) }

// CoordinatorDetection carries a detector message to a coordinator.
type CoordinatorDetection struct{ deadlock.Message }

// Code implements codec.Value.
func (m *CoordinatorDetection) Code(c *codec.Codec) { codeDetection(c, &m.Message) }

func codeDetection(c *codec.Codec, message *deadlock.Message) {
	isProbe := !c.IsDecoding() && message.IsProbe()
	codec.Bool(c, &isProbe)
	message.Code(c)
}

// IsProbe is deadlock.Message.IsProbe for a message that is not decoded.
func (e Envelope) IsProbe() bool {
	return (e.Kind == KindShardDetection || e.Kind == KindCoordinatorDetection) && len(e.Payload) > 0 && e.Payload[0] != 0
}

// DetectionTraffic counts sent detector messages, including those that stay on one node.
type DetectionTraffic struct {
	Messages, Probes, Bytes uint64
}

// Count adds a message of size bytes.
func (t *DetectionTraffic) Count(message deadlock.Message, size int) {
	t.Messages++
	t.Bytes += uint64(size)
	if message.IsProbe() {
		t.Probes++
	}
}
