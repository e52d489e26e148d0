package storage

import (
	"errors"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/model"
)

// Log is an event loop's handle on the Raft log that all replicas of a node share.
// After a crash, a prefix of the handle's Append and Reset calls remains.
type Log interface {
	// Recover returns, once, the shard's last state and its entries as found at start-up.
	// The entries are contiguous, and may start at or before a truncated index.
	Recover(shard model.ShardID) (state []byte, entries []raftpb.Entry)
	// GetLoss returns what damage has removed from the shard's log, as of start-up. Recover then returns only
	// a prefix of the entries, as an older disk would. A loss is reported at every start until ClearLoss.
	GetLoss(shard model.ShardID) LogLoss
	// ClearLoss buffers the end of the shard's loss.
	ClearLoss(shard model.ShardID)
	// Append buffers state, unless it is nil, and entries, which replace all
	// stored entries from entries[0].Index on, atomically. It copies its arguments.
	Append(shard model.ShardID, state []byte, entries []raftpb.Entry)
	// Reset buffers the removal of all of the shard's entries, and replaces its state.
	Reset(shard model.ShardID, state []byte)
	// Truncate allows the shard's entries up to and including index to be discarded.
	Truncate(shard model.ShardID, index uint64)
	// Sync calls done once all that this handle has buffered is durable. Callbacks run in order.
	Sync(done func())
	// ExpediteSync makes the next Sync start without waiting for a larger batch.
	ExpediteSync()
	// GetSyncedBytes returns the number of bytes that the syncs of all handles have written to a disk.
	GetSyncedBytes() int64
	// GetReclaimIndex returns the index through which the shard must be truncated
	// for the log to return under its size limit, or 0.
	GetReclaimIndex(shard model.ShardID) uint64
	// GetDebt returns the log's part of the function GetDebt.
	GetDebt() float64
}

// Store is an event loop's handle on the row store of a node.
type Store interface {
	// OpenReplica returns the shard's data as of its last durable checkpoint or
	// import, and the metadata stored with it; nil if there was none.
	OpenReplica(shard model.ShardID) (replica Replica, metadata []byte)
	// HasSpaceForReplica reports whether the disk is far enough from full to take another replica.
	HasSpaceForReplica() bool
	// GetDebt returns the row store's part of the function GetDebt.
	GetDebt() float64
}

// Rows is the data of one replica: user rows, and ordered system records in a
// separate key space. Writes are visible at once and durable with the next
// checkpoint. Write methods copy byte slices.
type Rows interface {
	// ReadCached returns the row if that takes no I/O. The value is valid until the next call on Rows.
	ReadCached(key string) (value model.Value, isCached bool)
	// Read passes done the row as of some instant between the call and the callback,
	// which may run before Read returns. The value is valid during the callback.
	Read(key string, done func(model.Value, error))
	// Write replaces or deletes a row.
	Write(key []byte, value model.Value)
	// OpenRowView returns the user rows as of the call.
	OpenRowView() RowView
	// ReadPage is RowView.ReadRanges for the user rows as of the call. It is faster if deleted rows follow a start that is read often.
	ReadPage(keys KeyRange, limit PageLimit, done func(RowPage, error))
	// GetDirtyBytes returns the size of the writes since the last Replica.Checkpoint call.
	GetDirtyBytes() int

	// PutRecord stores a system record.
	PutRecord(key, value []byte)
	// DeleteRecords removes the system records in [start, end).
	DeleteRecords(start, end []byte)
	// ScanRecords passes done the first limit system records in [start, end) as of the call,
	// in ascending or descending key order. The callee owns the records.
	ScanRecords(start, end []byte, limit int, descending bool, done func([]Record, error))
}

// Record is one system record.
type Record struct {
	Key, Value []byte
}

// Replica adds durability and state transfer to Rows.
type Replica interface {
	Rows
	// GetDamage returns the damage that reads, compactions and the scrub have found. It is cheap enough to poll.
	// It is set before a read fails, and is DamageNone again when Import.Commit or Destroy calls done.
	GetDamage() Damage
	// MeasureBytes passes done the approximate size that the rows and records take on disk.
	MeasureBytes(done func(byteCount int64))
	// Checkpoint atomically makes all earlier writes and metadata durable, and no later write.
	// Checkpoint, Import.Commit and Destroy take effect in call order.
	Checkpoint(metadata []byte, done func())
	// OpenExport returns a view of all rows and records as of the call.
	OpenExport() Export
	// OpenImport starts to receive an export. The replica is unchanged until Commit.
	OpenImport() Import
	// Destroy durably removes all rows, records and metadata. The handle remains usable after done.
	Destroy(done func())
}

// Export reads a replica in chunks of about 1 MiB. It verifies what it reads, so a chunk has no damaged data.
type Export interface {
	// ReadChunk must not be called again before done, or after an error. The callee owns chunk.
	ReadChunk(done func(chunk []byte, isLast bool, err error))
	// Close may precede the done of ReadChunk, whose arguments then have no meaning.
	Close()
}

// ErrNoSpace is wrapped by the error of an Import that would fill its disk.
var ErrNoSpace = errors.New("the disk has no space for the copy")

// Import receives the chunks of an Export in order.
type Import interface {
	// WriteChunk takes ownership of chunk. It passes done an error if that is malformed, or ErrNoSpace. Calls may
	// overlap, so that the disk has no pause between them. All must be done before Commit, but not before Abort.
	WriteChunk(chunk []byte, done func(error))
	// Commit atomically and durably replaces the replica's content and metadata.
	// The caller must not use the replica's Rows until done.
	// It passes done an error that wraps ErrCorrupt if the stored chunks are unreadable; the replica is then unchanged.
	Commit(metadata []byte, done func(error))
	Abort()
}
