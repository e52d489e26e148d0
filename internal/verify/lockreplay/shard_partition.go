package lockreplay

import (
	"maps"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/verify/clocks"
	"github.com/edgechase/edgechase/internal/verify/findings"
	"github.com/edgechase/edgechase/internal/verify/report"
	"github.com/edgechase/edgechase/internal/verify/source"
	"github.com/edgechase/edgechase/internal/verify/steady"
	"github.com/edgechase/edgechase/internal/verify/survey"
)

// shardPartition rebuilds the lock tables of some shards, checks P6, and emits changes for the graph.
type shardPartition struct {
	survey   *survey.Survey
	findings *findings.Collection
	index    int
	shards   map[model.ShardID]*shardState
	// entries holds each transaction's list of entries, one per table.
	entries map[model.TxnID]*txnEntry
	// aborts holds the Abort record of each recent victim, and victimRows those of each row, oldest first.
	aborts        map[model.TxnID]*eventlog.Record
	victimRows    map[victimRow][]*eventlog.Record
	prunedThrough model.Timestamp
	changes       []change
	// refusedHolders has the transactions whose locks were released as OVERLOADED.
	refusedHolders map[shardTxn]bool
	// duplicates has the idempotency key of each transaction that must not write.
	duplicates map[model.TxnID]string

	freeEntries []*txnEntry
	freeLocks   []*rowLock
}

type shardTxn struct {
	shard model.ShardID
	txn   model.TxnID
}

type shardState struct {
	// tables holds the newest epoch, and older ones whose leader may still write records.
	tables []*lockTable
	newest *lockTable
}

// lockTable is the state of one epoch. A handover changes only its owner.
type lockTable struct {
	vertex *tableVertex
	opened source.Instant
	owner  *source.Stream // nil while closed
	// superseded is the TableOpen of the next epoch.
	superseded source.Instant
	locks      map[uint64]*rowLock // by rowHash
	// prefixLocks has those of locks that belong to a prefix.
	prefixLocks map[uint64]*rowLock
	// earlyGrants has the strongest mode granted for each rowHash, until maxReclaimDelay after a failover.
	earlyGrants map[uint64]model.Mode
	// lastChange is the latest record of a transaction that was not Carried.
	lastChange source.Instant

	// generation counts TableOpen records. State that is not restated keeps an older generation.
	generation uint32
	// mustMatch means that no record is missing before the last TableOpen, so restating must change nothing.
	mustMatch bool
}

func newShardPartition(logs *survey.Survey, found *findings.Collection, index int) *shardPartition {
	return &shardPartition{
		duplicates:     make(map[model.TxnID]string),
		refusedHolders: make(map[shardTxn]bool),
		survey:         logs,
		findings:       found,
		index:          index,
		shards:         make(map[model.ShardID]*shardState),
		entries:        make(map[model.TxnID]*txnEntry),
		aborts:         make(map[model.TxnID]*eventlog.Record),
		victimRows:     make(map[victimRow][]*eventlog.Record),
	}
}

func (p *shardPartition) emitChange(e *event, c change) {
	c.Instant = e.Instant
	p.changes = append(p.changes, c)
}

// findTable returns the table that e's stream has open for e's shard, or nil.
func (p *shardPartition) findTable(e *event) *lockTable {
	if shard := p.shards[e.shard]; shard != nil {
		for _, table := range slices.Backward(shard.tables) {
			if table.owner == e.Stream {
				return table
			}
		}
	}
	return nil
}

func (p *shardPartition) applyEvent(e *event) {
	switch table := p.findTable(e); {
	case e.recordType == eventlog.TableOpen:
		p.openTable(e)
	case e.recordType == eventlog.Abort:
		p.applyAbort(table, e)
	case e.recordType == eventlog.Unpin:
		p.emitChange(e, change{kind: edgesUnpinned, record: e.detail})
	case e.recordType == eventlog.Certify:
		p.emitChange(e, change{kind: certificateLogged, record: e.detail})
	case table != nil:
		p.applyTableEvent(table, e)
	case e.recordType == eventlog.Release:
		p.checkReleaseOutcome(e)
	case e.recordType == eventlog.Grant:
		p.findings.AddAt(e.Timestamp, findings.NewViolation(report.P6, []model.TxnID{e.txn},
			"node %d granted key %q on shard %d at timestamp %d without an open lock table",
			e.Stream.Node, e.key, e.shard, e.Timestamp))
	}
}

