package locktable

import (
	"strings"
	"time"
	"unsafe"

	"github.com/edgechase/edgechase/internal/base/flatmap"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/prefetch"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/engine/escrow"
)

// maxScannedGrants is the number of grants up to which a scan is faster than a lookup.
const maxScannedGrants = 4

// Table is the locks of one shard. T is the caller's state for each transaction.
type Table[T any] struct {
	// PlanTurn gets the head of a free lock before its grant, if that is an exclusive wait with a Reservation. It may call Downgrade.
	PlanTurn func(head *Request[T])
	// Pool must be set before the table gets a transaction from it.
	Pool *Pool[T]

	locks flatmap.Map[string, *lock[T]]
	// changed lists the locks whose first waiter may have become grantable.
	changed []*lock[T]
	// convoys lists the locks that may have shared holders and shared waits.
	convoys []*lock[T]
}

// Txn is a transaction's presence in a Table.
type Txn[T any] struct {
	ID     model.TxnID
	Grants []*Request[T]
	Wait   *Request[T]
	State  T

	inlineGrants [3]*Request[T]
	isPrivate    bool // see Pool
}

// Request is a queued or granted lock request.
type Request[T any] struct {
	Txn *Txn[T]
	// Since is set by the caller: the Timestamp of the wait or grant record.
	Since model.Timestamp
	// Deadline, unless it is 0, is the time of GrantWaiters at which the transaction will be given up.
	Deadline time.Duration
	// Reservation is set by the caller for model.Increment, and for an exclusive wait that may be downgraded to it.
	// The table cancels it when the grant ends, or is upgraded.
	Reservation *escrow.Reservation
	Number      uint32
	Mode        model.Mode
	IsUpgrade   bool

	class          Class
	lock           *lock[T]
	holderIndex    int
	previous, next *Request[T]
}

type lock[T any] struct {
	// Most locks only ever have one request, which shares the lock's allocation and its address.
	firstRequest Request[T]
	key          string
	hash         uint64 // of key, in Table.locks
	holders      []*Request[T]
	// queue is nil until the first wait.
	queue     *waitQueue[T]
	isChanged bool
	wasFound  bool // see Pool

	inlineHolders [1]*Request[T]
	// inlineKey backs a short key. It changes only when a Pool reuses the lock.
	inlineKey [32]byte
}

// assert stops the process, because a table with a broken invariant could grant conflicting locks.
func assert(condition bool, violation string) {
	if !condition {
		panic("locktable: " + violation)
	}
}

// New returns an empty table.
func New[T any]() *Table[T] { return new(Table[T]) }

// GetLockCount returns the number of rows that have a holder or a waiter.
func (t *Table[T]) GetLockCount() int { return t.locks.Len() }

// GetKey returns the key of the requested row. See Pool for its lifetime.
func (r *Request[T]) GetKey() string { return r.lock.key }

// GetHolders returns the grants of key, valid until the table changes.
func (t *Table[T]) GetHolders(key string) []*Request[T] {
	if l := t.locks.Get(key).markFound(); l != nil {
		return l.holders
	}
	return nil
}

// GetUnqueuedHolders is GetHolders, except that it returns nil if any request waits for key.
func (t *Table[T]) GetUnqueuedHolders(key []byte) []*Request[T] {
	if l := t.findLock(key); l != nil && l.getHead() == nil {
		return l.holders
	}
	return nil
}

// FindGrant returns the grant of key to txn, or nil.
func (t *Table[T]) FindGrant(txn *Txn[T], key []byte) *Request[T] {
	if len(txn.Grants) <= maxScannedGrants {
		for _, grant := range txn.Grants {
			if grant.lock.key == string(key) {
				return grant
			}
		}
	} else if l := t.locks.Get(viewKey(key)); l != nil {
		return l.findGrant(txn)
	}
	return nil
}

// FindBlockingGrant returns the grant to holder that conflicts with the queued request, or nil.
func (r *Request[T]) FindBlockingGrant(holder *Txn[T]) *Request[T] {
	grant := r.lock.findGrant(holder)
	if grant == nil || holder == r.Txn || !grant.Mode.ConflictsWith(r.Mode) {
		return nil
	}
	return grant
}

// TryAcquire grants key to txn, or returns nil if the request would have to wait.
// If txn already holds key in a mode that covers mode, it returns that earlier grant. Any upgrade is to model.Exclusive.
func (t *Table[T]) TryAcquire(txn *Txn[T], key []byte, mode model.Mode, number uint32) *Request[T] {
	assert(txn.Wait == nil, "TryAcquire: txn already waits")
	hash := t.locks.HashKey(viewKey(key))
	l := t.locks.GetHashed(hash, viewKey(key)).markFound()
	if l == nil {
		return t.addLock(hash, viewKey(key)).grantFirst(txn, mode, number)
	}
	held := l.findGrant(txn)
	if held != nil {
		if mode = held.Mode.Combine(mode); mode == held.Mode {
			return held
		}
	}
	if !l.isCompatible(txn, mode) || held == nil && l.getHead() != nil {
		return nil
	}
	return l.grant(&Request[T]{Txn: txn, Number: number, Mode: mode, IsUpgrade: held != nil, lock: l})
}

// Restore adds a grant of key, which txn does not hold, without checking for conflicts.
func (t *Table[T]) Restore(txn *Txn[T], key string, mode model.Mode, number uint32) *Request[T] {
	if l := t.locks.Get(key).markFound(); l != nil {
		return l.grant(&Request[T]{Txn: txn, Number: number, Mode: mode, lock: l})
	}
	return t.addLock(t.locks.HashKey(key), key).grantFirst(txn, mode, number)
}

