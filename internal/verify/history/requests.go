package history

import (
	"github.com/edgechase/edgechase/internal/base/codec"
)

// Request describes an attempt that was sent as an idempotent call, possibly several times.
// The attempt has the first reply, and its Txn is the transaction that this reply names.
type Request struct {
	// Key is the idempotency key, which no other attempt has. It is empty for any other attempt.
	Key string `json:"key"`
	// ResultHashes has a hash of the transaction, outcome and rows in each reply with a result.
	ResultHashes []uint64 `json:"result_hashes"`
}

// Code implements codec.Value.
func (r *Request) Code(c *codec.Codec) {
	codec.String(c, &r.Key)
	codec.Slice(c, &r.ResultHashes, codec.Fixed64)
}
