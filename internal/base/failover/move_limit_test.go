package failover

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/harness/knownissue"
)

func TestTransactionCanMoveAnyNumberOfTimes(t *testing.T) {
	const moveCount = 1000
	var state State
	state.AddGrant([]byte("grant"))
	for state.GetGeneration() < moveCount && state.CanRepeat(PendingCall{}) {
		state.SetResumeFields(&pb.Call{Operation: pb.Operation_OPERATION_RESUME}, "id")
	}
	knownissue.ExpectFailure(t, "The 256th move ends a transaction", func(t require.TestingT) {
		require.EqualValues(t, moveCount, state.GetGeneration())
	})
}
