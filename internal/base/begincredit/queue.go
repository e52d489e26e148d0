// Package begincredit keeps a stream's backlog of first calls in the client. Such a call holds no lock, and
// a node would spend its CPU time and memory on receiving it, and on moving it after a failure.
//
// A first call needs a credit of its window. The credit returns when the application has the reply, or when
// the call queues on a row, and never on a timeout. The node's reports in those messages size the window, so
// credits cost no message and no state in the node. The package does no I/O and reads no clock:
// Txn, AsyncTxn and the simulator all run it.
package begincredit

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/flatmap"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/timers"
)

const (
	// maxQueuedCalls and maxQueuedBytes bound the backlog of one class.
	maxQueuedCalls = 50_000
	maxQueuedBytes = 64 << 20
	// Above maxIdleClassCount classes, a new one replaces those that are idle.
	maxIdleClassCount = 256
)

// Stream is the environment of a Queue.
type Stream interface {
	// GetTime reads any monotonic clock.
	GetTime() time.Duration
	// GetPlacement returns the node's latest one.
	GetPlacement() *pb.Placement
	// HasCallback reports whether the application takes the reply to handle in a callback. Such calls
	// have separate credits, because a callback that waits for another call delays all later callbacks.
	HasCallback(handle uint64) bool
	// SendCall sends a call that was queued. If it returns false, the call ends as OVERLOADED.
	SendCall(call *pb.Call) (isSent bool)
	// DeliverReply answers a call that the node will never see. It must not call the Queue.
	DeliverReply(reply *pb.Reply)
}

// Queue has the credits and the backlog of one stream.
type Queue struct {
	stream  Stream
	classes map[classKey]*class
	// sent has the calls that use a credit, and queued those that wait for one, by handle.
	sent         flatmap.Map[uint64, sentCall]
	queued       map[uint64]*queuedCall
	timers       timers.Queue
	lastSequence uint64
}

type classKey struct {
	name        string
	hasCallback bool
}

type sentCall struct {
	window   *window
	sendTime time.Duration
	// limitTime is when its lock timeout passes or it was canceled, or the largest Duration.
	limitTime time.Duration
}

// NewQueue returns an empty Queue.
func NewQueue(stream Stream) *Queue {
	return &Queue{stream: stream, classes: map[classKey]*class{}, queued: map[uint64]*queuedCall{}}
}

// InterceptCall must see each call of the stream. If it returns true, it has queued a copy of call or answered it.
// Otherwise the caller must send call, or else pass its handle to ReturnCredit.
func (q *Queue) InterceptCall(call *pb.Call) bool {
	if queued := q.queued[call.GetHandle()]; queued != nil { // The call cancels or suspends the queued one.
		reply := new(pb.Reply)
		if call.GetOperation() == pb.Operation_OPERATION_CANCEL {
			reply.Outcome = pb.Outcome_OUTCOME_CANCELED
		}
		q.endCall(queued, reply)
		return true
	}
	if call.GetOperation() == pb.Operation_OPERATION_CANCEL {
		if sent, isSent := q.sent.Lookup(call.GetHandle()); isSent {
			sent.limitTime = q.stream.GetTime()
			q.sent.Set(call.GetHandle(), sent)
		}
	}
	// A resumed transaction holds locks. AsyncTxn reuses the fields of a first call for its resume.
	if call.UsesCredit = call.GetBegin() && call.GetResume() == nil && q.stream.GetPlacement().GetInitialCreditCount() > 0; !call.GetUsesCredit() {
		return false
	}
	own := q.findOrAddClass(classKey{call.GetClass(), q.stream.HasCallback(call.GetHandle())})
	own.general.expireCongestion(q.stream.GetTime())
	selected := own.selectWindow(call, q.stream)
	if len(own.general.backlog) > 0 { // Earlier calls for the same key may be there.
		selected = &own.general
	}
	switch isFull := own.queuedCount >= maxQueuedCalls || own.queuedBytes >= maxQueuedBytes; {
	case len(selected.backlog) == 0 && selected.hasCredit(), call.GetNoWait() && !selected.isCongested():
		q.takeCredit(selected, call)
		return false
	case call.GetNoWait(), isFull && call.GetFirstSentAt() == 0: // A call that a failure has moved was accepted before.
		refusal := selected.makeRefusal()
		refusal.Handle = call.GetHandle()
		q.stream.DeliverReply(refusal)
	default:
		q.addCall(selected, call.CloneVT())
	}
	return true
}

