package beginquota

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
)

const testClass = "flood"

type recordingStream struct {
	limiter  Limiter
	calls    []*pb.Call
	outcomes map[uint64]pb.Outcome
}

func newRecordingStream(count uint32) *recordingStream {
	s := &recordingStream{outcomes: map[uint64]pb.Outcome{}}
	s.applyQuota(count, 0)
	return s
}

func (s *recordingStream) SendCall(call *pb.Call) (isSent bool) {
	s.calls = append(s.calls, call)
	return true
}

func (s *recordingStream) DeliverReply(reply *pb.Reply) {
	s.outcomes[reply.GetHandle()] = reply.GetOutcome()
}

func (s *recordingStream) applyQuota(count uint32, now time.Duration) {
	s.limiter.ApplyQuota(&pb.BeginQuota{Class: testClass, Count: count, DelayUs: 100}, now, s)
}

func (s *recordingStream) interceptCall(call *pb.Call) bool {
	return s.limiter.InterceptCall(call, func() time.Duration { return 0 }, s)
}

func makeFirstCall(handle, deadlineMicroseconds uint64) *pb.Call {
	return &pb.Call{Handle: handle, Begin: true, Class: testClass, DeadlineUs: deadlineMicroseconds}
}

func TestExcessCallsWaitInOrderUnlessCanceled(t *testing.T) {
	s := newRecordingStream(1)
	for handle := range uint64(5) {
		require.Equal(t, handle > 0, s.interceptCall(makeFirstCall(handle, 0)))
	}
	require.False(t, s.interceptCall(&pb.Call{Handle: 0, Operation: pb.Operation_OPERATION_CANCEL}))
	require.True(t, s.interceptCall(&pb.Call{Handle: 2, Operation: pb.Operation_OPERATION_CANCEL}))
	require.Equal(t, map[uint64]pb.Outcome{2: pb.Outcome_OUTCOME_CANCELED}, s.outcomes)

	s.applyQuota(2, time.Second)
	require.Equal(t, []*pb.Call{makeFirstCall(1, 0), makeFirstCall(3, 0)}, s.calls)
	s.limiter.ApplyQuota(&pb.BeginQuota{Class: testClass, Unlimited: true}, time.Second, s)
	require.Len(t, s.calls, 3)
	require.False(t, s.interceptCall(makeFirstCall(5, 0)))
}

func TestDeadlineIncludesTheTimeInTheClient(t *testing.T) {
	s := newRecordingStream(0)
	for handle, deadline := range []uint64{100, 600, 1000} {
		require.True(t, s.interceptCall(makeFirstCall(uint64(handle), deadline)))
	}
	require.Len(t, s.outcomes, 1)
	s.applyQuota(1, 500*time.Microsecond)
	require.Equal(t, map[uint64]pb.Outcome{0: pb.Outcome_OUTCOME_OVERLOADED, 1: pb.Outcome_OUTCOME_OVERLOADED}, s.outcomes)
	require.Equal(t, []*pb.Call{makeFirstCall(2, 500)}, s.calls)
}

func TestLockTimeoutIncludesTheTimeInTheClient(t *testing.T) {
	s := newRecordingStream(0)
	for handle, timeout := range []time.Duration{2 * time.Second, 0, time.Second, time.Second + BacklogTime/2} {
		require.True(t, s.interceptCall(&pb.Call{Handle: uint64(handle), Begin: true, Class: testClass, TimeoutUs: uint64(timeout.Microseconds())}))
	}
	s.applyQuota(0, time.Second-1)
	require.Empty(t, s.outcomes)
	s.applyQuota(10, time.Second)
	require.Equal(t, map[uint64]pb.Outcome{2: pb.Outcome_OUTCOME_LOCK_TIMEOUT}, s.outcomes)
	require.Len(t, s.calls, 2, "the timeout of handle 3 would pass in the node's backlog")
	s.limiter.ApplyQuota(&pb.BeginQuota{Class: testClass, Unlimited: true}, time.Second, s)
	for index, expected := range []time.Duration{time.Second, 0, BacklogTime / 2} {
		require.Equal(t, expected, getLockTimeout(s.calls[index]))
	}
}

func TestSuspensionRefusesAQueuedCall(t *testing.T) {
	s := newRecordingStream(0)
	s.interceptCall(makeFirstCall(1, 0))
	require.True(t, s.interceptCall(&pb.Call{Handle: 1, Operation: pb.Operation_OPERATION_SUSPEND}))
	s.applyQuota(1, 0)
	require.Empty(t, s.calls)
	require.Equal(t, map[uint64]pb.Outcome{1: pb.Outcome_OUTCOME_OVERLOADED}, s.outcomes)
}

func TestQueuedBytesAreBounded(t *testing.T) {
	s, value := newRecordingStream(0), make([]byte, maxQueuedBytes/2)
	for handle := range uint64(3) {
		s.interceptCall(&pb.Call{Handle: handle, Begin: true, Class: testClass, Steps: []*pb.Step{{Value: value}}})
	}
	require.Equal(t, map[uint64]pb.Outcome{2: pb.Outcome_OUTCOME_OVERLOADED}, s.outcomes)
}

func TestNoWaitCallsAndAFullQueueAreRefused(t *testing.T) {
	s := newRecordingStream(0)
	s.interceptCall(&pb.Call{Begin: true, Class: testClass, NoWait: true})
	for handle := range uint64(maxQueuedCalls + 1) {
		s.interceptCall(makeFirstCall(handle+1, 0))
	}
	require.Equal(t, map[uint64]pb.Outcome{0: pb.Outcome_OUTCOME_OVERLOADED, maxQueuedCalls + 1: pb.Outcome_OUTCOME_OVERLOADED}, s.outcomes)
}

func TestOtherCallsNeedNoQuota(t *testing.T) {
	for name, call := range map[string]*pb.Call{
		"holder":             {Class: testClass},
		"other class":        {Begin: true, Class: "other"},
		"short lock timeout": {Begin: true, Class: testClass, TimeoutUs: uint64(BacklogTime.Microseconds())},
		"retry":              {Begin: true, Class: testClass, Age: 1},
		"interrupted":        {Begin: true, Class: testClass, FirstSentAt: 1},
	} {
		require.False(t, newRecordingStream(0).interceptCall(call), name)
	}
}
