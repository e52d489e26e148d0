package shard

import (
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/prefetch"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/storage"
)

// A request follows up to five dependent pointers into cold memory, and each miss takes as long as hundreds of instructions.
// So the requests of a slice, and the commands of an entry, take each of those steps together before the first one runs.

// maxPrefetchedRows bounds the rows of one request or command that are prefetched.
const maxPrefetchedRows = 8

// txnAccess is an upcoming use of a transaction.
type txnAccess struct {
	table *table
	id    model.TxnID
	// usesGrants and usesPrepare are set if the transaction's locks, or its prepared writes, will be read.
	usesGrants, usesPrepare bool
	txn                     *transaction
}

// rowAccess is an upcoming read or write.
type rowAccess struct {
	rows storage.Prefetcher
	key  []byte
	hash uint64
}

// prefetcher collects accesses until loadAccesses.
type prefetcher struct {
	txns []txnAccess
	rows []rowAccess
}

// Prefetch is a hint that envelopes are about to be delivered.
func (s *Set) Prefetch(envelopes []wire.Envelope) {
	p := &s.buffers.prefetcher
	for index := range envelopes {
		envelope := &envelopes[index]
		if envelope.Kind >= wire.FirstCoordinatorKind || int(envelope.Route) >= len(s.workingSets) {
			continue
		}
		set := s.loadWorkingSet(model.ShardID(envelope.Route))
		id, exists := envelope.PeekTxn()
		if !exists || set.table == nil {
			continue
		}
		switch envelope.Kind {
		case wire.KindDecisionAck:
			set.table.primary.unacknowledged.Prefetch(id)
		case wire.KindLockRequest:
			p.addTxn(txnAccess{table: set.table, id: id})
			if key := envelope.PeekFirstKey(); key != nil {
				set.table.locks.PrefetchLock(key)
				p.addRow(set.rows, key)
			}
		default:
			p.addTxn(txnAccess{table: set.table, id: id, usesGrants: true, usesPrepare: envelope.Kind == wire.KindDecision})
		}
	}
	p.loadAccesses()
}

// prefetchEntry is a hint that entry is about to be applied.
func (r *replica) prefetchEntry(entry []byte) {
	prefetch.LoadSlice(entry)
	set, p := r.set.loadWorkingSet(r.id), &r.buffers.prefetcher
	_ = stored.VisitCommands(entry, func(kind stored.Kind, id model.TxnID, _ []byte) error { // Apply reports any error.
		switch kind {
		case stored.Prepare, stored.CommitPrepared:
			r.state.prepared.Prefetch(id)
		case stored.ForgetDecision:
			r.state.decisions.Prefetch(id)
		}
		if set.table != nil && (kind == stored.Commit || kind == stored.Prepare) {
			p.addTxn(txnAccess{table: set.table, id: id, usesGrants: kind == stored.Commit})
		}
		return nil
	})
	p.loadAccesses()
}

// prefetchKeys serves a lock request with several keys.
func (a *lockAcquirer) prefetchKeys(keys [][]byte) {
	p, rows := &a.env.buffers.prefetcher, storage.GetPrefetcher(a.replier.rows)
	for _, key := range keys[:min(len(keys), maxPrefetchedRows)] {
		a.locks.PrefetchLock(key)
		p.addRow(rows, key)
	}
	p.loadAccesses()
}

// prefetchWrites does nothing on a follower, whose writes are sequential.
func (r *replica) prefetchWrites(writes []stored.Write) {
	if set, p := &r.set.workingSets[r.id], &r.buffers.prefetcher; set.table != nil {
		for index := range writes[:min(len(writes), maxPrefetchedRows)] {
			p.addRow(set.rows, writes[index].Key)
		}
		p.loadAccesses()
	}
}

func (p *prefetcher) addTxn(access txnAccess) {
	access.table.txns.byID.Prefetch(access.id)
	access.table.replica.state.restrictions.byTxn.Prefetch(access.id) // It has the victims of the last minutes.
	if access.usesPrepare {
		access.table.replica.state.prepared.Prefetch(access.id)
	}
	p.txns = append(p.txns, access)
}

func (p *prefetcher) addRow(rows storage.Prefetcher, key []byte) {
	p.rows = append(p.rows, rowAccess{rows, key, rows.PrefetchSlot(key)})
}

// loadAccesses takes the remaining steps, and empties p.
func (p *prefetcher) loadAccesses() {
	for index := range p.txns {
		access := &p.txns[index]
		if access.txn = prefetch.LoadObject(access.table.txns.byID.Get(access.id)); access.usesPrepare {
			prefetch.LoadSlice(access.table.replica.state.prepared.Get(access.id))
		}
	}
	for _, access := range p.rows {
		access.rows.PrefetchRow(access.key, access.hash)
	}
	for _, access := range p.txns {
		if access.usesGrants && access.txn != nil {
			access.txn.PrefetchGrants()
		}
	}
	for _, access := range p.txns {
		if access.usesGrants && access.txn != nil {
			access.table.locks.PrefetchRelease(access.txn)
		}
	}
	clear(p.txns)
	clear(p.rows)
	p.txns, p.rows = p.txns[:0], p.rows[:0]
}
