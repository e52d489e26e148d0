package shard

import (
	"cmp"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const (
	// defaultUpgradeSlots victims take about a tenth of a second of one loop, which covers the round trips of their fences.
	defaultUpgradeSlots = 4096
	// A row may always have 1/rowSlotDivisor of that number, so that it does not wait for the backlog of another.
	rowSlotDivisor = 128
	// upgradeSlotTimeout frees the slot of an upgrader whose coordinator or other shards are unreachable.
	upgradeSlotTimeout = time.Second
)

// upgradeLimiter bounds the cycles that upgrades can close at once on one event loop.
//
// An upgrade that joins another in a row's queue closes a cycle, which only the row's loop can resolve. A row can have any
// number of readers, so no speed of that loop would keep P3. An upgrade without a slot is therefore dropped, as if
// the network had lost it, and its coordinator repeats it in its turn, with the rank floor and the timeout of that moment.
type upgradeLimiter struct {
	context *loop.Context
	rows    map[upgradedRowID]*upgradedRow
	tickets map[*transaction]*upgradeTicket

	slotCount, maxSlotCount int
}

type upgradedRowID struct {
	shard model.ShardID
	key   string
}

// upgradedRow exists while it has a slot.
type upgradedRow struct {
	id        upgradedRowID
	slotCount int
	// delayed is in order of arrival, and may contain tickets that are no longer delayed.
	delayed []*upgradeTicket
}

type upgradeTicket struct {
	txn       *transaction
	wait      model.WaitID
	row       *upgradedRow
	isDelayed bool
	// timer ends the delay at the request's timeout, and the slot after upgradeSlotTimeout.
	timer *timers.Timer
}

func newUpgradeLimiter(context *loop.Context, maxSlotCount int) *upgradeLimiter {
	return &upgradeLimiter{
		context: context, maxSlotCount: cmp.Or(maxSlotCount, defaultUpgradeSlots),
		rows: map[upgradedRowID]*upgradedRow{}, tickets: map[*transaction]*upgradeTicket{},
	}
}

// tryAdmit reports whether request, which would close a cycle with another upgrade of row, may be queued now.
func (l *upgradeLimiter) tryAdmit(txn *transaction, row upgradedRowID, request *wire.LockRequest) bool {
	if repeated := l.tickets[txn]; repeated != nil && repeated.wait == request.Wait {
		return !repeated.isDelayed
	}
	l.removeTicket(txn) // of an earlier request or owner
	if l.rows[row] == nil {
		l.rows[row] = &upgradedRow{id: row}
	}
	ticket := &upgradeTicket{txn: txn, wait: request.Wait, row: l.rows[row]}
	l.tickets[txn] = ticket
	if len(ticket.row.delayed) == 0 && l.hasFreeSlot(ticket.row) {
		l.takeSlot(ticket)
		return true
	}
	ticket.isDelayed, ticket.row.delayed = true, append(ticket.row.delayed, ticket)
	if request.Timeout > 0 { // It must end as LOCK_TIMEOUT, and not as an unanswered request (P9).
		ticket.timer = l.context.Schedule(request.Timeout, func() { l.admitDelayed(ticket) })
	}
	return false
}

func (l *upgradeLimiter) hasFreeSlot(row *upgradedRow) bool {
	return l.slotCount < l.maxSlotCount || row.slotCount*rowSlotDivisor < l.maxSlotCount
}

func (l *upgradeLimiter) takeSlot(ticket *upgradeTicket) {
	l.slotCount++
	ticket.row.slotCount++
	ticket.timer.Stop()
	ticket.isDelayed, ticket.timer = false, l.context.Schedule(upgradeSlotTimeout, func() { l.removeTicket(ticket.txn) })
}

func (l *upgradeLimiter) admitDelayed(ticket *upgradeTicket) {
	l.context.SendToCoordinator(getCoordinator(ticket.txn), &wire.RepeatRequest{Wait: ticket.wait, Shard: ticket.row.id.shard})
	if ticket.txn.State.isLiveIn(phaseIdle) {
		l.takeSlot(ticket)
	} else {
		l.removeTicket(ticket.txn)
	}
}

// removeTicket passes the slot of txn, if it has one, to the next upgrade of the same row.
func (l *upgradeLimiter) removeTicket(txn *transaction) {
	ticket := l.tickets[txn]
	if ticket == nil {
		return
	}
	delete(l.tickets, txn)
	ticket.timer.Stop()
	if ticket.isDelayed {
		ticket.isDelayed = false
		return
	}
	row := ticket.row
	l.slotCount--
	for row.slotCount--; len(row.delayed) > 0 && l.hasFreeSlot(row); row.delayed = row.delayed[1:] {
		if next := row.delayed[0]; next.isDelayed {
			l.admitDelayed(next)
		}
	}
	if row.slotCount == 0 {
		delete(l.rows, row.id)
	}
}
