package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHealthyQueueOfReadersIsNotDelayed(t *testing.T) {
	f := newWarmFixture()
	f.startTxns(1000, func(ticket *Ticket) { ticket.ReportWait(Wait{IsShared: true}) })
	require.Zero(t, f.GetStats().DelayedTransactions)
}

func TestReadersThatMayBlockAgainAreNotReleasedAtOnce(t *testing.T) {
	const readerCount = 1000
	f, hasWriter := newFixture(), true
	f.startTxns(1, holdAndWait)
	var queued []*Ticket
	tickets := f.startTxns(readerCount, func(ticket *Ticket) {
		if hasWriter {
			queued = append(queued, ticket)
			ticket.ReportWait(Wait{IsShared: true})
		} else {
			f.commitLater(ticket)
		}
	})
	f.runFor(3 * time.Second)
	require.Len(t, queued, maxQueuedReaders)
	tickets[readerCount/2].ReportEnd(false)
	hasWriter = false
	for _, ticket := range queued {
		f.commitLater(ticket)
	}
	f.runFor(2 * tickInterval)
	require.Greater(t, f.GetStats().DelayedTransactions, uint64(readerCount/2))
	f.runFor(time.Second)
	require.Zero(t, f.GetStats().DelayedTransactions)
}
