package locktable

import (
	"math"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
)

const (
	// minSlowHoldTime is the age of a grant from which its holder is slow.
	minSlowHoldTime = model.Timestamp(50 * time.Millisecond)
	// minQueueBlockerWait is the wait after which a writer that others wait for may be passed. Until then its holders may be
	// slow because they deadlock with it, and each reader that passed could form another cycle.
	minQueueBlockerWait = model.Timestamp(500 * time.Millisecond)
	// ConvoyCheckInterval is the time between two calls of PassConvoys, and between two searches of one lock's holders.
	ConvoyCheckInterval = 10 * time.Millisecond
)

// convoy lets shared requests pass the exclusive waits of a lock, while a slow shared holder blocks those anyway.
// Increments pass in the same way behind a slow holder in their mode. Every wait in another mode than that holder's is a writer here.
//
// That holder was granted before every one of them arrived. A request that has passed a writer can thus never let another
// pass it, and the writer waits at most for its earlier holders and one generation of later ones. Nobody passes an upgrade.
// See journal/convoys.md.
type convoy[T any] struct {
	// slowHolder is the result of the last search, or nil. It also precedes all writers that have arrived since.
	slowHolder   *Request[T]
	nextSearchAt model.Timestamp
	// isTracked is set while the lock is in Table.convoys.
	isTracked bool
}

// TryPass grants key in mode ahead of its queue, after TryAcquire has refused that. It returns nil unless
// a slow holder allows it. now is on the clock of Request.Since. Only holders that isOpen accepts count.
func (t *Table[T]) TryPass(txn *Txn[T], key []byte, mode model.Mode, number uint32, now model.Timestamp, isOpen func(*Txn[T]) bool) *Request[T] {
	l := t.findLock(key)
	if l == nil || !l.mayPass(now, isOpen) || l.holders[0].Mode != mode {
		return nil
	}
	return l.grant(&Request[T]{Txn: txn, Number: number, Mode: mode, lock: l})
}

// HasConvoys reports whether PassConvoys may have work, now or later.
func (t *Table[T]) HasConvoys() bool { return len(t.convoys) > 0 }

// PassConvoys grants the waits that TryPass would grant. It must follow GrantWaiters, and onGrant must not change the table.
func (t *Table[T]) PassConvoys(now model.Timestamp, isOpen func(*Txn[T]) bool, onGrant func(grant *Request[T])) {
	t.convoys = slices.DeleteFunc(t.convoys, func(l *lock[T]) bool {
		if l.queue.hasReaders() && l.mayPass(now, isOpen) {
			t.grantCompatibleWaits(l, l.holders[0].Mode, onGrant)
		}
		l.queue.convoy.isTracked = l.queue.hasReaders() && l.isShared()
		return !l.queue.convoy.isTracked
	})
}

// trackConvoy must be called for each new wait. Behind an exclusive holder, the next shared holders follow the writers that are ahead of wait.
func (t *Table[T]) trackConvoy(wait *Request[T]) {
	if l := wait.lock; l.isShared() && wait.Mode == l.holders[0].Mode && !l.queue.convoy.isTracked {
		l.queue.convoy.isTracked = true
		t.convoys = append(t.convoys, l)
	}
}

// grantCompatibleWaits grants every wait in mode, which must be compatible with the holders of l.
func (t *Table[T]) grantCompatibleWaits(l *lock[T], mode model.Mode, onGrant func(grant *Request[T])) {
	for wait := l.getHead(); wait != nil && l.queue.hasReaders(); {
		next := wait.next
		if wait.Mode == mode {
			onGrant(t.GrantIfCompatible(wait))
		}
		wait = next
	}
}

// isShared reports whether l is held in a mode that allows several holders.
func (l *lock[T]) isShared() bool { return len(l.holders) > 0 && l.holders[0].Mode != model.Exclusive }

func (l *lock[T]) mayPass(now model.Timestamp, isOpen func(*Txn[T]) bool) bool {
	// A compatible head is granted by the next GrantWaiters, after which the queue may be empty.
	head := l.getHead()
	if head == nil || head.IsUpgrade || !l.isShared() || head.Mode == l.holders[0].Mode {
		return false
	}
	if head.class <= ClassQueueBlocker && now < head.Since+minQueueBlockerWait {
		return false
	}
	c := &l.queue.convoy
	if c.slowHolder != nil && (c.slowHolder.Txn == nil || !isOpen(c.slowHolder.Txn)) {
		c.slowHolder = nil
	}
	if c.slowHolder == nil && now >= c.nextSearchAt {
		c.slowHolder, c.nextSearchAt = l.findSlowHolder(now, isOpen), now+model.Timestamp(ConvoyCheckInterval/2)
	}
	return c.slowHolder != nil
}

// findSlowHolder returns the oldest open holder if it is slow and precedes every writer, and otherwise nil.
func (l *lock[T]) findSlowHolder(now model.Timestamp, isOpen func(*Txn[T]) bool) *Request[T] {
	var oldest *Request[T]
	oldestSince := model.Timestamp(math.MaxInt64)
	for _, grant := range l.holders {
		if grant.Since < oldestSince && isOpen(grant.Txn) {
			oldest, oldestSince = grant, grant.Since
		}
	}
	if oldest == nil || now < oldestSince+minSlowHoldTime {
		return nil
	}
	for wait := l.getHead(); wait != nil; wait = wait.next {
		if wait.Mode != oldest.Mode && wait.Since <= oldestSince && !seededbug.IsActive(seededbug.PassBehindLaterHolder) {
			return nil
		}
	}
	return oldest
}

func (q *waitQueue[T]) hasReaders() bool { return q.readerCounts != [classCount]int32{} }
