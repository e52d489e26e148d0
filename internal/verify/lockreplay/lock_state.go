package lockreplay

import (
	"slices"
	"strings"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/verify/clocks"
	"github.com/edgechase/edgechase/internal/verify/findings"
	"github.com/edgechase/edgechase/internal/verify/report"
)

// txnEntry is the state of one transaction in one table.
type txnEntry struct {
	txn    model.TxnID
	table  *lockTable
	next   *txnEntry // of the same transaction
	grants []*grant
	// grantStorage backs a short grants slice.
	grantStorage [3]*grant

	wait           *waitEdge
	waitLock       *rowLock
	waitGeneration uint32
	// fenceGeneration is 0 without a fence.
	fenceGeneration uint32
	isPrepared      bool
	// abort is set while the entry keeps rows of a victim closed.
	abort *eventlog.Record
}

// rowLock is a row with holders or waiters.
type rowLock struct {
	rowHash     uint64
	holders     []*grant
	waiterCount int
	vertex      *lockVertex // nil without waiters
	writers     writerList
	// holderStorage and grantStorage save two cache misses for a lock with one holder.
	holderStorage [1]*grant
	grantStorage  grant // unused if its lock is nil
	key           string
}

type grant struct {
	lockRequest
	lock       *rowLock
	hold       *holdEdge // nil while the lock has no waiters
	index      int32     // in lock.holders
	generation uint32
}

// takeObject returns an object from freeList, or a new one.
func takeObject[T any](freeList *[]*T) *T {
	count := len(*freeList)
	if count == 0 {
		return new(T)
	}
	object := (*freeList)[count-1]
	*freeList = (*freeList)[:count-1]
	return object
}

// getEntry returns the entry of txn in table, and creates it if necessary. Call freeEntryIfEmpty afterwards.
func (p *shardPartition) getEntry(table *lockTable, txn model.TxnID) *txnEntry {
	first := p.entries[txn]
	for entry := first; entry != nil; entry = entry.next {
		if entry.table == table {
			return entry
		}
	}
	entry := takeObject(&p.freeEntries)
	*entry = txnEntry{txn: txn, table: table, next: first, grants: entry.grantStorage[:0]}
	p.entries[txn] = entry
	return entry
}

// freeEntryIfEmpty frees entry if nothing is left in it.
func (p *shardPartition) freeEntryIfEmpty(entry *txnEntry, e *event) {
	if len(entry.grants) > 0 || entry.fenceGeneration != 0 {
		return
	}
	p.clearVictim(entry, e)
	if entry.wait != nil {
		return
	}
	switch previous := p.entries[entry.txn]; {
	case previous == entry && entry.next == nil:
		delete(p.entries, entry.txn)
	case previous == entry:
		p.entries[entry.txn] = entry.next
	default:
		for previous.next != entry {
			previous = previous.next
		}
		previous.next = entry.next
	}
	p.freeEntries = append(p.freeEntries, entry)
}

// hasStaleState reports whether a part of the entry was not restated after the last TableOpen.
func (entry *txnEntry) hasStaleState() bool {
	current := entry.table.generation
	return entry.wait != nil && entry.waitGeneration != current ||
		entry.fenceGeneration != 0 && entry.fenceGeneration != current ||
		slices.ContainsFunc(entry.grants, func(g *grant) bool { return g.generation != current })
}

func (entry *txnEntry) findGrant(lock *rowLock) *grant {
	candidates := entry.grants
	if len(lock.holders) < len(candidates) {
		candidates = lock.holders
	}
	for _, g := range candidates {
		if g.lock == lock && g.txn == entry.txn {
			return g
		}
	}
	return nil
}

func (p *shardPartition) getLock(table *lockTable, e *event) *rowLock {
	lock := table.locks[e.rowHash]
	if lock == nil {
		lock = takeObject(&p.freeLocks)
		lock.key = e.key
		lock.rowHash = e.rowHash
		lock.holders = lock.holderStorage[:0]
		if table.locks[e.rowHash] = lock; model.IsPrefixLockKey(e.key) {
			table.prefixLocks[e.rowHash] = lock
		}
	}
	return lock
}

func (p *shardPartition) freeLockIfUnused(table *lockTable, lock *rowLock) {
	if len(lock.holders) == 0 && lock.waiterCount == 0 {
		delete(table.locks, lock.rowHash)
		delete(table.prefixLocks, lock.rowHash)
		lock.key = ""
		p.freeLocks = append(p.freeLocks, lock)
	}
}

func (e *event) getLockRequest() lockRequest { return lockRequest{e.txn, e.request, e.mode, e.since} }

func (p *shardPartition) applyWait(entry *txnEntry, e *event) {
	entry.waitGeneration = entry.table.generation
	started := e.Instant
	if e.isCarried {
		if entry.wait != nil && entry.wait.request == e.request {
			return
		}
		p.checkRestatement(entry, e)
		maxAge := int64(e.Timestamp - e.since)
		if p.survey.Clocks.HasConflict {
			maxAge *= 2 // Timestamps that are ahead of the wall clock advance at half its rate.
		}
		started.Time -= maxAge
		// A clock step inflates maxAge, but the wait cannot precede an earlier record of its table.
		if earlier := entry.table.lastChange; earlier.IsSet() && earlier.Timestamp <= e.since {
			started.Time = max(started.Time, e.Time-clocks.GetDelayBounds(earlier, e.Instant).End-p.survey.Input.ClockTolerance)
		}
	}
	p.endWait(entry, e, endedByWithdrawal)
	lock := p.getLock(entry.table, e)
	lock.waiterCount++
	if lock.waiterCount == 1 {
		lock.vertex = &lockVertex{table: entry.table.vertex, key: strings.Clone(lock.key)}
		for _, holder := range lock.holders {
			p.startHold(holder, e)
		}
	}
	entry.wait = &waitEdge{edge: edge{lockRequest: e.getLockRequest(), lock: lock.vertex}, started: started}
	entry.wait.isStartUncertain = e.isCarried && p.survey.Clocks.HasConflict
	entry.waitLock = lock
	lock.addWriter(entry)
	p.emitChange(e, change{kind: waitStarted, txn: entry.txn, wait: entry.wait})
}