// viewKey converts key without a copy, for a callee that does not retain it.
func viewKey(key []byte) string { return unsafe.String(unsafe.SliceData(key), len(key)) }

func (t *Table[T]) findLock(key []byte) *lock[T] {
	return prefetch.LoadObject(t.locks.Get(viewKey(key))).markFound()
}

// PrefetchLock is a hint that key is about to be requested.
func (t *Table[T]) PrefetchLock(key []byte) { t.locks.Prefetch(viewKey(key)) }

// PrefetchGrants starts to load the leading grants. A lock is loaded with its first request.
func (t *Txn[T]) PrefetchGrants() {
	for _, grant := range t.Grants[:min(len(t.Grants), maxScannedGrants)] {
		prefetch.LoadAs[lock[T]](grant)
	}
}

// PrefetchRelease is a hint that txn, whose grants have been loaded, is about to be released.
func (t *Table[T]) PrefetchRelease(txn *Txn[T]) {
	for _, grant := range txn.Grants[:min(len(txn.Grants), maxScannedGrants)] {
		t.locks.PrefetchHashed(grant.lock.hash)
	}
}

// addLock adds a lock without holders. It does not retain key.
func (t *Table[T]) addLock(hash uint64, key string) *lock[T] {
	l := t.Pool.allocateLock()
	l.hash, l.holders = hash, l.inlineHolders[:0]
	if len(key) <= len(l.inlineKey) {
		l.key = viewKey(append(l.inlineKey[:0], key...))
	} else {
		l.key = strings.Clone(key)
	}
	t.locks.SetHashed(hash, l.key, l)
	return l
}

func (l *lock[T]) grantFirst(txn *Txn[T], mode model.Mode, number uint32) *Request[T] {
	l.firstRequest = Request[T]{Txn: txn, Number: number, Mode: mode, lock: l}
	return l.grant(&l.firstRequest)
}

// Release removes all grants of txn. Waiters are granted by the next GrantWaiters.
func (t *Table[T]) Release(txn *Txn[T]) {
	assert(txn.Wait == nil, "Release: txn still waits")
	t.Pool.retireLocks(txn)
	for _, grant := range txn.Grants {
		t.removeHolder(grant)
	}
	txn.Grants = nil
}

// ReleaseLast removes the last of txn.Grants. Waiters are granted by the next GrantWaiters.
func (t *Table[T]) ReleaseLast(txn *Txn[T]) {
	assert(txn.Wait == nil, "ReleaseLast: txn still waits")
	lastIndex := len(txn.Share().Grants) - 1
	t.removeHolder(txn.Grants[lastIndex])
	txn.Grants[lastIndex], txn.Grants = nil, txn.Grants[:lastIndex]
}

func (t *Table[T]) removeHolder(grant *Request[T]) {
	l := grant.lock
	assert(l.holders[grant.holderIndex] == grant, "removeHolder: grant is not at its holderIndex")
	lastIndex := len(l.holders) - 1
	last := l.holders[lastIndex]
	l.holders[grant.holderIndex], last.holderIndex = last, grant.holderIndex
	l.holders[lastIndex] = nil
	l.holders = l.holders[:lastIndex]
	grant.CancelReservation()
	grant.Txn = nil // A hot lock would otherwise retain its first transaction.
	t.markChanged(l)
}

func (t *Table[T]) markChanged(l *lock[T]) {
	switch {
	case l.getHead() == nil && len(l.holders) == 0:
		t.locks.DeleteHashed(l.hash, l.key)
	case l.getHead() != nil && !l.isChanged:
		l.isChanged = true
		t.changed = append(t.changed, l)
	}
}

// findGrant searches the shorter of the lock's and the transaction's grant lists.
func (l *lock[T]) findGrant(txn *Txn[T]) *Request[T] {
	grants := l.holders
	if len(txn.Grants) < len(grants) {
		grants = txn.Grants
	}
	for _, grant := range grants {
		if grant.Txn == txn && grant.lock == l {
			return grant
		}
	}
	return nil
}

// isCompatible relies on an exclusive holder being the only holder.
func (l *lock[T]) isCompatible(txn *Txn[T], mode model.Mode) bool {
	if len(l.holders) == 0 {
		return true
	}
	if mode != model.Exclusive {
		return l.holders[0].Mode == mode || seededbug.IsActive(seededbug.ConflictingGrant)
	}
	return len(l.holders) == 1 && l.holders[0].Txn == txn
}

func (l *lock[T]) grant(request *Request[T]) *Request[T] {
	txn := request.Txn
	if request.IsUpgrade {
		held := l.findGrant(txn)
		assert(held != nil && len(l.holders) == 1, "grant: the upgrading txn is not the only holder")
		held.Mode, held.Number = request.Mode, request.Number
		held.CancelReservation()
		return held
	}
	if txn.Grants == nil {
		txn.Grants = txn.inlineGrants[:0]
	}
	request.holderIndex = len(l.holders)
	l.holders = append(l.holders, request)
	txn.Grants = append(txn.Grants, request)
	return request
}

// CancelReservation accepts a request without one.
func (r *Request[T]) CancelReservation() {
	if r.Reservation != nil {
		r.Reservation.Cancel()
		r.Reservation = nil
	}
}
