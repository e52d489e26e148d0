package rowstore

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/diskio"
)

const (
	// maxChainTables is the size from which an overlapGroup is compacted at any depth.
	maxChainTables = 2 * compactionDepth
	// maxPostponedDepth leaves the automatic compactions their turn, because a manual one continues through all levels.
	maxPostponedDepth = normalLevelZeroDepth - 2
	// chainCompactionTimeout ends the wait for a compaction, which may be suspended. One that has started continues.
	chainCompactionTimeout = 10 * time.Second
)

// overlapGroup is a maximal set of tables in level 0 that overlap, directly or through each other. It lies within one shard.
type overlapGroup struct {
	firstKey   []byte
	tableCount int
	// depth is the most tables that cover one key. Pebble compacts from compactionDepth on: see its calculateL0FillFactor.
	depth int
}

// isAwaitingRepair reports whether the shard of key is damaged while a compaction is suspended. The repair may never come.
func (s *Store) isAwaitingRepair(key []byte) bool {
	return s.suspendedCompactionCount.Load() > 0 && s.damage.getDamage(parseShard(key)) != storage.DamageNone
}

// listOverlapGroups omits the shards that await a repair.
func (s *Store) listOverlapGroups() (groups []overlapGroup) {
	levels, _ := s.database.SSTables() // Only options can fail.
	tables := levels[0]
	slices.SortFunc(tables, func(left, right pebble.SSTableInfo) int {
		return bytes.Compare(left.Smallest.UserKey, right.Smallest.UserKey)
	})
	var lastKeys []pebble.InternalKey // of the tables that cover firstKey
	for index := range tables {
		firstKey := tables[index].Smallest.UserKey
		if s.isAwaitingRepair(firstKey) {
			continue
		}
		lastKeys = slices.DeleteFunc(lastKeys, func(last pebble.InternalKey) bool { return !last.IsUpperBoundFor(bytes.Compare, firstKey) })
		if len(lastKeys) == 0 {
			groups = append(groups, overlapGroup{firstKey: firstKey})
		}
		lastKeys = append(lastKeys, tables[index].Largest)
		group := &groups[len(groups)-1]
		group.tableCount, group.depth = group.tableCount+1, max(group.depth, len(lastKeys))
	}
	return groups
}

// runChainCompactions compacts the groups that grow without becoming deep, as under ascending or descending keys.
// Pebble ignores them, although each of their tables can add a sublevel, and every read visits all sublevels.
//
// It also compacts the deep groups while Pebble has problem spans. A suspended compaction fails after the repair, and Pebble
// then starts no automatic compaction in its key range for 5 minutes. Manual compactions ignore problem spans.
//
// And it compacts those near the debt while a compaction is suspended. The later rows of that key range
// fill the levels above it, and Pebble postpones the compactions of level 0 while the base level is overfull.
func (s *Store) runChainCompactions(ctx context.Context) error {
	for diskio.Sleep(s.closed, metricsInterval) {
		hasProblemSpans := s.database.Metrics().Compact.NumProblemSpans > 0
		for _, group := range s.listOverlapGroups() {
			isDue := group.tableCount >= maxChainTables
			if group.depth >= compactionDepth {
				isDue = hasProblemSpans || group.depth >= maxPostponedDepth && s.suspendedCompactionCount.Load() > 0
			}
			if isDue && ctx.Err() == nil {
				s.compactGroup(ctx, group)
			}
		}
	}
	return nil
}

// compactGroup names one key. Pebble extends that to the whole group in level 0, but only to one table of each other level.
func (s *Store) compactGroup(ctx context.Context, group overlapGroup) {
	// handleBackgroundError receives the error of a failed compaction.
	_ = s.compactRange(ctx, pebble.KeyRange{Start: group.firstKey, End: slices.Concat(group.firstKey, []byte{0})})
}

// compactRange stops waiting once the shard of span awaits a repair, so that it does not delay the intact shards.
func (s *Store) compactRange(ctx context.Context, span pebble.KeyRange) error {
	ctx, cancel := context.WithTimeout(ctx, s.chainCompactionTimeout)
	defer cancel()
	go func() {
		for diskio.Sleep(ctx.Done(), damagePollInterval) {
			if s.isAwaitingRepair(span.Start) {
				cancel()
			}
		}
	}()
	return s.database.Compact(ctx, span.Start, span.End, false)
}
