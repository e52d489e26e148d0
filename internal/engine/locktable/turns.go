package locktable

import "github.com/edgechase/edgechase/internal/base/model"

// startTurn grants the head of the free lock l, and the waits that share its turn. A turn lasts a whole commit, so
// one for each run of equal modes in the queue would make increments as slow as exclusive locks.
func (t *Table[T]) startTurn(l *lock[T], onGrant func(grant *Request[T])) {
	head := l.getHead()
	if head.Reservation != nil && head.Mode == model.Exclusive {
		t.PlanTurn(head)
		if head.Mode == model.Shared {
			t.grantCompatibleWaits(l, model.Shared, onGrant)
			return
		}
	}
	switch head.Mode {
	case model.Increment:
		t.grantCompatibleWaits(l, model.Increment, onGrant)
	case model.Shared: // Readers pass increments, which get the next turn, but no writer.
		for wait := head; wait != nil && wait.Mode != model.Exclusive; {
			next := wait.next
			if wait.Mode == model.Shared {
				onGrant(t.GrantIfCompatible(wait))
			}
			wait = next
		}
	default:
		onGrant(t.GrantIfCompatible(head))
	}
}

// Downgrade changes the mode of an exclusive wait during PlanTurn. The head must get the same mode, so that wait is granted with it.
func (t *Table[T]) Downgrade(wait *Request[T], mode model.Mode) {
	if wait.Mode = mode; mode != model.Increment {
		wait.CancelReservation()
	}
	wait.lock.queue.countReader(wait, 1)
}
