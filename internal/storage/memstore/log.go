package memstore

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
)

// shardLog is the durable Raft log of one shard.
type shardLog struct {
	state []byte
	// entries have compressed Data. The large rows of simulated loads are padding, and would otherwise take gigabytes.
	entries []raftpb.Entry
	loss    storage.LogLoss
}

func (d *Disk) getLog(shard model.ShardID) *shardLog {
	if d.logs[shard] == nil {
		d.logs[shard] = &shardLog{}
	}
	return d.logs[shard]
}

// copyEntries returns entries with the result of copyData for each Data that is not empty.
func copyEntries(entries []raftpb.Entry, copyData func([]byte) []byte) []raftpb.Entry {
	entries = slices.Clone(entries)
	for index := range entries {
		if data := &entries[index].Data; len(*data) > 0 {
			*data = copyData(*data)
		}
	}
	return entries
}

func (h *Handle) compressData(data []byte) []byte {
	h.compressionBuffer = s2.Encode(h.compressionBuffer[:cap(h.compressionBuffer)], data)
	return bytes.Clone(h.compressionBuffer)
}

func decompressData(compressed []byte) []byte {
	data, err := s2.Decode(nil, compressed)
	if err != nil {
		panic(fmt.Sprintf("decompress a log entry of %d bytes: %v", len(compressed), err))
	}
	return data
}

// Recover implements storage.Log.
func (h *Handle) Recover(shard model.ShardID) ([]byte, []raftpb.Entry) {
	log := h.disk.getLog(shard)
	return bytes.Clone(log.state), copyEntries(log.entries, decompressData)
}

// Append implements storage.Log. It panics, once the write is durable, if entries leave a gap.
func (h *Handle) Append(shard model.ShardID, state []byte, entries []raftpb.Entry) {
	state, entries = bytes.Clone(state), copyEntries(entries, h.compressData)
	h.unsyncedWrites = append(h.unsyncedWrites, func() {
		log := h.disk.getLog(shard)
		if state != nil {
			log.state = state
		}
		if len(entries) == 0 {
			return
		}
		kept := log.entries[:storage.CountEntriesBelow(log.entries, entries[0].Index)]
		if len(kept) > 0 && kept[len(kept)-1].Index+1 != entries[0].Index {
			panic(fmt.Sprintf("shard %d: entry %d appended after entry %d without Reset",
				shard, entries[0].Index, kept[len(kept)-1].Index))
		}
		log.entries = kept
		log.entries = append(log.entries, entries...)
	})
}

// Reset implements storage.Log.
func (h *Handle) Reset(shard model.ShardID, state []byte) {
	state = bytes.Clone(state)
	h.unsyncedWrites = append(h.unsyncedWrites, func() {
		log := h.disk.getLog(shard)
		log.state, log.entries = state, nil
	})
}

// Truncate implements storage.Log.
func (h *Handle) Truncate(shard model.ShardID, index uint64) {
	h.unsyncedWrites = append(h.unsyncedWrites, func() {
		log := h.disk.getLog(shard)
		log.entries = log.entries[storage.CountEntriesBelow(log.entries, index+1):]
	})
}

// Sync implements storage.Log.
func (h *Handle) Sync(done func()) {
	targetCount := h.syncedCount + len(h.unsyncedWrites)
	h.submitOperation(&h.logQueue, func() {
		for ; h.syncedCount < targetCount; h.syncedCount++ {
			h.unsyncedWrites[0]()
			h.unsyncedWrites = h.unsyncedWrites[1:]
		}
		done()
	})
}

// GetReclaimIndex implements storage.Log.
func (h *Handle) GetReclaimIndex(shard model.ShardID) uint64 {
	entries := h.disk.getLog(shard).entries
	if limit := h.options.MaxLogEntries; limit > 0 && len(entries) > limit {
		return entries[len(entries)-limit-1].Index
	}
	return 0
}

// GetSyncedBytes implements storage.Log. This log has no disk.
func (*Handle) GetSyncedBytes() int64 { return 0 }

// ExpediteSync implements storage.Log. This log never waits for a batch.
func (*Handle) ExpediteSync() {}
