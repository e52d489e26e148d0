package rowstore

import (
	"cmp"
	"math"

	"github.com/edgechase/edgechase/internal/base/memorybudget"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/diskshare"
)

const (
	// maxLevelZeroDepth limits the number of tables in which a read looks for a row.
	maxLevelZeroDepth = 6 * compactionDepth
	// normalLevelZeroDepth is where the debt begins.
	normalLevelZeroDepth = 2 * compactionDepth

	// backlogStepBytes keeps goroutines from sharing a counter on every row.
	backlogStepBytes = 64 << 10
)

func (h *handle) GetDebt() float64 {
	normalBytes, maxDirtyBytes := h.store.getNormalBacklogBytes(), int64(memorybudget.DirtyRows.GetBytes())
	return max(storage.ComputeDebt(h.store.checkpointBacklogBytes.Load(), normalBytes, 2*normalBytes),
		storage.ComputeDebt(h.store.dirtyBytes.Load(), maxDirtyBytes/4*3, maxDirtyBytes/4*5),
		storage.ComputeDebt(h.store.levelZeroDepth.Load(), normalLevelZeroDepth, maxLevelZeroDepth))
}

func (s *Store) getNormalBacklogBytes() int64 {
	return min(storage.ComputeNormalBacklogBytes(cmp.Or(s.options.MaxLogBytes, math.MaxInt64)), int64(memorybudget.DirtyRows.GetBytes()/2))
}

// countWrites updates Store.dirtyBytes, and adds to the backlog what a replica writes during its checkpoint.
// The size of the log does not bound that memory, because the log is compressed.
func (r *replica) countWrites() {
	if addedBytes := r.active.getDirtyBytes() - r.active.reportedBytes; addedBytes >= backlogStepBytes {
		r.active.reportedBytes += addedBytes
		r.store.dirtyBytes.Add(int64(addedBytes))
	}
	if addedBytes := r.active.getDirtyBytes() - r.active.backlogBytes; len(r.layers) > 1 && addedBytes >= backlogStepBytes {
		r.active.backlogBytes += addedBytes
		r.store.addCheckpointBacklog(int64(addedBytes))
	}
}

func (s *Store) addCheckpointBacklog(byteCount int64) {
	s.options.Scheduler.SetLag(diskshare.Checkpoint, float64(s.checkpointBacklogBytes.Add(byteCount))/float64(s.getNormalBacklogBytes()))
}

// recordProgress removes from the backlog the part of a checkpoint that is written. If only its completion
// lowered the debt, the writers would stop for the duration of each large checkpoint.
func (c *commit) recordProgress(writtenBytes int) {
	if writtenBytes > c.writtenBytes {
		c.replica.store.addCheckpointBacklog(int64(c.writtenBytes - writtenBytes))
		c.writtenBytes = writtenBytes
	}
}

// updateLevelZeroDepth takes Pebble's sublevelCount, which is only an upper bound of the depth by which Pebble compacts.
func (s *Store) updateLevelZeroDepth(sublevelCount int) {
	depth := sublevelCount
	if sublevelCount > normalLevelZeroDepth || s.suspendedCompactionCount.Load() > 0 {
		depth = 0
		for _, group := range s.listOverlapGroups() {
			depth = max(depth, group.depth)
		}
	}
	s.levelZeroDepth.Store(int64(depth))
	s.options.Scheduler.SetLag(diskshare.Compaction, float64(depth)/normalLevelZeroDepth)
}
