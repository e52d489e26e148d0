package codec

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// The varints are those of package binary. Its loops take a branch for each byte, and
// timestamps, tokens and digests have 6 to 10. So the first eight are converted as one word.
const (
	wordBytes        = 8
	groupBits        = 7
	continuationBits = 0x8080808080808080
)

func (c *Codec) readUvarint() uint64 {
	rest := c.buffer[c.offset:]
	if len(rest) > 0 && rest[0] < 0x80 {
		c.offset++
		return uint64(rest[0])
	}
	var low uint64
	var lowBytes int
	if len(rest) >= wordBytes {
		word := binary.LittleEndian.Uint64(rest)
		if lastBits := ^word & continuationBits; lastBits != 0 {
			c.offset += (bits.TrailingZeros64(lastBits) + 1) / 8
			return joinGroups(word & (lastBits ^ (lastBits - 1)))
		}
		low, lowBytes = joinGroups(word), wordBytes
	}
	high, size := binary.Uvarint(rest[lowBytes:])
	if size <= 0 || lowBytes > 0 && (high > 0xFF || size > binary.MaxVarintLen64-wordBytes) {
		c.Fail()
		return 0
	}
	c.offset += lowBytes + size
	return low | high<<(groupBits*lowBytes)
}

// writeUvarint appends in position, which stores only the buffer's length. Storing its address too would need a write barrier.
func (c *Codec) writeUvarint(value uint64) {
	if value < 0x80 {
		c.buffer = append(c.buffer, byte(value))
	} else {
		c.writeLongUvarint(value)
	}
}

func (c *Codec) writeLongUvarint(value uint64) {
	start, size := len(c.buffer), (bits.Len64(value)+groupBits-1)/groupBits
	if cap(c.buffer)-start < wordBytes {
		c.buffer = slices.Grow(c.buffer, wordBytes)
	}
	flags := uint64(continuationBits) & (1<<(8*(size-1)) - 1)
	binary.LittleEndian.PutUint64(c.buffer[start:start+wordBytes], splitGroups(value)|flags)
	if c.buffer = c.buffer[:start+min(size, wordBytes)]; size > wordBytes {
		c.writeUvarint(value >> (groupBits * wordBytes))
	}
}

// joinGroups concatenates the low seven bits of each byte of word.
func joinGroups(word uint64) uint64 {
	word = word&0x007F007F007F007F | word&0x7F007F007F007F00>>1
	word = word&0x00003FFF00003FFF | word&0x3FFF00003FFF0000>>2
	return word&0x000000000FFFFFFF | word&0x0FFFFFFF00000000>>4
}

// splitGroups is the inverse of joinGroups for the low 56 bits of value.
func splitGroups(value uint64) uint64 {
	value = value&0x000000000FFFFFFF | value<<4&0x0FFFFFFF00000000
	value = value&0x00003FFF00003FFF | value<<2&0x3FFF00003FFF0000
	return value&0x007F007F007F007F | value<<1&0x7F007F007F007F00
}
