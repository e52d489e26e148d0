package sim

import (
	"cmp"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/waitgraph"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/verify"
)

// lockOracle holds the true wait-for graph. It sees each record at the instant of its event, whether or
// not the record becomes durable, and its checks use no pin, fence, lease or clock of a node.
type lockOracle struct {
	*world
	tables  []*trueTable
	victims map[model.TxnID]*victim
	// holdingVictims still hold locks on some shard.
	holdingVictims []*victim
	restatement    restatement
	reclaims       reclaimOracle
	probes         waitgraph.ProbeLog
	preparedTxns   map[model.TxnID]bool // for coverage only
	// lostReaders have read a staged commit that was then lost, possibly through a fault of another shard.
	lostReaders map[model.TxnID]lostRead
	// entryCount is the last lockEntry.sequence.
	entryCount     uint64
	hasPrefixLocks bool
}

// restatement is a run of Carried records, which must list exactly the entries of table.
type restatement struct {
	table      *trueTable // nil if there is none in progress
	isHandover bool
	entryCount int
}

func newLockOracle(w *world) *lockOracle {
	o := &lockOracle{world: w, victims: map[model.TxnID]*victim{}, preparedTxns: map[model.TxnID]bool{}, probes: waitgraph.ProbeLog{}}
	o.lostReaders = map[model.TxnID]lostRead{}
	o.reclaims = reclaimOracle{grantsByKey: map[string][]*lockEntry{}, validatedTxns: map[model.TxnID]bool{}}
	for range w.plan.shardCount {
		table := &trueTable{}
		table.removeAllEntries()
		o.tables = append(o.tables, table)
	}
	return o
}

func (o *lockOracle) observeRecord(sink *eventSink, record *eventlog.Record) {
	if record.IsLostRead() {
		o.observeLostRead(record)
	}
	if !record.Carried || record.Type == eventlog.TableOpen {
		o.finishRestatement()
	}
	o.countPrefixRecord(o.tables[record.Shard], record)
	switch table := o.tables[record.Shard]; {
	case record.Type == eventlog.Certify:
	case record.Type == eventlog.TableOpen:
		o.openTable(table, sink, record)
	case sink != table.leader:
		o.checkDeposedLeader(sink, record)
	case record.Carried:
		o.applyCarriedRecord(table, record)
	default:
		o.countRaces(table, record)
		o.checkReclaims(table, record)
		o.applyRecord(table, record)
	}
}

func (o *lockOracle) openTable(table *trueTable, sink *eventSink, record *eventlog.Record) {
	if record.Term < table.term || record.Carried && sink != table.leader {
		return
	}
	if record.Epoch == table.epoch {
		o.restatement = restatement{table: table, isHandover: !record.Carried}
	} else {
		o.endEpoch(table)
	}
	table.epoch = record.Epoch
	table.term = record.Term
	table.leader = sink
	table.leaderships, table.voters = append(table.leaderships, leadership{sink.eventLoop, o.now}), append(table.voters, record.Voters...)
}

func (o *lockOracle) endEpoch(table *trueTable) {
	table.removeAllEntries()
	for _, v := range slices.Clone(o.holdingVictims) {
		o.releaseVictim(v, table)
	}
}

// checkDeposedLeader allows a leader that has been replaced to end waits, grants and pins, but not to start any.
func (o *lockOracle) checkDeposedLeader(sink *eventSink, record *eventlog.Record) {
	o.coverage[counterDeposedLeaderRecords]++
	switch record.Type {
	case eventlog.Grant, eventlog.Wait:
		if !record.Carried {
			o.reportViolation(verify.P6, "node %d no longer leads, but recorded %s", sink.id, record)
		}
	case eventlog.Pin, eventlog.Abort:
		o.reportViolation(verify.P1, "node %d no longer leads, but recorded %s", sink.id, record)
	default:
	}
}

func (o *lockOracle) makeEntry(table *trueTable, record *eventlog.Record) *lockEntry {
	o.entryCount++
	return &lockEntry{
		sequence: o.entryCount, recordedAt: cmp.Or(record.Since, record.Timestamp),
		WaitID: model.WaitID{Txn: record.Txn, Request: record.Request}, lock: table.getLock(record.Key), mode: record.Mode,
		priority: record.Priority, age: record.Age, since: o.now, evidence: recordLocation{table.leader, record.Timestamp},
	}
}