// endWait ends the wait of entry, if it has one.
func (p *shardPartition) endWait(entry *txnEntry, e *event, cause endCause) {
	if lock := p.detachWait(entry, e, cause); lock != nil {
		p.freeLockIfUnused(entry.table, lock)
	}
}

// detachWait is endWait, except that it returns the lock and does not free it.
func (p *shardPartition) detachWait(entry *txnEntry, e *event, cause endCause) *rowLock {
	lock := entry.waitLock
	if lock == nil {
		return nil
	}
	p.emitChange(e, change{kind: waitEnded, txn: entry.txn, wait: entry.wait, cause: cause})
	entry.wait, entry.waitLock = nil, nil
	lock.waiterCount--
	if lock.waiterCount == 0 {
		for _, holder := range lock.holders {
			p.endHold(holder, e, cause)
		}
		lock.vertex, lock.writers = nil, nil
	}
	return lock
}

func (p *shardPartition) startHold(g *grant, e *event) {
	if g.lock.vertex != nil {
		g.hold = &holdEdge{edge: edge{lockRequest: g.lockRequest, lock: g.lock.vertex}}
		p.emitChange(e, change{kind: holdStarted, txn: g.txn, hold: g.hold})
	}
}

func (p *shardPartition) endHold(g *grant, e *event, cause endCause) {
	if g.hold != nil {
		p.emitChange(e, change{kind: holdEnded, txn: g.txn, hold: g.hold, cause: cause})
		g.hold = nil
	}
}

func (p *shardPartition) applyGrant(entry *txnEntry, e *event) {
	table := entry.table
	lock := p.getLock(table, e)
	wasQueued := entry.waitLock == lock && entry.wait.request == e.request
	if wasQueued {
		p.detachWait(entry, e, endedByGrant)
	}
	g := entry.findGrant(lock)
	if g == nil {
		g = &lock.grantStorage
		if g.lock != nil {
			g = new(grant)
		}
		*g = grant{lock: lock, index: int32(len(lock.holders))}
		lock.holders = append(lock.holders, g)
		entry.grants = append(entry.grants, g)
	}
	g.generation = table.generation
	if e.mode == g.mode || g.mode == model.Exclusive {
		return
	}
	if isUpgrade := g.mode != 0; !isUpgrade && !e.isCarried && !e.isReclaim() && (!wasQueued || e.subtype == eventlog.GrantPassing) {
		p.checkPassing(lock, e)
	}
	p.endHold(g, e, endedByGrant)
	g.lockRequest = e.getLockRequest()
	p.startHold(g, e)
	p.checkConflicts(g, e)
	p.checkOverlaps(table, g, e)
	if e.isCarried {
		p.checkRestatement(entry, e)
		return
	}
	p.checkLeadership(table, e)
	p.checkVictimRow(table, e)
	p.checkReclaim(table, e)
	if !e.isReclaim() {
		p.survey.Clocks.ObserveGrant(e.txn, e.key, e.Instant)
	}
}

// checkConflicts checks P6 for a new grant.
func (p *shardPartition) checkConflicts(g *grant, e *event) {
	// The other holders are compatible with each other, so the first one decides. A holder
	// of an older generation has not been restated, and may have been released in a lost record.
	index := slices.IndexFunc(g.lock.holders, func(other *grant) bool { return other != g && other.generation == g.generation })
	if index < 0 {
		return
	}
	if other := g.lock.holders[index]; isConflict(g.mode, other.mode) {
		p.findings.AddAt(e.Timestamp, findings.NewViolation(report.P6, []model.TxnID{g.txn, other.txn},
			"shard %d granted key %q (%s) to %s at timestamp %d while %s held it (%s)",
			e.shard, e.key, g.mode, g.txn, e.Timestamp, other.txn, other.mode))
	}
}

// releaseGrants ends the grants of entry that satisfy isReleased.
func (p *shardPartition) releaseGrants(entry *txnEntry, e *event, cause endCause, isReleased func(*grant) bool) {
	hadGrants := len(entry.grants) > 0
	entry.grants = slices.DeleteFunc(entry.grants, func(g *grant) bool {
		if !isReleased(g) {
			return false
		}
		p.endHold(g, e, cause)
		lock := g.lock
		last := lock.holders[len(lock.holders)-1]
		lock.holders[g.index], last.index = last, g.index
		lock.holders = lock.holders[:len(lock.holders)-1]
		p.freeLockIfUnused(entry.table, lock)
		g.lock = nil
		return true
	})
	if hadGrants && len(entry.grants) == 0 && entry.abort != nil {
		p.emitChange(e, change{kind: victimReleased, table: entry.table.vertex, record: entry.abort, cause: cause})
	}
}
