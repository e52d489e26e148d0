package failover

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
)

func TestTransactionCanUseEveryGeneration(t *testing.T) {
	for _, operation := range []pb.Operation{pb.Operation_OPERATION_RESUME, pb.Operation_OPERATION_LOCK_EXCLUSIVE} {
		var state State
		for range 20 { // These moves begin again under a new ID.
			require.True(t, state.CanRepeat(PendingCall{Operation: pb.Operation_OPERATION_LOCK_EXCLUSIVE}))
			state.SetResumeFields(new(pb.Call), "id")
		}
		state.AddGrant([]byte("grant"))
		for generation := uint32(1); generation <= 255; generation++ {
			require.True(t, state.CanRepeat(PendingCall{Operation: operation}), "generation %d", generation)
			call := &pb.Call{Operation: operation}
			state.SetResumeFields(call, "id")
			require.Equal(t, generation, call.GetResume().GetGeneration())
		}
		require.False(t, state.CanRepeat(PendingCall{Operation: operation}))
	}
}

func TestLostPipelinedCallBeginsAgainALimitedNumberOfTimes(t *testing.T) {
	var state State
	for range maxLostCallCount {
		require.True(t, state.CanBeginAgain())
		state.BeginAgain()
	}
	require.False(t, state.CanBeginAgain())
	state.Reset()
	require.True(t, state.CanBeginAgain())
}
