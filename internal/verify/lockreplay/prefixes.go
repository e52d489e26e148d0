package lockreplay

import (
	"strings"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify/findings"
	"github.com/edgechase/edgechase/internal/verify/report"
)

// checkOverlaps checks P6 for a new grant: nobody may hold a row for a write while another transaction holds its prefix for a scan.
// It compares keys, and so does not rely on the prefix locks that writers get.
func (p *shardPartition) checkOverlaps(table *lockTable, g *grant, e *event) {
	if len(table.prefixLocks) == 0 {
		return
	}
	var scan, write *grant
	if prefix, isPrefixLock := model.ParsePrefixLockKey(e.key); isPrefixLock && g.mode != model.Increment {
		scan, write = g, findOverlappingHolder(table.locks, g, model.Shared, func(key string) bool { return strings.HasPrefix(key, prefix) })
	} else if !isPrefixLock && g.mode != model.Shared {
		write, scan = g, findOverlappingHolder(table.prefixLocks, g, model.Increment, func(lockKey string) bool {
			scanned, _ := model.ParsePrefixLockKey(lockKey)
			return strings.HasPrefix(e.key, scanned)
		})
	}
	if scan != nil && write != nil {
		p.findings.AddAt(e.Timestamp, findings.NewViolation(report.P6, []model.TxnID{scan.txn, write.txn},
			"at timestamp %d on shard %d, %s held %q for a scan while %s held key %q (%s)",
			e.Timestamp, e.shard, scan.txn, model.DescribeKey(scan.lock.key), write.txn, write.lock.key, write.mode))
	}
}

// findOverlappingHolder returns the earliest grant to another transaction than that of g whose key overlaps, except in compatibleMode, or nil.
func findOverlappingHolder(locks map[uint64]*rowLock, g *grant, compatibleMode model.Mode, overlaps func(key string) bool) (found *grant) {
	for _, lock := range locks {
		if !overlaps(lock.key) {
			continue
		}
		for _, other := range lock.holders {
			if other.txn != g.txn && other.mode != compatibleMode && other.generation == g.generation && (found == nil || other.since < found.since) {
				found = other
			}
		}
	}
	return found
}
