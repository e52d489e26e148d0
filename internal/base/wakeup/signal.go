// Package wakeup notifies the consumer of a queue without blocking its producers.
package wakeup

import "context"

// Signal wakes the one goroutine that consumes a queue. Notifications coalesce.
type Signal chan struct{}

// NewSignal returns a signal with no pending notification.
func NewSignal() Signal { return make(Signal, 1) }

// Notify ends the current or next Wait. It never blocks.
func (s Signal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Wait blocks until a notification or the end of ctx.
func (s Signal) Wait(ctx context.Context) error {
	select {
	case <-s:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Clear discards a pending notification. Call it before consuming the queue.
func (s Signal) Clear() {
	select {
	case <-s:
	default:
	}
}
