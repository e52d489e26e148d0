package wire

import "github.com/edgechase/edgechase/internal/base/codec"

// KeySetSize is the number of indexes that a KeySet can contain.
const KeySetSize = 256

const keySetWordBits = 64

// KeySet is a set of indexes in LockRequest.Keys.
type KeySet [KeySetSize / keySetWordBits]uint64

// Add requires that index is below KeySetSize.
func (s *KeySet) Add(index int) { s[index/keySetWordBits] |= 1 << (index % keySetWordBits) }

// Contains accepts any index that is not negative.
func (s *KeySet) Contains(index int) bool {
	return index < KeySetSize && s[index/keySetWordBits]&(1<<(index%keySetWordBits)) != 0
}

// Code implements codec.Value.
func (s *KeySet) Code(c *codec.Codec) {
	for index := range s {
		codec.Int(c, &s[index])
	}
}
