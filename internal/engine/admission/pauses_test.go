package admission

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/engine/codel"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func TestOnlyAQueueThatDoesNotDrainIsMarked(t *testing.T) {
	for name, test := range map[string]struct {
		firstDelay time.Duration
		// growthPercent is the change of the delay, in percent of the elapsed time.
		growthPercent int
		isMarked      bool
	}{
		"pause of an idle loop": {time.Second, -5000, false},
		"pause at 80% load":     {100 * time.Millisecond, -20, false},
		"constant queue":        {20 * time.Millisecond, 0, true},
		"growing queue":         {0, 50, true},
	} {
		var marker CPUMarker
		random, isMarked := rand.New(rand.NewPCG(1, 2)), false
		for elapsed := time.Duration(0); elapsed < time.Second; elapsed += time.Millisecond {
			delay := max(test.firstDelay+elapsed*time.Duration(test.growthPercent)/100, 0)
			isMarked = marker.DrawWeight(1, delay, time.Second+elapsed, random) > 0 || isMarked
		}
		require.Equal(t, test.isMarked, isMarked, name)
	}
}

func TestOnlyAQueueThatLastsGivesHeavyMarks(t *testing.T) {
	const delay = 8 * wire.TargetQueueDelay
	var marker CPUMarker
	random, weights := rand.New(rand.NewPCG(1, 2)), map[time.Duration]wire.MarkWeight{}
	for age := time.Duration(0); age <= time.Second; age += time.Millisecond {
		weights[age] = marker.DrawWeight(1, delay, time.Second+age, random)
	}
	require.Equal(t, wire.UnitMarkWeight, weights[codel.Interval])
	require.Equal(t, 2*wire.UnitMarkWeight, weights[3*codel.Interval])
	require.Equal(t, wire.WeighDelay(delay), weights[time.Second])
}

func TestLargeWindowStaysCongestedForARound(t *testing.T) {
	const size = 4000
	w := newWindow(1)
	w.size = size
	for range size / 5 {
		w.shrinkForQueue(1, slotTimeout, time.Second)
	}
	for range size {
		w.grow(size, congestedGrowth)
	}
	require.Less(t, w.size, size*(1+congestedGrowth))
}

func TestMarksOfOnePauseKeepMostOfTheWindow(t *testing.T) {
	const rate, latency, pause, seconds = 5000, 40 * time.Millisecond, 80 * time.Millisecond, 10
	s, openTxns := newTestServer(), map[*testTxn]bool{}
	s.onStart = func(txn *testTxn) {
		txn.activity, openTxns[txn] = ActivityClientWait, true
		s.Schedule(latency, func() {
			delete(openTxns, txn)
			txn.ticket.Close(true)
		})
	}
	s.offerLoad("transfer", rate, 0)
	for range seconds {
		s.advance(time.Second)
		require.Less(t, s.GetStats().DelayedTransactions, uint64(rate/10))
		limiter := s.SelectLimiter("transfer", nil)
		size := limiter.window.size
		for txn := range openTxns {
			txn.ticket.Mark(Bottleneck{wire.CauseLink, 2}, wire.WeighDelay(pause))
		}
		require.InEpsilon(t, size*(1-maxDecreasePerRound), limiter.window.size, 0.01)
	}
}

func TestSlowClientsCountAgainWhileTheirCommitsWaitForADisk(t *testing.T) {
	const thinkTime, commitTime, seconds = 2 * slotTimeout, time.Second, 300
	s, queue := newTestServer(), []*testTxn(nil)
	s.onStart = func(txn *testTxn) {
		txn.activity = ActivityClientWait
		s.Schedule(thinkTime, func() {
			txn.activity = ActivityClusterWait
			txn.ticket.Mark(Bottleneck{wire.CauseDisk, 2}, wire.WeighDelay(time.Duration(len(queue))*commitTime))
			queue = append(queue, txn)
		})
	}
	s.offerLoad("import", 20, 0)
	servedCount := 0
	for range seconds {
		if s.advance(commitTime); len(queue) > 0 {
			queue[0].ticket.Close(true)
			queue, servedCount = queue[1:], servedCount+1
		}
		require.Less(t, len(queue), 30)
	}
	require.Greater(t, servedCount, seconds*85/100)
}

// Each transaction takes 50 ms, and the backlog always fills the window.
func TestWindowRecoversSoonAfterABurstOfCPUMarks(t *testing.T) {
	const latency = 50 * time.Millisecond
	for cause, isFast := range map[wire.MarkCause]bool{wire.CauseCPU: true, wire.CauseLocks: false} {
		s := newTestServer()
		markEndTime := s.now + 4*latency
		s.onStart = func(txn *testTxn) {
			txn.activity = ActivityClientWait
			if s.now < markEndTime {
				txn.ticket.Mark(Bottleneck{cause, 2}, wire.UnitMarkWeight)
			}
			s.Schedule(latency, func() { txn.ticket.Close(true) })
		}
		for index := range 2000 {
			s.beginTxn("transfer", Request{FirstKey: fmt.Append(nil, index)})
		}
		s.advance(4*latency + 700*time.Millisecond)
		size := s.SelectLimiter("transfer", nil).window.size
		require.Equal(t, isFast, size > 50, "window of %.0f after marks of %s", size, cause)
	}
}
