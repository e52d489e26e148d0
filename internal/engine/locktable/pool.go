package locktable

import (
	"github.com/edgechase/edgechase/internal/base/bufferpool"
	"github.com/edgechase/edgechase/internal/base/model"
)

// Pool reuses the transactions and locks of the tables of one goroutine. The zero value is empty.
//
// Callers may keep a Txn, a Request or a key for as long as they like, provided that the Txn is shared. A lock that
// any lookup has found shares its holders. Only a transaction that has been alone with its locks is therefore reused.
type Pool[T any] struct {
	txns  bufferpool.Objects[Txn[T]]
	locks bufferpool.Objects[lock[T]]
	// retiredTxns and retiredLocks stay valid until Recycle.
	retiredTxns  []*Txn[T]
	retiredLocks []*lock[T]
}

// Share leaves txn, its grants and their keys to the garbage collector. It accepts nil, and returns txn.
func (t *Txn[T]) Share() *Txn[T] {
	if t != nil {
		t.isPrivate = false
	}
	return t
}

// NewTxn returns a transaction without locks that is not shared. Any other Txn is. The caller must set its State.
func (p *Pool[T]) NewTxn(id model.TxnID) *Txn[T] {
	txn := p.txns.Allocate()
	txn.ID, txn.isPrivate = id, true
	return txn
}

// RetireTxn reports that the caller has forgotten txn.
func (p *Pool[T]) RetireTxn(txn *Txn[T]) {
	if txn.isPrivate && len(txn.Grants) == 0 {
		p.retiredTxns = append(p.retiredTxns, txn)
	}
}

// Recycle must be called while no function uses a transaction or a lock. poisonState is as for bufferpool.Objects.Release.
func (p *Pool[T]) Recycle(poisonState func(*Txn[T])) {
	for _, txn := range p.retiredTxns {
		p.txns.Release(txn, poisonState)
	}
	for _, l := range p.retiredLocks {
		p.locks.Release(l, func(l *lock[T]) { *l = lock[T]{} })
	}
	clear(p.retiredTxns)
	clear(p.retiredLocks)
	p.retiredTxns, p.retiredLocks = p.retiredTxns[:0], p.retiredLocks[:0]
}

// allocateLock accepts a nil p.
func (p *Pool[T]) allocateLock() *lock[T] {
	if p == nil {
		return new(lock[T])
	}
	return p.locks.Allocate()
}

// retireLocks precedes the release of all grants of txn.
func (p *Pool[T]) retireLocks(txn *Txn[T]) {
	for _, grant := range txn.Grants {
		txn.isPrivate = txn.isPrivate && !grant.lock.wasFound
	}
	if txn.isPrivate {
		for _, grant := range txn.Grants {
			p.retiredLocks = append(p.retiredLocks, grant.lock)
		}
	}
}

// markFound accepts nil, and returns l.
func (l *lock[T]) markFound() *lock[T] {
	if l != nil {
		l.wasFound = true
	}
	return l
}
