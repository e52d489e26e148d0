package wire

import (
	"encoding/binary"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

const (
	txnIDBytes            = 12
	lockRequestBlockBytes = 46
)

// hasLeadingTxn has the frequent kinds whose payload begins with the ID of their transaction.
var hasLeadingTxn = [KindCount]bool{
	KindLockRequest: true, KindCommitRequest: true, KindRelease: true, KindDecision: true, KindDecisionAck: true,
	KindLockReply: true, KindCommitReply: true, KindWaitNotice: true,
}

// codeLeadingTxn has the encoding of model.TxnID.Code.
func codeLeadingTxn(b codec.Block, id *model.TxnID) {
	codec.Field64(b, 0, &id.Sequence)
	codec.Field32(b, 8, &id.Coordinator)
}

// PeekTxn returns the transaction of a frequent message without decoding that.
func (e *Envelope) PeekTxn() (id model.TxnID, exists bool) {
	if !hasLeadingTxn[e.Kind] || len(e.Payload) < txnIDBytes {
		return id, false
	}
	return model.TxnID{Sequence: binary.LittleEndian.Uint64(e.Payload), Coordinator: binary.LittleEndian.Uint32(e.Payload[8:])}, true
}

// PeekFirstKey returns the first key of a LockRequest, if that has under 128 keys and the key under 128 bytes. Otherwise it returns nil.
func (e *Envelope) PeekFirstKey() []byte {
	const keyOffset = lockRequestBlockBytes + 2
	if e.Kind != KindLockRequest || len(e.Payload) <= keyOffset {
		return nil
	}
	keyCount, keyBytes, rest := e.Payload[keyOffset-2], e.Payload[keyOffset-1], e.Payload[keyOffset:]
	if keyCount == 0 || keyCount|keyBytes >= 0x80 || int(keyBytes) > len(rest) {
		return nil
	}
	return rest[:keyBytes]
}
