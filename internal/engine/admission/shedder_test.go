package admission

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/engine/loop"
)

// offerLoad starts the given number of short transactions per millisecond on each table, and counts the refusals by table.
func (f *fixture) offerLoad(duration time.Duration, arrivalCounts map[string]int) map[string]int {
	refusalCounts := map[string]int{}
	for range duration / time.Millisecond {
		for table, count := range arrivalCounts {
			for range count {
				switch ticket := new(Ticket); f.RequestAdmission(ticket, []byte(table), math.MaxInt) {
				case Admitted:
					f.commitLater(ticket)
				case MustWait:
					ticket.Delay(0, func() { f.commitLater(ticket) })
				case Refused:
					refusalCounts[table]++
				}
			}
		}
		f.runFor(time.Millisecond)
	}
	return refusalCounts
}

// newSteadyFixture returns a fixture whose table "steady" usually gets 6 transactions per millisecond.
func newSteadyFixture(load loop.Load) *fixture {
	f := newFixture()
	f.offerLoad(6*time.Second, map[string]int{"steady": 6})
	f.load = load
	return f
}

func TestExcessiveLoadRefusesOnlyTheSurgingTable(t *testing.T) {
	f := newSteadyFixture(loop.LoadExcessive)
	refusalCounts := f.offerLoad(20*time.Second, map[string]int{"steady": 6, "surge": 2})
	require.Zero(t, refusalCounts["steady"])
	require.InDelta(t, 2*19_000, refusalCounts["surge"], 100)
}

func TestSaturationRefusesAllTables(t *testing.T) {
	require.Equal(t, 60, newSteadyFixture(loop.LoadSaturated).offerLoad(10*time.Millisecond, map[string]int{"steady": 6})["steady"])
}

func TestBurstWaitsAtItsGateWhileTheLoopIsBehind(t *testing.T) {
	f := newSteadyFixture(loop.LoadExcessive)
	require.Empty(t, f.offerLoad(900*time.Millisecond, map[string]int{"steady": 6, "burst": 20}))
	require.Greater(t, f.GetStats().DelayedTransactions, uint64(10_000))
	f.load = loop.LoadNormal
	f.runFor(300 * time.Millisecond)
	require.Zero(t, f.GetStats().DelayedTransactions)
}

func TestBacklogOfABurstStaysPacedWithoutRefusals(t *testing.T) {
	f := newSteadyFixture(loop.LoadQueued)
	f.offerLoad(500*time.Millisecond, map[string]int{"burst": 40})
	for range 40 {
		require.Empty(t, f.offerLoad(time.Millisecond, map[string]int{"burst": 1}))
		f.runFor(100 * time.Millisecond)
	}
	require.InDelta(t, 13_000, f.GetStats().DelayedTransactions, 1000, "minSlowStartLimit run at a time")
}

func TestLastingSurgeIsRefusedBeyondWhatTheLoopServes(t *testing.T) {
	f, arrivalCounts := newSteadyFixture(loop.LoadQueued), map[string]int{"steady": 6, "surge": 50}
	refusalCounts := f.offerLoad(2*time.Second, arrivalCounts)
	require.Zero(t, refusalCounts["steady"])
	require.InDelta(t, 50_000, refusalCounts["surge"], 2000)
	f.load = loop.LoadNormal
	f.offerLoad(time.Second, arrivalCounts)
	require.Empty(t, f.offerLoad(time.Second, arrivalCounts))
}

func TestBacklogLeavesOpenTransactionsForOtherTables(t *testing.T) {
	const freeTxnCount = 500
	f := newWarmFixture()
	f.fillTable()
	require.Equal(t, Refused, f.RequestAdmission(new(Ticket), []byte("slot/1"), freeTxnCount))
	for range freeTxnCount {
		require.NotEqual(t, Refused, f.RequestAdmission(new(Ticket), []byte("account/1"), freeTxnCount))
	}
}
