package rowstore

import (
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/diskshare"
)

const (
	// maxCheckpointBacklogBytes limits the memory of the checkpoints that wait for the disk.
	maxCheckpointBacklogBytes = 512 << 20
	// maxLevelZeroDepth limits the number of tables in which a read looks for a row.
	maxLevelZeroDepth = 6 * compactionDepth

	// The debt begins at these values.
	normalBacklogBytes   = maxCheckpointBacklogBytes / 2
	normalLevelZeroDepth = 2 * compactionDepth
)

func (h *handle) GetDebt() float64 {
	return max(storage.ComputeDebt(h.store.checkpointBacklogBytes.Load(), normalBacklogBytes, maxCheckpointBacklogBytes),
		storage.ComputeDebt(h.store.levelZeroDepth.Load(), normalLevelZeroDepth, maxLevelZeroDepth))
}

func (s *Store) addCheckpointBacklog(byteCount int64) {
	s.options.Scheduler.SetLag(diskshare.Checkpoint, float64(s.checkpointBacklogBytes.Add(byteCount))/normalBacklogBytes)
}

func (s *Store) setLevelZeroDepth(depth int64) {
	s.levelZeroDepth.Store(depth)
	s.options.Scheduler.SetLag(diskshare.Compaction, float64(depth)/normalLevelZeroDepth)
}
