package engine

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// maxRetainedQueueBytes bounds the capacity that an empty messageQueue keeps.
const maxRetainedQueueBytes = 256 << 10

// bytesPerCostUnit is the input or output that takes about as long as the delivery of a small message.
const bytesPerCostUnit = 256

// Above backlogDelay of Context.InputDelay, deferred messages get only 1/backlogShareDivisor of their share.
// Most of that input is their own Raft traffic and releases, and heartbeats and other tables wait behind it.
const (
	backlogDelay        = 10 * time.Millisecond
	backlogShareDivisor = 8
)

func scaleShare(context *loop.Context, share int) int {
	if context.InputDelay > backlogDelay {
		return share / backlogShareDivisor
	}
	return share
}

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

// deliverMessages passes messages to deliver, which must not add any, until their cost reaches maxCost.
func (q *messageQueue) deliverMessages(context *loop.Context, maxCost int, deliver messageHandler) (cost int) {
	for cost < maxCost && !q.isEmpty() {
		header := q.encoded.Next(queuedHeaderBytes)
		from := model.NodeID(binary.LittleEndian.Uint32(header))
		envelope := wire.Envelope{Route: wire.Route(binary.LittleEndian.Uint16(header[8:])), Kind: wire.Kind(header[10]), SourceLoop: header[11]}
		envelope.Payload = slices.Clip(q.encoded.Next(int(binary.LittleEndian.Uint32(header[4:]))))
		messageCost, err := deliverWithCost(context, deliver, from, envelope)
		cost += messageCost
		if err != nil {
			context.Logger.Error("discarding malformed detector message", "peer", from, "error", err)
		}
	}
	if q.isEmpty() && q.encoded.Cap() > maxRetainedQueueBytes {
		q.encoded = bytes.Buffer{}
	}
	return cost
}

// deliverWithCost returns a cost of 1 for a small message, and more for one that is large or causes many others.
func deliverWithCost(context *loop.Context, deliver messageHandler, from model.NodeID, envelope wire.Envelope) (cost int, err error) {
	sentBytes := context.SentBytes
	err = deliver(from, envelope)
	return 1 + (len(envelope.Payload)+int(context.SentBytes-sentBytes))/bytesPerCostUnit, err
}
