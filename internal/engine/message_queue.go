package engine

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// maxRetainedQueueBytes bounds the capacity that an empty messageQueue keeps.
const maxRetainedQueueBytes = 256 << 10

type messageHandler func(from model.NodeID, envelope wire.Envelope) error

// messageQueue keeps copies of messages for a later iteration, in order. Steady traffic allocates nothing.
type messageQueue struct {
	// encoded has, for each message, its sender, its payload size, its route, kind and source loop, and its payload.
	encoded bytes.Buffer
}

const queuedHeaderBytes = 12

func (q *messageQueue) isEmpty() bool { return q.encoded.Len() == 0 }

func (q *messageQueue) addMessage(from model.NodeID, envelope wire.Envelope) {
	header := binary.LittleEndian.AppendUint32(make([]byte, 0, queuedHeaderBytes), uint32(from))
	header = binary.LittleEndian.AppendUint32(header, uint32(len(envelope.Payload)))
	header = binary.LittleEndian.AppendUint16(header, uint16(envelope.Route))
	q.encoded.Write(append(header, byte(envelope.Kind), envelope.SourceLoop))
	q.encoded.Write(envelope.Payload)
}

// deliverMessages passes up to maxCount messages to deliver, which must not add any, and returns their number.
func (q *messageQueue) deliverMessages(context *loop.Context, maxCount int, deliver messageHandler) (count int) {
	for ; count < maxCount && !q.isEmpty(); count++ {
		header := q.encoded.Next(queuedHeaderBytes)
		from := model.NodeID(binary.LittleEndian.Uint32(header))
		envelope := wire.Envelope{Route: wire.Route(binary.LittleEndian.Uint16(header[8:])), Kind: wire.Kind(header[10]), SourceLoop: header[11]}
		envelope.Payload = slices.Clip(q.encoded.Next(int(binary.LittleEndian.Uint32(header[4:]))))
		if err := deliver(from, envelope); err != nil {
			context.Logger.Error("discarding malformed detector message", "peer", from, "error", err)
		}
	}
	if q.isEmpty() && q.encoded.Cap() > maxRetainedQueueBytes {
		q.encoded = bytes.Buffer{}
	}
	return count
}