func (p *shardPartition) applyTableEvent(table *lockTable, e *event) {
	switch e.recordType {
	case typeRestated:
		p.finishRestating(table, e)
	case eventlog.TableClose:
		p.closeTable(table, e)
	case eventlog.Pin:
		p.emitChange(e, change{kind: edgePinned, table: table.vertex, record: e.detail})
	default:
		entry := p.getEntry(table, e.txn)
		p.applyTxnEvent(entry, e)
		p.freeEntryIfEmpty(entry, e)
	}
}

func (p *shardPartition) applyTxnEvent(entry *txnEntry, e *event) {
	switch e.recordType {
	case eventlog.Wait:
		p.applyWait(entry, e)
	case eventlog.Grant:
		p.applyGrant(entry, e)
		p.observeRecordGrant(e)
	case eventlog.Withdraw:
		p.checkWithdrawOutcome(e)
		if entry.wait != nil && entry.wait.request == e.request {
			p.endWait(entry, e, getEndCause(e.outcome))
		}
	case eventlog.Release:
		p.checkReleaseOutcome(e)
		if e.outcome == model.OutcomeOverloaded && len(entry.grants) > 0 {
			p.refusedHolders[shardTxn{e.shard, e.txn}] = true
		}
		p.releaseGrants(entry, e, getEndCause(e.outcome), func(g *grant) bool {
			return e.subtype != eventlog.ReleaseReturned || g.lock.rowHash == e.rowHash
		})
	case eventlog.Prepare:
		entry.isPrepared = true
	case eventlog.Fence:
		entry.fenceGeneration = entry.table.generation
	case eventlog.Unfence:
		entry.fenceGeneration = 0
	}
	if e.isCarried {
		p.watchVictim(entry, p.aborts[e.txn], e)
	} else {
		entry.table.lastChange = e.Instant
	}
}

func (p *shardPartition) openTable(e *event) {
	if p.shards[e.shard] == nil {
		p.shards[e.shard] = new(shardState)
	}
	if previous := p.findTable(e); previous != nil {
		previous.owner = nil
	}
	shard, id := p.shards[e.shard], survey.TableID{Shard: e.shard, Epoch: e.detail.Epoch}
	index := slices.IndexFunc(shard.tables, func(table *lockTable) bool { return table.vertex.TableID == id })
	if index < 0 {
		index = len(shard.tables)
		shard.tables = append(shard.tables,
			&lockTable{vertex: &tableVertex{TableID: id}, opened: e.Instant, locks: map[uint64]*rowLock{}, prefixLocks: map[uint64]*rowLock{}})
	}
	table := shard.tables[index]
	table.owner, table.generation = e.Stream, table.generation+1
	table.mustMatch = e.isCarried && p.survey.IsRecorded(id, e.Timestamp-1)
	if shard.newest == nil || shard.newest.vertex.Epoch < id.Epoch {
		if shard.newest != nil {
			table.earlyGrants = make(map[uint64]model.Mode)
		}
		shard.newest = table
	}
	for _, older := range shard.tables {
		if older != shard.newest && !older.superseded.IsSet() {
			older.superseded = shard.newest.opened
			p.emitChange(e, change{kind: tableSuperseded, table: older.vertex})
		}
	}
}

// finishRestating drops the state that the Carried records omitted, and that of
// superseded epochs. The latter comes last, so that a fence that moves to the new
// epoch never appears to be absent.
func (p *shardPartition) finishRestating(table *lockTable, e *event) {
	for _, entry := range p.listEntries(table, (*txnEntry).hasStaleState) {
		p.checkRestatement(entry, e)
		if entry.wait != nil && entry.waitGeneration != table.generation {
			p.endWait(entry, e, endedByFault)
		}
		if entry.fenceGeneration != table.generation {
			entry.fenceGeneration = 0
		}
		p.releaseGrants(entry, e, endedByFault, func(g *grant) bool { return g.generation != table.generation })
		p.freeEntryIfEmpty(entry, e)
	}
	p.retireSupersededTables(e)
}

