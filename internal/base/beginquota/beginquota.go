// Package beginquota keeps a stream's first calls in the client while the node limits them with a pb.BeginQuota.
// An overloaded node would otherwise spend its CPU time and memory on receiving, queueing and refusing the excess.
// The Go client and the simulator share it.
package beginquota

import (
	"container/list"
	"fmt"
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/timers"
)

const (
	// Interval is the period of a node's quotas.
	Interval = 25 * time.Millisecond
	// BacklogTime of work from each stream keeps a node busy while the next quota and its calls are in flight.
	BacklogTime = 4 * Interval
	// maxQueuedCalls and maxQueuedBytes bound the backlog of one class, at about the size at which a node would refuse it.
	maxQueuedCalls = 50_000
	maxQueuedBytes = 64 << 20
)

// Stream is the output of a Limiter.
type Stream interface {
	// SendCall sends a call that was queued. It returns false if it cannot, and the call then ends as OVERLOADED.
	SendCall(call *pb.Call) (isSent bool)
	// DeliverReply answers a call that the node will never see.
	DeliverReply(reply *pb.Reply)
}

// Limiter has the quotas of one stream. The zero value has none. Its times are from any monotonic clock.
type Limiter struct {
	classes  map[string]*class
	byHandle map[uint64]*queuedCall
	// lockTimeouts runs with each quota, so a call ends up to one Interval after its timeout.
	lockTimeouts timers.Queue
}

type class struct {
	// remainingCount is 0 while calls is not empty.
	remainingCount uint32
	nodeDelay      time.Duration
	// Both lists are of *queuedCall, oldest first. The lock timeouts of expiringCalls would pass in the node's backlog, so they use no quota.
	calls, expiringCalls list.List
	queuedBytes          int
}

type queuedCall struct {
	call      *pb.Call
	class     *class
	byteCount int
	queueTime time.Duration
	element   *list.Element
	timer     *timers.Timer
}

func getLockTimeout(call *pb.Call) time.Duration {
	const maxMicroseconds = 1 << 52 // A sum with a time cannot overflow.
	return time.Duration(min(call.GetTimeoutUs(), maxMicroseconds)) * time.Microsecond
}

// isLimited excludes the calls that must not wait in the client. A short lock timeout needs the
// node's timers, a resumed transaction holds locks, and a retried one goes first.
func isLimited(call *pb.Call) bool {
	return call.GetBegin() && (call.GetTimeoutUs() == 0 || getLockTimeout(call) > BacklogTime) &&
		call.GetResume() == nil && call.GetFirstSentAt() == 0 && call.GetAge() == 0
}

// InterceptCall must see each call of the stream. If it returns true, it has queued a copy of call or answered it.
func (l *Limiter) InterceptCall(call *pb.Call, getTime func() time.Duration, stream Stream) bool {
	if len(l.classes) == 0 {
		return false
	}
	if queued := l.byHandle[call.GetHandle()]; queued != nil { // The call cancels or suspends the queued one.
		if call.GetOperation() == pb.Operation_OPERATION_CANCEL {
			l.endCall(queued, &pb.Reply{Handle: call.GetHandle(), Outcome: pb.Outcome_OUTCOME_CANCELED}, stream)
		} else { // The node drains, so the retry begins on another one.
			l.endCall(queued, &pb.Reply{Handle: call.GetHandle(), Outcome: pb.Outcome_OUTCOME_OVERLOADED}, stream)
		}
		return true
	}
	switch limited := l.classes[call.GetClass()]; {
	case limited == nil || !isLimited(call):
		return false
	case limited.remainingCount > 0:
		limited.remainingCount--
		return false
	case call.GetNoWait() || limited.missesDeadline(call, 0) || limited.calls.Len() >= maxQueuedCalls || limited.queuedBytes >= maxQueuedBytes:
		stream.DeliverReply(limited.makeRefusal(call))
	default:
		l.addCall(&queuedCall{call: call.CloneVT(), class: limited, byteCount: call.SizeVT(), queueTime: getTime()}, stream)
	}
	return true
}

