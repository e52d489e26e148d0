package scheduler

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/prefetch"
)

// MaxQueuedBytes bounds the messages in an Inbox, and those that a Scheduler has taken from it. One frame may exceed each.
const MaxQueuedBytes = 8 << 20

// maxFreeBytes bounds the capacity that a batchPool keeps.
const maxFreeBytes = MaxQueuedBytes

// batchPool keeps processed batches, so that steady traffic allocates nothing.
type batchPool struct {
	free      []*batch
	freeBytes int
}

func (p *batchPool) takeBatch() *batch {
	last := len(p.free) - 1
	if last < 0 {
		return new(batch)
	}
	taken := p.free[last]
	p.free[last], p.free, p.freeBytes = nil, p.free[:last], p.freeBytes-taken.getCapacity()
	return taken
}

func (p *batchPool) returnBatch(processed *batch) {
	if p.freeBytes+processed.getCapacity() <= maxFreeBytes {
		*processed = batch{inputs: processed.inputs[:0], payloads: processed.payloads[:0], urgentIndexes: processed.urgentIndexes[:0]}
		p.free, p.freeBytes = append(p.free, processed), p.freeBytes+processed.getCapacity()
	}
}

// queue is the unprocessed input of one class. None of its batches is empty.
type queue struct {
	pool    *batchPool
	batches []*batch
	// nextIndex is that of the first unprocessed input in batches[0].
	nextIndex int
	// byteCount is the size of the batches from addBatch.
	byteCount int
	// The next urgent message is batches[urgentBatchIndex].urgentIndexes[urgentIndex], or a later one.
	urgentBatchIndex, urgentIndex int
}

func (q *queue) isEmpty() bool { return len(q.batches) == 0 }

func (q *queue) hasInputBefore(limit time.Duration) bool {
	return !q.isEmpty() && q.batches[0].inputs[q.nextIndex].arrivalTime <= limit
}

// getDelay returns the age of the oldest input, or 0.
func (q *queue) getDelay(now time.Duration) time.Duration {
	if q.isEmpty() {
		return 0
	}
	return max(now-q.batches[0].inputs[q.nextIndex].arrivalTime, 0)
}

func (q *queue) addBatch(added *batch) {
	q.batches, q.byteCount = append(q.batches, added), q.byteCount+added.getSize()
}

// getOpenBatch returns a batch to which the caller must add an input. It is never one that is being processed.
func (q *queue) getOpenBatch() *batch {
	const maxOpenBatchBytes = 64 << 10
	if last := len(q.batches) - 1; last < 0 || last == 0 && q.nextIndex > 0 || q.batches[last].getSize() >= maxOpenBatchBytes {
		q.batches = append(q.batches, q.pool.takeBatch())
	}
	return q.batches[len(q.batches)-1]
}

// runNext passes the oldest input to run, which may add to the queue but must not retain the input.
func (q *queue) runNext(run func(*batch, *input)) {
	first := q.batches[0]
	if q.nextIndex == 0 {
		prefetch.LoadSlice(first.payloads)
	}
	next := &first.inputs[q.nextIndex]
	q.nextIndex++
	if !next.wasExpedited {
		run(first, next)
	}
	if next.callback != nil {
		next.callback = nil
	}
	if q.nextIndex == len(first.inputs) {
		q.removeFirstBatch()
	}
}

func (q *queue) removeFirstBatch() {
	first := q.batches[0]
	q.batches[0] = nil
	if len(q.batches) == 1 {
		q.batches = q.batches[:0] // keeps the capacity
	} else {
		q.batches = q.batches[1:]
	}
	q.nextIndex, q.byteCount = 0, max(q.byteCount-first.getSize(), 0)
	if q.urgentBatchIndex > 0 {
		q.urgentBatchIndex--
	} else {
		q.urgentIndex = 0
	}
	q.pool.returnBatch(first)
}

// findUrgent returns the oldest unprocessed urgent message that skipUrgent has not passed, or nil.
func (q *queue) findUrgent() (*batch, *input) {
	for ; q.urgentBatchIndex < len(q.batches); q.urgentBatchIndex, q.urgentIndex = q.urgentBatchIndex+1, 0 {
		candidate := q.batches[q.urgentBatchIndex]
		for ; q.urgentIndex < len(candidate.urgentIndexes); q.urgentIndex++ {
			if index := int(candidate.urgentIndexes[q.urgentIndex]); q.urgentBatchIndex > 0 || index >= q.nextIndex {
				return candidate, &candidate.inputs[index]
			}
		}
	}
	return nil, nil
}

func (q *queue) skipUrgent() { q.urgentIndex++ }
