package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/beginquota"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func TestQuotasFollowTheBacklogUnlessLocksAreTheLimit(t *testing.T) {
	for _, cause := range []wire.MarkCause{wire.CauseCPU, wire.CauseDisk, wire.CauseLocks} {
		c := newTestCoordinator()
		client := newAdmissionClient(c, "flood")
		var lastQuota *pb.BeginQuota
		client.session.SendQuotasWith(func(quota *pb.BeginQuota) { lastQuota = quota })
		isClientLeaving := cause == wire.CauseDisk
		client.session.KeepQuotasWhile(func() bool { return isClientLeaving })
		first := client.fillWindow()[0]
		advanceWithLiveShard(c, time.Second)
		c.admitter.handleMark(&wire.Mark{Txn: first.id, Cause: cause, Weight: wire.UnitMarkWeight, Node: 3})
		c.txns.fail(first, ending{outcome: model.OutcomeCanceled})
		for range 1000 {
			client.beginTxn(new(pb.Call))
		}
		if cause == wire.CauseLocks {
			require.Nil(t, lastQuota)
			continue
		}
		require.Positive(t, lastQuota.GetCount())
		advanceWithLiveShard(c, 2*beginquota.Interval)
		require.Zero(t, lastQuota.GetCount())
		require.False(t, lastQuota.GetUnlimited())
		advanceWithLiveShard(c, 2*time.Second)
		require.False(t, lastQuota.GetUnlimited(), "a stall has no marks, but its backlog remains")
		for handle := range client.lastHandle + 1 {
			client.session.HandleCall(&pb.Call{Handle: handle, Operation: pb.Operation_OPERATION_CANCEL})
		}
		advanceWithLiveShard(c, 2*beginquota.Interval)
		require.Equal(t, !isClientLeaving, lastQuota.GetUnlimited())
		isClientLeaving = false
		advanceWithLiveShard(c, 2*beginquota.Interval)
		require.Equal(t, &pb.BeginQuota{Class: "flood", Unlimited: true}, lastQuota)
	}
}

func TestSessionsShareTheBacklogThatQuotasAllow(t *testing.T) {
	const sessionCount = 20
	c := newTestCoordinator()
	client := newAdmissionClient(c, "flood")
	txns := client.fillWindow()
	advanceWithLiveShard(c, 100*time.Millisecond)
	c.txns.fail(txns[0], ending{outcome: model.OutcomeCanceled})
	delaying := txns[0].ticket.GetLimiter()
	backlogs, totalCount := make([]sessionBacklog, sessionCount), 0
	for index := range backlogs {
		backlogs[index].limiter = delaying
		backlogs[index].changeCount(1)
	}
	for index := range backlogs {
		backlogs[index].changeCount(backlogs[index].computeQuota())
		totalCount += backlogs[index].txnCount
	}
	require.InDelta(t, delaying.EstimateAdmissions(beginquota.BacklogTime), totalCount, sessionCount)
	for index := range backlogs[1:] {
		backlogs[index].changeCount(-backlogs[index].txnCount)
	}
	require.Equal(t, 1, delaying.StreamCount)
}
