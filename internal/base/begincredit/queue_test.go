package begincredit

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
)

const testCreditCount = 4

type testStream struct {
	*Queue
	now        time.Duration
	lastHandle uint64
	// sentCalls are unanswered, oldest first.
	sentCalls []*pb.Call
	replies   map[uint64]*pb.Reply
}

func newTestStream() *testStream {
	s := &testStream{replies: map[uint64]*pb.Reply{}}
	s.Queue = NewQueue(s)
	return s
}

func (s *testStream) GetTime() time.Duration { return s.now }

func (s *testStream) GetPlacement() *pb.Placement {
	return &pb.Placement{ShardCount: 10, InitialCreditCount: testCreditCount}
}

func (*testStream) HasCallback(uint64) bool { return false }

func (s *testStream) SendCall(call *pb.Call) bool {
	s.sentCalls = append(s.sentCalls, call)
	return true
}

func (s *testStream) DeliverReply(reply *pb.Reply) { s.replies[reply.GetHandle()] = reply }

func (s *testStream) beginCall(call *pb.Call) (handle uint64) {
	s.lastHandle++
	if call.Handle, call.Begin = s.lastHandle, true; len(call.GetKeys()) == 0 {
		call.Keys = [][]byte{fmt.Append(nil, "{0}", s.lastHandle)}
	}
	if !s.InterceptCall(call) {
		s.SendCall(call)
	}
	return call.GetHandle()
}

func (s *testStream) beginCalls(count int, key string) {
	for range count {
		s.beginCall(&pb.Call{Keys: [][]byte{[]byte(key)}})
	}
}

func (s *testStream) answerOldest(report *pb.AdmissionReport) {
	oldest := s.sentCalls[0]
	s.sentCalls = s.sentCalls[1:]
	s.HandleReply(&pb.Reply{Handle: oldest.GetHandle(), Admission: report})
}

func (s *testStream) advanceTime(duration time.Duration) {
	end := s.now + duration
	for s.GetNextDeadline() <= end {
		s.now = max(s.now, s.GetNextDeadline())
		s.RunTimers()
	}
	s.now = end
}

func (s *testStream) getLastSentHandle() uint64 { return s.sentCalls[len(s.sentCalls)-1].GetHandle() }

// congestClass leaves the default class without a free credit.
func (s *testStream) congestClass() {
	s.beginCalls(testCreditCount+1, "key")
	s.answerOldest(&pb.AdmissionReport{MinDeadlineUs: 100_000})
}

func TestCreditReturnsWithAReplyOrARowWaitAndNeverOnATimeout(t *testing.T) {
	s := newTestStream()
	s.beginCalls(100, "key")
	s.advanceTime(time.Hour)
	require.Len(t, s.sentCalls, testCreditCount)
	require.Equal(t, uint32(100-testCreditCount), s.ListBacklogs()[0].GetCallCount())
	s.answerOldest(nil)
	require.Len(t, s.sentCalls, testCreditCount)
	s.HandleNotice(&pb.WaitNotice{Handle: 2, Cause: pb.WaitCause_WAIT_CAUSE_ROW})
	s.answerOldest(nil)
	require.Len(t, s.sentCalls, testCreditCount, "the grant of that wait must not return its credit again")
}

func TestOnlyResumesAndOtherClassesPassABacklog(t *testing.T) {
	s := newTestStream()
	s.beginCalls(100, "key")
	require.Equal(t, s.beginCall(&pb.Call{Class: "other"}), s.getLastSentHandle())
	require.Equal(t, s.beginCall(&pb.Call{Resume: new(pb.Resume), UsesCredit: true}), s.getLastSentHandle())
	require.False(t, s.sentCalls[len(s.sentCalls)-1].GetUsesCredit())
	moved, retried := s.beginCall(&pb.Call{FirstSentAt: 20}), s.beginCall(&pb.Call{Age: 10})
	require.Len(t, s.sentCalls, testCreditCount+2)
	for _, expected := range []uint64{retried, moved, testCreditCount + 1} {
		s.answerOldest(nil)
		require.Equal(t, expected, s.getLastSentHandle())
	}
}

