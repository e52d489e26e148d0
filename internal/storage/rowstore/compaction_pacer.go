package rowstore

import (
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"
)

const (
	// compactionDepth is the number of checkpoints of one shard in level 0 at which it is due for compaction.
	compactionDepth = 6
	// minCompactionRate, in bytes per second, applies up to compactionDepth.
	minCompactionRate = 2 << 20
	// depthPerRateDoubling lets the rate settle where compactions just keep up with checkpoints.
	depthPerRateDoubling = 2
	// compactionBurstBytes takes under 1 ms of CPU time for the smallest rows.
	compactionBurstBytes = 32 << 10

	compactionCategory vfs.DiskWriteCategory = "pebble-compaction"
)

// compactionPacer limits the rate at which compactions write. Under even load all shards of all nodes are
// due together, and compactions at full speed would take cores from the event loops and delay log syncs.
type compactionPacer struct {
	vfs.FS
	limiter *rate.Limiter
	// closed ends all delays.
	closed <-chan struct{}
}

// computeCompactionRate returns the rate for a level 0 with depth overlapping files.
func computeCompactionRate(depth int) rate.Limit {
	return min(rate.Limit(minCompactionRate*math.Exp2(float64(max(depth-compactionDepth, 0))/depthPerRateDoubling)), rate.Inf)
}

func (p compactionPacer) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := p.FS.Create(name, category)
	if err != nil || category != compactionCategory {
		return file, err
	}
	return &pacedFile{File: file, pacer: p}, nil
}

func (p compactionPacer) Unwrap() vfs.FS { return p.FS }

type pacedFile struct {
	vfs.File
	pacer compactionPacer
	// allowedBytes may be written before the next delay.
	allowedBytes int
}

func (f *pacedFile) Write(data []byte) (int, error) {
	for f.allowedBytes -= len(data); f.allowedBytes < 0; f.allowedBytes += compactionBurstBytes {
		if delay := f.pacer.limiter.ReserveN(time.Now(), compactionBurstBytes).Delay(); delay > 0 {
			select {
			case <-time.After(delay):
			case <-f.pacer.closed:
			}
		}
	}
	return f.File.Write(data)
}
