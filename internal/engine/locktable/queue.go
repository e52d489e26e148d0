package locktable

import (
	"iter"

	"github.com/edgechase/edgechase/internal/base/model"
)

// Enqueue queues a request that TryAcquire refused, and stores it in txn.Wait.
func (t *Table[T]) Enqueue(txn *Txn[T], key []byte, mode model.Mode, number uint32) *Request[T] {
	assert(txn.Wait == nil, "Enqueue: txn already waits")
	l := t.locks[string(key)]
	if l == nil {
		l = &lock[T]{key: string(key)}
		t.locks[l.key] = l
	}
	wait := &Request[T]{Txn: txn, Number: number, Mode: mode, IsUpgrade: l.findGrant(txn) != nil, lock: l}
	txn.Wait = wait
	if wait.IsUpgrade {
		l.insertAfter(l.findLastUpgrade(), wait)
	} else {
		l.insertAfter(l.tail, wait)
	}
	if l.head == wait && l.isCompatible(txn, mode) {
		t.markChanged(l)
	}
	return wait
}

// Withdraw removes the wait of txn.
func (t *Table[T]) Withdraw(txn *Txn[T]) {
	assert(txn.Wait != nil, "Withdraw: txn does not wait")
	l := txn.Wait.lock
	l.unlink(txn.Wait)
	txn.Wait = nil
	t.markChanged(l)
}

// Promote moves wait ahead of all requests except upgrades, and reports whether it moved.
func (t *Table[T]) Promote(wait *Request[T]) bool {
	if wait.previous == nil || wait.previous.IsUpgrade {
		return false
	}
	l := wait.lock
	l.unlink(wait)
	l.insertAfter(l.findLastUpgrade(), wait)
	t.markChanged(l)
	return true
}

// GrantIfCompatible grants wait wherever it is in its queue, or returns nil if it conflicts with a holder.
func (t *Table[T]) GrantIfCompatible(wait *Request[T]) *Request[T] {
	l := wait.lock
	if !l.isCompatible(wait.Txn, wait.Mode) {
		return nil
	}
	l.unlink(wait)
	wait.Txn.Wait = nil
	return l.grant(wait)
}

// HasGrantableWaiters reports whether GrantWaiters may have work.
func (t *Table[T]) HasGrantableWaiters() bool { return len(t.changed) > 0 }

// GrantWaiters grants, in queue order, every wait that nothing blocks any more.
// onGrant must not change the table.
func (t *Table[T]) GrantWaiters(onGrant func(grant *Request[T])) {
	for _, l := range t.changed {
		l.isChanged = false
		for l.head != nil {
			grant := t.GrantIfCompatible(l.head)
			if grant == nil {
				break
			}
			onGrant(grant)
		}
	}
	clear(t.changed)
	t.changed = t.changed[:0]
}

// IsQueueHead reports whether the wait is the first of its queue.
func (r *Request[T]) IsQueueHead() bool { return r.lock.head == r }

// GetQueueHead returns the first wait on the request's lock.
func (r *Request[T]) GetQueueHead() *Request[T] { return r.lock.head }

// GetHolders returns the grants of the request's lock, valid until the table changes.
func (r *Request[T]) GetHolders() []*Request[T] { return r.lock.holders }

// ListQueue yields the waits on the request's lock, in queue order.
func (r *Request[T]) ListQueue() iter.Seq[*Request[T]] {
	return func(yield func(*Request[T]) bool) {
		for wait := r.lock.head; wait != nil; wait = wait.next {
			if !yield(wait) {
				return
			}
		}
	}
}

func (l *lock[T]) findLastUpgrade() *Request[T] {
	var last *Request[T]
	for wait := l.head; wait != nil && wait.IsUpgrade; wait = wait.next {
		last = wait
	}
	return last
}

// insertAfter links wait behind previous, or at the head if previous is nil.
func (l *lock[T]) insertAfter(previous, wait *Request[T]) {
	wait.previous = previous
	if previous == nil {
		wait.next, l.head = l.head, wait
	} else {
		wait.next, previous.next = previous.next, wait
	}
	if wait.next == nil {
		l.tail = wait
	} else {
		wait.next.previous = wait
	}
	l.waiterCount++
}

func (l *lock[T]) unlink(wait *Request[T]) {
	assert(wait.Txn.Wait == wait && l.waiterCount > 0, "unlink: wait is not queued")
	if wait.previous == nil {
		l.head = wait.next
	} else {
		wait.previous.next = wait.next
	}
	if wait.next == nil {
		l.tail = wait.previous
	} else {
		wait.next.previous = wait.previous
	}
	wait.previous, wait.next = nil, nil
	l.waiterCount--
}
