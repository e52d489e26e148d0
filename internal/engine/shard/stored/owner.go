package stored

import (
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

// EncodeOwner returns the Body.Data for owner. It is empty for the coordinator that began the transaction.
func EncodeOwner(owner model.Owner) []byte {
	if owner.Generation == 0 {
		return nil
	}
	return codec.Marshal(new(owner))
}

// DecodeOwner is the inverse of EncodeOwner. Bodies are checksummed, so it panics on other data.
func DecodeOwner(data []byte) model.Owner {
	if len(data) == 0 {
		return model.Owner{}
	}
	var owner model.Owner
	if err := codec.Unmarshal(data, &owner); err != nil {
		panic(err)
	}
	return owner
}
