package admission

import (
	"container/heap"
	"time"
)

// delay is a transaction that waits at a gate.
type delay struct {
	ticket *Ticket
	age    uint64
	since  time.Duration
	start  func()
	queue  *delayQueue
	index  int // in queue
}

func (d *delay) joinQueue(queue *delayQueue) {
	d.queue = queue
	heap.Push(queue, d)
}

// delayQueue implements heap.Interface, with the oldest transaction first.
type delayQueue []*delay

func (q delayQueue) Len() int           { return len(q) }
func (q delayQueue) Less(i, j int) bool { return q[i].age < q[j].age }

func (q delayQueue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].index, q[j].index = i, j
}

func (q *delayQueue) Push(element any) {
	added, _ := element.(*delay)
	added.index = len(*q)
	*q = append(*q, added)
}

func (q *delayQueue) Pop() any {
	lastIndex := len(*q) - 1
	last := (*q)[lastIndex]
	(*q)[lastIndex] = nil
	*q = (*q)[:lastIndex]
	return last
}
