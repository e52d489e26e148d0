package deadlock

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"fmt"

	"github.com/edgechase/edgechase/internal/base/codec"
)

// ShardID names one lock manager. Each shard runs one Detector.
type ShardID uint32

// TxnID names one attempt of a transaction. A host must never reuse a TxnID.
type TxnID struct {
	// Sequence is unique among the transactions of one coordinator.
	Sequence uint64
	// Coordinator identifies the process that knows where the transaction waits.
	Coordinator uint32
}

const (
	txnIDBytes = 12
	// hashMultiplier is odd, so distinct factors have distinct products.
	hashMultiplier = 0x9E3779B97F4A7C15
)

// Compare orders IDs by Sequence, then by Coordinator.
func (id TxnID) Compare(other TxnID) int {
	return cmp.Or(cmp.Compare(id.Sequence, other.Sequence), cmp.Compare(id.Coordinator, other.Coordinator))
}

// AppendText appends the ID as 24 hexadecimal digits.
func (id TxnID) AppendText(buffer []byte) ([]byte, error) {
	var raw [txnIDBytes]byte
	binary.BigEndian.PutUint32(raw[:], id.Coordinator)
	binary.BigEndian.PutUint64(raw[4:], id.Sequence)
	return hex.AppendEncode(buffer, raw[:]), nil
}

// MarshalText returns the ID as 24 hexadecimal digits.
func (id TxnID) MarshalText() ([]byte, error) {
	return id.AppendText(make([]byte, 0, 2*txnIDBytes))
}

// String returns the ID as 24 hexadecimal digits.
func (id TxnID) String() string {
	var buffer [2 * txnIDBytes]byte
	text, _ := id.AppendText(buffer[:0])
	return string(text)
}

// UnmarshalText parses the output of MarshalText.
func (id *TxnID) UnmarshalText(text []byte) error {
	var raw [txnIDBytes]byte
	if len(text) == 2*txnIDBytes {
		if _, err := hex.Decode(raw[:], text); err == nil {
			*id = TxnID{Coordinator: binary.BigEndian.Uint32(raw[:]), Sequence: binary.BigEndian.Uint64(raw[4:])}
			return nil
		}
	}
	return fmt.Errorf("transaction ID %q is not %d hexadecimal digits", string(text), 2*txnIDBytes)
}

// WaitID names one lock request of one transaction.
type WaitID struct {
	Txn TxnID
	// Request numbers the transaction's lock requests from 1.
	Request uint32
}

// AttemptID names one round of pin requests for one cycle.
type AttemptID struct {
	Resolver ShardID
	Number   uint64
}

// Code embeds the value in edgechase's own binary formats. Other hosts do not need it.
func (id *TxnID) Code(c *codec.Codec) {
	codec.Fixed64(c, &id.Sequence)
	codec.Fixed32(c, &id.Coordinator)
}

// Code embeds the value in edgechase's own binary formats. Other hosts do not need it.
func (id *WaitID) Code(c *codec.Codec) {
	id.Txn.Code(c)
	codec.Int(c, &id.Request)
}

// Code embeds the value in edgechase's own binary formats. Other hosts do not need it.
func (id *AttemptID) Code(c *codec.Codec) {
	codec.Int(c, &id.Resolver)
	codec.Fixed64(c, &id.Number)
}
