package storage

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/model"
)

// LogPosition identifies an entry.
type LogPosition struct{ Term, Index uint64 }

// LogRange is contiguous entries, and the position that precedes them.
type LogRange struct {
	Base    LogPosition
	Entries []raftpb.Entry
}

// GetPosition returns the position with index, which must be that of Base or of an entry.
func (r LogRange) GetPosition(index uint64) LogPosition {
	if index == r.Base.Index {
		return r.Base
	}
	return LogPosition{Term: r.Entries[index-r.Base.Index-1].Term, Index: index}
}

// GetLastIndex returns the index of the last entry, or that of Base if there is none.
func (r LogRange) GetLastIndex() uint64 { return r.Base.Index + uint64(len(r.Entries)) }

// HasIndex reports whether index is that of Base or of an entry.
func (r LogRange) HasIndex(index uint64) bool {
	return r.Base.Index <= index && index <= r.GetLastIndex()
}

// SelectAfter returns the entries that follow index. It requires HasIndex.
func (r LogRange) SelectAfter(index uint64) LogRange {
	return LogRange{Base: r.GetPosition(index), Entries: r.Entries[index-r.Base.Index:]}
}

// RetainedLogs is an event loop's handle on the retained logs of a node.
type RetainedLogs interface {
	// OpenRetainedLog must be called at most once for each shard.
	OpenRetainedLog(shard model.ShardID) RetainedLog
}

// RetainedExtent describes the durable entries of a RetainedLog: those after BaseIndex through Last. It is zero if there are none.
type RetainedExtent struct {
	// History is the argument of the appends.
	History   uint64
	BaseIndex uint64
	Last      LogPosition
	SizeBytes int64
}

// ComputeRetainedShare returns the most that a log of sizeBytes may keep, if logCount logs have usedBytes and may have totalBytes.
// Each has at least an equal share, and the larger ones also use what the others leave.
func ComputeRetainedShare(sizeBytes, logCount, usedBytes, totalBytes int64) int64 {
	return max(totalBytes/max(logCount, 1), sizeBytes+totalBytes-usedBytes)
}

// RetainedLog holds committed entries of one shard that have left the Log. No row depends on it for durability,
// so no error is fatal. A failed append empties the log.
type RetainedLog interface {
	GetExtent() RetainedExtent
	// FindBaseIndex returns an index after which the stored entries take at most maxBytes, and no
	// more than the disk can spare. It is BaseIndex if all of them do, and at most that of Last.
	FindBaseIndex(maxBytes int64) uint64
	// ComputeShare returns ComputeRetainedShare for this log among those of its node.
	ComputeShare(totalBytes int64) int64
	// AllowReferences lets later appends refer to entries in the files of the Log instead of copying them. Such entries can
	// leave the share of ComputeShare earlier, so FindBaseIndex may pass them whatever its maxBytes. It is cheap enough to repeat.
	AllowReferences(isAllowed bool)
	// Append adds entries, which must not be empty and must not change until done. They replace the whole log unless they
	// continue it in the same history. Only Read and the getters may be called until done.
	Append(history uint64, entries LogRange, done func(error))
	// Truncate discards some of the entries through index, and all if no entry follows it.
	Truncate(index uint64)
	// Read passes done at least one entry after baseIndex, and up to about 1 MiB. The callee owns them.
	Read(baseIndex uint64, done func(LogRange, error))
}
