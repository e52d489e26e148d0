// Package timers is a deterministic timer queue that has no clock of its own.
package timers

import (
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
	index    int
}

// Schedule makes Run call callback once it is given a time at or after deadline.
func (q *Queue) Schedule(deadline time.Duration, callback func()) *Timer {
	q.sequence++
	timer := &Timer{queue: q, callback: callback}
	q.pending.addEntry(heapEntry{deadline, q.sequence, timer})
	return timer
}

// Run calls every callback whose deadline is at or before now.
func (q *Queue) Run(now time.Duration) {
	for q.GetNextDeadline() <= now {
		timer := q.pending[0].timer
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
		t.queue.pending.removeEntry(t.index)
		t.queue = nil
	}
}

// timerHeap is a binary heap. It has the sort keys, because a comparison through a Timer would be a cache miss in a long queue.
type timerHeap []heapEntry

type heapEntry struct {
	deadline time.Duration
	sequence uint64
	timer    *Timer
}

func (e *heapEntry) isBefore(other *heapEntry) bool {
	return e.deadline < other.deadline || e.deadline == other.deadline && e.sequence < other.sequence
}

func (h *timerHeap) addEntry(entry heapEntry) {
	*h = append(*h, entry)
	h.placeEntry(len(*h)-1, entry)
}

func (h *timerHeap) removeEntry(index int) {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	(*h)[lastIndex] = heapEntry{}
	if *h = (*h)[:lastIndex]; index < lastIndex {
		h.placeEntry(index, last)
	}
}

// placeEntry moves the free slot at index up or down to where entry belongs, and fills it.
func (h *timerHeap) placeEntry(index int, entry heapEntry) {
	entries := *h
	for parent := (index - 1) / 2; index > 0 && entry.isBefore(&entries[parent]); index, parent = parent, (parent-1)/2 {
		h.setEntry(index, entries[parent])
	}
	for child := 2*index + 1; child < len(entries); index, child = child, 2*child+1 {
		if child+1 < len(entries) && entries[child+1].isBefore(&entries[child]) {
			child++
		}
		if entry.isBefore(&entries[child]) {
			break
		}
		h.setEntry(index, entries[child])
	}
	h.setEntry(index, entry)
}

func (h *timerHeap) setEntry(index int, entry heapEntry) {
	(*h)[index], entry.timer.index = entry, index
}
