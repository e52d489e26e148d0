package locktable

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
)

// RestoreFirst is Restore, except that the grant becomes the first of txn.Grants. So ReleaseLast still undoes the last request.
func (t *Table[T]) RestoreFirst(txn *Txn[T], key string, mode model.Mode, number uint32) *Request[T] {
	grant := t.Restore(txn.Share(), key, mode, number)
	copy(txn.Grants[1:], txn.Grants)
	txn.Grants[0] = grant
	return grant
}

// MoveLast makes the grant at index in txn.Grants the one that ReleaseLast removes.
func (t *Txn[T]) MoveLast(index int) {
	grant := t.Grants[index]
	t.Grants = append(slices.Delete(t.Grants, index, index+1), grant)
}

// ExcludesMode reports whether a transaction without a grant of key would have to wait for it in mode, which is not model.Exclusive.
func (t *Table[T]) ExcludesMode(key string, mode model.Mode) bool {
	l := t.locks.Get(key)
	return l != nil && (l.getHead() != nil || l.holders[0].Mode != mode)
}
