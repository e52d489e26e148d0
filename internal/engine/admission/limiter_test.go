package admission

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/memorybudget"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const (
	testLoopCount = 20
	serviceTime   = 100 * time.Microsecond
	capacity      = int(time.Second / serviceTime)
)

type testTxn struct {
	ticket    Ticket[*testTxn]
	class     string
	arrival   time.Duration
	activity  Activity
	isRefused bool
}

// testServer admits transactions to one CPU, which takes serviceTime for each.
type testServer struct {
	*Controller[*testTxn]
	timers                        timers.Queue
	now, busyUntil, maxQueueDelay time.Duration
	random                        *rand.Rand
	cpu                           CPUMarker
	latencies                     map[string][]time.Duration
	lacksCores                    bool
	// onStart may change the activity of a transaction, which then stays open.
	onStart func(*testTxn)
}

func newTestServer() *testServer {
	s := &testServer{now: time.Second, random: rand.New(rand.NewPCG(1, 2)), latencies: map[string][]time.Duration{}}
	s.Controller = NewController(Options[*testTxn]{
		Clock: s, CountLoops: func() int { return testLoopCount }, Start: s.startTxn, LacksCores: func() bool { return s.lacksCores },
		Refuse: func(txn *testTxn) { txn.isRefused = true }, GetActivity: func(txn *testTxn) Activity { return txn.activity },
		ReportContendedKey: func(*testTxn) {}, ReportRouteWait: func(*testTxn) {},
	})
	return s
}

func (s *testServer) Now() time.Duration { return s.now }

func (s *testServer) Schedule(delay time.Duration, callback func()) *timers.Timer {
	return s.timers.Schedule(s.now+delay, callback)
}

func (s *testServer) advance(duration time.Duration) {
	end := s.now + duration
	for s.timers.GetNextDeadline() <= end {
		s.now = s.timers.GetNextDeadline()
		s.timers.Run(s.now)
	}
	s.now = end
}

func (s *testServer) beginTxn(class string, request Request) *testTxn {
	request.ClassName = class
	txn, limiter := &testTxn{class: class, arrival: s.now, activity: ActivityClusterWait}, s.SelectLimiter(class, request.FirstKey)
	txn.ticket.Open(txn, limiter, request)
	switch txn.isRefused = limiter.ShouldRefuse(request, 1_000_000); {
	case txn.isRefused:
	case txn.ticket.TryAdmit():
		s.startTxn(txn)
	default:
		txn.ticket.Delay(model.Timestamp(s.now))
	}
	return txn
}

func (s *testServer) startTxn(txn *testTxn) {
	if s.onStart != nil {
		s.onStart(txn)
	}
	delay := max(s.busyUntil-s.now, 0)
	s.busyUntil, s.maxQueueDelay = s.now+delay+serviceTime, max(s.maxQueueDelay, delay)
	s.cpu.Charge(txn.ticket.GetClass(), 1, 0)
	txn.ticket.Mark(Bottleneck{wire.CauseCPU, 1}, s.cpu.DrawWeight(txn.ticket.GetClass(), delay, s.now, s.random))
	s.Schedule(delay+serviceTime, func() {
		if txn.activity == ActivityClusterWait {
			s.latencies[txn.class] = append(s.latencies[txn.class], s.now-txn.arrival)
			txn.ticket.Close(true)
		}
	})
}

// offerLoad starts Poisson arrivals, which have a deadline unless timeout is 0.
func (s *testServer) offerLoad(class string, rate int, timeout time.Duration) {
	s.Schedule(1+time.Duration(s.random.ExpFloat64()*float64(time.Second))/time.Duration(rate), func() {
		request := Request{FirstKey: fmt.Append(nil, s.now)}
		if timeout > 0 {
			request.Deadline = s.now + timeout
		}
		s.beginTxn(class, request)
		s.offerLoad(class, rate, timeout)
	})
}

func TestOverloadKeepsGoodputAndDelaysOnlyTheLargestClass(t *testing.T) {
	const seconds = 3
	for _, factor := range []int{1, 2, 5} {
		s := newTestServer()
		s.offerLoad("flood", factor*capacity, 0)
		s.offerLoad("bystander", capacity/10, 0)
		s.advance(seconds * time.Second)
		require.Greater(t, len(s.latencies["flood"])+len(s.latencies["bystander"]), seconds*capacity*95/100)
		require.Greater(t, len(s.latencies["bystander"]), seconds*capacity/10*9/10)
		require.Less(t, s.maxQueueDelay, 100*time.Millisecond)
		for _, latency := range s.latencies["bystander"] {
			require.Less(t, latency, 250*time.Millisecond)
		}
		require.LessOrEqual(t, s.backlogBytes, memorybudget.DelayedCalls.GetBytes())
		require.Equal(t, "flood", s.GetStats().DelayedClasses[0].Name)
	}
}

func TestOverloadRefusesOnlyWhatWouldMissItsDeadline(t *testing.T) {
	const seconds, timeout = 5, 300 * time.Millisecond
	s := newTestServer()
	s.offerLoad("flood", 5*capacity, timeout)
	s.advance(seconds * time.Second)
	timelyCount := 0
	for _, latency := range s.latencies["flood"] {
		if latency <= timeout {
			timelyCount++
		}
	}
	require.Greater(t, timelyCount, seconds*capacity*9/10)
}