// checkRestatement reports a difference between a table's Carried records and its earlier records.
func (p *shardPartition) checkRestatement(entry *txnEntry, e *event) {
	if entry.table.mustMatch {
		p.findings.AddAt(e.Timestamp, findings.NewViolation(report.P2, []model.TxnID{entry.txn},
			"the state of %s on shard %d, restated at timestamp %d, differs from the earlier records",
			entry.txn, e.shard, e.Timestamp))
	}
}

func (p *shardPartition) closeTable(table *lockTable, e *event) {
	table.owner = nil
	if e.subtype != eventlog.TableCloseHandedOver {
		entries := p.listEntries(table, nil)
		p.checkLockLoss(table, entries, e)
		for _, entry := range entries {
			p.endWait(entry, e, endedByFault)
			p.releaseGrants(entry, e, endedByFault, func(*grant) bool { return !entry.isPrepared })
			p.freeEntryIfEmpty(entry, e)
		}
	}
	p.retireSupersededTables(e)
}

// retireSupersededTables ends the locks of earlier epochs. A table whose leader
// still has records stays: with a fast clock, they may precede the new epoch in real time.
func (p *shardPartition) retireSupersededTables(e *event) {
	shard := p.shards[e.shard]
	shard.tables = slices.DeleteFunc(shard.tables, func(table *lockTable) bool {
		if !table.superseded.IsSet() {
			return false
		}
		isFinished := table.owner == nil || !table.owner.HasRecordsAfter(e.Timestamp)
		for _, entry := range p.listEntries(table, nil) {
			p.clearVictim(entry, e)
			if isFinished {
				p.endWait(entry, e, endedByFault)
				p.releaseGrants(entry, e, endedByFault, func(*grant) bool { return true })
				entry.fenceGeneration = 0
				p.freeEntryIfEmpty(entry, e)
			}
		}
		return isFinished
	})
}

// listEntries returns the entries of table that satisfy filter, which may be nil, ordered by transaction.
func (p *shardPartition) listEntries(table *lockTable, filter func(*txnEntry) bool) (entries []*txnEntry) {
	for entry := range maps.Values(p.entries) {
		for ; entry != nil; entry = entry.next {
			if entry.table == table && (filter == nil || filter(entry)) {
				entries = append(entries, entry)
			}
		}
	}
	slices.SortFunc(entries, func(a, b *txnEntry) int { return a.txn.Compare(b.txn) })
	return entries
}

// checkLeadership reports a grant by a leader whose successor was already serving.
func (p *shardPartition) checkLeadership(table *lockTable, e *event) {
	if !table.superseded.IsSet() {
		return
	}
	if delay := clocks.GetDelayBounds(table.superseded, e.Instant); delay.End > p.survey.Input.ClockTolerance {
		p.findings.AddAt(e.Timestamp, findings.NewViolation(report.P6, []model.TxnID{e.txn},
			"node %d granted key %q in epoch %d of shard %d, %s after node %d opened a later epoch",
			e.Stream.Node, e.key, table.vertex.Epoch, e.shard, time.Duration(delay.End), table.superseded.Stream.Node).
			MarkClockUncertainIf(delay.Start <= p.survey.Input.ClockTolerance))
	}
}

// checkLockLoss checks P9 without a history: only a fault may end a table that has unprepared grants.
func (p *shardPartition) checkLockLoss(table *lockTable, entries []*txnEntry, e *event) {
	index := slices.IndexFunc(entries, func(entry *txnEntry) bool { return len(entry.grants) > 0 && !entry.isPrepared })
	period := steady.Interval{Start: e.Time - survey.RecoveryMargin, End: e.GetLatestTime()}
	if table.superseded.IsSet() { // a paused leader records the loss only when it resumes
		period.Start = min(period.Start, table.superseded.Time-survey.RecoveryMargin)
	}
	var members survey.Scope
	members.AddShard(e.shard)
	if index < 0 || p.survey.Faults.IsAffected(members, period) {
		return
	}
	f := findings.NewViolation(report.P9, []model.TxnID{entries[index].txn},
		"node %d lost the lock table of shard %d at timestamp %d, and with it the locks of %s, but no fault affected the shard",
		e.Stream.Node, e.shard, e.Timestamp, entries[index].txn)
	p.findings.AddAt(e.Timestamp, p.survey.DowngradeIfFaultIsPossible(f, period))
}
