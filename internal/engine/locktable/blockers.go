package locktable

import (
	"cmp"

	"github.com/edgechase/edgechase/internal/base/model"
)

// FindBlocker returns a transaction that keeps txn from locking key in mode, counting only those that isEligible
// accepts, or nil if there is none. It prefers a holder. That may be a shared holder for which an exclusive
// request waits ahead of txn.
func (t *Table[T]) FindBlocker(txn *Txn[T], key string, mode model.Mode, isEligible func(*Txn[T]) bool) *Txn[T] {
	l := t.locks.Get(key).markFound()
	if l == nil {
		return nil
	}
	holder := l.findOtherHolder(txn, isEligible)
	if holder != nil && holder.Mode.ConflictsWith(mode) {
		return holder.Txn
	}
	if isUpgrade := l.findGrant(txn) != nil; isUpgrade {
		return nil
	}
	for wait := l.getHead(); wait != nil && wait.Txn != txn; wait = wait.next {
		if wait.Mode.ConflictsWith(mode) && isEligible(wait.Txn) {
			return cmp.Or(holder, wait).Txn
		}
	}
	return nil
}

func (l *lock[T]) findOtherHolder(txn *Txn[T], isEligible func(*Txn[T]) bool) *Request[T] {
	for _, grant := range l.holders {
		if grant.Txn != txn && isEligible(grant.Txn) {
			return grant
		}
	}
	return nil
}
