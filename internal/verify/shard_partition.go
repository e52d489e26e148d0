package verify

import (
	"maps"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

// shardPartition rebuilds the lock tables of some shards, checks P6, and emits changes for the graph.
type shardPartition struct {
	*verifier
	index  int
	shards map[model.ShardID]*shardState
	// entries holds each transaction's list of entries, one per table.
	entries map[model.TxnID]*txnEntry
	// aborts holds the Abort record of each recent victim, and victimRows its rows, by rowHash.
	aborts        map[model.TxnID]*eventlog.Record
	victimRows    map[uint64][]victimRow
	prunedThrough model.Timestamp
	changes       []change

	freeEntries []*txnEntry
	freeLocks   []*rowLock
}

type shardState struct {
	// tables holds the newest epoch, and older ones whose leader may still write records.
	tables []*lockTable
	newest *lockTable
}

// lockTable is the state of one epoch. A handover changes only its owner.
type lockTable struct {
	vertex *tableVertex
	opened instant
	owner  *stream // nil while closed
	// superseded is the TableOpen of the next epoch.
	superseded instant
	locks      map[uint64]*rowLock // by rowHash
	// lastChange is the latest record of a transaction that was not Carried.
	lastChange instant

	// generation counts TableOpen records. State that is not restated keeps an older generation.
	generation uint32
	// mustMatch means that no record is missing before the last TableOpen, so restating must change nothing.
	mustMatch bool
}

func newShardPartition(v *verifier, index int) *shardPartition {
	return &shardPartition{
		verifier:   v,
		index:      index,
		shards:     make(map[model.ShardID]*shardState),
		entries:    make(map[model.TxnID]*txnEntry),
		aborts:     make(map[model.TxnID]*eventlog.Record),
		victimRows: make(map[uint64][]victimRow),
	}
}

func (p *shardPartition) emitChange(e *event, c change) {
	c.instant = e.instant
	p.changes = append(p.changes, c)
}

// findTable returns the table that e's stream has open for e's shard, or nil.
func (p *shardPartition) findTable(e *event) *lockTable {
	if shard := p.shards[e.shard]; shard != nil {
		for _, table := range slices.Backward(shard.tables) {
			if table.owner == e.stream {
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
		p.findings.add(newViolation(P6, []model.TxnID{e.txn},
			"node %d granted key %q on shard %d at timestamp %d without an open lock table",
			e.stream.Node, e.key, e.shard, e.timestamp))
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
	case eventlog.Withdraw:
		p.checkWithdrawOutcome(e)
		if entry.wait != nil && entry.wait.request == e.request {
			p.endWait(entry, e, getEndCause(e.outcome))
		}
	case eventlog.Release:
		p.checkReleaseOutcome(e)
		p.releaseGrants(entry, e, getEndCause(e.outcome), func(*grant) bool { return true })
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
		entry.table.lastChange = e.instant
	}
}

func (p *shardPartition) openTable(e *event) {
	if p.shards[e.shard] == nil {
		p.shards[e.shard] = new(shardState)
	}
	if previous := p.findTable(e); previous != nil {
		previous.owner = nil
	}
	shard, id := p.shards[e.shard], tableID{e.shard, e.detail.Epoch}
	index := slices.IndexFunc(shard.tables, func(table *lockTable) bool { return table.vertex.tableID == id })
	if index < 0 {
		index = len(shard.tables)
		shard.tables = append(shard.tables,
			&lockTable{vertex: &tableVertex{tableID: id}, opened: e.instant, locks: make(map[uint64]*rowLock)})
	}
	table := shard.tables[index]
	table.owner, table.generation = e.stream, table.generation+1
	table.mustMatch = e.isCarried && p.survey.isRecorded(id, e.timestamp-1)
	if shard.newest == nil || shard.newest.vertex.epoch < id.epoch {
		shard.newest = table
	}
	for _, older := range shard.tables {
		if older != shard.newest && !older.superseded.isSet() {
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
		p.findings.add(newViolation(P2, []model.TxnID{entry.txn},
			"the state of %s on shard %d, restated at timestamp %d, differs from the earlier records",
			entry.txn, e.shard, e.timestamp))
	}
}

func (p *shardPartition) closeTable(table *lockTable, e *event) {
	table.owner = nil
	if e.outcome != model.OutcomeOpen {
		for _, entry := range p.listEntries(table, nil) {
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
		if !table.superseded.isSet() {
			return false
		}
		isFinished := table.owner == nil || !table.owner.hasRecordsAfter(e.timestamp)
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
	if !table.superseded.isSet() {
		return
	}
	if delay := getDelayBounds(table.superseded, e.instant); delay.end > p.clockTolerance {
		p.findings.add(newViolation(P6, []model.TxnID{e.txn},
			"node %d granted key %q in epoch %d of shard %d, %s after node %d opened a later epoch",
			e.stream.Node, e.key, table.vertex.epoch, e.shard, time.Duration(delay.end), table.superseded.stream.Node).
			markClockUncertainIf(delay.start <= p.clockTolerance))
	}
}