// The node serves one call at a time, and the client reads its replies one round trip later.
func TestWindowKeepsTheNodeBusyWithAShortQueue(t *testing.T) {
	const serviceTime = 200 * time.Microsecond
	for _, roundTrip := range []time.Duration{time.Millisecond, 30 * time.Millisecond, 400 * time.Millisecond} {
		s := newTestStream()
		s.beginCalls(maxQueuedCalls, "key")
		var idleTime, maxDelay, busyUntil time.Duration
		for s.now < 30*time.Second {
			sendTime := s.sent.Get(s.sentCalls[0].GetHandle()).sendTime
			delay := max(busyUntil-sendTime, 0)
			if s.now > 15*time.Second {
				idleTime, maxDelay = idleTime+max(sendTime-busyUntil, 0), max(maxDelay, delay)
			}
			busyUntil = sendTime + delay + serviceTime
			s.now = busyUntil + roundTrip
			s.answerOldest(&pb.AdmissionReport{DelayUs: uint64(delay.Microseconds()), ServiceTimeUs: uint64(serviceTime.Microseconds())})
			s.beginCalls(1, "key")
		}
		require.Zero(t, idleTime, "round trip %s", roundTrip)
		require.Less(t, maxDelay, 2*targetDelay, "round trip %s", roundTrip)
	}
}

func TestSlowApplicationDoesNotGrowItsWindowWithoutBound(t *testing.T) {
	const handlingTime = time.Millisecond
	s := newTestStream()
	s.beginCalls(20_000, "key")
	for range 10_000 {
		s.now += handlingTime
		s.answerOldest(&pb.AdmissionReport{ServiceTimeUs: 1})
	}
	require.Less(t, len(s.sentCalls), int(2*(targetDelay+outsideTolerance)/handlingTime))
}

func TestWaitForOneKeyOrShardDelaysOnlyTheCallsThatNameIt(t *testing.T) {
	for _, notice := range []*pb.WaitNotice{
		{Cause: pb.WaitCause_WAIT_CAUSE_CONTENDED_KEY, Key: []byte("{3}stuck")}, {Cause: pb.WaitCause_WAIT_CAUSE_SHARD, Shard: 3},
	} {
		s := newTestStream()
		s.beginCalls(100, "{3}stuck")
		bystander := s.beginCall(new(pb.Call))
		notice.Handle = 1
		s.HandleNotice(notice)
		require.Equal(t, bystander, s.getLastSentHandle())
		require.Len(t, s.sentCalls, testCreditCount+1)
		for len(s.sentCalls) > 0 {
			s.answerOldest(&pb.AdmissionReport{ServiceTimeUs: 1})
		}
		require.Empty(t, s.queued)
		require.True(t, s.classes[classKey{}].isIdle())
	}
}

func TestBacklogOfAnUnreachableShardEndsWithItsSentCalls(t *testing.T) {
	s := newTestStream()
	s.beginCalls(10, "{3}row")
	s.HandleNotice(&pb.WaitNotice{Handle: 1, Cause: pb.WaitCause_WAIT_CAUSE_SHARD, Shard: 3})
	s.advanceTime(time.Second)
	s.beginCalls(1, "{3}row")
	s.HandleReply(&pb.Reply{Handle: 1, Outcome: pb.Outcome_OUTCOME_UNAVAILABLE})
	require.Len(t, s.replies, 10-testCreditCount)
	require.Equal(t, pb.Outcome_OUTCOME_UNAVAILABLE, s.replies[10].GetOutcome())
	require.Equal(t, s.lastHandle, s.getLastSentHandle(), "a later call must wait for its own timeout")
}

func TestLimitedCallsEndInTheClientOnlyWhileTheirClassIsCongested(t *testing.T) {
	for expected, call := range map[pb.Outcome]*pb.Call{
		pb.Outcome_OUTCOME_OVERLOADED: {DeadlineUs: 1_000_000}, pb.Outcome_OUTCOME_LOCK_TIMEOUT: {TimeoutUs: 1_000_000},
	} {
		burst, congested := newTestStream(), newTestStream()
		burst.beginCalls(100, "key")
		congested.congestClass()
		burstHandle, handle := burst.beginCall(call.CloneVT()), congested.beginCall(call.CloneVT())
		burst.advanceTime(time.Second - 1)
		require.Equal(t, burstHandle, burst.getLastSentHandle())
		last := burst.sentCalls[testCreditCount]
		require.InDelta(t, 100_000, last.GetDeadlineUs()+last.GetTimeoutUs(), 50_000)
		congested.advanceTime(time.Second - 1)
		require.Equal(t, expected == pb.Outcome_OUTCOME_OVERLOADED, congested.replies[handle] != nil, "a lock timeout must not end early")
		congested.advanceTime(1)
		require.Equal(t, expected, congested.replies[handle].GetOutcome())

		require.Equal(t, burst.beginCall(&pb.Call{NoWait: true}), burst.getLastSentHandle())
		handle = congested.beginCall(&pb.Call{NoWait: true})
		require.Equal(t, pb.Outcome_OUTCOME_OVERLOADED, congested.replies[handle].GetOutcome())
	}
}

