// Package rpcbatch encodes and decodes the batches of a session stream one element
// at a time, so that client and gateway can reuse messages. The bytes on the wire
// are ordinary SessionRequest and SessionResponse messages.
package rpcbatch

import (
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"

	"github.com/edgechase/edgechase/internal/base/bufferpool"
)

// HTTP/2 flow control windows. Static sizes turn off gRPC's bandwidth estimation,
// which adds a ping round trip to each batch.
const (
	StreamWindowBytes     = 4 << 20
	ConnectionWindowBytes = 16 << 20
)

// Message is an encoded protobuf message, which Codec passes through unchanged.
// Sending it passes the bytes to package bufferpool, once they are written.
type Message []byte

// OwningDecoder is a received message that may keep its encoding.
type OwningDecoder interface{ DecodeOwned(encoded Message) error }

// Codec is gRPC's protobuf codec, extended to send and receive *Message, and to send a mem.Buffer.
type Codec struct{ encoding.CodecV2 }

// NewCodec returns the codec for both ends of a connection.
func NewCodec() Codec { return Codec{encoding.GetCodecV2(proto.Name)} }

// Marshal implements encoding.CodecV2.
func (c Codec) Marshal(value any) (mem.BufferSlice, error) {
	switch encoded := value.(type) {
	case *Message:
		return mem.BufferSlice{mem.NewBuffer(new([]byte(*encoded)), releasingPool{})}, nil
	case mem.Buffer:
		return mem.BufferSlice{encoded}, nil
	case interface{ MarshalVT() ([]byte, error) }:
		data, err := encoded.MarshalVT()
		return mem.BufferSlice{mem.SliceBuffer(data)}, err
	default:
		return c.CodecV2.Marshal(value)
	}
}

// Unmarshal implements encoding.CodecV2. A *Message receives a buffer of package bufferpool.
func (c Codec) Unmarshal(data mem.BufferSlice, value any) error {
	if message, isEncoded := value.(*Message); isEncoded {
		*message = bufferpool.Allocate(data.Len())
		data.CopyTo(*message)
		return nil
	}
	if decoder, isOwning := value.(OwningDecoder); isOwning {
		return decoder.DecodeOwned(data.Materialize())
	}
	return c.CodecV2.Unmarshal(data, value)
}

// releasingPool takes the buffers that gRPC has written.
type releasingPool struct{ mem.NopBufferPool }

func (releasingPool) Put(buffer *[]byte) { bufferpool.Release(*buffer) }
