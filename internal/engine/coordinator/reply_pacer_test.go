package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/admission"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// Each transaction reads one large row at its second call, and they arrive at five times the link's rate.
func TestLargeRepliesToLaterCallsMeetTheirDeadlineOnAFullLink(t *testing.T) {
	const deadline, arrivalInterval, arrivalCount, bytesPerInterval = 2 * time.Second, 10 * time.Millisecond, 1000, model.MaxValueBytes / 5
	c, large, unsentBytes := newTestCoordinator(), make([]byte, model.MaxValueBytes), 0
	session := c.OpenSession(func(reply *pb.Reply) { unsentBytes += reply.SizeVT() })
	session.PaceRepliesBy(func() int { return unsentBytes })
	beginTxn := func(className string, deadline time.Duration) *transaction {
		call := makeBeginCall("{0}small")
		call.Class, call.DeadlineUs = className, uint64(deadline.Microseconds())
		session.HandleCall(call)
		txn := session.txns.Get(call.Handle)
		if txn != nil {
			grantRequest(c, txn)
		}
		return txn
	}
	rollBackTxn := func() { session.HandleCall(&pb.Call{Handle: 1, Operation: pb.Operation_OPERATION_ROLLBACK}) }
	timelyCount := 0
	for range arrivalCount {
		c.Context.SetTime(c.Context.Now()+arrivalInterval, 1)
		unsentBytes = max(unsentBytes-bytesPerInterval, 0)
		txn := beginTxn("reader", deadline)
		if txn == nil {
			continue
		}
		session.HandleCall(&pb.Call{Handle: 1, Operation: pb.Operation_OPERATION_LOCK_SHARED, Keys: [][]byte{[]byte("{0}large")}})
		c.locks.handleReply(&wire.LockReply{Wait: model.WaitID{Txn: txn.id, Request: txn.requests.nextNumber}, Token: 1, Values: []model.Value{{Data: large}}})
		if time.Duration(unsentBytes/bytesPerInterval)*arrivalInterval < deadline/2 {
			timelyCount++
		}
		rollBackTxn()
	}
	require.Greater(t, timelyCount, arrivalCount/5*9/10)

	unsentBytes += 10 * model.MaxValueBytes
	require.Nil(t, beginTxn("reader", deadline))
	require.NotNil(t, beginTxn("reader", 0))
	rollBackTxn()
	require.NotNil(t, beginTxn("bystander", deadline))
	rollBackTxn()
	unsentBytes = 0
	c.Context.SetTime(c.Context.Now()+2*saturationMemory, 1)
	require.NotNil(t, beginTxn("reader", deadline))
	require.Nil(t, session.pacer.classes)
}

// The link carries ten times the load, except for one stall of 300 ms.
func TestShortStallOfAnIdleLinkCausesNoLaterRefusal(t *testing.T) {
	const interval, replyBytes, stallStart, stallEnd = 10 * time.Millisecond, 256 << 10, 100, 130
	session := newTestCoordinator().OpenSession(func(*pb.Reply) {})
	session.HandleCall(makeBeginCall("{0}row"))
	unsentBytes, txn := 0, session.txns.Get(1)
	pacer := replyPacer{getUnsentBytes: func() int { return unsentBytes }}
	for step := range 1000 {
		now := time.Duration(step) * interval
		if step < stallStart || step >= stallEnd {
			unsentBytes = max(unsentBytes-10*replyBytes, 0)
		}
		if pacer.tryAcceptTxn(admission.Request{ClassName: txn.ticket.GetClassName(), Deadline: now + 5*time.Second}, now) == 0 {
			pacer.addReply(txn, replyBytes, now)
			unsentBytes += replyBytes
		} else {
			require.NotZero(t, unsentBytes, "a transaction is refused at %v on an idle link", now)
		}
	}
}

// The link is slow for 3 s, and then empties the output at every second step. Every second transaction has a large reply.
func TestRefusalsEndAfterASlowLinkRecovers(t *testing.T) {
	const interval, slowDuration, slowBytesPerInterval = 25 * time.Millisecond, 3 * time.Second, 5 << 10
	session := newTestCoordinator().OpenSession(func(*pb.Reply) {})
	session.HandleCall(makeBeginCall("{0}row"))
	txn := session.txns.Get(1)
	for _, replyBytes := range []int{64 << 10, model.MaxValueBytes} {
		unsentBytes := 0
		pacer := replyPacer{getUnsentBytes: func() int { return unsentBytes }}
		for step := range 2000 {
			now := time.Duration(step) * interval
			if now < slowDuration {
				unsentBytes = max(unsentBytes-slowBytesPerInterval, 0)
			} else if step%2 == 0 {
				unsentBytes = 0
			}
			if pacer.tryAcceptTxn(admission.Request{ClassName: txn.ticket.GetClassName(), Deadline: now + 5*time.Second}, now) > 0 {
				require.Less(t, now, slowDuration+saturationMemory+time.Second, "refusal with replyBytes=%d", replyBytes)
			} else if step%2 == 0 {
				pacer.addReply(txn, replyBytes, now)
				unsentBytes += replyBytes
			}
		}
	}
}