func TestBacklogDoesNotReplaceTransactionsThatWaitedForARoute(t *testing.T) {
	s := newTestServer()
	var interrupted []*testTxn
	s.onStart = func(txn *testTxn) {
		if s.random.IntN(4) == 0 {
			txn.activity, interrupted = ActivityRouteWait, append(interrupted, txn)
		}
	}
	s.offerLoad("mixed", capacity/10, 0)
	s.advance(4 * time.Second)
	require.Greater(t, len(s.latencies["mixed"]), 2*len(interrupted), "the outage delayed the other transactions")
	require.Greater(t, len(interrupted), 800)

	s.onStart = nil
	s.advance(time.Second)
	for range 2000 {
		s.beginTxn("mixed", Request{})
	}
	for _, txn := range interrupted {
		txn.ticket.Close(true)
	}
	require.Less(t, s.SelectLimiter("mixed", nil).slotCount, 50)
}

func TestOnlyActiveClassesCountTowardTheLimit(t *testing.T) {
	s := newTestServer()
	for index := range 2 * maxClassCount {
		s.beginTxn(fmt.Sprint("class ", index), Request{})
	}
	require.Equal(t, OverflowClassName, s.GetStats().DelayedClasses[0].Name)
	s.advance(time.Minute)
	require.Equal(t, "later", s.SelectLimiter("later", nil).class.name)
	require.Len(t, s.classes.listed, maxClassCount)
}

func TestClassesWithoutMarksDoNotWaitBehindManyCongestedOnes(t *testing.T) {
	const seconds, congestedCount, bystanderCount, classRate = 5, 8 * maxCongestedCount, 4 * maxCongestedCount, 20
	s := newTestServer()
	s.onStart = func(txn *testTxn) {
		if strings.HasPrefix(txn.class, "booking") {
			txn.activity = ActivityExclusiveWait
			txn.ticket.Mark(Bottleneck{wire.CauseLocks, 1}, wire.UnitMarkWeight)
		}
	}
	for index := range congestedCount {
		s.offerLoad(fmt.Sprint("booking ", index), classRate, 0)
	}
	s.advance(seconds * time.Second)
	for index := range bystanderCount {
		s.offerLoad(fmt.Sprint("transfer ", index), classRate, 0)
	}
	s.advance(seconds * time.Second)
	require.Greater(t, s.GetStats().DelayedTransactions, uint64(seconds*congestedCount*classRate))
	var latencies []time.Duration
	for _, classLatencies := range s.latencies {
		latencies = append(latencies, classLatencies...)
	}
	require.Greater(t, len(latencies), seconds*bystanderCount*classRate*9/10)
	require.Less(t, slices.Max(latencies), 250*time.Millisecond)
}

func TestMarksOfOldWaitersDoNotEmptyTheWindow(t *testing.T) {
	s := newTestServer()
	var waiters []*testTxn
	s.onStart = func(txn *testTxn) { txn.activity, waiters = ActivityExclusiveWait, append(waiters, txn) }
	s.offerLoad("booking", 100, 0)
	s.advance(5 * time.Second)
	window := &s.SelectLimiter("booking", nil).window
	sizeBefore := window.size
	for _, txn := range waiters[:len(waiters)/2] {
		txn.ticket.Mark(Bottleneck{wire.CauseLocks, 1}, wire.UnitMarkWeight)
	}
	require.InDelta(t, (1-maxDecreasePerRound)*sizeBefore, window.size, 0.01)
}

func TestManyCongestedClassesShareTheirContendedKeys(t *testing.T) {
	s := newTestServer()
	for index := range maxCongestedCount {
		class := fmt.Sprint("tenant ", index)
		s.beginTxn(class, Request{FirstKey: []byte(class)}).ticket.Mark(Bottleneck{wire.CauseLocks, 1}, wire.UnitMarkWeight)
		s.SelectLimiter(class, nil)
	}
	lastKey := fmt.Append(nil, "tenant ", maxCongestedCount-1)
	require.NotSame(t, s.SelectLimiter("tenant 0", nil), s.SelectLimiter("tenant 0", lastKey))
	require.Same(t, s.SelectLimiter("transfer", nil), s.SelectLimiter("transfer", lastKey))
}

func TestBottleneckIsWhatMostRecentMarksName(t *testing.T) {
	disk, otherDisk, row := Bottleneck{wire.CauseDisk, 3}, Bottleneck{wire.CauseDisk, 2}, Bottleneck{wire.CauseLocks, 1}
	var vote bottleneckVote
	for range 100 {
		for _, mark := range []Bottleneck{disk, disk, otherDisk, row} {
			vote.addMark(mark)
		}
	}
	require.Equal(t, disk, vote.getWinner())
	for range bottleneckSampleCount {
		vote.addMark(row)
	}
	require.Equal(t, row, vote.getWinner())
}

func TestCongestionEndsWhenItsNodeIsAvoided(t *testing.T) {
	const slowNode, otherNode = model.NodeID(1), model.NodeID(2)
	s := newTestServer()
	s.onStart = func(*testTxn) {}
	markNewTxn := func() (isCongested bool) {
		txn := s.beginTxn("class", Request{})
		txn.ticket.Mark(Bottleneck{wire.CauseDisk, slowNode}, 10*wire.UnitMarkWeight)
		txn.ticket.Close(true)
		return txn.ticket.GetLimiter().IsCongested()
	}
	require.True(t, markNewTxn())
	s.EndCongestionAt(otherNode)
	require.True(t, s.SelectLimiter("class", nil).IsCongested())
	s.EndCongestionAt(slowNode)
	require.False(t, markNewTxn(), "a mark within congestionMemory of the avoidance")
	s.advance(congestionMemory)
	require.True(t, markNewTxn(), "a mark of a node that is still needed")
}
