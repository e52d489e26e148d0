// Package admission keeps a table from lock thrashing, by delaying the first lock requests of transactions.
//
// A table thrashes when blocked transactions hold most of its rows. Each freed row then goes to a transaction that
// blocks in turn, and only deadlock victims leave. No holder may be aborted to end that state (P9), so it must be
// prevented. Each event loop has one gate per table, which sees only that loop's transactions. A gate is open until its
// census shows a sign of thrashing that long queues and chains lack. It then limits the number of admitted transactions.
//
// It also charges overload to the tables that cause it: see Shedder.
//
// journal/contention-control.md has the measurements behind the constants.
package admission

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/engine/loop"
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
	clock   Clock
	shedder *Shedder
	gates   [sharedGateIndex + 1]*gate
	stats   Stats
}

// NewController returns a Controller whose gates are all open.
func NewController(clock Clock, getLoad func() loop.Load) *Controller {
	return &Controller{clock: clock, shedder: NewShedder(clock, getLoad)}
}

// GetStats returns the current counters and gauges.
func (c *Controller) GetStats() Stats { return c.stats }

// Decision is the result of RequestAdmission.
type Decision uint8

const (
	// Admitted lets the transaction request its first lock.
	Admitted Decision = iota
	// MustWait requires a call of Delay or Admit on the ticket.
	MustWait
	// Refused means that the transaction must end as OVERLOADED.
	Refused
)

// RequestAdmission decides whether the transaction with the unused ticket may request firstKey now. The loop can open freeTxnCount more
// transactions. A gate delays no more than that, or its backlog would reach the loop's limit, which refuses all tables.
func (c *Controller) RequestAdmission(ticket *Ticket, firstKey []byte, freeTxnCount int) Decision {
	index, isRefused := c.shedder.recordArrival(firstKey)
	if isRefused {
		return Refused
	}
	ticket.gate, ticket.firstKeyHash = c.getGate(index), xxhash.Sum64(firstKey)
	queue := ticket.gate.chooseQueue(ticket)
	switch delayedCount := len(*queue); {
	case queue == &ticket.gate.delayed && delayedCount == 0 && ticket.gate.hasCapacity():
		ticket.Admit()
		return Admitted
	case delayedCount > freeTxnCount || ticket.gate.pacer.isExhausted(c.clock.Now()) && delayedCount > ticket.gate.census.counts[activityRunning]:
		return Refused
	default:
		return MustWait
	}
}

// AdmitHolder counts a resumed transaction, which already holds firstKey.
func (c *Controller) AdmitHolder(ticket *Ticket, firstKey []byte) {
	ticket.gate = c.getGate(c.shedder.tables.chooseGate(firstKey, c.clock.Now()))
	ticket.isAnswered = true
	ticket.Admit()
}

func (c *Controller) getGate(index uint64) *gate {
	if c.gates[index] == nil {
		c.gates[index] = &gate{clock: c.clock, stats: &c.stats, pacer: surgePacer{demand: &c.shedder.demands[index], getLoad: c.shedder.getLoad}}
	}
	return c.gates[index]
}
