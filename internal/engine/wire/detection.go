package wire

import (
	"github.com/edgechase/edgechase/deadlock"
	"github.com/edgechase/edgechase/internal/base/codec"
)

// Kinds of the messages of the detector to shards.
const (
	KindShardDetection = firstShardKind + detectionKinds + iota
)

// Kinds of the messages of the detector to coordinators.
const (
	KindCoordinatorDetection = FirstCoordinatorKind + detectionKinds + iota
)

func init() {
	registerMessage[ShardDetection]()
	registerMessage[CoordinatorDetection]()
}

// ShardDetection carries a detector message to a shard.
type ShardDetection struct{ deadlock.Message }

// Kind implements Message.
func (*ShardDetection) Kind() Kind { return KindShardDetection }

// Code implements codec.Value.
func (m *ShardDetection) Code(c *codec.Codec) { codeDetection(c, &m.Message) }

// CoordinatorDetection carries a detector message to a coordinator.
type CoordinatorDetection struct{ deadlock.Message }

// Kind implements Message.
func (*CoordinatorDetection) Kind() Kind { return KindCoordinatorDetection }

// Code implements codec.Value.
func (m *CoordinatorDetection) Code(c *codec.Codec) { codeDetection(c, &m.Message) }

// The first byte of a detector message lets its receiver queue it without decoding it.
const (
	flagProbe uint8 = 1 << iota
	flagBulk
)

func codeDetection(c *codec.Codec, message *deadlock.Message) {
	var flags uint8
	if message.IsProbe() {
		flags |= flagProbe
	}
	if message.IsBulk() {
		flags |= flagBulk
	}
	codec.Int(c, &flags)
	message.Code(c)
}

// IsProbe is deadlock.Message.IsProbe for a message that is not decoded.
func (e Envelope) IsProbe() bool { return e.hasDetectionFlag(flagProbe) }

// IsBulk is deadlock.Message.IsBulk for a message that is not decoded.
func (e Envelope) IsBulk() bool { return e.hasDetectionFlag(flagBulk) }

func (e Envelope) hasDetectionFlag(flag uint8) bool {
	return (e.Kind == KindShardDetection || e.Kind == KindCoordinatorDetection) && len(e.Payload) > 0 && e.Payload[0]&flag != 0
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
