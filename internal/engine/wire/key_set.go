package wire

import (
	"bytes"

	"github.com/edgechase/edgechase/internal/base/codec"
)

// KeySetSize is the number of indexes that a KeySet can contain.
const KeySetSize = 256

const bitsPerByte = 8

// KeySet is a set of indexes in LockRequest.Keys.
type KeySet [KeySetSize / bitsPerByte]byte

// Add requires that index is below KeySetSize.
func (s *KeySet) Add(index int) { s[index/bitsPerByte] |= 1 << (index % bitsPerByte) }

// Contains accepts any index that is not negative.
func (s *KeySet) Contains(index int) bool {
	return index < KeySetSize && s[index/bitsPerByte]&(1<<(index%bitsPerByte)) != 0
}

// Code implements codec.Value. An empty set takes one byte.
func (s *KeySet) Code(c *codec.Codec) {
	leadingBytes := s[:]
	if [len(s) - 1]byte(s[1:]) == [len(s) - 1]byte{} { // Most requests have few keys.
		leadingBytes = s[:1]
	}
	leadingBytes = bytes.TrimRight(leadingBytes, "\x00")
	codec.Bytes(c, &leadingBytes)
	clear(s[copy(s[:], leadingBytes):])
}
