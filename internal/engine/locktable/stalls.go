package locktable

import "time"

// minStallTime without a grant makes a queue of two or more waits stalled. See journal/stalled-queues.md.
const minStallTime = 50 * time.Millisecond

// DetectStall must be called for each new wait. It reports whether that has joined a stalled queue, at most once per minStallTime.
func (r *Request[T]) DetectStall(now time.Duration) bool {
	queue := r.lock.queue
	isAlone := queue.head.next == nil
	if !isAlone && now-queue.stallStart < minStallTime {
		return false
	}
	queue.stallStart = now
	return !isAlone
}

// Expedite moves the wait of a transaction that stalls another queue to the front of ClassQueueBlocker.
// The busiest stalled queues ask most often, so their holders stay nearest to the front.
func (t *Table[T]) Expedite(wait *Request[T]) {
	if wait.class < ClassQueueBlocker || wait.class == ClassQueueBlocker && wait.isFirstOfClass() {
		return
	}
	queue := wait.lock.queue
	queue.moveToFront(wait, ClassQueueBlocker)
	queue.countPass(ClassQueueBlocker)
	if queue.expediteCount++; queue.expediteCount >= maxPassCount {
		queue.promoteOldestQueueBlocker()
	}
	t.markChanged(wait.lock)
}

// promoteOldestQueueBlocker keeps Expedite from starving a wait. A long
// scan postpones the next one, so that a call of Expedite takes constant amortized time.
func (q *waitQueue[T]) promoteOldestQueueBlocker() {
	oldest, scannedCount := q.tails[ClassQueueBlocker], 0
	for wait := oldest; wait != nil && wait.class == ClassQueueBlocker; wait = wait.previous {
		if scannedCount++; wait.Since < oldest.Since {
			oldest = wait
		}
	}
	q.expediteCount = -scannedCount / maxPassCount
	q.moveToEnd(oldest, classPromoted)
}
