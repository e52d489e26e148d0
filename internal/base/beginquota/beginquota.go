// Package beginquota keeps a stream's first calls in the client while the node limits them with a pb.BeginQuota.
// A node whose CPU is saturated would otherwise spend it on receiving, queueing and refusing the excess.
// The Go client and the simulator share it.
package beginquota

import (
	"container/list"
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
)

// maxQueuedCalls bounds the backlog of one class, at about the length at which a node would refuse it.
const maxQueuedCalls = 50_000

// Stream is the output of a Limiter.
type Stream interface {
	// SendCall sends a call that was queued.
	SendCall(call *pb.Call)
	// DeliverReply answers a call that the node will never see.
	DeliverReply(reply *pb.Reply)
}

// Limiter has the quotas of one stream. The zero value has none. Its times are from any monotonic clock.
type Limiter struct {
	classes  map[string]*class
	byHandle map[uint64]*queuedCall
}

type class struct {
	// remainingCount is 0 while calls is not empty.
	remainingCount uint32
	nodeDelay      time.Duration
	calls          list.List // of *queuedCall, oldest first
}

type queuedCall struct {
	call      *pb.Call
	queueTime time.Duration
	element   *list.Element
}

// isLimited excludes the calls that must not wait in the client. The node enforces lock timeouts, a resumed
// transaction holds locks, a retried one goes first, and a pipelined call needs its reserved ID in the order of sending.
func isLimited(call *pb.Call) bool {
	return call.GetBegin() && call.GetTimeoutUs() == 0 && call.GetResume() == nil && call.GetFirstSentAt() == 0 && call.GetAge() == 0 &&
		call.GetOperation() != pb.Operation_OPERATION_COMMIT_STEPS
}

// InterceptCall must see each call of the stream. If it returns true, it has queued a copy of call or answered it.
func (l *Limiter) InterceptCall(call *pb.Call, getTime func() time.Duration, stream Stream) bool {
	if len(l.classes) == 0 {
		return false
	}
	if queued := l.byHandle[call.GetHandle()]; queued != nil && call.GetOperation() == pb.Operation_OPERATION_CANCEL {
		l.removeCall(queued)
		stream.DeliverReply(&pb.Reply{Handle: call.GetHandle(), Outcome: pb.Outcome_OUTCOME_CANCELED})
		return true
	}
	switch limited := l.classes[call.GetClass()]; {
	case limited == nil || !isLimited(call):
		return false
	case limited.remainingCount > 0:
		limited.remainingCount--
		return false
	case call.GetNoWait() || limited.missesDeadline(call, 0) || limited.calls.Len() >= maxQueuedCalls:
		stream.DeliverReply(limited.makeRefusal(call))
	default:
		queued := &queuedCall{call: call.CloneVT(), queueTime: getTime()}
		queued.element, l.byHandle[call.GetHandle()] = limited.calls.PushBack(queued), queued
	}
	return true
}

// ApplyQuota sends the queued calls that quota allows, and refuses those that can no longer meet their deadline.
func (l *Limiter) ApplyQuota(quota *pb.BeginQuota, now time.Duration, stream Stream) {
	if l.classes == nil {
		l.classes, l.byHandle = map[string]*class{}, map[uint64]*queuedCall{}
	}
	limited := l.classes[quota.GetClass()]
	if limited == nil {
		limited = new(class)
		l.classes[quota.GetClass()] = limited
	}
	limited.remainingCount, limited.nodeDelay = quota.GetCount(), time.Duration(quota.GetDelayUs())*time.Microsecond
	if quota.GetUnlimited() {
		limited.remainingCount = maxQueuedCalls
		defer delete(l.classes, quota.GetClass())
	}
	for limited.calls.Len() > 0 {
		oldest, _ := limited.calls.Front().Value.(*queuedCall)
		switch call, elapsed := oldest.call, now-oldest.queueTime; {
		case limited.missesDeadline(call, elapsed):
			l.removeCall(oldest)
			stream.DeliverReply(limited.makeRefusal(call))
		case limited.remainingCount == 0:
			return
		default:
			l.removeCall(oldest)
			limited.remainingCount--
			call.DeadlineUs -= min(uint64(elapsed.Microseconds()), call.GetDeadlineUs())
			stream.SendCall(call)
		}
	}
}

func (l *Limiter) removeCall(queued *queuedCall) {
	l.classes[queued.call.GetClass()].calls.Remove(queued.element)
	delete(l.byHandle, queued.call.GetHandle())
}

func (c *class) missesDeadline(call *pb.Call, elapsed time.Duration) bool {
	return call.GetDeadlineUs() != 0 && call.GetDeadlineUs() <= uint64((elapsed+c.nodeDelay).Microseconds())
}

func (c *class) makeRefusal(call *pb.Call) *pb.Reply {
	return &pb.Reply{Handle: call.GetHandle(), Outcome: pb.Outcome_OUTCOME_OVERLOADED, RetryAfterUs: uint64(c.nodeDelay.Microseconds())}
}
