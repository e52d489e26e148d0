package snapshot

import (
	"bytes"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/credit"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// initialRowBytes is the expected size of a row until a read has returned one.
const initialRowBytes = 1 << 10

// reading assembles one page from pieces, each as large as the credit for its replica allows.
type reading struct {
	driver *Driver
	shard  model.ShardID
	// remaining asks for the rest of the page.
	remaining wire.SnapshotRead
	rows      model.RowList
	rowCount  int
	// nextRowBytes is the size of a row that did not fit the last piece, or 0.
	nextRowBytes int
	isCanceled   func() bool
	done         func(*wire.CallReply)
}

// Read passes done the page of shard that request describes, which it retains until then. done may keep the reply's Rows.
// An unordered request must have no MaxPageBytes. Once isCanceled returns true, the read may end with wire.StatusSilent.
func (d *Driver) Read(shard model.ShardID, request wire.SnapshotRead, isCanceled func() bool, done func(*wire.CallReply)) {
	if request.MaxPageBytes == 0 {
		request.MaxPageBytes = request.MaxBytes + model.MaxRowBytes
	}
	(&reading{driver: d, shard: shard, remaining: request, isCanceled: isCanceled, done: done}).startPiece()
}

func (r *reading) startPiece() {
	request, rowBytes := r.remaining, initialRowBytes
	request.Keys = selectFirstKeys(request.Keys)
	if len(request.Keys) > 0 {
		request.MaxRows = min(request.MaxRows, len(request.Keys))
	}
	if r.rowCount > 0 {
		rowBytes = len(r.rows) / r.rowCount
	}
	maxBytes := min(request.MaxRows*rowBytes, request.MaxBytes)
	r.driver.readPiece(&pieceRead{
		call: call{shard: r.shard}, request: request, isCanceled: r.isCanceled,
		minBytes: max(min(maxBytes, credit.MinPieceBytes), r.nextRowBytes), maxBytes: maxBytes,
		done: func(reply *wire.CallReply) { r.handlePiece(len(request.Keys), reply) },
	})
}

// selectFirstKeys keeps a request small, because a piece may end before most of its keys.
func selectFirstKeys(keys [][]byte) [][]byte {
	byteCount := 0
	for index, key := range keys {
		if byteCount += len(key); byteCount >= credit.MinPieceBytes {
			return keys[:index+1]
		}
	}
	return keys
}

// handlePiece takes the reply to a request with the first keyCount of the remaining keys.
func (r *reading) handlePiece(keyCount int, reply *wire.CallReply) {
	if reply.Status != wire.StatusOK {
		r.done(reply)
		return
	}
	remaining := &r.remaining
	if remaining.IsUnordered { // Its page is one piece, because a replica can repeat only its last.
		if remaining.Position, r.nextRowBytes = reply.Position, reply.NextRowBytes; len(reply.Rows) == 0 && r.nextRowBytes > 0 {
			r.startPiece()
		} else {
			reply.Rows = slices.Clone(reply.Rows)
			r.done(reply)
		}
		return
	}
	r.appendRows(reply.Rows)
	if reply.HasMore {
		keyCount = max(slices.IndexFunc(remaining.Keys, func(key []byte) bool { return bytes.Equal(key, reply.NextKey) }), 0)
	}
	remaining.Keys, r.nextRowBytes = remaining.Keys[keyCount:], reply.NextRowBytes
	hasRoom := remaining.MaxRows > 0 && remaining.MaxBytes > 0 && r.nextRowBytes <= remaining.MaxPageBytes
	if reply.HasMore = reply.HasMore || len(remaining.Keys) > 0; reply.HasMore && hasRoom {
		r.startPiece()
		return
	}
	reply.Rows = r.rows
	r.done(reply)
}

func (r *reading) appendRows(rows model.RowList) {
	start, remaining := len(r.rows), &r.remaining
	r.rows = append(r.rows, rows...)
	for key := range r.rows[start:].ListRows {
		remaining.StartAfter, remaining.MaxRows, r.rowCount = key, remaining.MaxRows-1, r.rowCount+1
	}
	remaining.MaxBytes, remaining.MaxPageBytes = remaining.MaxBytes-len(rows), remaining.MaxPageBytes-len(rows)
}
