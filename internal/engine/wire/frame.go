package wire

import (
	"encoding/binary"
	"fmt"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

// IsUrgent reports whether the message should overtake a backlog, as those that resolve a cycle do.
func (e Envelope) IsUrgent() bool {
	switch e.Kind {
	case KindShardDetection, KindCoordinatorDetection:
		return !e.IsBulk()
	default:
		return e.Kind == KindIntent || e.Kind == KindIntentAck || e.Kind == UrgentReplicationKind
	}
}

// Message is a payload with a Kind.
type Message interface {
	codec.Value
	Kind() Kind
}

// Route selects the receiver's event loop; see loop.Context.FindLoop. It is a shard
// ID for a message to a shard or replica, and a loop index for any other message.
type Route uint16

// RouteAllLoops delivers a message to every event loop of the receiver.
const RouteAllLoops Route = 0xFFFF

// Lane selects one of the ordered connections between two nodes.
type Lane uint8

// Lanes. A message may overtake those of other lanes.
const (
	LaneMain Lane = iota
	// LaneBulk carries replica copies and large scans, so that they never delay LaneMain.
	LaneBulk
	// LaneControl carries the small messages from which nodes conclude that a peer has failed. They never wait
	// for row values. Its losses are not reported, so each message must be periodic or have a fallback on LaneMain.
	LaneControl
	LaneCount
)

// Envelope is one message of a frame. Payload aliases the frame.
type Envelope struct {
	Payload    []byte
	Route      Route
	Kind       Kind
	SourceLoop uint8
	Lane       Lane
}

// Header sizes.
const (
	FrameHeaderBytes    = 9
	EnvelopeHeaderBytes = 8
)

const laneOffset = 8

// AppendEnvelope appends message to frame.
func AppendEnvelope(frame []byte, c *codec.Codec, route Route, sourceLoop uint8, message Message) []byte {
	start := len(frame)
	frame = append(frame, 0, 0, 0, 0, byte(message.Kind()), byte(route), byte(route>>8), sourceLoop)
	frame = c.Append(frame, message)
	binary.LittleEndian.PutUint32(frame[start:], uint32(len(frame)-start-EnvelopeHeaderBytes))
	return frame
}

// SetFrameHeader fills the header of frame.
func SetFrameHeader(frame []byte, timestamp model.Timestamp, lane Lane) {
	binary.LittleEndian.PutUint64(frame, uint64(timestamp))
	frame[laneOffset] = byte(lane)
}

// ParseFrame appends the envelopes of frame to envelopes, and returns them with the sender's Timestamp.
func ParseFrame(frame []byte, envelopes []Envelope) (model.Timestamp, []Envelope, error) {
	if len(frame) < FrameHeaderBytes || Lane(frame[laneOffset]) >= LaneCount {
		return 0, nil, codec.ErrMalformed
	}
	for rest := frame[FrameHeaderBytes:]; len(rest) > 0; {
		if len(rest) < EnvelopeHeaderBytes {
			return 0, nil, codec.ErrMalformed
		}
		end := EnvelopeHeaderBytes + int64(binary.LittleEndian.Uint32(rest))
		if end > int64(len(rest)) {
			return 0, nil, codec.ErrMalformed
		}
		envelopes = append(envelopes, Envelope{
			Payload:    rest[EnvelopeHeaderBytes:end:end],
			Kind:       Kind(rest[4]),
			Route:      Route(binary.LittleEndian.Uint16(rest[5:])),
			SourceLoop: rest[7],
			Lane:       Lane(frame[laneOffset]),
		})
		rest = rest[end:]
	}
	return model.Timestamp(binary.LittleEndian.Uint64(frame)), envelopes, nil
}

// Handle decodes payload into message and, if it is well-formed, passes it to handler.
func Handle[M Message](c *codec.Codec, payload []byte, message M, handler func(M)) error {
	if err := c.Decode(payload, message); err != nil {
		return fmt.Errorf("decode %T: %w", message, err)
	}
	handler(message)
	return nil
}
