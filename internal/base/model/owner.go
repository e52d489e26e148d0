package model

import "github.com/edgechase/edgechase/internal/base/codec"

// generationShift is the position of the owner's generation in a request number.
const generationShift = 24

// Owner is the coordinator that runs a transaction. The zero value is the one that began it, which its ID names.
type Owner struct {
	Coordinator uint32
	// Generation counts how often the client has resumed the transaction. Shards obey only the highest.
	Generation uint8
}

// GetCoordinator returns the coordinator ID of the owner of txn.
func (o Owner) GetCoordinator(txn TxnID) uint32 {
	if o.Generation == 0 {
		return txn.Coordinator
	}
	return o.Coordinator
}

// GetFirstRequest returns the number of the owner's first lock request, which is above all those of earlier owners.
func (o Owner) GetFirstRequest() uint32 { return uint32(o.Generation)<<generationShift + 1 }

// Code implements codec.Value. The zero value takes one byte. The encoding is part of stored formats.
func (o *Owner) Code(c *codec.Codec) {
	codec.Int(c, &o.Generation)
	if o.Generation == 0 {
		o.Coordinator = 0
	} else {
		codec.Fixed32(c, &o.Coordinator)
	}
}
