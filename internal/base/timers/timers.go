// Package timers is a deterministic timer queue that has no clock of its own.
package timers

import (
	"container/heap"
	"math"
	"time"
)

// Queue runs callbacks in order of deadline, then of scheduling. The zero value is empty.
type Queue struct {
	pending  timerHeap
	sequence uint64
}

// Timer is one scheduled callback.
type Timer struct {
	queue    *Queue // nil once the timer has run or stopped
	callback func()
	deadline time.Duration
	sequence uint64
	index    int
}

// Schedule makes Run call callback once it is given a time at or after deadline.
func (q *Queue) Schedule(deadline time.Duration, callback func()) *Timer {
	q.sequence++
	timer := &Timer{queue: q, callback: callback, deadline: deadline, sequence: q.sequence}
	heap.Push(&q.pending, timer)
	return timer
}

// Run calls every callback whose deadline is at or before now.
func (q *Queue) Run(now time.Duration) {
	for q.GetNextDeadline() <= now {
		timer := q.pending[0]
		timer.Stop()
		timer.callback()
	}
}

// GetNextDeadline returns the earliest deadline, or the largest Duration if there is none.
func (q *Queue) GetNextDeadline() time.Duration {
	if len(q.pending) == 0 {
		return math.MaxInt64
	}
	return q.pending[0].deadline
}

// IsPending reports whether the callback has yet to run. A nil Timer is not pending.
func (t *Timer) IsPending() bool { return t != nil && t.queue != nil }

// Stop cancels the timer if it is pending.
func (t *Timer) Stop() {
	if t.IsPending() {
		heap.Remove(&t.queue.pending, t.index)
		t.queue = nil
	}
}

type timerHeap []*Timer

func (h *timerHeap) Len() int { return len(*h) }

func (h *timerHeap) Less(i, j int) bool {
	left, right := (*h)[i], (*h)[j]
	return left.deadline < right.deadline || left.deadline == right.deadline && left.sequence < right.sequence
}

func (h *timerHeap) Swap(i, j int) {
	timers := *h
	timers[i], timers[j] = timers[j], timers[i]
	timers[i].index, timers[j].index = i, j
}

func (h *timerHeap) Push(value any) {
	timer, _ := value.(*Timer)
	timer.index = len(*h)
	*h = append(*h, timer)
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	timer := (*h)[last]
	(*h)[last] = nil
	*h = (*h)[:last]
	return timer
}
