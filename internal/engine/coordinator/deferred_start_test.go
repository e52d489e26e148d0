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
	require.True(t, noWait.lifecycle.isLocking())
	require.True(t, limited.lifecycle.isDelayed())

	client.session.HandleCall(&pb.Call{Handle: canceled.client.handle, Operation: pb.Operation_OPERATION_CANCEL})
	require.Equal(t, pb.Outcome_OUTCOME_CANCELED, client.lastReply.GetOutcome())
	advanceWithLiveShard(c, 2*time.Millisecond)
	require.True(t, limited.lifecycle.hasLockCall())
	require.True(t, plain.lifecycle.isDelayed())

	for _, start := range starts {
		start()
	}
	require.True(t, plain.lifecycle.isLocking())
	require.False(t, canceled.lifecycle.hasLockCall())
}
