package stored

import "github.com/edgechase/edgechase/internal/base/codec"

// Command kinds of intents.
const (
	// SetWitnesses (WitnessesBody) lasts until the next Open.
	SetWitnesses Kind = 25
	// SettleIntents (FloorBody) says that each earlier intent for a higher sequence has a Revoke.
	SettleIntents Kind = 40
	// KeepIntent occurs only in saved states.
	KeepIntent Kind = 41
)

// WitnessesBody is the body of SetWitnesses.
type WitnessesBody struct {
	// UnsettledFloor, in a saved state, is the highest TxnID.Sequence whose intent the replica may have missed.
	UnsettledFloor uint64
	Witnesses      Witnesses
}

// Code implements codec.Value.
func (b *WitnessesBody) Code(c *codec.Codec) {
	codec.Int(c, &b.UnsettledFloor)
	skipSlots(c, 3)
	codeNestedValue(c, &b.Witnesses)
}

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