func (q *Queue) findOrAddClass(key classKey) *class {
	found := q.classes[key]
	if found == nil {
		if len(q.classes)%maxIdleClassCount == 0 {
			maps.DeleteFunc(q.classes, func(_ classKey, listed *class) bool { return listed.isIdle() })
		}
		found = newClass(q.stream.GetPlacement().GetInitialCreditCount())
		q.classes[key] = found
	}
	return found
}

func (q *Queue) takeCredit(w *window, call *pb.Call) {
	w.usedCount++
	sent := sentCall{window: w, sendTime: q.stream.GetTime(), limitTime: math.MaxInt64}
	if call.GetNoWait() || call.GetTimeoutUs() != 0 {
		sent.limitTime = sent.sendTime + convertLimit(call.GetTimeoutUs())
	}
	q.sent.Set(call.GetHandle(), sent)
}

// HandleReply takes the reply to a first call once the application has it. A slow application thus begins fewer transactions.
func (q *Queue) HandleReply(reply *pb.Reply) {
	sent, isSent := q.sent.Lookup(reply.GetHandle())
	if !isSent {
		return
	}
	if w := sent.window; reply.GetOutcome() == pb.Outcome_OUTCOME_UNAVAILABLE && w.scope.isShard && q.stream.GetTime() < sent.limitTime {
		// The calls that have waited for as long as this one share its outcome. Otherwise few would end in each timers.unavailable.
		// A call that has reached its own limit shows nothing about theirs.
		for _, queued := range slices.Clone(w.backlog) {
			if queued.queueTime <= sent.sendTime {
				q.endCall(queued, &pb.Reply{Outcome: reply.GetOutcome(), Detail: reply.GetDetail()})
			}
		}
	}
	q.ReturnCredit(reply.GetHandle(), reply.GetAdmission())
}

// ReturnCredit forgets the first call of handle, if that is unanswered. report may be nil.
func (q *Queue) ReturnCredit(handle uint64, report *pb.AdmissionReport) {
	if sent, isSent := q.sent.Lookup(handle); isSent {
		q.sent.Delete(handle)
		if report != nil {
			sent.window.applyReport(report, sent.sendTime, q.stream.GetTime())
		}
		sent.window.usedCount--
		q.sendBacklog(sent.window)
	} else if queued := q.queued[handle]; queued != nil {
		q.removeCall(queued)
	}
}

// HandleNotice keeps a call that waits for its own row or shard from delaying the others of its class.
func (q *Queue) HandleNotice(notice *pb.WaitNotice) {
	sent, isSent := q.sent.Lookup(notice.GetHandle())
	if !isSent {
		return
	}
	if notice.GetCause() == pb.WaitCause_WAIT_CAUSE_ROW {
		q.ReturnCredit(notice.GetHandle(), notice.GetAdmission())
		return
	}
	waitScope := scope{key: string(notice.GetKey())}
	if notice.GetCause() == pb.WaitCause_WAIT_CAUSE_SHARD {
		waitScope = scope{shard: model.ShardID(notice.GetShard()), isShard: true}
	}
	// A call of a scoped window stays there, or that window's whole backlog would follow it to the node.
	if own := sent.window.class; sent.window == &own.general {
		if scoped := own.findOrAddWindow(waitScope); scoped != nil {
			own.general.usedCount--
			scoped.usedCount++
			sent.window = scoped
			q.sent.Set(notice.GetHandle(), sent)
			q.sendBacklog(&own.general)
		}
	}
}

// sendBacklog sends what the credits of w allow, and passes the calls of a scope on to its window.
func (q *Queue) sendBacklog(w *window) {
	for len(w.backlog) > 0 {
		first, selected := w.backlog[0], w
		if w == &w.class.general {
			selected = w.class.selectWindow(first.call, q.stream)
		}
		switch {
		case selected != w:
			first.leaveWindow()
			first.joinWindow(selected)
			q.sendBacklog(selected)
		case !w.hasCredit():
			return
		case w.isCongested() && first.timer != nil && first.computeLastSendTime() <= q.stream.GetTime():
			q.expireCall(first)
		default:
			q.sendCall(first)
		}
	}
	w.resetIfIdle()
}

func (q *Queue) sendCall(queued *queuedCall) {
	call, elapsed := queued.call, q.stream.GetTime()-queued.queueTime
	call.DeadlineUs, call.TimeoutUs = reduceLimit(call.GetDeadlineUs(), elapsed), reduceLimit(call.GetTimeoutUs(), elapsed)
	if q.stream.SendCall(call) {
		q.takeCredit(queued.window, call)
		q.removeCall(queued)
	} else {
		q.endCall(queued, queued.window.makeRefusal())
	}
}

