package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/beginquota"
)

func TestBacklogIsReleasedGraduallyAfterTheLastQuota(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const class, callCount = "flood", 20_000
		// Without reserved IDs, the stream answers each pipelined call that the quota releases.
		s := &stream{connection: &connection{pipelines: new(pipelineSet)}, pending: map[uint64]replyChannel{}}
		countReleased := func() int {
			synctest.Wait()
			s.mutex.Lock()
			defer s.mutex.Unlock()
			return callCount - s.quotas.CountQueuedCalls(class)
		}
		s.applyQuota(&pb.BeginQuota{Class: class})
		for handle := range uint64(callCount) {
			call := &pb.Call{Handle: handle, Begin: true, Class: class, Operation: pb.Operation_OPERATION_COMMIT_STEPS}
			require.True(t, s.quotas.InterceptCall(call, getProcessTime, (*quotaOutput)(s)))
		}
		s.applyQuota(&pb.BeginQuota{Class: class, Unlimited: true})
		time.Sleep(beginquota.BacklogTime)
		releasedCount := countReleased()
		require.Less(t, releasedCount, callCount/4)

		s.applyQuota(&pb.BeginQuota{Class: class})
		time.Sleep(time.Second)
		require.Equal(t, releasedCount, countReleased(), "a quota of the node ends the release")
		s.applyQuota(&pb.BeginQuota{Class: class, Unlimited: true})
		time.Sleep(time.Second)
		require.Equal(t, callCount, countReleased())
		require.False(t, s.quotas.InterceptCall(&pb.Call{Begin: true, Class: class}, getProcessTime, (*quotaOutput)(s)))
	})
}
