// Package retention decides which committed entries of a replica stay available, and reads them by index.
//
// Entries leave a replica's memory once no Hold needs them. Those that must leave earlier move to a storage.RetainedLog
// first, so nothing is written while all readers keep up. A Reader returns entries from either.
package retention

import (
	"log/slog"
	"math"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
)

// An append has at least minAppendBytes if that many are applied, because each costs a sync.
const minAppendBytes, maxAppendBytes = 1 << 20, 16 << 20

// Unlimited is a Hold.MaxBytes that leaves only the limit of the disk.
const Unlimited = math.MaxInt64

// Hold asks for the entries after Index, unless those on disk exceed MaxBytes or some are gone.
// With the Index 0, it asks for as many as MaxBytes allows.
type Hold struct {
	Index    uint64
	MaxBytes int64
}

// Memory is the end of a replica's log.
type Memory interface {
	// GetEntries returns the entries in memory, and the history that they belong to.
	GetEntries() (history uint64, entries storage.LogRange)
}

// Stats has the counters of all Logs that share it.
type Stats struct {
	AppendedEntries, ReadEntries uint64
	// Errors counts failed appends and reads.
	Errors uint64
}

// Options configures a Log.
type Options struct {
	Shard  model.ShardID
	Stored storage.RetainedLog
	Logger *slog.Logger
	Stats  *Stats
}

// Log is the retained log of one shard on one node. It outlives the shard's replicas.
type Log struct {
	options Options
	memory  Memory // nil without a replica
	// lostIndex is the last entry that could not be written or read.
	lostIndex   uint64
	isAppending bool
	// pinnedIndex precedes the entries of the running append, which uses their memory.
	pinnedIndex uint64
}

// NewLog returns a Log without a replica. It keeps the stored entries until Detach or Release.
func NewLog(options Options) *Log { return &Log{options: options} }

// Attach continues the log with the entries of a new replica.
func (l *Log) Attach(memory Memory) { l.memory, l.lostIndex = memory, 0 }

// Detach discards all entries.
func (l *Log) Detach() {
	l.AllowReferences(false)
	if l.memory = nil; !l.isAppending {
		l.options.Stored.Truncate(math.MaxUint64)
	}
}

// GetSizeBytes returns the size on disk.
func (l *Log) GetSizeBytes() int64 { return l.options.Stored.GetExtent().SizeBytes }

// MakeRollingHold returns a Hold on the newest entries, with which the retained logs of the node stay within totalBytes.
func (l *Log) MakeRollingHold(totalBytes int64) Hold {
	return Hold{MaxBytes: l.options.Stored.ComputeShare(totalBytes)}
}

// AllowReferences calls storage.RetainedLog.AllowReferences. It is for entries that only a rolling Hold needs.
func (l *Log) AllowReferences(isAllowed bool) { l.options.Stored.AllowReferences(isAllowed) }

// findExtent reports whether the entries in memory continue the stored ones. Two logs of one history that share
// a position are equal up to it, so this also rejects the files of an old disk, and those from before a snapshot.
func (l *Log) findExtent() (extent storage.RetainedExtent, isUsable bool) {
	history, entries := l.memory.GetEntries()
	extent = l.options.Stored.GetExtent()
	return extent, extent.History == history && entries.HasIndex(extent.Last.Index) && entries.GetPosition(extent.Last.Index) == extent.Last
}

// GetBaseIndex returns the index after which a Reader can return all entries.
func (l *Log) GetBaseIndex() uint64 {
	_, entries := l.memory.GetEntries()
	if extent, isUsable := l.findExtent(); isUsable {
		return min(max(extent.BaseIndex, l.lostIndex), entries.Base.Index)
	}
	return entries.Base.Index
}

// Release returns the index through which entries may leave the memory and the Raft log, at most appliedIndex.
// If that is below evictionIndex, it starts to store the entries between them, and a later call returns more.
func (l *Log) Release(holds []Hold, evictionIndex, appliedIndex uint64) (releasedIndex uint64) {
	history, entries := l.memory.GetEntries()
	extent, isUsable := l.findExtent()
	heldIndex := appliedIndex
	for _, hold := range holds {
		baseIndex := entries.Base.Index
		if isUsable {
			baseIndex = l.options.Stored.FindBaseIndex(hold.MaxBytes)
		}
		if baseIndex = max(baseIndex, l.lostIndex); hold.Index == 0 || hold.Index >= baseIndex {
			heldIndex = min(heldIndex, max(hold.Index, baseIndex))
		}
	}
	releasedIndex, truncationIndex := heldIndex, uint64(math.MaxUint64)
	if isUsable {
		releasedIndex, truncationIndex = min(max(heldIndex, extent.Last.Index), appliedIndex), heldIndex
	}
	if l.isAppending {
		return min(releasedIndex, l.pinnedIndex)
	}
	l.options.Stored.Truncate(truncationIndex)
	if evictionIndex = min(evictionIndex, appliedIndex); releasedIndex < evictionIndex {
		l.startAppend(history, selectBatch(entries.SelectAfter(releasedIndex), evictionIndex, appliedIndex))
	}
	return releasedIndex
}

// StoreThrough starts to store the entries in memory through index, which is applied, unless an append is running.
// It must follow the discarding of what Release has returned. A later Release returns them too.
func (l *Log) StoreThrough(index uint64) {
	if history, entries := l.memory.GetEntries(); !l.isAppending {
		l.startAppend(history, selectBatch(entries, index, index))
	}
}

// selectBatch returns a prefix of entries, which ends from minIndex through maxIndex unless it is too large.
func selectBatch(entries storage.LogRange, minIndex, maxIndex uint64) storage.LogRange {
	count, byteCount := 0, 0
	for index := entries.Base.Index; index < maxIndex && byteCount < maxAppendBytes && (index < minIndex || byteCount < minAppendBytes); index++ {
		byteCount += entries.Entries[count].Size()
		count++
	}
	return storage.LogRange{Base: entries.Base, Entries: slices.Clone(entries.Entries[:count])}
}

func (l *Log) startAppend(history uint64, batch storage.LogRange) {
	l.isAppending, l.pinnedIndex = true, batch.Base.Index
	l.options.Stats.AppendedEntries += uint64(len(batch.Entries))
	l.options.Stored.Append(history, batch, func(err error) {
		if l.isAppending = false; l.memory == nil {
			l.Detach()
		} else if err != nil {
			l.recordLoss(batch.GetLastIndex(), err)
		}
	})
}

func (l *Log) recordLoss(index uint64, err error) {
	l.lostIndex = max(l.lostIndex, index)
	l.options.Stats.Errors++
	l.options.Logger.Warn("retained entries are lost; a replica that needs them gets a copy", "shard", l.options.Shard, "last_index", index, "error", err)
}
