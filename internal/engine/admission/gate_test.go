package admission

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/engine/loop"
)

type fixture struct {
	*Controller
	context *loop.Context
	load    loop.Load
	// admittedAges lists the delayed transactions in the order of their admission.
	admittedAges []uint64
}

func newFixture() *fixture {
	context := new(loop.Context)
	context.SetTime(time.Second, 1)
	f := &fixture{context: context}
	f.Controller = NewController(context, func() loop.Load { return f.load })
	return f
}

// newWarmFixture returns a fixture whose table "slot" is past its slow start.
func newWarmFixture() *fixture {
	f := newFixture()
	tickets := f.startTxns(20_000, func(ticket *Ticket) { ticket.ReportGrant(false) })
	f.runFor(300 * time.Millisecond)
	for _, ticket := range tickets {
		ticket.ReportEnd(false)
	}
	f.admittedAges = nil
	return f
}

func (f *fixture) runFor(duration time.Duration) {
	for range duration / time.Millisecond {
		f.context.SetTime(f.context.Now()+time.Millisecond, 1)
		f.context.RunTimers()
	}
}

// startTxns calls script for each of count transactions on the table "slot", once it is admitted. Later ones are older.
func (f *fixture) startTxns(count int, script func(*Ticket)) (tickets []*Ticket) {
	for index := range count {
		ticket, age := new(Ticket), uint64(count-index)
		tickets = append(tickets, ticket)
		if f.RequestAdmission(ticket, []byte("slot/1"), math.MaxInt) == Admitted {
			script(ticket)
			continue
		}
		ticket.Delay(age, func() {
			f.admittedAges = append(f.admittedAges, age)
			script(ticket)
		})
	}
	return tickets
}

func holdAndWait(ticket *Ticket) {
	ticket.ReportGrant(false)
	ticket.ReportWait(Wait{HoldsLocks: true})
}

func blockQueue(ticket *Ticket) {
	ticket.ReportGrant(true)
	ticket.ReportWait(Wait{HoldsLocks: true})
}

func (f *fixture) commitLater(ticket *Ticket) {
	ticket.ReportGrant(false)
	f.context.Schedule(5*time.Millisecond, func() { ticket.ReportEnd(true) })
}

// fillTable offers 1,000 transactions that all block, half of them at their first lock.
func (f *fixture) fillTable() []*Ticket {
	isEntrant := false
	return f.startTxns(1000, func(ticket *Ticket) {
		if isEntrant = !isEntrant; isEntrant {
			ticket.ReportWait(Wait{IsFirstEntrant: true})
		} else {
			holdAndWait(ticket)
		}
	})
}

func TestQueuesAndChainsAreNotDelayed(t *testing.T) {
	f := newWarmFixture()
	initial := f.GetStats()
	for range 15 {
		f.startTxns(300, holdAndWait)
		f.startTxns(1, func(ticket *Ticket) { ticket.ReportWait(Wait{IsFirstEntrant: true}) })
		f.startTxns(300, func(ticket *Ticket) { ticket.ReportWait(Wait{}) })
		f.startTxns(1, blockQueue)
		f.startTxns(100, func(ticket *Ticket) { ticket.ReportGrant(false) })
		f.runFor(100 * time.Millisecond)
	}
	require.Equal(t, initial, f.GetStats())
}

func TestFillingTableAdmitsOnlyTheOldestAtTheMinimumRate(t *testing.T) {
	f := newWarmFixture()
	f.fillTable()
	f.runFor(time.Second)
	require.Equal(t, []uint64{1, 2, 3}, f.admittedAges)
	require.Greater(t, f.GetStats().DelayedTransactions, uint64(950))
	require.Equal(t, Admitted, f.RequestAdmission(new(Ticket), []byte("account/1"), math.MaxInt), "another table")
}

func TestGateOpensOnceTheTableHasDrained(t *testing.T) {
	f := newWarmFixture()
	for _, ticket := range f.fillTable() {
		ticket.ReportEnd(false)
	}
	f.runFor(2 * time.Second)
	f.startTxns(5000, f.commitLater)
	require.Zero(t, f.GetStats().DelayedTransactions)
}

func TestQueueBlockersCloseTheGateOnlyWhileTheyAreRecent(t *testing.T) {
	f := newWarmFixture()
	f.startTxns(20, blockQueue)
	f.runFor(100 * time.Millisecond)
	f.startTxns(1000, f.commitLater)
	f.runFor(100 * time.Millisecond)
	require.Greater(t, f.GetStats().DelayedTransactions, uint64(950))
	f.runFor(2 * time.Second)
	require.Zero(t, f.GetStats().DelayedTransactions)
}

func TestSlowStartStopsABurstThatConflictsLate(t *testing.T) {
	f := newFixture()
	f.startTxns(3000, func(ticket *Ticket) { f.context.Schedule(25*time.Millisecond, func() { blockQueue(ticket) }) })
	f.runFor(time.Second)
	require.Greater(t, f.GetStats().DelayedTransactions, uint64(2950))
}

func TestSlowStartAdmitsAHealthyBurst(t *testing.T) {
	f := newFixture()
	f.startTxns(3000, holdAndWait)
	f.runFor(200 * time.Millisecond)
	require.Zero(t, f.GetStats().DelayedTransactions)
}

func TestSlowStartStopsABurstWithThinkTimes(t *testing.T) {
	const lockCount, thinkTime = 25, 8 * time.Millisecond
	f := newFixture()
	f.startTxns(3000, func(ticket *Ticket) {
		for index := range time.Duration(lockCount) {
			f.context.Schedule(index*thinkTime, func() { ticket.ReportGrant(false) })
		}
		f.context.Schedule(lockCount*thinkTime, func() { blockQueue(ticket) })
	})
	f.runFor(time.Second)
	require.Greater(t, f.GetStats().DelayedTransactions, uint64(2950))
}

func TestSlowStartAdmitsABarrierWhoseMembersTakeSeveralLocks(t *testing.T) {
	f := newFixture()
	f.startTxns(3000, func(ticket *Ticket) {
		ticket.ReportGrant(false)
		f.context.Schedule(2*time.Millisecond, func() { ticket.ReportGrant(false) })
	})
	f.runFor(400 * time.Millisecond)
	require.Zero(t, f.GetStats().DelayedTransactions)
}
