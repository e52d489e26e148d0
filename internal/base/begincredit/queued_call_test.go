package begincredit

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/harness/knownissue"
)

func TestQueuedCallsAreSentInOrderUnlessCanceledOrSuspended(t *testing.T) {
	s := newTestStream()
	s.beginCalls(2*testCreditCount+2, "key")
	require.True(t, s.InterceptCall(&pb.Call{Handle: 6, Operation: pb.Operation_OPERATION_CANCEL}))
	require.True(t, s.InterceptCall(&pb.Call{Handle: 8, Operation: pb.Operation_OPERATION_SUSPEND}))
	var handles []uint64
	for len(s.sentCalls) > 0 {
		handles = append(handles, s.sentCalls[0].GetHandle())
		s.answerOldest(nil)
	}
	require.Equal(t, []uint64{1, 2, 3, 4, 5, 7, 9, 10}, handles)
	require.Len(t, s.replies, 2)
	require.Equal(t, pb.Outcome_OUTCOME_CANCELED, s.replies[6].GetOutcome())
	require.Equal(t, pb.Outcome_OUTCOME_UNSPECIFIED, s.replies[8].GetOutcome())
}

func TestLimitsIncludeTheTimeInTheClient(t *testing.T) {
	s := newTestStream()
	s.beginCalls(testCreditCount, "key")
	s.beginCall(&pb.Call{DeadlineUs: 3_000_000})
	s.beginCall(&pb.Call{TimeoutUs: 2_000_000})
	s.advanceTime(time.Second)
	for range testCreditCount {
		s.answerOldest(nil)
	}
	var limits [][2]uint64
	for _, call := range s.sentCalls {
		limits = append(limits, [2]uint64{call.GetDeadlineUs(), call.GetTimeoutUs()})
	}
	require.Equal(t, [][2]uint64{{2_000_000, 0}, {0, 1_000_000}}, limits)
}

func TestQueuedBytesAreBounded(t *testing.T) {
	s, value := newTestStream(), make([]byte, maxQueuedBytes/2)
	s.beginCalls(testCreditCount, "key")
	for range 3 {
		s.beginCall(&pb.Call{Steps: []*pb.Step{{Value: value}}})
	}
	require.Equal(t, []uint64{s.lastHandle}, slices.Collect(maps.Keys(s.replies)))
	require.Equal(t, pb.Outcome_OUTCOME_OVERLOADED, s.replies[s.lastHandle].GetOutcome())
	s.answerOldest(nil)
	require.Nil(t, s.replies[s.beginCall(new(pb.Call))], "the bytes of a sent call must leave the backlog")
}

func TestQueuedCallOfAnUnreachableShardEndsWithinTheUnavailableTimeout(t *testing.T) {
	const unavailableTimeout, arrivalDelay = 10 * time.Second, time.Second
	s := newTestStream()
	s.beginCalls(1, "{3}row")
	s.HandleNotice(&pb.WaitNotice{Handle: 1, Cause: pb.WaitCause_WAIT_CAUSE_SHARD, Shard: 3})
	s.advanceTime(arrivalDelay)
	s.beginCalls(2, "{3}row")
	s.advanceTime(unavailableTimeout - arrivalDelay)
	s.HandleReply(&pb.Reply{Handle: 1, Outcome: pb.Outcome_OUTCOME_UNAVAILABLE})
	s.advanceTime(arrivalDelay)
	knownissue.ExpectFailure(t, "A first call waits for a credit while its shard is unreachable", func(t require.TestingT) {
		require.Equal(t, pb.Outcome_OUTCOME_UNAVAILABLE, s.replies[s.lastHandle].GetOutcome())
	})
}

// Such a call ends as UNAVAILABLE during a short election, long before timers.unavailable.
func TestBacklogOfAShardOutlastsACallThatEndsAtItsOwnLimit(t *testing.T) {
	for name, limited := range map[string]*pb.Call{"lock timeout": {TimeoutUs: 100_000}, "no-wait": {NoWait: true}, "cancel": {}} {
		s := newTestStream()
		s.beginCalls(1, "{3}row")
		s.HandleNotice(&pb.WaitNotice{Handle: 1, Cause: pb.WaitCause_WAIT_CAUSE_SHARD, Shard: 3})
		isCanceled := name == "cancel"
		limited.Keys = [][]byte{[]byte("{3}row")}
		handle := s.beginCall(limited)
		s.beginCalls(10, "{3}row")
		if isCanceled {
			s.ReturnCredit(1, nil)
			require.False(t, s.InterceptCall(&pb.Call{Handle: handle, Operation: pb.Operation_OPERATION_CANCEL}))
		}
		s.advanceTime(300 * time.Millisecond)
		require.Equal(t, handle, s.getLastSentHandle(), name)
		s.HandleReply(&pb.Reply{Handle: handle, Outcome: pb.Outcome_OUTCOME_UNAVAILABLE})
		require.Zero(t, len(s.replies), name)
	}
}
