package lockreplay

import (
	"maps"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/verify/findings"
	"github.com/edgechase/edgechase/internal/verify/parallel"
	"github.com/edgechase/edgechase/internal/verify/report"
)

// victimRow is a row that a victim held at its abort, and that has had no conflicting grant since.
type victimRow struct {
	rowHash uint64
	mode    model.Mode
}

// applyAbort runs in every partition. It finds the victim's locks in the rebuilt
// tables, and ignores the list of shards in the record.
func (p *shardPartition) applyAbort(resolverTable *lockTable, e *event) {
	if int(e.shard%parallel.PartitionCount) == p.index {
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
	if abort == nil || entry.abort != nil || entry.table.superseded.IsSet() ||
		len(entry.grants) == 0 && entry.fenceGeneration == 0 {
		return
	}
	entry.abort = abort
	p.emitChange(e, change{kind: victimHolds, table: entry.table.vertex, record: abort, hasGrants: len(entry.grants) > 0})
	for _, g := range entry.grants {
		row := victimRow{g.lock.rowHash, g.mode}
		p.victimRows[row] = append(p.victimRows[row], abort)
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
	for _, heldMode := range []model.Mode{model.Shared, model.Exclusive, model.Increment} {
		row := victimRow{e.rowHash, heldMode}
		if !isConflict(heldMode, e.mode) || len(p.victimRows[row]) == 0 {
			continue
		}
		p.victimRows[row] = slices.DeleteFunc(p.victimRows[row], func(abort *eventlog.Record) bool {
			if abort.Txn == e.txn {
				return false
			}
			granted := &holdEdge{edge: edge{lockRequest: e.getLockRequest(), lock: &lockVertex{table: table.vertex, key: e.key}}}
			p.emitChange(e, change{kind: victimRowGranted, record: abort, hold: granted})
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
	maps.DeleteFunc(p.victimRows, func(_ victimRow, aborts []*eventlog.Record) bool {
		return len(aborts) == 0 || aborts[len(aborts)-1].Timestamp < oldestOpen
	})
}

func (p *shardPartition) checkWithdrawOutcome(e *event) {
	if e.outcome == model.OutcomeDeadlock {
		p.findings.AddAt(e.Timestamp, findings.NewViolation(report.P8, []model.TxnID{e.txn},
			"shard %d withdrew the wait of %s as DEADLOCK at timestamp %d, without an abort", e.shard, e.txn, e.Timestamp))
	}
}

func (p *shardPartition) checkReleaseOutcome(e *event) {
	switch {
	case e.outcome == model.OutcomeDeadlock:
		p.emitChange(e, change{kind: deadlockReported, record: &eventlog.Record{Txn: e.txn, Shard: e.shard}})
	case e.outcome == model.OutcomeCommitted && p.aborts[e.txn] != nil:
		p.findings.AddAt(e.Timestamp, findings.NewViolation(report.P5, []model.TxnID{e.txn}, "deadlock victim %s committed on shard %d", e.txn, e.shard))
	case e.outcome == model.OutcomeCommitted:
		p.survey.Clients.MarkCommitted(e.txn)
		p.checkDuplicateCommit(e)
	}
}
