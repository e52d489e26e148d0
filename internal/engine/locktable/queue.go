package locktable

import (
	"iter"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
)

// Enqueue queues a request that TryAcquire refused, and stores it in txn.Wait.
func (t *Table[T]) Enqueue(txn *Txn[T], key []byte, mode model.Mode, number uint32, class Class) *Request[T] {
	assert(txn.Wait == nil, "Enqueue: txn already waits")
	l := t.findLock(key)
	if l == nil {
		l = t.addLock(t.locks.HashKey(viewKey(key)), viewKey(key)).markFound()
	}
	if l.queue == nil {
		l.queue = new(waitQueue[T])
	}
	wait := &Request[T]{Txn: txn.Share(), Number: number, Mode: mode, IsUpgrade: l.findGrant(txn) != nil, class: class, lock: l}
	if wait.IsUpgrade {
		wait.class, wait.Mode = classUpgrade, model.Exclusive
	}
	txn.Wait = wait
	t.addArrival(wait)
	t.trackConvoy(wait)
	return wait
}

// Withdraw removes the wait of txn.
func (t *Table[T]) Withdraw(txn *Txn[T]) {
	assert(txn.Wait != nil, "Withdraw: txn does not wait")
	l := txn.Wait.lock
	l.queue.remove(txn.Wait)
	txn.Wait = nil
	t.markChanged(l)
}

// Promote moves wait ahead of all requests except upgrades, and reports whether it moved.
func (t *Table[T]) Promote(wait *Request[T]) bool {
	if wait.previous == nil || wait.previous.IsUpgrade {
		return false
	}
	wait.lock.queue.moveToFront(wait, classPromoted)
	t.markChanged(wait.lock)
	return true
}

// MarkAsQueueBlocker moves wait to the end of ClassQueueBlocker, unless it is in that class or ahead of it.
func (t *Table[T]) MarkAsQueueBlocker(wait *Request[T]) {
	if wait.class <= ClassQueueBlocker {
		return
	}
	wait.lock.queue.remove(wait)
	wait.class = ClassQueueBlocker
	t.addArrival(wait)
}

// MoveAhead moves wait ahead of the directly preceding waits of its class for which isLater returns true.
func (t *Table[T]) MoveAhead(wait *Request[T], isLater func(*Request[T]) bool) {
	previous := wait.previous
	for previous != nil && previous.class == wait.class && isLater(previous) {
		previous = previous.previous
	}
	wait.lock.queue.remove(wait)
	wait.lock.queue.insertAfter(previous, wait)
	t.markChanged(wait.lock)
}

func (t *Table[T]) addArrival(wait *Request[T]) {
	wait.lock.queue.addArrival(wait)
	if wait.IsQueueHead() && wait.lock.canGrantHead() {
		t.markChanged(wait.lock)
	}
}

// GrantIfCompatible grants wait wherever it is in its queue, or returns nil if it conflicts with a holder.
func (t *Table[T]) GrantIfCompatible(wait *Request[T]) *Request[T] {
	l := wait.lock
	if !l.isCompatible(wait.Txn, wait.Mode) {
		return nil
	}
	l.queue.remove(wait)
	wait.Txn.Wait = nil
	if wait.Mode == model.Exclusive {
		l.queue.countWriterGrant()
	}
	return l.grant(wait)
}

// HasGrantableWaiters reports whether GrantWaiters may have work.
func (t *Table[T]) HasGrantableWaiters() bool { return len(t.changed) > 0 }

// GrantWaiters grants, in queue order, every wait that nothing blocks any more.
// onGrant may release the transaction of its grant, but must not change the table otherwise.
func (t *Table[T]) GrantWaiters(now time.Duration, onGrant func(grant *Request[T])) {
	for index := 0; index < len(t.changed); index++ {
		l := t.changed[index]
		l.isChanged = false
		if l.canGrantHead() {
			l.queue.deferLateEntrants(now)
		}
		for l.canGrantHead() {
			if len(l.holders) == 0 {
				t.startTurn(l, onGrant)
			} else {
				onGrant(t.GrantIfCompatible(l.getHead()))
			}
		}
	}
	clear(t.changed)
	t.changed = t.changed[:0]
}

// IsQueueHead reports whether the wait is the first of its queue.
func (r *Request[T]) IsQueueHead() bool { return r.lock.getHead() == r }

// GetQueueHead returns the first wait on the request's lock.
func (r *Request[T]) GetQueueHead() *Request[T] { return r.lock.getHead() }

// HasWaiters reports whether any request is queued on the request's lock.
func (r *Request[T]) HasWaiters() bool { return r.lock.getHead() != nil }

// IsQueueLongerThan reports whether more than length requests are queued on the request's lock.
func (r *Request[T]) IsQueueLongerThan(length int) bool {
	wait := r.lock.getHead()
	for ; wait != nil && length > 0; length-- {
		wait = wait.next
	}
	return wait != nil
}

// GetHolders returns the grants of the request's lock, valid until the table changes.
func (r *Request[T]) GetHolders() []*Request[T] { return r.lock.holders }

// ListQueue yields the waits on the request's lock, in queue order.
func (r *Request[T]) ListQueue() iter.Seq[*Request[T]] {
	return func(yield func(*Request[T]) bool) {
		for wait := r.lock.getHead(); wait != nil; wait = wait.next {
			if !yield(wait) {
				return
			}
		}
	}
}

func (l *lock[T]) canGrantHead() bool {
	head := l.getHead()
	return head != nil && l.isCompatible(head.Txn, head.Mode)
}

// getHead returns the first wait, or nil.
func (l *lock[T]) getHead() *Request[T] {
	if l.queue == nil {
		return nil
	}
	return l.queue.head
}
