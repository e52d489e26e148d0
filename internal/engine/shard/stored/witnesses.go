package stored

import "github.com/edgechase/edgechase/internal/base/codec"

// Witnesses lets a leader abort a transaction with a TxnID.Sequence up to MaxSequence before
// its Revoke command is applied, if every replica in IDs has the intent in memory.
type Witnesses struct {
	MaxSequence uint64
	IDs         []uint64
}

// Code implements codec.Value.
func (w *Witnesses) Code(c *codec.Codec) {
	codec.Fixed64(c, &w.MaxSequence)
	codec.Slice(c, &w.IDs, codec.Fixed64)
}
