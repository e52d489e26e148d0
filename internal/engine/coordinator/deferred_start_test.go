package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
)

func TestBackloggedLoopDefersStartsUntilTheirTurnOrTheirLimit(t *testing.T) {
	c := newTestCoordinator()
	var starts []func()
	c.Context.HasBacklog, c.Context.DeferStart = true, func(start func()) { starts = append(starts, start) }
	client := newAdmissionClient(c, "bookings")
	plain, canceled := client.beginTxn(new(pb.Call)), client.beginTxn(new(pb.Call))
	limited, noWait := client.beginTxn(&pb.Call{TimeoutUs: 1000}), client.beginTxn(&pb.Call{NoWait: true})
	require.Len(t, starts, 3)
	require.True(t, noWait.isLocking())
	require.True(t, limited.isDelayed())

	client.session.HandleCall(&pb.Call{Handle: canceled.handle, Operation: pb.Operation_OPERATION_CANCEL})
	require.Equal(t, pb.Outcome_OUTCOME_CANCELED, client.lastReply.GetOutcome())
	advanceWithLiveShard(c, 2*time.Millisecond)
	require.True(t, limited.hasLockCall())
	require.True(t, plain.isDelayed())

	for _, start := range starts {
		start()
	}
	require.True(t, plain.isLocking())
	require.False(t, canceled.hasLockCall())
}
