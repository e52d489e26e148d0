package transport

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/edgechase/edgechase/internal/base/bufferpool"
	"github.com/edgechase/edgechase/internal/base/clusterversion"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// MaxFrameBytes is the size limit of one frame.
const MaxFrameBytes = 256 << 20

const (
	packetHeaderBytes = 49
	frameLengthBytes  = 4
	// maxBatchBytes limits the payload of a packet with more than one frame.
	maxBatchBytes          = 64 << 10
	initialReadBufferBytes = 2 << 10
	// maxRetainedBufferBytes bounds the capacity that an empty buffer keeps.
	maxRetainedBufferBytes = 256 << 10
)

type packetKind uint8

// Kinds between the two ends of a link, which other nodes may forward.
const (
	kindFrames packetKind = iota
	// kindLazyFrames is kindFrames whose acknowledgment and receipts may wait lazyTicks for a packet that carries them.
	kindLazyFrames
	// kindPoll is kindFrames, possibly without a frame, that is acknowledged at once.
	kindPoll
	kindAcknowledgment
	// kindIncarnation answers a packet with a wrong destinationIncarnation, which it repeats in sequence.
	kindIncarnation
	// kindReplaced answers any packet of destinationIncarnation, which its source refuses for good.
	kindReplaced
	// kindProgressQuery asks on the control path about the main link, and has its first unacknowledged sequence.
	// A kindProgressReport has its acknowledgment, and blockage.readBytes in sequence.
	kindProgressQuery
	// kindStalledQuery and kindBlockedQuery are the kindProgressQuery of a stalled link and of a blocked one.
	kindStalledQuery
	kindBlockedQuery
	// kindPaddingRequest asks on the control path for a paddingFrame on the main link.
	kindPaddingRequest
	kindProgressReport
)

// Kinds between the two ends of a connection.
const (
	// kindDistances has a distanceVector. Its sequence is 1 if the sender needs the connection to stay open.
	kindDistances packetKind = iota + kindProgressReport + 1
	kindKeepAlive
	// kindReceipt carries only receiptCount.
	kindReceipt
	// kindBusy shows that input arrives although receiptCount cannot advance.
	kindBusy
	// kindPing is answered at once by a kindPong with the same sequence.
	kindPing
	kindPong
	kindCount
)

func (k packetKind) isEndToEnd() bool { return k <= kindProgressReport }

func (k packetKind) isAboutProgress() bool { return k >= kindProgressQuery && k <= kindProgressReport }

func (k packetKind) needsReceipt() bool {
	return k != kindAcknowledgment && k < kindReceipt
}

// packet is the unit of an established connection.
type packet struct {
	kind packetKind
	// receiptCount is the number of packets with needsReceipt that the writer has read from this connection.
	receiptCount uint32
	// hopLimit is the number of further connections that the packet may cross. It ends forwarding loops.
	hopLimit uint8

	lane                                      wire.Lane
	source, destination                       model.NodeID
	sourceIncarnation, destinationIncarnation uint64
	sequence                                  uint64 // of the first frame
	acknowledged                              uint64 // highest sequence that source has received
	// version is the prepared cluster version of source. No format in payload is later.
	version clusterversion.Version
	payload []byte
}

func appendHeader(buffer []byte, p *packet) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(p.payload)))
	buffer = binary.LittleEndian.AppendUint32(buffer, p.receiptCount)
	buffer = append(buffer, byte(p.kind), p.hopLimit, byte(p.lane))
	buffer = binary.LittleEndian.AppendUint16(buffer, uint16(p.source))
	buffer = binary.LittleEndian.AppendUint16(buffer, uint16(p.destination))
	buffer = binary.LittleEndian.AppendUint64(buffer, p.sourceIncarnation)
	buffer = binary.LittleEndian.AppendUint64(buffer, p.destinationIncarnation)
	buffer = binary.LittleEndian.AppendUint64(buffer, p.sequence)
	buffer = binary.LittleEndian.AppendUint64(buffer, p.acknowledged)
	return binary.LittleEndian.AppendUint16(buffer, uint16(p.version))
}

