// Package codec is the binary encoding of peer messages and replicated commands.
//
// A type lists its fields once, in a Code method that both encodes and decodes,
// so the two directions cannot disagree. Decoding never panics, and allocates
// only in proportion to the input.
package codec

import (
	"encoding/binary"
	"errors"
	"slices"
)

// ErrMalformed reports input that is truncated, out of range or has trailing bytes.
var ErrMalformed = errors.New("malformed binary encoding")

// Value is a type with a binary encoding.
type Value interface {
	Code(c *Codec)
}

// Codec is the state of one encoding or decoding pass. The zero value is ready
// for use, and reusing one Codec avoids an allocation per call.
type Codec struct {
	buffer []byte
	// offset is the number of bytes that a decoding pass has consumed.
	offset   int
	decoding bool
	failed   bool
}

// Append appends the encoding of value to buffer.
func (c *Codec) Append(buffer []byte, value Value) []byte {
	*c = Codec{buffer: buffer}
	value.Code(c)
	return c.buffer
}

// Decode fills value from data. Byte slices in value alias data; strings are copies.
func (c *Codec) Decode(data []byte, value Value) error {
	*c = Codec{buffer: data, decoding: true}
	value.Code(c)
	if c.failed || len(c.buffer) != c.offset {
		return ErrMalformed
	}
	return nil
}

// Marshal returns the encoding of value.
func Marshal(value Value) []byte { return new(Codec).Append(nil, value) }

// Unmarshal is Decode on a new Codec.
func Unmarshal(data []byte, value Value) error { return new(Codec).Decode(data, value) }

// IsDecoding reports whether this is a decoding pass.
func (c *Codec) IsDecoding() bool { return c.decoding }

// Grow reserves capacity for byteCount more bytes in an encoding pass.
func (c *Codec) Grow(byteCount int) { c.buffer = slices.Grow(c.buffer, byteCount) }

// IsAtEnd reports whether a decoding pass has consumed all its input.
func (c *Codec) IsAtEnd() bool { return c.decoding && len(c.buffer) == c.offset }

// Fail makes the decoding pass return ErrMalformed.
func (c *Codec) Fail() { c.failed, c.buffer, c.offset = true, nil, 0 }

func (c *Codec) readBytes(size uint64) []byte {
	rest := c.buffer[c.offset:]
	if size > uint64(len(rest)) {
		c.Fail()
		return nil
	}
	c.offset += int(size)
	return rest[:size:size]
}

// Int codes an integer as a varint. A negative value takes 10 bytes.
func Int[T ~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int32 | ~int64 | ~int](c *Codec, value *T) {
	if !c.decoding {
		c.writeUvarint(uint64(*value))
		return
	}
	decoded := c.readUvarint()
	*value = T(decoded)
	if uint64(*value) != decoded {
		c.Fail()
	}
}

// Fixed64 codes an integer as 8 little-endian bytes.
func Fixed64[T ~uint64 | ~int64](c *Codec, value *T) {
	if !c.decoding {
		c.buffer = binary.LittleEndian.AppendUint64(c.buffer, uint64(*value))
	} else if data := c.readBytes(8); data != nil {
		*value = T(binary.LittleEndian.Uint64(data))
	}
}

// Fixed32 codes an integer as 4 little-endian bytes.
func Fixed32(c *Codec, value *uint32) {
	if !c.decoding {
		c.buffer = binary.LittleEndian.AppendUint32(c.buffer, *value)
	} else if data := c.readBytes(4); data != nil {
		*value = binary.LittleEndian.Uint32(data)
	}
}

// Bool codes a boolean as one byte.
func Bool(c *Codec, value *bool) {
	switch {
	case c.decoding:
		*value = c.readUvarint() != 0
	case *value:
		c.buffer = append(c.buffer, 1)
	default:
		c.buffer = append(c.buffer, 0)
	}
}

// Bytes codes a length-prefixed byte slice. The decoded slice aliases the input.
func Bytes(c *Codec, value *[]byte) {
	if c.decoding {
		*value = c.readBytes(c.readUvarint())
		return
	}
	if c.writeUvarint(uint64(len(*value))); len(*value) > 0 {
		c.buffer = append(c.buffer, *value...)
	}
}

// String codes a length-prefixed string.
func String(c *Codec, value *string) {
	if c.decoding {
		*value = string(c.readBytes(c.readUvarint()))
		return
	}
	c.writeUvarint(uint64(len(*value)))
	c.buffer = append(c.buffer, *value...)
}

// maxPreallocatedElements bounds the allocation that an unverified element count can cause.
const maxPreallocatedElements = 64

// Slice codes a count-prefixed slice. Every element must encode to at least one byte.
// Decoding allocates a new slice, or stores nil for an empty one.
func Slice[T any](c *Codec, values *[]T, codeElement func(*Codec, *T)) {
	if c.decoding {
		*values = nil
	}
	ReusedSlice(c, values, codeElement)
}

// ReusedSlice is Slice, except that decoding overwrites the existing backing array.
func ReusedSlice[T any](c *Codec, values *[]T, codeElement func(*Codec, *T)) {
	if !c.decoding {
		c.writeUvarint(uint64(len(*values)))
		for index := range *values {
			codeElement(c, &(*values)[index])
		}
		return
	}
	count := c.readUvarint()
	decoded := slices.Grow((*values)[:0], int(min(count, maxPreallocatedElements)))
	for ; count > 0 && !c.failed; count-- {
		var zero T
		decoded = append(decoded, zero)
		codeElement(c, &decoded[len(decoded)-1])
	}
	*values = decoded
}

// Struct codes a nested Value. It has the signature that Slice expects.
func Struct[T any, P interface {
	*T
	Value
}](c *Codec, value *T) {
	P(value).Code(c)
}

// Optional codes a pointer that may be nil. Decoding allocates a new value.
func Optional[T any, P interface {
	*T
	Value
}](c *Codec, value *P) {
	exists := *value != nil
	Bool(c, &exists)
	if c.decoding {
		*value = nil
		if exists {
			*value = new(T)
		}
	}
	if exists {
		(*value).Code(c)
	}
}

// Remainder codes all remaining bytes, with no length. The decoded slice aliases the input.
func Remainder(c *Codec, value *[]byte) {
	if c.decoding {
		*value = c.readBytes(uint64(len(c.buffer) - c.offset))
		return
	}
	c.buffer = append(c.buffer, *value...)
}
