package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowStartWaitsForAnswers(t *testing.T) {
	f := newFixture()
	f.startTxns(3000, func(*Ticket) {})
	f.runFor(500 * time.Millisecond)
	require.NotEmpty(t, f.admittedAges)
	require.Less(t, len(f.admittedAges), 50)
}

func TestInterruptedBacklogDoesNotBypassItsGate(t *testing.T) {
	countReadmitted := func(f *fixture) (count int) {
		for count < 3000 && f.TryReadmit(new(Ticket), []byte("slot/1")) {
			count++
		}
		return count
	}
	require.Less(t, countReadmitted(newFixture()), 50)
	f := newFixture()
	f.startTxns(100, f.commitLater)
	f.runFor(time.Second)
	require.Equal(t, 3000, countReadmitted(f))
	f = newWarmFixture()
	f.fillTable()
	require.Zero(t, countReadmitted(f))
}

func TestBacklogAtNewGateStartsInSlowSteps(t *testing.T) {
	f := newFixture()
	f.ReportBacklog([]byte("slot/1"))
	f.startTxns(3000, func(ticket *Ticket) { ticket.ReportGrant(false) })
	f.runFor(time.Second)
	require.Less(t, len(f.admittedAges), 50)
	f.runFor(10 * time.Second)
	require.Zero(t, f.GetStats().DelayedTransactions)
}
