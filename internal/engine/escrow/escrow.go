package escrow

import (
	"strconv"

	"github.com/edgechase/edgechase/internal/base/flatmap"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
)

// Table has an Account for each row with an attached Reservation. The zero value is empty.
type Table struct {
	accounts flatmap.Map[string, *Account]
}

// Account is the state of one row's increments.
type Account struct {
	table           *Table
	key             string
	attachmentCount int
	status          loadStatus
	onLoaded        []func()

	// baseValue excludes the pending reservations. loggedValue includes the proposedCount of them that are in the log.
	baseValue, loggedValue int64
	proposedCount          int
	// baseCommit and loggedCommit number the last commit that each value needs, or are 0.
	baseCommit, loggedCommit uint64
	// lower has the pending withdrawals and minimums. upper has the deposits and maximums, mirrored by a bitwise complement.
	lower, upper margin
	// generation counts the calls of IncludeProposedSums.
	generation uint64
}

type loadStatus uint8

const (
	statusUnread loadStatus = iota
	statusLoading
	statusNumeric
	// statusUnusable is a row that is damaged, or is no decimal int64.
	statusUnusable
)

// Reservation is the increment of one row by one transaction.
type Reservation struct {
	Change  model.BoundedDelta
	account *Account
	phase   reservationPhase
	// generation is that of the account at the proposal. In a later one, the reservation is not pending.
	generation uint64
}

type reservationPhase uint8

const (
	phaseRequested reservationPhase = iota
	phaseReserved
	phaseProposed
	phaseEnded
)

// NewReservation returns a reservation that counts for nothing yet.
func NewReservation(change model.BoundedDelta) *Reservation { return &Reservation{Change: change} }

// IsEmpty reports whether the table has no account.
func (t *Table) IsEmpty() bool { return t.accounts.Len() == 0 }

// Attach returns the account of r, which it adds to that of key unless it has one. The table retains key.
func (t *Table) Attach(r *Reservation, key string) *Account {
	if r.account == nil {
		if r.account = t.accounts.Get(key); r.account == nil {
			r.account = &Account{table: t, key: key}
			t.accounts.Set(key, r.account)
		}
		r.account.attachmentCount++
	}
	return r.account
}

// Restore makes r pending on key without a test, because an earlier table has accepted it.
func (t *Table) Restore(r *Reservation, key string) {
	t.Attach(r, key)
	r.phase = phaseReserved
	r.countPending(1)
}

// Overwrite reports that a new value of key follows all its proposed sums in the log. The next reservation gets a new account.
func (t *Table) Overwrite(key string) {
	if t.accounts.Get(key) != nil {
		t.accounts.Delete(key)
	}
}

// FindLoggedValue returns the value of key after its proposed sums, if it has any, and the last commit that it needs.
func (t *Table) FindLoggedValue(key string) (value int64, commit uint64, exists bool) {
	if a := t.accounts.Get(key); a != nil && a.proposedCount > 0 {
		return a.loggedValue, a.loggedCommit, true
	}
	return 0, 0, false
}

// StartLoad reports whether the caller must read the row, and call FinishLoad.
func (a *Account) StartLoad() (isStarted bool) {
	if isStarted = a.status == statusUnread; isStarted {
		a.status = statusLoading
	}
	return isStarted
}

// FinishLoad sets the value of the row, which commit has written unless that is 0. err is that of the read.
func (a *Account) FinishLoad(value model.Value, commit uint64, err error) {
	if err == nil && value.Exists {
		a.baseValue, err = strconv.ParseInt(string(value.Data), 10, 64)
	}
	if a.status, a.loggedValue, a.baseCommit, a.loggedCommit = statusNumeric, a.baseValue, commit, commit; err != nil {
		a.status, a.baseValue = statusUnusable, 0
	}
	callbacks := a.onLoaded
	a.onLoaded = nil
	for _, callback := range callbacks {
		callback()
	}
}

// AllowReload lets StartLoad read a row again that has given no value.
func (a *Account) AllowReload() {
	if a.status == statusUnusable {
		a.status = statusUnread
	}
}

// IsLoading reports whether FinishLoad has yet to follow StartLoad.
func (a *Account) IsLoading() bool { return a.status == statusLoading }

