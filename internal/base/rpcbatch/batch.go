package rpcbatch

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/edgechase/edgechase/internal/base/bufferpool"
)

const (
	// elementField is the number of both SessionRequest.calls and SessionResponse.replies.
	elementField protowire.Number = 1
	// maxBatchBytes is the size at which a message is closed. With one more element
	// of the largest size, a message stays below model.MaxMessageBytes.
	maxBatchBytes = 64 << 10
	// minBufferBytes is above the capacity up to which gRPC returns no buffer to its pool.
	minBufferBytes = 2 << 10
)

// Marshaler is a message with vtprotobuf's encoder.
type Marshaler interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

// Queue collects encoded elements into messages. The zero value is empty.
type Queue struct {
	messages      []Message
	byteCount     int
	expectedBytes int
}

// GetByteCount returns the encoded size of the queued messages.
func (q *Queue) GetByteCount() int { return q.byteCount }

// AppendElement encodes a Call or a Reply. It does not retain element.
func (q *Queue) AppendElement(element Marshaler) {
	var buffer [16]byte
	size := element.SizeVT()
	prefix := protowire.AppendTag(buffer[:0], elementField, protowire.BytesType)
	q.appendEncoded(protowire.AppendVarint(prefix, uint64(size)), element, size)
}

// AppendFields merges the fields of a whole request or response into the last message.
func (q *Queue) AppendFields(fields Marshaler) { q.appendEncoded(nil, fields, fields.SizeVT()) }

func (q *Queue) appendEncoded(prefix []byte, value Marshaler, size int) {
	if len(q.messages) == 0 || len(q.messages[len(q.messages)-1]) >= maxBatchBytes {
		q.messages = append(q.messages, bufferpool.Allocate(max(q.expectedBytes, len(prefix)+size, minBufferBytes))[:0])
	}
	last := &q.messages[len(q.messages)-1]
	message := append(bufferpool.Grow(*last, len(prefix)+size), prefix...)
	*last = message[:len(message)+size]
	// Encoding fails only for proto2 required fields, which the API does not have.
	_, _ = value.MarshalToSizedBufferVT((*last)[len(message):])
	q.byteCount += len(prefix) + size
}

// TakeMessages empties the queue and appends its messages to destination.
func (q *Queue) TakeMessages(destination []Message) []Message {
	if len(q.messages) == 0 {
		return destination
	}
	destination = append(destination, q.messages...)
	clear(q.messages)
	*q = Queue{messages: q.messages[:0], expectedBytes: min(q.byteCount, maxBatchBytes)}
	return destination
}

// Sender is the sending half of a gRPC stream.
type Sender interface{ SendMsg(message any) error }

// SendMessages sends messages in order, and clears the slice for reuse.
func SendMessages(sender Sender, messages []Message) error {
	for index := range messages {
		if err := sender.SendMsg(&messages[index]); err != nil {
			return err
		}
		messages[index] = nil
	}
	return nil
}

// VisitElements passes each encoded Call or Reply of m to visit, and returns the
// encoding of all other fields.
func (m Message) VisitElements(visit func(element []byte) error) (otherFields []byte, err error) {
	for len(m) > 0 {
		number, wireType, fieldBytes := protowire.ConsumeField(m)
		if fieldBytes < 0 {
			return nil, protowire.ParseError(fieldBytes)
		}
		field := m[:fieldBytes]
		m = m[fieldBytes:]
		if number != elementField || wireType != protowire.BytesType {
			otherFields = append(otherFields, field...)
			continue
		}
		_, _, tagBytes := protowire.ConsumeTag(field)
		element, _ := protowire.ConsumeBytes(field[tagBytes:])
		if err := visit(element); err != nil {
			return nil, err
		}
	}
	return otherFields, nil
}
