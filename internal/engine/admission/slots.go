package admission

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/timers"
)

// slotTimeout is when a transaction that waits for its client or for a lock stops counting against its window.
// Slow clients and long queues then keep their rate, and a holder whose client waits for a delayed transaction cannot block it forever.
const slotTimeout = 250 * time.Millisecond

// slotList links the tickets that have a slot, in order of slotExpiry, so that they share one timer.
type slotList[T any] struct {
	head, tail *Ticket[T]
	timer      *timers.Timer
}

func (s *slotList[T]) append(ticket *Ticket[T]) {
	if ticket.previous = s.tail; s.tail == nil {
		s.head = ticket
	} else {
		s.tail.next = ticket
	}
	s.tail = ticket
}

func (s *slotList[T]) remove(ticket *Ticket[T]) {
	if ticket.previous == nil {
		s.head = ticket.next
	} else {
		ticket.previous.next = ticket.next
	}
	if ticket.next == nil {
		s.tail = ticket.previous
	} else {
		ticket.next.previous = ticket.previous
	}
	ticket.previous, ticket.next = nil, nil
}

func (c *Controller[T]) startSlotTimeout(ticket *Ticket[T]) {
	ticket.slotExpiry = c.options.Clock.Now() + slotTimeout
	c.slots.append(ticket)
	c.scheduleSlotExpiry()
}

func (c *Controller[T]) scheduleSlotExpiry() {
	if clock := c.options.Clock; c.slots.head != nil && !c.slots.timer.IsPending() {
		c.slots.timer = clock.Schedule(max(c.slots.head.slotExpiry-clock.Now(), 1), c.expireSlots)
	}
}

func (c *Controller[T]) expireSlots() {
	for c.slots.head != nil && c.slots.head.slotExpiry <= c.options.Clock.Now() {
		switch ticket, activity := c.slots.head, c.slots.head.getActivity(); {
		case activity == ActivityRouteWait:
			ticket.markInterrupted()
			fallthrough
		case activity == ActivityClusterWait: // More transactions would only add to that wait.
			c.slots.remove(ticket)
			c.startSlotTimeout(ticket)
		case ticket.limiter.expectsMarks(activity):
			c.releaseUnprovenSlot(ticket, activity)
		case activity == ActivitySilentClientWait: // A barrier needs some growth, but a stalled client would get its whole backlog admitted.
			ticket.limiter.window.grow(ticket.limiter.slotCount, congestedGrowth)
			c.releaseUnprovenSlot(ticket, activity)
		default:
			ticket.limiter.releaseSlot(ticket, true)
		}
	}
	c.scheduleSlotExpiry()
}

// expectsMarks reports whether a slow transaction may yet be marked. A slow client has not committed.
// In a stalled table, new ones wait once and get no mark. Readers behind a writer are all granted at once, and then enter
// their tables without a slot. The marks of slow clients expire, because those may be at a barrier and wait for the delayed ones.
func (l *Limiter[T]) expectsMarks(activity Activity) bool {
	if !activity.isLockWait() {
		return l.IsCongested()
	}
	// During a stall the contended limiter has no marks of its own, because its first rows are all held.
	return l.isLimitedByLocks() || l.class.regular.isLimitedByLocks() || activity == ActivitySharedWait && l.class.blockedHolderCountdown > 0
}

// releaseUnprovenSlot leaves the window's growth to the transaction's end.
// This is no mark itself: healthy queues would then keep their class congested for good.
func (c *Controller[T]) releaseUnprovenSlot(ticket *Ticket[T], activity Activity) {
	state := stateUnproven
	if activity.isLockWait() {
		c.addContendedKey(ticket.limiter.class, ticket.firstKey)
		ticket.recordCongestion()
		if isStalled(ticket, activity) {
			ticket.limiter.window.removeStalledSlot()
			state = stateStalled
		}
	}
	ticket.limiter.releaseSlot(ticket, false)
	ticket.state = state
}

// isStalled reports whether a transaction that would replace the waiting ticket would only block more rows. A long wait
// alone does not show that: many classes have a few, and a few marks, whatever their window. While others
// are served, a wait for the first key does not either, because its successors get the contended limiter.
func isStalled[T any](ticket *Ticket[T], activity Activity) bool {
	holdsRows := ticket.conflicts.waitedKey != ticket.firstKey
	return ticket.limiter.lastServedTime < ticket.since || holdsRows && (ticket.isMarked || activity == ActivitySharedWait)
}
