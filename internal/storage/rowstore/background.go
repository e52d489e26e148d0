package rowstore

import (
	"bytes"
	"runtime/debug"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/diskio"
)

// damagePollInterval is the period at which Pebble's background jobs check a damaged table again.
const damagePollInterval = 250 * time.Millisecond

// isCalledByCompaction inspects the stack, because Pebble's listeners are not told which job calls them.
func isCalledByCompaction() bool {
	return bytes.Contains(debug.Stack(), []byte("pebble/v2.(*DB).compact("))
}

// handleCorruption receives the damage that any of Pebble's jobs or reads finds, on their goroutine.
// The scrub finds again what precedes the end of Open.
func (s *Store) handleCorruption(info pebble.DataCorruptionInfo) {
	shard := parseShard(info.Bounds.Start)
	if isCalledByCompaction() {
		s.suspendCompaction(info)
	} else if s.isRunning.Load() && s.damage.getDamage(shard) == storage.DamageNone {
		s.reportTableDamage(shard, info.Path, info.Details)
	}
}

// suspendCompaction keeps a compaction, and with it the damaged table, reserved until an import removes that
// table. After a failure, Pebble would pick the same compaction before all others, and starve the intact shards.
func (s *Store) suspendCompaction(info pebble.DataCorruptionInfo) {
	reportDamage := func() (isLive bool) {
		return !s.isRunning.Load() || s.reportTableDamage(parseShard(info.Bounds.Start), info.Path, info.Details)
	}
	isLive := reportDamage()
	s.suspendedCompactionCount.Add(1)
	defer s.suspendedCompactionCount.Add(-1)
	for isLive && diskio.Sleep(s.closed, damagePollInterval) {
		isLive = reportDamage()
	}
}

func (s *Store) getCompactionConcurrency() (lower, upper int) {
	suspendedCount := int(s.suspendedCompactionCount.Load())
	return suspendedCount + 1, suspendedCount + 2
}

// handleBackgroundError stops the node unless err is about damage, which costs only a replica.
func (s *Store) handleBackgroundError(err error) {
	if !isDamageError(err) {
		s.reportFailure(err)
	} else if !isCalledByCompaction() {
		// The job that loads table statistics retries without a pause. Unlike a compaction, it holds no lock here.
		diskio.Sleep(s.closed, damagePollInterval)
	}
}
