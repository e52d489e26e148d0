package memstore

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/chunk"
)

// retainedBlock is an immutable unit of truncation and reading. Its entries are compressed like those of a shardLog.
type retainedBlock struct {
	storage.LogRange
	history   uint64
	sizeBytes int64
	isDamaged bool
}

// retainedLog implements storage.RetainedLog.
type retainedLog struct {
	handle *Handle
	shard  model.ShardID
}

// OpenRetainedLog implements storage.RetainedLogs.
func (h *Handle) OpenRetainedLog(shard model.ShardID) storage.RetainedLog {
	return retainedLog{h, shard}
}

// DamageRetainedLog makes a random block of the shard's retained log unreadable. It reports whether there is one.
func (d *Disk) DamageRetainedLog(shard model.ShardID, random *rand.Rand) bool {
	blocks := d.retained[shard]
	if len(blocks) > 0 {
		blocks[random.IntN(len(blocks))].isDamaged = true
	}
	return len(blocks) > 0
}

func (l retainedLog) GetExtent() (extent storage.RetainedExtent) {
	if blocks := l.handle.disk.retained[l.shard]; len(blocks) > 0 {
		last := blocks[len(blocks)-1]
		extent = storage.RetainedExtent{History: last.history, BaseIndex: blocks[0].Base.Index, Last: last.GetPosition(last.GetLastIndex())}
		for index := range blocks {
			extent.SizeBytes += blocks[index].sizeBytes
		}
	}
	return extent
}

func (l retainedLog) FindBaseIndex(maxBytes int64) uint64 {
	extent := l.GetExtent()
	if l.handle.disk.IsNearlyFull {
		maxBytes = 0
	}
	for _, block := range l.handle.disk.retained[l.shard] {
		if extent.SizeBytes <= maxBytes {
			return block.Base.Index
		}
		extent.SizeBytes -= block.sizeBytes
	}
	return extent.Last.Index
}

func (l retainedLog) ComputeShare(totalBytes int64) int64 {
	var logCount, usedBytes int64
	for shard := range l.handle.disk.retained {
		sizeBytes := retainedLog{l.handle, shard}.GetExtent().SizeBytes
		logCount, usedBytes = logCount+min(sizeBytes, 1), usedBytes+sizeBytes
	}
	return storage.ComputeRetainedShare(l.GetExtent().SizeBytes, logCount, usedBytes, totalBytes)
}

func (l retainedLog) Append(history uint64, entries storage.LogRange, done func(error)) {
	if extent := l.GetExtent(); history != extent.History || entries.Base != extent.Last {
		l.Truncate(math.MaxUint64)
	}
	l.handle.submitOperation(&l.handle.writeQueue, func() {
		disk := l.handle.disk
		var err error
		if disk.IsNearlyFull {
			err, entries = errors.New("the disk is full"), storage.LogRange{}
			l.Truncate(math.MaxUint64)
		}
		for maxBytes := int64(cmp.Or(l.handle.options.ChunkBytes, chunk.TargetBytes)); len(entries.Entries) > 0; {
			block, count := retainedBlock{history: history}, 0
			for ; count < len(entries.Entries) && block.sizeBytes < maxBytes; count++ {
				block.sizeBytes += int64(entries.Entries[count].Size())
			}
			block.LogRange = storage.LogRange{Base: entries.Base, Entries: copyEntries(entries.Entries[:count], l.handle.compressData)}
			disk.retained[l.shard], entries = append(disk.retained[l.shard], block), entries.SelectAfter(block.GetLastIndex())
		}
		if !l.handle.hasCrashed {
			done(err)
		}
	})
}

func (l retainedLog) Truncate(index uint64) {
	disk := l.handle.disk
	for blocks := disk.retained[l.shard]; len(blocks) > 0 && blocks[0].GetLastIndex() <= index; blocks = disk.retained[l.shard] {
		disk.retained[l.shard] = blocks[1:]
	}
}

func (l retainedLog) Read(baseIndex uint64, done func(storage.LogRange, error)) {
	l.handle.submitOperation(&l.handle.readQueue, func() {
		blocks := l.handle.disk.retained[l.shard]
		switch index := slices.IndexFunc(blocks, func(block retainedBlock) bool { return block.HasIndex(baseIndex) && block.HasIndex(baseIndex+1) }); {
		case index < 0:
			done(storage.LogRange{}, fmt.Errorf("entry %d of shard %d is not retained", baseIndex+1, l.shard))
		case blocks[index].isDamaged:
			done(storage.LogRange{}, fmt.Errorf("%w: retained log of shard %d", storage.ErrCorrupt, l.shard))
		default:
			entries := blocks[index].SelectAfter(baseIndex)
			done(storage.LogRange{Base: entries.Base, Entries: copyEntries(entries.Entries, decompressData)}, nil)
		}
	})
}

// MeasureBytes implements storage.Replica.
func (r *replica) MeasureBytes(done func(int64)) {
	var byteCount int64
	for key, value := range r.rows {
		byteCount += int64(len(key) + len(value))
	}
	r.handle.submitOperation(&r.handle.readQueue, func() { done(byteCount) })
}
