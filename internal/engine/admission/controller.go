// Package admission keeps a table from lock thrashing, by delaying the first lock requests of transactions.
//
// A table thrashes when blocked transactions hold most of its rows. Each freed row then goes to a transaction that
// blocks in turn, and only deadlock victims leave. No holder may be aborted to end that state (P9), so it must be
// prevented. Each event loop has one gate per table, which sees only that loop's transactions. A gate is open until its
// census shows a sign of thrashing that long queues and chains lack. It then limits the number of admitted transactions.
//
// journal/contention-control.md has the measurements behind the constants.
package admission

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/timers"
)

// Clock is the event loop's time.
type Clock interface {
	Now() time.Duration
	Schedule(delay time.Duration, callback func()) *timers.Timer
}

// Stats has the counters and gauges of a Controller.
type Stats struct {
	// DelayedTransactions wait at a gate now.
	DelayedTransactions uint64 `json:"delayed_transactions"`
	// AdmissionDelay is the total time that admitted transactions have waited at gates.
	AdmissionDelay time.Duration `json:"admission_delay_ns"`
}

// Add merges other into s.
func (s *Stats) Add(other Stats) {
	s.DelayedTransactions += other.DelayedTransactions
	s.AdmissionDelay += other.AdmissionDelay
}

// Controller has the gates of one event loop.
type Controller struct {
	clock  Clock
	tables tableIndex
	gates  [sharedGateIndex + 1]*gate
	stats  Stats
}

// NewController returns a Controller whose gates are all open.
func NewController(clock Clock) *Controller { return &Controller{clock: clock} }

// GetStats returns the current counters and gauges.
func (c *Controller) GetStats() Stats { return c.stats }

// TryAdmit reports whether the transaction with the unused ticket may request firstKey now.
// Otherwise the caller must call Delay or Admit on ticket.
func (c *Controller) TryAdmit(ticket *Ticket, firstKey []byte) bool {
	index := c.tables.chooseGate(firstKey, c.clock.Now())
	if c.gates[index] == nil {
		c.gates[index] = &gate{clock: c.clock, stats: &c.stats}
	}
	ticket.gate = c.gates[index]
	if len(ticket.gate.delayed) > 0 || !ticket.gate.hasCapacity() {
		return false
	}
	ticket.Admit()
	return true
}
