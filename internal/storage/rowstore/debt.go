package rowstore

import "github.com/edgechase/edgechase/internal/storage"

const (
	// maxCheckpointBacklogBytes limits the memory of the checkpoints that wait for the disk.
	maxCheckpointBacklogBytes = 512 << 20
	// maxLevelZeroDepth limits the number of tables in which a read looks for a row.
	maxLevelZeroDepth = 6 * compactionDepth
)

func (h *handle) GetDebt() float64 {
	return max(storage.ComputeDebt(h.store.checkpointBacklogBytes.Load(), maxCheckpointBacklogBytes/2, maxCheckpointBacklogBytes),
		storage.ComputeDebt(h.store.levelZeroDepth.Load(), 2*compactionDepth, maxLevelZeroDepth))
}
