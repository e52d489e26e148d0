package credit

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/codel"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// Source has the credit for some of a Queue's work. It must be comparable.
type Source interface {
	// FindLimit returns what keeps byteCount bytes from being sent now.
	FindLimit(byteCount int) Limit
}

// Work is something that waits for credit.
type Work struct {
	Source    Source
	Class     model.Class
	ByteCount int
	// Deadline, unless it is 0, is when the work runs without credit. Its caller has set a limit, and must not fail for overload (P9).
	// Admission still bounds such work, because it waits long enough to be marked.
	Deadline time.Duration
	// Run is called when Source has credit. It must check that the work is still valid, and acquire the credit.
	Run func()
}

type queuedWork struct {
	byteCount int
	run       func()
	addTime   time.Duration
}

// flow is the work of one class for one Source, oldest first.
type flow struct {
	source      Source
	class       model.Class
	work        []queuedWork
	queuedBytes int
	limit       Limit
	delays      codel.Filter
	// deficitBytes is the service that the other flows get before work[0] runs.
	deficitBytes int
	// servedBytes took serviceDuration, up to lastServiceTime. Both decay.
	servedBytes                      int
	serviceDuration, lastServiceTime time.Duration
}

// Queue holds an event loop's work until it has credit. Flows with credit get equal numbers of bytes; one without delays no other.
type Queue struct {
	context      *loop.Context
	flows, ready []*flow
	shares       classShares
	addedCount   uint64
}

// NewQueue returns an empty Queue.
func NewQueue(context *loop.Context) *Queue { return &Queue{context: context} }

// IsEmpty reports whether new work with credit may bypass the queue.
func (q *Queue) IsEmpty() bool { return len(q.flows) == 0 }

// Add queues work. It returns the mark, without Txn, for the expected delay; its Weight is 0 unless the queue stands.
func (q *Queue) Add(work Work) wire.Mark {
	f, now := q.getFlow(work), q.context.Now()
	weight := q.shares.drawWeight(q.context, work.Class, work.ByteCount, 0, f.delays.WeighDelay(f.estimateDelay(now), now))
	if weight > 0 && f.limit.Resource == ResourceLink && work.ByteCount >= minTimedBytes {
		weight = min(weight, q.computeMaxLinkWeight(work.Class))
	}
	if weight > 0 && f.limit.Resource == ResourceLink {
		q.context.Usage.IsLinkCongested = true
	}
	if work.Deadline != 0 {
		work.Run = q.scheduleDeadline(work)
	}
	f.addWork(work, q.context.Now())
	q.addedCount++
	return wire.Mark{Cause: f.limit.getMarkCause(), Node: f.limit.Node, Weight: weight}
}

// computeMaxLinkWeight follows the number of queued transactions of class. A few large values are a long
// delay, but no excess: a transaction crosses several links in turn, and each is idle unless some wait for it.
func (q *Queue) computeMaxLinkWeight(class model.Class) wire.MarkWeight {
	const workPerUnitWeight = 6 // for all loops of a node
	workCount := 0
	for _, f := range q.flows {
		if f.class == class {
			workCount += len(f.work)
		}
	}
	return wire.MarkWeight(min(workCount*q.context.LoopCount/workPerUnitWeight*int(wire.UnitMarkWeight), math.MaxUint16))
}

// addContinuation queues work that other work may have caused, for the same call of RunReady. It gets no mark.
func (q *Queue) addContinuation(work Work) {
	f := q.getFlow(work)
	f.addWork(work, q.context.Now())
	if isRunning := len(q.ready) > 0; isRunning && !slices.Contains(q.ready, f) {
		q.ready = append(q.ready, f)
	}
}

// getFlow returns the flow for work, which it adds if necessary.
func (q *Queue) getFlow(work Work) *flow {
	index := slices.IndexFunc(q.flows, func(f *flow) bool { return f.class == work.Class && f.source == work.Source })
	if index < 0 {
		index = len(q.flows)
		q.flows = append(q.flows, &flow{source: work.Source, class: work.Class, lastServiceTime: q.context.Now()})
	}
	return q.flows[index]
}

func (f *flow) addWork(work Work, now time.Duration) {
	if len(f.work) == 0 {
		f.deficitBytes = work.ByteCount
	}
	f.work = append(f.work, queuedWork{work.ByteCount, work.Run, now})
	f.queuedBytes += work.ByteCount
}

// scheduleDeadline runs work at its Deadline, unless the returned function has run it before.
func (q *Queue) scheduleDeadline(work Work) func() {
	const minDelay = 2 * wire.TargetQueueDelay
	timer := q.context.Schedule(max(work.Deadline-q.context.Now(), minDelay), work.Run)
	return func() {
		if timer.IsPending() {
			timer.Stop()
			work.Run()
		}
	}
}

// estimateDelay returns the time that the queued work needs. The age of the oldest alone would show a burst too late.
func (f *flow) estimateDelay(now time.Duration) (delay time.Duration) {
	if len(f.work) == 0 {
		return 0
	}
	if f.servedBytes > 0 {
		delay = time.Duration(float64(f.serviceDuration) * float64(f.queuedBytes) / float64(f.servedBytes))
	}
	return max(delay, now-f.work[0].addTime)
}

// RunReady runs the work that has credit. Call it at the end of each loop iteration.
func (q *Queue) RunReady() {
	q.ready = append(q.ready, q.flows...)
	for {
		if q.ready = slices.DeleteFunc(q.ready, (*flow).isBlocked); len(q.ready) == 0 {
			break
		}
		next := slices.MinFunc(q.ready, func(left, right *flow) int { return cmp.Compare(left.deficitBytes, right.deficitBytes) })
		earnedBytes := next.deficitBytes
		for _, f := range q.ready {
			f.deficitBytes -= earnedBytes
		}
		next.runFirst(q.context.Now())
	}
	q.flows = slices.DeleteFunc(q.flows, func(f *flow) bool { return len(f.work) == 0 })
}

func (f *flow) isBlocked() bool {
	if len(f.work) == 0 {
		return true
	}
	limit := f.source.FindLimit(f.work[0].byteCount)
	if limit.IsReached() {
		f.limit = limit
	}
	return limit.IsReached()
}

func (f *flow) runFirst(now time.Duration) {
	first := f.work[0]
	f.work[0], f.work = queuedWork{}, f.work[1:]
	f.queuedBytes -= first.byteCount
	if len(f.work) > 0 {
		f.deficitBytes = f.work[0].byteCount
	}
	const rateHorizon = 10 * wire.TargetQueueDelay
	if f.serviceDuration > rateHorizon {
		f.servedBytes, f.serviceDuration = f.servedBytes/2, f.serviceDuration/2
	}
	f.servedBytes += first.byteCount
	f.serviceDuration, f.lastServiceTime = f.serviceDuration+now-f.lastServiceTime, now
	first.run()
}
