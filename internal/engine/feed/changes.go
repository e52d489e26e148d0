package feed

import (
	"encoding/binary"
	"slices"
	"unsafe"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
)

// changesFieldTag precedes each element of pb.ReadChangesResponse.Changes: the field number 1, and the wire type of a message.
const changesFieldTag = 1<<3 | 2

// Page collects changes in the format of wire.FeedPage.Changes.
type Page struct {
	Changes     []byte
	ChangeCount int
	MaxBytes    int
	// NextBytes is the size of the change that has exceeded MaxBytes, or 0.
	NextBytes int
}

// changeEncoder encodes the changes of one commit at a time, without an allocation.
type changeEncoder struct {
	change pb.Change
	txnID  []byte
}

func (e *changeEncoder) startCommit(txn model.TxnID, timestamp model.Timestamp, sequence uint32) {
	e.txnID, _ = txn.AppendText(e.txnID[:0])
	e.change.TxnId, e.change.CommitTimestamp, e.change.CommitSequence = unsafe.String(&e.txnID[0], len(e.txnID)), uint64(timestamp), sequence
}

// appendChange returns false if page is too full for write.
func (e *changeEncoder) appendChange(page *Page, write *stored.Write) bool {
	change := &e.change
	if change.Key, change.Value, change.Deleted, change.Delta = write.Key, write.Value.Data, !write.Value.Exists, nil; write.IsIncrement {
		change.Delta = &write.Delta
	}
	size := change.SizeVT()
	header := binary.AppendUvarint(append(make([]byte, 0, 1+binary.MaxVarintLen32), changesFieldTag), uint64(size))
	if len(page.Changes)+len(header)+size > page.MaxBytes {
		page.NextBytes = len(header) + size
		return false
	}
	changes := append(slices.Grow(page.Changes, len(header)+size), header...)
	page.Changes, page.ChangeCount = changes[:len(changes)+size], page.ChangeCount+1
	_, _ = change.MarshalToSizedBufferVT(page.Changes[len(changes):]) // It fails only for proto2 required fields.
	return true
}
