package stored

import (
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

// The bodies of the first kinds share one layout of five slots: an integer, a list of shards, a list of writes,
// a list of grants and a byte string. A slot that a body does not use is a zero byte. New kinds need not follow it.

func codeIntegerBody(c *codec.Codec, value *uint64) {
	codec.Int(c, value)
	skipSlots(c, 4)
}

func skipSlots(c *codec.Codec, slotCount int) {
	for range slotCount {
		codeConstant(c, 0)
	}
}

func codeConstant(c *codec.Codec, expected uint8) {
	actual := expected
	if codec.Int(c, &actual); actual != expected {
		c.Fail()
	}
}

// codeNestedValue codes value as a length-prefixed byte string.
func codeNestedValue(c *codec.Codec, value codec.Value) {
	var encoded []byte
	if !c.IsDecoding() {
		encoded = codec.Marshal(value)
	}
	if codec.Bytes(c, &encoded); c.IsDecoding() && codec.Unmarshal(encoded, value) != nil {
		c.Fail()
	}
}

// codeOwner codes owner as a byte string, which is empty for the coordinator that began the transaction.
func codeOwner(c *codec.Codec, owner *model.Owner) {
	var encoded []byte
	if c.IsDecoding() {
		*owner = model.Owner{}
	} else if owner.Generation != 0 {
		encoded = codec.Marshal(owner)
	}
	if codec.Bytes(c, &encoded); c.IsDecoding() && len(encoded) > 0 && codec.Unmarshal(encoded, owner) != nil {
		c.Fail()
	}
}

// minPresizedGrants or more grants are encoded into one allocation. They can have 10 MiB
// of keys, and growing the buffer key by key would allocate and copy five times that.
const minPresizedGrants = 64

func codeGrants(c *codec.Codec, grants *[]Grant) {
	if len(*grants) >= minPresizedGrants && !c.IsDecoding() {
		const maxOverheadBytes = 20
		byteCount := 0
		for index := range *grants {
			byteCount += len((*grants)[index].Key) + maxOverheadBytes
		}
		c.Grow(byteCount)
	}
	codec.ReusedSlice(c, grants, codec.Struct)
}
