package verify

import (
	"maps"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

// victimRow is a row that a victim held at its abort, and that has had no conflicting grant since.
type victimRow struct {
	abort *eventlog.Record
	mode  model.Mode
}

// applyAbort runs in every partition. It finds the victim's locks in the rebuilt
// tables, and ignores the list of shards in the record.
func (p *shardPartition) applyAbort(resolverTable *lockTable, e *event) {
	if int(e.shard%partitionCount) == p.index {
		p.emitChange(e, change{kind: victimAborted, record: e.detail})
	}
	if resolverTable != nil {
		entry := p.getEntry(resolverTable, e.txn)
		p.endWait(entry, e, endedByAbort)
		p.freeEntryIfEmpty(entry, e)
	}
	p.aborts[e.txn] = e.detail
	for entry := p.entries[e.txn]; entry != nil; entry = entry.next {
		p.watchVictim(entry, e.detail, e)
	}
}

// watchVictim starts to track the rows of entry, unless abort is nil.
func (p *shardPartition) watchVictim(entry *txnEntry, abort *eventlog.Record, e *event) {
	if abort == nil || entry.abort != nil || entry.table.superseded.isSet() ||
		len(entry.grants) == 0 && entry.fenceGeneration == 0 {
		return
	}
	entry.abort = abort
	p.emitChange(e, change{kind: victimHolds, table: entry.table.vertex, record: abort, hasGrants: len(entry.grants) > 0})
	for _, g := range entry.grants {
		row := g.lock.rowHash
		p.victimRows[row] = append(p.victimRows[row], victimRow{abort, g.mode})
	}
}

// clearVictim reports that entry, if it is a victim's, no longer keeps rows closed.
func (p *shardPartition) clearVictim(entry *txnEntry, e *event) {
	if entry.abort != nil {
		p.emitChange(e, change{kind: victimCleared, table: entry.table.vertex, record: entry.abort})
		entry.abort = nil
	}
}

// checkVictimRow passes the first conflicting grant of a victim's row to the graph stage, which checks P7.
func (p *shardPartition) checkVictimRow(table *lockTable, e *event) {
	if victims := p.victimRows[e.rowHash]; len(victims) > 0 {
		p.victimRows[e.rowHash] = slices.DeleteFunc(victims, func(victim victimRow) bool {
			if victim.abort.Txn == e.txn || !isConflict(victim.mode, e.mode) {
				return false
			}
			granted := &holdEdge{edge: edge{lockRequest: e.getLockRequest(), lock: &lockVertex{table: table.vertex, key: e.key}}}
			p.emitChange(e, change{kind: victimRowGranted, record: victim.abort, hold: granted})
			return true
		})
	}
}

// pruneVictims forgets the victims that were aborted before oldestOpen, since all their rows are grantable.
func (p *shardPartition) pruneVictims(oldestOpen model.Timestamp) {
	if oldestOpen == p.prunedThrough {
		return
	}
	p.prunedThrough = oldestOpen
	maps.DeleteFunc(p.aborts, func(_ model.TxnID, abort *eventlog.Record) bool { return abort.Timestamp < oldestOpen })
	maps.DeleteFunc(p.victimRows, func(_ uint64, victims []victimRow) bool {
		return len(victims) == 0 || victims[len(victims)-1].abort.Timestamp < oldestOpen
	})
}

func (p *shardPartition) checkWithdrawOutcome(e *event) {
	if e.outcome == model.OutcomeDeadlock {
		p.findings.add(newViolation(P8, []model.TxnID{e.txn},
			"shard %d withdrew the wait of %s as DEADLOCK at timestamp %d, without an abort", e.shard, e.txn, e.timestamp))
	}
}

func (p *shardPartition) checkReleaseOutcome(e *event) {
	switch {
	case e.outcome == model.OutcomeDeadlock:
		p.emitChange(e, change{kind: deadlockReported, record: &eventlog.Record{Txn: e.txn, Shard: e.shard}})
	case e.outcome == model.OutcomeCommitted && p.aborts[e.txn] != nil:
		p.findings.add(newViolation(P5, []model.TxnID{e.txn}, "deadlock victim %s committed on shard %d", e.txn, e.shard))
	case e.outcome == model.OutcomeCommitted:
		p.clients.markCommitted(e.txn)
	}
}