func (o *lockOracle) applyRecord(table *trueTable, record *eventlog.Record) {
	switch record.Type {
	case eventlog.TableClose:
		table.leader, table.leaderships = nil, append(table.leaderships, leadership{startTime: o.now})
		if record.Subtype != eventlog.TableCloseHandedOver {
			o.endEpoch(table)
		}
	case eventlog.Wait:
		o.checkLockOrder(record)
		table.addWait(o.makeEntry(table, record))
	case eventlog.Grant:
		o.applyGrant(table, record)
	case eventlog.Withdraw:
		table.removeWait(record.Txn)
	case eventlog.Promote:
		if wait := findEntry(table.waits, record.Txn); wait != nil {
			wait.since = o.now
			wait.moveBehindUpgrades()
		}
	case eventlog.Release:
		if record.Subtype == eventlog.ReleaseReturned {
			o.applyReturn(table, record)
			return
		}
		table.removeGrants(record.Txn)
		if v := o.victims[record.Txn]; v != nil {
			o.releaseVictim(v, table)
		}
	case eventlog.Abort:
		o.checkAbort(table.leader, record)
		table.removeWait(record.Txn)
	case eventlog.Fence:
		table.fences[record.Txn] = true
	case eventlog.Unfence:
		delete(table.fences, record.Txn)
	default:
	}
}

func (o *lockOracle) applyGrant(table *trueTable, record *eventlog.Record) {
	grant := o.makeEntry(table, record)
	if index := slices.IndexFunc(grant.lock.holders, grant.conflictsWith); index >= 0 {
		o.reportViolation(verify.P6, "key %q was granted to %s while %s holds it",
			record.Key, record.Txn, grant.lock.holders[index].Txn)
	}
	o.checkOverlaps(table, grant)
	if !record.Carried {
		o.checkRegrant(grant)
		o.checkPassing(grant, record)
		o.costs.observeGrant()
	}
	if record.Subtype != eventlog.GrantImplied {
		table.removeWait(record.Txn)
	}
	table.addGrant(grant)
}

func (o *lockOracle) applyReturn(table *trueTable, record *eventlog.Record) {
	grant := findEntry(table.getLock(record.Key).holders, record.Txn)
	if grant == nil {
		o.reportViolation(verify.P2, "no earlier grant matches %s", record)
		return
	}
	grant.lock.holders = deleteElement(grant.lock.holders, grant)
	if table.grants[record.Txn] = deleteElement(table.grants[record.Txn], grant); len(table.grants[record.Txn]) > 0 {
		o.coverage[counterPartialReturns]++
		return
	}
	delete(table.grants, record.Txn)
	if v := o.victims[record.Txn]; v != nil {
		o.releaseVictim(v, table)
	}
}

func (o *lockOracle) applyCarriedRecord(table *trueTable, record *eventlog.Record) {
	o.countCarriedRecord(record)
	if o.restatement.table == nil || record.Type != eventlog.Grant && record.Type != eventlog.Wait {
		o.applyRecord(table, record)
		return
	}
	entries := table.getLock(record.Key).holders
	if record.Type == eventlog.Wait {
		entries = table.getLock(record.Key).queue
	}
	o.restatement.entryCount++
	if entry := findEntry(entries, record.Txn); entry == nil || entry.Request != record.Request || entry.mode != record.Mode {
		o.reportViolation(verify.P2, "no earlier record matches %s", record)
	} else if o.restatement.isHandover {
		entry.evidence = recordLocation{table.leader, record.Timestamp}
	}
}

func (o *lockOracle) finishRestatement() {
	if r := o.restatement; r.table != nil {
		if expected := r.table.countEntries(); r.entryCount != expected {
			o.reportViolation(verify.P2, "shard %d restated %d waits and grants; expected %d",
				slices.Index(o.tables, r.table), r.entryCount, expected)
		}
		o.restatement = restatement{}
	}
}
