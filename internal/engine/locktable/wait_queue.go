package locktable

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
)

// Class orders the waits of one lock. Within a class, they are first in, first out, except for Promote and Expedite.
type Class uint8

// Classes, from first to last. The more others a transaction may block, the sooner it should finish.
// See journal/contention-control.md.
const (
	classUpgrade Class = iota
	// classPromoted is a wait that Expedite must not pass.
	classPromoted
	// ClassQueueBlocker is a transaction that holds a row for which others have queued.
	ClassQueueBlocker
	// ClassHolder is any other transaction that holds a lock.
	ClassHolder
	// ClassEntrant is a transaction that holds no lock.
	ClassEntrant
	// classLate is an entrant that would probably reach its deadline while it holds the row.
	classLate
	classCount
)

// maxPassCount is how many arrivals may pass the first wait of a class before it joins the class ahead, so that none starves.
const maxPassCount = 16

// maxReaderDelay is about how long slow writers may pass a reader.
const maxReaderDelay = 100 * time.Millisecond

// waitQueue is the waits of one lock, in one list that is sorted by Class.
type waitQueue[T any] struct {
	head *Request[T]
	// tails has the last wait of each class, or nil.
	tails      [classCount]*Request[T]
	passCounts [classCount]uint8
	// readerCounts has the number of shared and increment waits of each class. Here both are called readers.
	readerCounts [classCount]int32
	// meanHoldTime is the mean time between grants, of which lastGrantTime is the latest, or 0.
	meanHoldTime, lastGrantTime time.Duration
	// stallStart is the latest of the first wait, the last grant and the last stall that DetectStall reported.
	stallStart time.Duration
	// expediteCount counts toward maxPassCount, at which the oldest queue blocker is promoted.
	expediteCount int
	// writerGrantCount counts toward maxPassCount, at which the readers are promoted.
	writerGrantCount uint8
	convoy           convoy[T]
}

// findLastBefore returns the last wait of the classes ahead of class, or nil.
func (q *waitQueue[T]) findLastBefore(class Class) (last *Request[T]) {
	for _, tail := range q.tails[:class] {
		if tail != nil {
			last = tail
		}
	}
	return last
}

// addArrival inserts wait at the end of its class.
func (q *waitQueue[T]) addArrival(wait *Request[T]) {
	q.insertAfter(q.findLastBefore(wait.class+1), wait)
	q.countPass(wait.class)
}

// countPass records that a wait of class has passed those of all later classes.
func (q *waitQueue[T]) countPass(class Class) {
	for passed := max(class+1, ClassHolder); passed < classCount; passed++ {
		if q.tails[passed] == nil {
			continue
		}
		q.passCounts[passed]++
		if q.passCounts[passed] == maxPassCount {
			q.passCounts[passed] = 0
			q.advanceFirst(passed)
		}
	}
}

// countWriterGrant gives all readers but the late ones the turn after maxPassCount writers, or maxReaderDelay.
// They share that turn, so a row that its writers overload still serves any number of readers.
func (q *waitQueue[T]) countWriterGrant() {
	if q.readerCounts[ClassQueueBlocker]+q.readerCounts[ClassHolder]+q.readerCounts[ClassEntrant] == 0 {
		q.writerGrantCount = 0
		return
	}
	if q.writerGrantCount++; q.writerGrantCount < maxPassCount && time.Duration(q.writerGrantCount)*q.meanHoldTime < maxReaderDelay {
		return
	}
	q.writerGrantCount = 0
	lastPromoted := q.findLastBefore(ClassQueueBlocker)
	for class := ClassEntrant; class >= ClassQueueBlocker; class-- {
		// The readers have arrived since the last turn, so a search from the tail passes only recent writers.
		for wait := q.tails[class]; q.readerCounts[class] > 0; {
			previous := wait.previous
			if wait.Mode != model.Exclusive {
				q.remove(wait)
				wait.class = classPromoted
				q.insertAfter(lastPromoted, wait)
			}
			wait = previous
		}
	}
}

// moveToEnd makes wait the last of class.
func (q *waitQueue[T]) moveToEnd(wait *Request[T], class Class) {
	q.remove(wait)
	wait.class = class
	q.insertAfter(q.findLastBefore(class+1), wait)
}

// advanceFirst makes the first wait of class, which is not the head, the last of the class ahead.
func (q *waitQueue[T]) advanceFirst(class Class) {
	previous := q.findLastBefore(class)
	first := previous.next
	q.remove(first)
	first.class--
	first.Deadline = 0 // A deadline ends no wait, so it could otherwise defer this one forever.
	q.insertAfter(previous, first)
}

// moveToFront makes wait the first of class.
func (q *waitQueue[T]) moveToFront(wait *Request[T], class Class) {
	q.remove(wait)
	wait.class = class
	q.insertAfter(q.findLastBefore(class), wait)
}

// deferLateEntrants runs when the head can be granted. In a queue that is longer than its callers' deadlines, every wait
// would otherwise be granted just before its cancel. A late entrant still gets the row if nobody else needs it.
func (q *waitQueue[T]) deferLateEntrants(now time.Duration) {
	if q.lastGrantTime > 0 {
		const sampleCount = 4
		// The bound keeps one slow holder from making every wait late.
		holdTime := min(now-q.lastGrantTime, 4*q.meanHoldTime+time.Millisecond)
		q.meanHoldTime += (holdTime - q.meanHoldTime) / sampleCount
	}
	q.lastGrantTime, q.stallStart = now, now
	for q.head.class == ClassEntrant && q.head.Deadline != 0 && q.head.Deadline < now+2*q.meanHoldTime {
		q.moveToFront(q.head, classLate)
	}
}

// insertAfter links wait behind previous, or at the head if previous is nil. That must keep the list sorted.
func (q *waitQueue[T]) insertAfter(previous, wait *Request[T]) {
	q.countReader(wait, 1)
	wait.previous = previous
	if previous == nil {
		wait.next, q.head = q.head, wait
	} else {
		wait.next, previous.next = previous.next, wait
	}
	if wait.next != nil {
		wait.next.previous = wait
	}
	if wait.next == nil || wait.next.class != wait.class {
		q.tails[wait.class] = wait
	}
}

func (q *waitQueue[T]) remove(wait *Request[T]) {
	assert(wait.Txn.Wait == wait, "remove: wait is not queued")
	q.countReader(wait, -1)
	if q.tails[wait.class] == wait {
		q.tails[wait.class] = wait.previous
		if wait.isFirstOfClass() {
			q.tails[wait.class] = nil
		}
	}
	if wait.previous == nil {
		q.head = wait.next
	} else {
		wait.previous.next = wait.next
	}
	if wait.next != nil {
		wait.next.previous = wait.previous
	}
	wait.previous, wait.next = nil, nil
}

func (q *waitQueue[T]) countReader(wait *Request[T], delta int32) {
	if wait.Mode != model.Exclusive {
		q.readerCounts[wait.class] += delta
	}
}

func (r *Request[T]) isFirstOfClass() bool { return r.previous == nil || r.previous.class != r.class }
