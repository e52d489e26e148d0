package deadlock

import (
	"container/heap"

	"github.com/edgechase/edgechase/deadlock/internal/acyclic"
)

// heldLockIndex lists the locks that each waiter of a sweptGraph holds. It excludes what is reported after its creation.
type heldLockIndex struct {
	// unjoinedHolders has, for each lock, the holders that are not yet in entries.
	unjoinedHolders [][]TxnID
	joinedLockCount int
	// lastEntries has, for each waiterIndex, the end of a linked list in entries. Entry 0 stands for none.
	lastEntries []int32
	entries     []heldLock
}

type heldLock struct {
	lock          acyclic.Vertex
	previousEntry int32
}

func newHeldLockIndex(graph *sweptGraph) heldLockIndex {
	index := heldLockIndex{lastEntries: make([]int32, len(graph.waiters)), entries: make([]heldLock, 1, 1+graph.entryCount)}
	for _, lock := range graph.locks {
		index.unjoinedHolders = append(index.unjoinedHolders, lock.holders)
	}
	return index
}

// joinHolders adds up to maxCount holders to the index.
func (x *heldLockIndex) joinHolders(graph *sweptGraph, maxCount int) (isDone bool) {
	for ; x.joinedLockCount < len(x.unjoinedHolders); x.joinedLockCount++ {
		holders := &x.unjoinedHolders[x.joinedLockCount]
		for _, holder := range takeBatch(holders, maxCount) {
			maxCount--
			if waiter, isWaiting := graph.waiterIndexes[hashTxnID(holder)]; isWaiting && int(waiter) < len(x.lastEntries) {
				x.entries = append(x.entries, heldLock{lock: acyclic.Vertex(x.joinedLockCount), previousEntry: x.lastEntries[waiter]})
				x.lastEntries[waiter] = int32(len(x.entries) - 1)
			}
		}
		if len(*holders) > 0 {
			return false
		}
	}
	return true
}

func (x *heldLockIndex) appendLocks(locks []acyclic.Vertex, waiter waiterIndex) []acyclic.Vertex {
	for entry := x.lastEntries[waiter]; entry != 0; entry = x.entries[entry].previousEntry {
		locks = append(locks, x.entries[entry].lock)
	}
	return locks
}

// bestFirstHeap is the reverse of the victim order. Waits that only queue order blocks
// come last, because granting one of them ends its cycle without an abort.
type bestFirstHeap struct {
	waiters []sweptWaiter
	keys    []waiterKey
}

// waiterKey repeats the fields that decide most comparisons, so that the heap fits in the CPU cache.
type waiterKey struct {
	age          Timestamp
	index        waiterIndex
	priority     uint8
	isCompatible bool
}

func newBestFirstHeap(waiters []sweptWaiter) bestFirstHeap {
	h := bestFirstHeap{waiters: waiters, keys: make([]waiterKey, 0, len(waiters))}
	for index, waiter := range waiters {
		if !waiter.isVictim {
			h.keys = append(h.keys, waiterKey{waiter.age, waiterIndex(index), waiter.priority, waiter.isCompatible})
		}
	}
	heap.Init(&h)
	return h
}

func (h *bestFirstHeap) takeBest() waiterIndex {
	best := h.keys[0].index
	heap.Pop(h)
	return best
}

func (h *bestFirstHeap) Len() int { return len(h.keys) }

func (h *bestFirstHeap) Less(leftIndex, rightIndex int) bool {
	switch left, right := &h.keys[leftIndex], &h.keys[rightIndex]; {
	case left.isCompatible != right.isCompatible:
		return right.isCompatible
	case left.priority == right.priority && left.age != right.age:
		return left.age < right.age
	default:
		return compareMembers(h.waiters[left.index].member, h.waiters[right.index].member) > 0
	}
}

func (h *bestFirstHeap) Swap(left, right int) {
	h.keys[left], h.keys[right] = h.keys[right], h.keys[left]
}

func (*bestFirstHeap) Push(any) { panic("deadlock: a plan's waiters are fixed when it begins") }

func (h *bestFirstHeap) Pop() any {
	h.keys = h.keys[:len(h.keys)-1]
	return nil
}
