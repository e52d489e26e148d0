package begincredit

import (
	"cmp"
	"container/heap"
	"math"
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/timers"
)

// deadlineMarginDivisor leaves that share of a deadline's time to deliver a refusal in a busy process.
const deadlineMarginDivisor = 8

// queuedCall is a copy of a first call that has not been sent.
type queuedCall struct {
	call      *pb.Call
	byteCount int
	// age puts retries and the calls that a failure has moved first. dueTime and then sequence order the others.
	age, sequence      uint64
	queueTime, dueTime time.Duration
	window             *window
	// heapIndex is -1 once the call only waits for its lock timeout.
	heapIndex int
	// timer is nil for a call without a lock timeout or a deadline.
	timer *timers.Timer
}

func (c *queuedCall) joinWindow(w *window) {
	c.window = w
	heap.Push(&w.backlog, c)
}

func (c *queuedCall) leaveWindow() {
	if c.heapIndex >= 0 {
		heap.Remove(&c.window.backlog, c.heapIndex)
	}
}

// computeLastSendTime returns the time after which the call's lock timeout or deadline would pass in the node.
func (c *queuedCall) computeLastSendTime() time.Duration {
	margin, waitTime := c.window.minDeadline+targetDelay, time.Duration(math.MaxInt64)
	if timeout := convertLimit(c.call.GetTimeoutUs()); timeout > 0 {
		waitTime = timeout - min(margin, timeout/2)
	}
	if deadline := convertLimit(c.call.GetDeadlineUs()); deadline > 0 {
		waitTime = min(waitTime, deadline-max(margin, deadline/deadlineMarginDivisor))
	}
	return c.queueTime + waitTime
}

// convertLimit bounds the result, so that its sum with a time cannot overflow.
func convertLimit(microseconds uint64) time.Duration {
	return time.Duration(min(microseconds, 1<<50)) * time.Microsecond
}

// reduceLimit keeps a limit of 0, which means none, apart from one that has passed.
func reduceLimit(microseconds uint64, elapsed time.Duration) uint64 {
	return microseconds - min(uint64(elapsed.Microseconds()), max(microseconds, 1)-1)
}

// callHeap implements heap.Interface.
type callHeap []*queuedCall

func (h callHeap) Len() int { return len(h) }

func (h callHeap) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[i].age, h[j].age), cmp.Compare(h[i].dueTime, h[j].dueTime), cmp.Compare(h[i].sequence, h[j].sequence)) < 0
}

func (h callHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *callHeap) Push(element any) {
	added, _ := element.(*queuedCall)
	added.heapIndex, *h = len(*h), append(*h, added)
}

func (h *callHeap) Pop() any {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	(*h)[lastIndex], *h, last.heapIndex = nil, (*h)[:lastIndex], -1
	return last
}