func (q *Queue) addCall(w *window, call *pb.Call) {
	q.lastSequence++
	queued := &queuedCall{
		call: call, byteCount: call.SizeVT(), queueTime: q.stream.GetTime(),
		age: cmp.Or(call.GetAge(), call.GetFirstSentAt(), math.MaxUint64), sequence: q.lastSequence,
	}
	queued.dueTime = queued.queueTime + w.computeShuffleDelay(queued.sequence)
	q.queued[call.GetHandle()] = queued
	w.class.queuedCount++
	w.class.queuedBytes += queued.byteCount
	if queued.joinWindow(w); call.GetTimeoutUs() != 0 || call.GetDeadlineUs() != 0 {
		queued.timer = q.timers.Schedule(queued.computeLastSendTime(), func() { q.expireCall(queued) })
	}
}

// expireCall handles a call whose limit would pass in the node's queue. In a mere burst, the node decides.
func (q *Queue) expireCall(queued *queuedCall) {
	switch lockTimeout := convertLimit(queued.call.GetTimeoutUs()); {
	case !queued.window.isCongested():
		q.sendCall(queued)
	case lockTimeout == 0 || queued.call.GetDeadlineUs() != 0 && queued.call.GetDeadlineUs() < queued.call.GetTimeoutUs():
		q.endCall(queued, queued.window.makeRefusal())
	default: // It uses no credit, because the oldest calls would otherwise take them all, and then time out on the node.
		queued.leaveWindow()
		queued.timer.Stop()
		queued.timer = q.timers.Schedule(queued.queueTime+lockTimeout, func() { q.endCall(queued, makeLockTimeout(queued.call)) })
	}
}

// GetNextDeadline returns when RunTimers is due, or the largest Duration. Any other method may change it.
func (q *Queue) GetNextDeadline() time.Duration { return q.timers.GetNextDeadline() }

// RunTimers sends or ends the queued calls whose lock timeout or deadline is near.
func (q *Queue) RunTimers() { q.timers.Run(q.stream.GetTime()) }

// AbandonCalls follows the failure of the stream. It suspends the queued pipelined calls, which then need no lookup, and forgets all others.
func (q *Queue) AbandonCalls() {
	for _, handle := range slices.Sorted(maps.Keys(q.queued)) {
		if q.queued[handle].call.GetOperation() == pb.Operation_OPERATION_COMMIT_STEPS {
			q.stream.DeliverReply(&pb.Reply{Handle: handle})
		}
	}
	*q = *NewQueue(q.stream)
}

// CountQueuedCalls returns the backlog of all classes.
func (q *Queue) CountQueuedCalls() int { return len(q.queued) }

// ListUnansweredCalls yields the handle of each call that waits for a credit or uses one, with the time for which it has used it.
// None of them has reported a lock or a wait for one.
func (q *Queue) ListUnansweredCalls(yield func(handle uint64, sentDuration time.Duration) bool) {
	now := q.stream.GetTime()
	for handle := range q.sent.Keys {
		if !yield(handle, max(now-q.sent.Get(handle).sendTime, 1)) {
			return
		}
	}
	for handle := range q.queued {
		if !yield(handle, 0) {
			return
		}
	}
}

// ListBacklogs returns pb.SessionRequest.Backlogs.
func (q *Queue) ListBacklogs() (backlogs []*pb.ClassBacklog) {
	if len(q.queued) == 0 {
		return nil
	}
	counts := map[string]int{}
	for key, listed := range q.classes {
		counts[key.name] += listed.queuedCount
	}
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		if count := counts[name]; count > 0 && len(backlogs) < model.MaxBacklogClasses {
			backlogs = append(backlogs, &pb.ClassBacklog{Class: name, CallCount: uint32(count)})
		}
	}
	return backlogs
}

func (q *Queue) removeCall(queued *queuedCall) {
	queued.leaveWindow()
	queued.timer.Stop()
	queued.window.class.queuedCount--
	queued.window.class.queuedBytes -= queued.byteCount
	delete(q.queued, queued.call.GetHandle())
}

func (q *Queue) endCall(queued *queuedCall, reply *pb.Reply) {
	q.removeCall(queued)
	reply.Handle = queued.call.GetHandle()
	q.stream.DeliverReply(reply)
}

func makeLockTimeout(call *pb.Call) *pb.Reply {
	var key []byte
	for key = range ListKeys(call) {
		break
	}
	return &pb.Reply{
		Outcome: pb.Outcome_OUTCOME_LOCK_TIMEOUT, Conflict: &pb.LockConflict{Key: key}, Detail: fmt.Sprintf(model.AdmissionTimeoutDetail, key),
	}
}