// HasValue reports whether the row has been read, and is absent or a decimal int64.
func (a *Account) HasValue() bool { return a.status == statusNumeric }

// RunWhenLoaded requires IsLoading.
func (a *Account) RunWhenLoaded(callback func()) { a.onLoaded = append(a.onLoaded, callback) }

// GetBaseCommit returns the commit whose write every reservation has read, or 0.
func (a *Account) GetBaseCommit() uint64 { return a.baseCommit }

// IncludeProposedSums requires HasValue, and that every pending reservation is proposed. Later ones then rely on those sums.
func (a *Account) IncludeProposedSums() {
	a.baseValue, a.baseCommit, a.lower, a.upper, a.generation = a.loggedValue, a.loggedCommit, margin{}, margin{}, a.generation+1
}

// Allows reports whether change fits the value without the pending reservations. It requires HasValue.
func (a *Account) Allows(change model.BoundedDelta) bool {
	return change.Low <= a.baseValue && a.baseValue <= change.High
}

// TryAdd is Attach and TryReserve, except that it leaves r unattached if that does not fit.
func (t *Table) TryAdd(r *Reservation, key string) (isReserved bool) {
	if t.Attach(r, key); !r.TryReserve() {
		r.detach(phaseRequested)
	}
	return r.IsReserved()
}

// GetKey returns the row of a reservation that is attached.
func (r *Reservation) GetKey() string { return r.account.key }

// IsReserved reports whether r, which may be nil, is pending and not yet proposed.
func (r *Reservation) IsReserved() bool { return r != nil && r.phase == phaseReserved }

// TryReserve makes the attached r pending, if it fits.
func (r *Reservation) TryReserve() (isReserved bool) {
	a := r.account
	if !a.HasValue() {
		return false
	}
	r.countPending(1)
	if isReserved = a.lower.allows(a.baseValue) && a.upper.allows(^a.baseValue); isReserved {
		r.phase = phaseReserved
	} else {
		r.countPending(-1)
	}
	return isReserved
}

// countPending adds r to the margins of its account if sign is 1, and removes it if sign is -1.
func (r *Reservation) countPending(sign int) {
	withdrawal, deposit := min(r.Change.Delta, 0), max(r.Change.Delta, 0)
	if seededbug.IsActive(seededbug.IgnorePendingDeltas) {
		withdrawal, deposit = 0, 0
	}
	r.account.lower.update(sign, uint64(-withdrawal), r.Change.Low+withdrawal)
	r.account.upper.update(sign, uint64(deposit), ^(r.Change.High + deposit))
}

// Propose returns the sum that the log gets for r, which must be reserved in an account that HasValue.
// commit numbers its command, or is 0 if another shard has decided it.
func (r *Reservation) Propose(commit uint64) (sum int64) {
	a := r.account
	r.generation = a.generation
	r.phase, a.proposedCount, a.loggedCommit = phaseProposed, a.proposedCount+1, max(a.loggedCommit, commit)
	a.loggedValue = seededbug.SelectValue(seededbug.LostDelta, a.loggedValue, a.baseValue) + r.Change.Delta
	if commit == 0 && seededbug.IsActive(seededbug.DoubledDelta) {
		a.loggedValue += r.Change.Delta
	}
	return a.loggedValue
}

// Finish reports that the sum of the proposed r has been applied.
func (r *Reservation) Finish() {
	if r.account.proposedCount--; r.generation == r.account.generation {
		r.account.baseValue += r.Change.Delta
		r.countPending(-1)
	}
	r.detach(phaseEnded)
}

// Cancel reports that the lock of r has ended. It does nothing once r is proposed.
func (r *Reservation) Cancel() {
	if r.phase == phaseReserved {
		r.countPending(-1)
	}
	if r.phase < phaseProposed {
		r.detach(phaseEnded)
	}
}

func (r *Reservation) detach(next reservationPhase) {
	if a := r.account; a != nil {
		if a.attachmentCount--; a.attachmentCount == 0 && a.table.accounts.Get(a.key) == a {
			a.table.accounts.Delete(a.key)
		}
	}
	r.account, r.phase = nil, next
}