// parsePacket returns the first packet of data and its encoded size, which is 0 if data is incomplete.
func parsePacket(data []byte) (p packet, size int, err error) {
	if len(data) < packetHeaderBytes {
		return packet{}, 0, nil
	}
	payloadBytes := binary.LittleEndian.Uint32(data)
	if payloadBytes > frameLengthBytes+MaxFrameBytes {
		return packet{}, 0, fmt.Errorf("payload of %d bytes exceeds the frame limit of %d", payloadBytes, MaxFrameBytes)
	}
	size = packetHeaderBytes + int(payloadBytes)
	if size > len(data) {
		return packet{}, 0, nil
	}
	p = packet{
		receiptCount:           binary.LittleEndian.Uint32(data[4:]),
		kind:                   packetKind(data[8]),
		hopLimit:               data[9],
		lane:                   wire.Lane(data[10]),
		source:                 model.NodeID(binary.LittleEndian.Uint16(data[11:])),
		destination:            model.NodeID(binary.LittleEndian.Uint16(data[13:])),
		sourceIncarnation:      binary.LittleEndian.Uint64(data[15:]),
		destinationIncarnation: binary.LittleEndian.Uint64(data[23:]),
		sequence:               binary.LittleEndian.Uint64(data[31:]),
		acknowledged:           binary.LittleEndian.Uint64(data[39:]),
		version:                clusterversion.Version(binary.LittleEndian.Uint16(data[47:])),
		payload:                data[packetHeaderBytes:size],
	}
	if p.kind >= kindCount || p.lane >= wire.LaneCount || max(p.source, p.destination) > model.MaxNodeID {
		return packet{}, 0, fmt.Errorf("invalid packet of kind %d on lane %d from node %d to %d", p.kind, p.lane, p.source, p.destination)
	}
	return p, size, nil
}

// appendFrame appends frame to a payload. An empty frame is a loss notice.
func appendFrame(payload, frame []byte) []byte {
	return append(binary.LittleEndian.AppendUint32(payload, uint32(len(frame))), frame...)
}

// parseFrame returns the first frame of payload and its encoded size, which is 0 if there is none.
func parseFrame(payload []byte) (frame []byte, size int) {
	if len(payload) < frameLengthBytes {
		return nil, 0
	}
	end := frameLengthBytes + int64(binary.LittleEndian.Uint32(payload))
	if end > int64(len(payload)) {
		return nil, 0
	}
	return payload[frameLengthBytes:end], int(end)
}

// packetReader splits a stream into packets. Its buffer grows with the bytes
// received, never with a declared length.
type packetReader struct {
	source     io.Reader
	buffer     []byte
	start, end int
}

// readPacket returns the next packet, whose frame is valid until the next call.
func (r *packetReader) readPacket() (packet, error) {
	for {
		next, size, err := parsePacket(r.buffer[r.start:r.end])
		if size > 0 || err != nil {
			r.start += size
			return next, err
		}
		r.prepareBuffer()
		count, err := io.ReadAtLeast(r.source, r.buffer[r.end:], 1)
		if err != nil {
			return packet{}, err
		}
		r.end += count
	}
}

// prepareBuffer moves the unparsed bytes to the start of a buffer with free space.
func (r *packetReader) prepareBuffer() {
	previous, unparsed := r.buffer, r.buffer[r.start:r.end]
	switch size := len(previous); {
	case len(unparsed) == size, r.end == size && size < maxRetainedBufferBytes:
		r.buffer = bufferpool.Allocate(max(2*size, initialReadBufferBytes))
		defer bufferpool.Release(previous)
	case len(unparsed) == 0 && size > maxRetainedBufferBytes:
		r.buffer = bufferpool.Allocate(maxRetainedBufferBytes)
		bufferpool.Release(previous)
	case r.start == 0:
		return
	}
	r.start, r.end = 0, copy(r.buffer, unparsed)
}
