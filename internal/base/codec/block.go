package codec

import (
	"encoding/binary"
	"slices"
)

// zeros is the input of an absent Section, and of a Block beyond the end of the input. It is never written.
var zeros [256]byte

// Block is a part of an encoding whose fields have fixed offsets. The compiler inlines
// its functions, so a field costs a few instructions. The most frequent messages begin with one.
type Block struct {
	data       []byte
	isDecoding bool
}

// StartBlock codes the next byteCount bytes, which must be at most 256. The result is valid until the next use of c.
func (c *Codec) StartBlock(byteCount int) Block {
	if c.decoding {
		data := c.readBytes(uint64(byteCount))
		if data == nil {
			data = zeros[:byteCount]
		}
		return Block{data, true}
	}
	start := len(c.buffer)
	c.buffer = append(c.buffer, zeros[:byteCount]...)
	return Block{c.buffer[start:], false}
}

// Field64 codes an integer as 8 little-endian bytes at offset.
func Field64[T ~uint64 | ~int64](b Block, offset int, value *T) {
	if data := b.data[offset : offset+8]; b.isDecoding {
		*value = T(binary.LittleEndian.Uint64(data))
	} else {
		binary.LittleEndian.PutUint64(data, uint64(*value))
	}
}

// Field32 codes an integer as 4 little-endian bytes at offset.
func Field32[T ~uint32](b Block, offset int, value *T) {
	if data := b.data[offset : offset+4]; b.isDecoding {
		*value = T(binary.LittleEndian.Uint32(data))
	} else {
		binary.LittleEndian.PutUint32(data, uint32(*value))
	}
}

// Field16 codes an integer as 2 little-endian bytes at offset.
func Field16[T ~uint16](b Block, offset int, value *T) {
	if data := b.data[offset : offset+2]; b.isDecoding {
		*value = T(binary.LittleEndian.Uint16(data))
	} else {
		binary.LittleEndian.PutUint16(data, uint16(*value))
	}
}

// Field8 codes an integer as the byte at offset.
func Field8[T ~uint8](b Block, offset int, value *T) {
	if b.isDecoding {
		*value = T(b.data[offset])
	} else {
		b.data[offset] = uint8(*value)
	}
}

// Flag codes a boolean as one bit of the byte at offset.
func Flag(b Block, offset, bitIndex int, value *bool) {
	if b.isDecoding {
		*value = b.data[offset]&(1<<bitIndex) != 0
	} else if *value {
		b.data[offset] |= 1 << bitIndex
	}
}

// Section codes fields that are usually all zero, and then take one byte together.
// isUsed must report whether any of them differs from zero, also before a decoding pass.
func Section(c *Codec, isUsed bool, codeFields func()) {
	isPresent := isUsed
	if Bool(c, &isPresent); isPresent {
		codeFields()
	} else if isUsed {
		input := *c
		c.buffer, c.offset = zeros[:], 0
		codeFields()
		*c = input
	}
}

// Count codes the length of values, whose elements the caller codes next. Each must encode to at least one byte.
// Decoding reuses the backing array, and does not clear the elements.
func Count[T any](c *Codec, values *[]T) {
	if !c.decoding {
		c.writeUvarint(uint64(len(*values)))
		return
	}
	count := c.readUvarint()
	if count > uint64(len(c.buffer)-c.offset) {
		c.Fail()
		count = 0
	}
	if int(count) > cap(*values) {
		*values = slices.Grow((*values)[:0], int(count))
	}
	*values = (*values)[:count]
}

// ReusedInts is ReusedSlice with Int.
func ReusedInts[T ~uint32](c *Codec, values *[]T) {
	Count(c, values)
	for index := range *values {
		Int(c, &(*values)[index])
	}
}
