package credit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/codel"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

type fixedSource struct{ freeBytes int }

func (s *fixedSource) FindLimit(int) Limit {
	if s.freeBytes > 0 {
		return Limit{}
	}
	return Limit{Node: 3, Resource: ResourceLink}
}

func addWork(queue *Queue, source *fixedSource, class model.Class, byteCount int, servedBytes *int) wire.Mark {
	return queue.Add(Work{Source: source, Class: class, ByteCount: byteCount, Run: func() {
		source.freeBytes -= byteCount
		*servedBytes += byteCount
	}})
}

func TestClassesGetEqualBytesAndBlockedSourcesDelayNoOthers(t *testing.T) {
	queue, open, blocked := NewQueue(newTestContext()), &fixedSource{100_000}, &fixedSource{}
	var blockedBytes, largeBytes, smallBytes int
	addWork(queue, blocked, 1, 10, &blockedBytes)
	for range 100 {
		addWork(queue, open, 1, 10_000, &largeBytes)
	}
	for range 10_000 {
		addWork(queue, open, 2, 100, &smallBytes)
	}
	queue.RunReady()
	require.Equal(t, []int{0, 50_000, 50_000}, []int{blockedBytes, largeBytes, smallBytes})
}

func TestOnlyTheClassWithAStandingQueueIsMarked(t *testing.T) {
	context, source, servedBytes := newTestContext(), &fixedSource{}, 0
	queue := NewQueue(context)
	require.Zero(t, addWork(queue, source, 1, 10, &servedBytes).Weight)
	queue.RunReady()
	context.SetTime(50*time.Millisecond, 1)
	require.Zero(t, addWork(queue, source, 1, 10, &servedBytes).Weight, "one pause leaves such a queue")
	context.SetTime(500*time.Millisecond, 1)
	require.Equal(t, wire.Mark{Cause: wire.CauseLink, Node: 3, Weight: 5 * wire.UnitMarkWeight}, addWork(queue, source, 1, 10, &servedBytes))
	require.Zero(t, addWork(queue, source, 2, 10, &servedBytes).Weight)
	require.Equal(t, Stats{QueuedTotal: 4, QueuedBytes: 40, QueueDelay: 500 * time.Millisecond, LimitingNode: 3, LimitingResource: "link"}, queue.GetStats())
}

func TestAFewLargeValuesThatWaitForALinkAreNotMarked(t *testing.T) {
	context, source, servedBytes := newTestContext(), &fixedSource{}, 0
	queue := NewQueue(context)
	var weights []wire.MarkWeight
	for range 13 {
		weights = append(weights, addWork(queue, source, 1, 1<<20, &servedBytes).Weight)
		queue.RunReady()
		context.SetTime(context.Now()+100*time.Millisecond, 1)
	}
	require.Equal(t, []wire.MarkWeight{0, wire.UnitMarkWeight, 2 * wire.UnitMarkWeight}, []wire.MarkWeight{weights[5], weights[6], weights[12]})
}

func TestClassesAreMarkedInProportionToTheirRecentBytes(t *testing.T) {
	const small, large, workCount = 1, 2, 1000
	context, source, servedBytes := newTestContext(), &fixedSource{}, 0
	queue := NewQueue(context)
	countMarks := func(class model.Class, byteCount int) (markCount int) {
		for range workCount {
			if addWork(queue, source, class, byteCount, &servedBytes).Weight > 0 {
				markCount++
			}
		}
		return markCount
	}
	for range 2 {
		addWork(queue, source, small, 100, &servedBytes)
		addWork(queue, source, large, 100, &servedBytes)
		context.SetTime(context.Now()+codel.Interval, 1)
	}
	require.Equal(t, workCount, countMarks(large, 100_000))
	require.Less(t, countMarks(small, 100), workCount/100)
	context.SetTime(20*baselinePeriod, 1)
	require.Equal(t, workCount, countMarks(small, 100), "the bytes of the large class have decayed")
}

func TestLinkCreditReturnsAfterALostMarker(t *testing.T) {
	context := newTestContext()
	links := NewLinks(context, time.Second)
	link, runCount := links.Get(2), 0
	link.Acquire(0, idleWindowBytes)
	require.False(t, link.CanSend(0))
	link.Enqueue(Work{Run: func() { runCount++ }})
	for now := time.Duration(0); now <= time.Second; now += 100 * time.Millisecond {
		require.Zero(t, runCount)
		context.SetTime(now, int64(now))
		context.RunTimers()
		links.Flush()
	}
	require.Equal(t, 1, runCount)
}

func TestWindowOfAnIdleLinkFollowsItsDemand(t *testing.T) {
	context := newTestContext()
	links := NewLinks(context, time.Minute)
	link := links.Get(2)
	for range 100_000 {
		link.Acquire(0, 8<<10)
		links.Flush()
		if context.SetTime(context.Now()+time.Millisecond, 0); len(link.inFlight) > 0 {
			link.handleReturnedMarker(&wire.CreditMarker{Sequence: link.inFlight[0].sequence})
		}
	}
	require.Less(t, link.window.GetSize(), maxWindowBytes/16)
}

func TestRequestsAreMarkedForAQueueButNotForSilence(t *testing.T) {
	context := newTestContext()
	links := NewLinks(context, time.Minute)
	link := links.Get(2)
	// requestAfter fills the window, and returns the weight of a request that follows after delay.
	requestAfter := func(delay time.Duration) wire.MarkWeight {
		link.AcquireForRequest(0, 0, maxWindowBytes)
		links.Flush()
		context.SetTime(context.Now()+delay, 0)
		return link.AcquireForRequest(0, 0, 1)
	}
	returnMarker := func() {
		link.handleReturnedMarker(&wire.CreditMarker{Sequence: link.inFlight[0].sequence})
	}
	require.Zero(t, requestAfter(time.Millisecond))
	returnMarker()
	require.Zero(t, requestAfter(500*time.Millisecond))
	returnMarker()
	require.Zero(t, requestAfter(50*time.Millisecond), "one pause causes such a delay")
	returnMarker()
	requestAfter(200 * time.Millisecond)
	returnMarker()
	require.Equal(t, 3*wire.UnitMarkWeight, requestAfter(50*time.Millisecond))
	returnMarker()
	require.Zero(t, link.AcquireForRequest(0, 0, 1))
}

func TestWorkRunsOnceAtItsDeadlineOrWithCredit(t *testing.T) {
	context, open, blocked := newTestContext(), &fixedSource{1}, &fixedSource{}
	queue, runCounts := NewQueue(context), [2]int{}
	queue.Add(Work{Source: open, Deadline: time.Second, Run: func() { runCounts[0]++ }})
	queue.Add(Work{Source: blocked, Deadline: time.Second, Run: func() { runCounts[1]++ }})
	queue.RunReady()
	require.Equal(t, [2]int{1, 0}, runCounts)
	context.SetTime(time.Second, 1)
	context.RunTimers()
	require.Equal(t, [2]int{1, 1}, runCounts)
	blocked.freeBytes = 1
	queue.RunReady()
	require.Equal(t, [2]int{1, 1}, runCounts)
	require.True(t, queue.IsEmpty())
}
