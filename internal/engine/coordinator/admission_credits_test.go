package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/admission"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func collectNotices(session *Session) *[]*pb.WaitNotice {
	notices := new([]*pb.WaitNotice)
	session.SendNoticesWith(func(notice *pb.WaitNotice) { *notices = append(*notices, notice.CloneVT()) })
	return notices
}

func TestEachCreditGetsOneReport(t *testing.T) {
	c := newTestCoordinator()
	client := newAdmissionClient(c, "booking")
	notices := collectNotices(client.session)
	granted, waiting, plain := client.beginTxn(&pb.Call{UsesCredit: true}), client.beginTxn(&pb.Call{UsesCredit: true}), client.beginTxn(new(pb.Call))
	advanceWithLiveShard(c, 10*time.Millisecond)
	grantRequest(c, granted)
	require.EqualValues(t, 10_000, client.lastReply.GetAdmission().GetServiceTimeUs())
	reportWaits(c, []*transaction{waiting, waiting, plain})
	require.Len(t, *notices, 1)
	require.Equal(t, pb.WaitCause_WAIT_CAUSE_ROW, (*notices)[0].GetCause())
	require.EqualValues(t, 10_000, (*notices)[0].GetAdmission().GetServiceTimeUs())
	for _, txn := range []*transaction{waiting, plain} {
		grantRequest(c, txn)
		require.Nil(t, client.lastReply.GetAdmission())
	}

	client.congestClass()
	client.beginTxn(&pb.Call{UsesCredit: true, TimeoutUs: 50_000})
	advanceWithLiveShard(c, 60*time.Millisecond)
	report := client.lastReply.GetAdmission()
	require.EqualValues(t, 50_000, report.GetDelayUs())
	require.Zero(t, report.GetServiceTimeUs())
	require.NotZero(t, report.GetMinDeadlineUs())
}

func TestSlowNodeDelaysOnlyTheCallsThatNeedIt(t *testing.T) {
	c := newTestCoordinator()
	client := newAdmissionClient(c, "booking")
	notices := collectNotices(client.session)
	for c.admitter.limiters.GetSlowNode().Node == 0 {
		require.Less(t, c.Context.Now(), 3*time.Second)
		txn := client.beginTxn(new(pb.Call))
		c.admitter.handleMark(&wire.Mark{Txn: txn.id, Cause: wire.CauseCPU, Weight: wire.UnitMarkWeight, Node: c.Router.GetLeader(0)})
		c.txns.fail(txn, ending{outcome: model.OutcomeCanceled})
		advanceWithLiveShard(c, 10*time.Millisecond)
	}
	client.fillWindow()
	require.True(t, client.beginTxn(&pb.Call{UsesCredit: true}).lifecycle.isDelayed())
	require.Equal(t, pb.WaitCause_WAIT_CAUSE_SHARD, (*notices)[0].GetCause())
	require.True(t, client.beginTxn(makeBeginCall("{1}row")).mayBeQueued())
}

func TestSilenceOfAClientGrowsItsWindowSlowly(t *testing.T) {
	const backlogCount = 20_000
	c := newTestCoordinator()
	client := newAdmissionClient(c, "booking")
	var backlog []*transaction
	for range backlogCount {
		backlog = append(backlog, client.beginTxn(new(pb.Call)))
	}
	grantUntil := func(end time.Duration) {
		for c.Context.Now() < end && len(backlog) > 0 {
			for len(backlog) > 0 && !backlog[0].lifecycle.isDelayed() {
				grantRequest(c, backlog[0])
				backlog = backlog[1:]
			}
			advanceWithLiveShard(c, 10*time.Millisecond)
		}
	}
	grantUntil(c.Context.Now() + 5*time.Second)
	require.Greater(t, len(backlog), backlogCount*3/4)
	grantUntil(c.Context.Now() + 5*time.Second)
	require.Empty(t, backlog, "all members of a barrier must start")
}

func TestHoldersBeyondWhatAFailoverReclaimsAreRefused(t *testing.T) {
	c := newTestCoordinator()
	client, bystander := newAdmissionClient(c, "batch"), newAdmissionClient(c, "booking")
	admitted := bystander.fillWindow()
	var holder *transaction
	for index := range admission.MaxHolderCount {
		holder = client.beginTxn(&pb.Call{NoWait: true})
		require.NotNil(t, holder, "holder %d", index)
		grantRequest(c, holder)
	}
	require.Nil(t, client.beginTxn(new(pb.Call)))
	require.Equal(t, pb.Outcome_OUTCOME_OVERLOADED, client.lastReply.GetOutcome())
	require.Contains(t, client.lastReply.GetDetail(), "hold locks")
	c.txns.fail(admitted[0], ending{outcome: model.OutcomeCanceled})
	require.Equal(t, pb.Outcome_OUTCOME_OVERLOADED, bystander.lastReply.GetOutcome(), "the delayed call")

	c.txns.fail(holder, ending{outcome: model.OutcomeCanceled})
	require.NotNil(t, client.beginTxn(new(pb.Call)))
}

func TestStatsIncludeTheBacklogOfClients(t *testing.T) {
	c := newTestCoordinator()
	client := newAdmissionClient(c, "booking")
	client.congestClass()
	client.session.SetClientBacklogs([]*pb.ClassBacklog{{Class: "booking", CallCount: 7}})
	client.session.SetClientBacklogs([]*pb.ClassBacklog{{Class: "booking", CallCount: 500}, {Class: "\xff", CallCount: 3}})
	require.Equal(t, []admission.DelayedClass{
		{Name: "booking", DelayedTransactions: 501, InClients: 500, Bottleneck: admission.Bottleneck{Resource: wire.CauseDisk, Node: 3}},
		{Name: admission.OverflowClassName, DelayedTransactions: 3, InClients: 3},
	}, c.GetStats().Admission.DelayedClasses)
	client.session.Close()
	require.False(t, slices.ContainsFunc(c.GetStats().Admission.DelayedClasses, func(class admission.DelayedClass) bool { return class.InClients > 0 }))
}
