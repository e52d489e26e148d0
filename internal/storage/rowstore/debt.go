package rowstore

import (
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/diskshare"
)

const (
	// maxCheckpointBacklogBytes limits the memory of the checkpoints that wait for the disk, and of the writes that wait for those.
	maxCheckpointBacklogBytes = 512 << 20
	// maxLevelZeroDepth limits the number of tables in which a read looks for a row.
	maxLevelZeroDepth = 6 * compactionDepth

	// backlogStepBytes keeps the event loops from sharing a counter on every write.
	backlogStepBytes = 64 << 10

	// The debt begins at these values.
	normalBacklogBytes   = maxCheckpointBacklogBytes / 2
	normalLevelZeroDepth = 2 * compactionDepth
)

func (h *handle) GetDebt() float64 {
	return max(storage.ComputeDebt(h.store.checkpointBacklogBytes.Load(), normalBacklogBytes, maxCheckpointBacklogBytes),
		storage.ComputeDebt(h.store.levelZeroDepth.Load(), normalLevelZeroDepth, maxLevelZeroDepth))
}

// countBlockedWrites adds to the backlog what a replica writes during its checkpoint. The
// size of the log does not bound that memory, because the log is compressed.
func (r *replica) countBlockedWrites() {
	if addedBytes := r.active.getDirtyBytes() - r.active.backlogBytes; len(r.layers) > 1 && addedBytes >= backlogStepBytes {
		r.active.backlogBytes += addedBytes
		r.store.addCheckpointBacklog(int64(addedBytes))
	}
}

func (s *Store) addCheckpointBacklog(byteCount int64) {
	s.options.Scheduler.SetLag(diskshare.Checkpoint, float64(s.checkpointBacklogBytes.Add(byteCount))/normalBacklogBytes)
}

func (s *Store) setLevelZeroDepth(depth int64) {
	if s.suspendedCompactionCount.Load() > 0 {
		depth = min(depth, s.countIntactLevelZeroTables())
	}
	s.levelZeroDepth.Store(depth)
	s.options.Scheduler.SetLag(diskshare.Compaction, float64(depth)/normalLevelZeroDepth)
}

// countIntactLevelZeroTables returns the most tables that one key space of an undamaged shard has in level 0. A damaged
// shard's compaction waits for a repair that may never come, and slowing the node's writers would not help it.
func (s *Store) countIntactLevelZeroTables() (maxCount int64) {
	levels, _ := s.database.SSTables() // Only options can fail.
	counts := map[string]int64{}
	for index := range levels[0] {
		if key := levels[0][index].Smallest.UserKey; s.damage.getDamage(parseShard(key)) == storage.DamageNone {
			counts[string(key[:keyPrefixBytes])]++
			maxCount = max(maxCount, counts[string(key[:keyPrefixBytes])])
		}
	}
	return maxCount
}
