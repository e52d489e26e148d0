package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/memorybudget"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// stallClass marks each transaction of className at a lock, and leaves it waiting.
func (s *testServer) stallClass(className string) {
	s.onStart = func(txn *testTxn) {
		if txn.class == className {
			txn.activity = ActivityExclusiveWait
			txn.ticket.Mark(Bottleneck{wire.CauseLocks, 1}, wire.UnitMarkWeight)
		}
	}
}

func TestBacklogAboveTheMemoryLimitRefusesOnlyItsOwnClass(t *testing.T) {
	const burstCount = 100
	s := newTestServer()
	s.stallClass("booking")
	request := Request{ClassName: "booking", ByteCount: 64 << 10}
	for s.backlogBytes < 2*memorybudget.DelayedCalls.GetBytes() {
		txn := &testTxn{class: request.ClassName, activity: ActivityClusterWait}
		txn.ticket.Open(txn, s.SelectLimiter(request.ClassName, nil), request)
		txn.ticket.Delay(model.Timestamp(s.now))
	}
	require.True(t, s.beginTxn("booking", Request{}).isRefused)

	for index := range burstCount {
		require.False(t, s.beginTxn("transfer", Request{}).isRefused, "transfer %d", index)
	}
	s.advance(time.Second)
	require.Len(t, s.latencies["transfer"], burstCount)

	bytesBefore := s.backlogBytes
	for range 10_000 {
		s.beginTxn("import", Request{})
	}
	require.Less(t, s.backlogBytes-bytesBefore, 1<<20, "the backlog of a further class must stay bounded")
}

// newMergedBacklogServer has backlogCount stalled bookings in the overflow class, and as many transfers behind them.
func newMergedBacklogServer(backlogCount int) *testServer {
	s := newTestServer()
	// A node that starts under load marks every class.
	var classNames []string
	for index := range maxCongestedCount {
		classNames = append(classNames, fmt.Sprint("report ", index))
	}
	for _, className := range append(classNames, "booking", "transfer") {
		s.beginTxn(className, Request{}).ticket.Mark(Bottleneck{wire.CauseCPU, 1}, wire.UnitMarkWeight)
		s.SelectLimiter(className, nil)
	}
	s.stallClass("booking")
	for _, className := range []string{"booking", "transfer"} {
		for index := range backlogCount {
			s.beginTxn(className, Request{FirstKey: fmt.Append(nil, className, index)})
			s.advance(time.Microsecond)
		}
	}
	return s
}

func TestMergedBacklogIsServedAfterTheCongestionOfItsClassEnds(t *testing.T) {
	const backlogCount = 1000
	s := newMergedBacklogServer(backlogCount)
	s.advance(6 * contendedKeyRetention)
	require.Equal(t, "transfer", s.SelectLimiter("transfer", nil).GetClassName())
	require.LessOrEqual(t, s.classes.countCongested(s.now), 1)
	require.Equal(t, 1+backlogCount, len(s.latencies["transfer"]), "served transfers; delayed: %v", s.GetStats().DelayedClasses)
}

func TestMergedBacklogMovesInBoundedSteps(t *testing.T) {
	s := newMergedBacklogServer(10 * maxMovesPerPeriod)
	countMerged := func() int { return s.classes.overflow.regular.backlogCount + s.classes.overflow.contended.backlogCount }
	require.Greater(t, countMerged(), 19*maxMovesPerPeriod)
	for end := s.now + 2*contendedKeyRetention; s.now < end; {
		previousCount := countMerged()
		s.advance(movePeriod / 2)
		require.LessOrEqual(t, previousCount-countMerged(), maxMovesPerPeriod+int(initialWindowSum))
	}
	require.Zero(t, countMerged())
}
