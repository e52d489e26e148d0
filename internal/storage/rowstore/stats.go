package rowstore

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/edgechase/edgechase/internal/storage/diskio"
)

const metricsInterval = time.Second

// Stats describes a Store. A sync is one ingestion of checkpoints, including the time to write their files.
type Stats struct {
	diskio.Stats
	DiskBytes int64
	// DiskReadCount is the number of row reads that memory could not answer.
	DiskReadCount uint64
	// CompactedBytes is the amount that compactions have written.
	CompactedBytes uint64
}

// GetStats returns the statistics without waiting for the disk.
func (s *Store) GetStats() Stats {
	return Stats{
		Stats:          s.monitor.GetStats(),
		DiskBytes:      s.diskBytes.Load(),
		DiskReadCount:  s.diskReadCount.Load(),
		CompactedBytes: s.compactedBytes.Load(),
	}
}

// HasSpaceForReplica keeps a reserve for the logs, and a part of the store's size for compactions and the copies in progress.
func (h *handle) HasSpaceForReplica() bool {
	const reserveBytes, sizeDivisor = 1 << 30, 4
	return h.store.freeBytes.Load() >= reserveBytes+h.store.diskBytes.Load()/sizeDivisor
}

// sampleMetrics blocks for as long as a write of the manifest does.
func (s *Store) sampleMetrics() {
	metrics := s.database.Metrics()
	s.diskBytes.Store(int64(metrics.DiskSpaceUsage()) + s.values.sumDiskBytes())
	if usage, err := vfs.Default.GetDiskUsage(s.options.Directory); err == nil { // Otherwise the last sample stays.
		s.freeBytes.Store(int64(usage.AvailBytes))
	}
	s.tableBytes.Store(metrics.Total().TablesSize)
	s.compactedBytes.Store(metrics.Total().TableBytesCompacted)
	s.updateLevelZeroDepth(int(metrics.Levels[0].Sublevels))
}

func (s *Store) runMetricsSampler() error {
	for s.isRunning.Load() {
		s.sampleMetrics()
		s.resizeBlockCache(s.tableBytes.Load())
		diskio.Sleep(s.closed, metricsInterval)
	}
	return nil
}