func (l *Limiter) addCall(queued *queuedCall, stream Stream) {
	limited := queued.class
	queued.element, l.byHandle[queued.call.GetHandle()] = limited.calls.PushBack(queued), queued
	limited.queuedBytes += queued.byteCount
	if queued.call.GetTimeoutUs() == 0 {
		return
	}
	expiry := queued.queueTime + getLockTimeout(queued.call)
	queued.timer = l.lockTimeouts.Schedule(expiry-BacklogTime, func() {
		limited.calls.Remove(queued.element)
		queued.element = limited.expiringCalls.PushBack(queued)
		queued.timer = l.lockTimeouts.Schedule(expiry, func() { l.endCall(queued, makeLockTimeout(queued.call), stream) })
	})
}

// ApplyQuota sends the queued calls that quota allows, and ends those that have reached their lock timeout or can no longer meet their deadline.
func (l *Limiter) ApplyQuota(quota *pb.BeginQuota, now time.Duration, stream Stream) {
	if l.classes == nil {
		l.classes, l.byHandle = map[string]*class{}, map[uint64]*queuedCall{}
	}
	limited := l.classes[quota.GetClass()]
	if limited == nil {
		limited = new(class)
		l.classes[quota.GetClass()] = limited
	}
	l.lockTimeouts.Run(now)
	limited.remainingCount, limited.nodeDelay = quota.GetCount(), time.Duration(quota.GetDelayUs())*time.Microsecond
	if quota.GetUnlimited() {
		limited.remainingCount = uint32(limited.expiringCalls.Len() + limited.calls.Len())
		l.sendCalls(&limited.expiringCalls, now, stream)
		delete(l.classes, quota.GetClass())
	}
	l.sendCalls(&limited.calls, now, stream)
}

// CountQueuedCalls returns the backlog of className.
func (l *Limiter) CountQueuedCalls(className string) int {
	if limited := l.classes[className]; limited != nil {
		return limited.calls.Len() + limited.expiringCalls.Len()
	}
	return 0
}

func (l *Limiter) sendCalls(calls *list.List, now time.Duration, stream Stream) {
	for calls.Len() > 0 {
		oldest, _ := calls.Front().Value.(*queuedCall)
		switch call, limited, elapsed := oldest.call, oldest.class, now-oldest.queueTime; {
		case limited.missesDeadline(call, elapsed):
			l.endCall(oldest, limited.makeRefusal(call), stream)
		case limited.remainingCount == 0:
			return
		default:
			l.removeCall(oldest)
			limited.remainingCount--
			call.DeadlineUs, call.TimeoutUs = reduceLimit(call.GetDeadlineUs(), elapsed), reduceLimit(call.GetTimeoutUs(), elapsed)
			if !stream.SendCall(call) {
				stream.DeliverReply(limited.makeRefusal(call))
			}
		}
	}
}

// reduceLimit keeps a limit of 0, which means none, apart from one that has passed.
func reduceLimit(microseconds uint64, elapsed time.Duration) uint64 {
	return microseconds - min(uint64(elapsed.Microseconds()), max(microseconds, 1)-1)
}

func (l *Limiter) removeCall(queued *queuedCall) {
	queued.class.calls.Remove(queued.element) // A list ignores the element of another.
	queued.class.expiringCalls.Remove(queued.element)
	queued.class.queuedBytes -= queued.byteCount
	queued.timer.Stop()
	delete(l.byHandle, queued.call.GetHandle())
}

func (l *Limiter) endCall(queued *queuedCall, reply *pb.Reply, stream Stream) {
	l.removeCall(queued)
	stream.DeliverReply(reply)
}

func (c *class) missesDeadline(call *pb.Call, elapsed time.Duration) bool {
	return call.GetDeadlineUs() != 0 && call.GetDeadlineUs() <= uint64((elapsed+c.nodeDelay).Microseconds())
}

func (c *class) makeRefusal(call *pb.Call) *pb.Reply {
	return &pb.Reply{Handle: call.GetHandle(), Outcome: pb.Outcome_OUTCOME_OVERLOADED, RetryAfterUs: uint64(c.nodeDelay.Microseconds())}
}

func makeLockTimeout(call *pb.Call) *pb.Reply {
	var key []byte
	if keys, steps := call.GetKeys(), call.GetSteps(); len(keys) > 0 {
		key = keys[0]
	} else if len(steps) > 0 {
		key = steps[0].GetKey()
	}
	return &pb.Reply{
		Handle: call.GetHandle(), Outcome: pb.Outcome_OUTCOME_LOCK_TIMEOUT, Conflict: &pb.LockConflict{Key: key},
		Detail: fmt.Sprintf("the request for key %q was not admitted within the lock timeout, because its class is congested", key),
	}
}