func TestQueuedCallsAreCanceledAndSuspendedInTheClient(t *testing.T) {
	s := newTestStream()
	s.beginCalls(testCreditCount, "key")
	canceled, locking := s.beginCall(&pb.Call{TimeoutUs: 1000}), s.beginCall(new(pb.Call))
	pipelined := s.beginCall(&pb.Call{Operation: pb.Operation_OPERATION_COMMIT_STEPS})
	require.True(t, s.InterceptCall(&pb.Call{Handle: canceled, Operation: pb.Operation_OPERATION_CANCEL}))
	require.False(t, s.InterceptCall(&pb.Call{Handle: 1, Operation: pb.Operation_OPERATION_CANCEL}))
	s.AbandonCalls()
	s.advanceTime(time.Second)
	require.Equal(t, pb.Outcome_OUTCOME_CANCELED, s.replies[canceled].GetOutcome())
	require.NotNil(t, s.replies[pipelined])
	require.Equal(t, pb.Outcome_OUTCOME_UNSPECIFIED, s.replies[pipelined].GetOutcome())
	require.Nil(t, s.replies[locking])
	require.Len(t, s.sentCalls, testCreditCount)
}

func TestBacklogAndClassesAreBounded(t *testing.T) {
	s := newTestStream()
	s.beginCalls(testCreditCount+maxQueuedCalls+1, "key")
	s.beginCall(&pb.Call{FirstSentAt: 1})
	require.Len(t, s.replies, 1)
	require.Equal(t, pb.Outcome_OUTCOME_OVERLOADED, s.replies[s.lastHandle-1].GetOutcome())
	for index := range 10 * maxIdleClassCount {
		s.ReturnCredit(s.beginCall(&pb.Call{Class: fmt.Sprint(index)}), nil)
	}
	require.LessOrEqual(t, len(s.classes), maxIdleClassCount)
}

func TestBurstAfterAnIdlePeriodIsNotRefusedForEarlierCongestion(t *testing.T) {
	s := newTestStream()
	s.congestClass()
	for len(s.sentCalls) > 0 {
		s.answerOldest(&pb.AdmissionReport{MinDeadlineUs: 100_000})
	}
	s.advanceTime(time.Minute)
	for range 100 {
		s.beginCall(&pb.Call{NoWait: true})
		s.beginCall(&pb.Call{DeadlineUs: 100_000})
	}
	s.advanceTime(time.Second)
	require.Zero(t, len(s.replies))
	require.Len(t, s.sentCalls, 200)
}

func TestOnlyABacklogThatLocksLimitIsShuffled(t *testing.T) {
	const callCount, interval = 2000, 10 * time.Millisecond
	for _, isLockLimited := range []bool{false, true} {
		s, report := newTestStream(), &pb.AdmissionReport{DelayUs: 100_000, ServiceTimeUs: 1, IsLockLimited: isLockLimited}
		s.beginCalls(testCreditCount, "key")
		s.advanceTime(100 * time.Millisecond)
		s.answerOldest(report)
		for range callCount {
			s.beginCall(new(pb.Call))
			s.advanceTime(interval)
		}
		var highestHandle, longestOvertaking uint64
		for ; len(s.sentCalls) > 0; s.answerOldest(report) {
			highestHandle = max(highestHandle, s.sentCalls[0].GetHandle())
			longestOvertaking = max(longestOvertaking, highestHandle-s.sentCalls[0].GetHandle())
		}
		require.Equal(t, s.lastHandle, highestHandle)
		if isLockLimited {
			require.Greater(t, time.Duration(longestOvertaking)*interval, maxShuffleDelay/2)
			require.LessOrEqual(t, time.Duration(longestOvertaking)*interval, maxShuffleDelay)
		} else {
			require.Zero(t, longestOvertaking)
		}
	}
}
