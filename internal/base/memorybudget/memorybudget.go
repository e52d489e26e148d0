package memorybudget

import (
	"math"
	"sync/atomic"
)

// MinNodeBytes is the least memory with which a node starts.
const MinNodeBytes = 384 << 20

// Budget names one kind of buffer.
type Budget uint8

// The budgets of each event loop.
const (
	// CommitValues bounds the values of unfinished commits, once for bulk inputs and once for the others.
	CommitValues Budget = iota
	// ReadValues bounds the values that unanswered calls have read.
	ReadValues
	// PendingCalls bounds the keys, steps and writes of calls that wait for locks.
	PendingCalls
	// DelayedCalls bounds the first calls that wait for admission.
	DelayedCalls
	loopBudgetCount
)

// The budgets of the whole node.
const (
	// DirtyRows bounds the writes that no durable checkpoint holds.
	DirtyRows = loopBudgetCount + iota
	// RaftEntries bounds the applied entries that are kept for lagging replicas.
	RaftEntries
	// Requests bounds the large requests that are being received, once for streams and once for unary calls.
	Requests
	// UnreadReplies bounds the replies that clients have not read.
	UnreadReplies
	// SnapshotReads bounds each stage of snapshot reads: pages in flight, results being built, and unsent responses.
	SnapshotReads
	// ChangeStreams bounds the streams of changes, each of which has a fixed share.
	ChangeStreams
	// LogRecovery bounds the Raft log's segments that are decoded ahead of their replay.
	LogRecovery
	budgetCount
)

// rule gives a budget 1/divisor of the memory, which the event loops share, within bounds for one of them.
// The shares add up to more than the memory, because no load fills most of the buffers at once.
type rule struct{ divisor, minBytes, maxBytes int64 }

// Each minimum lets the largest valid request proceed. A connection gets a quarter of Requests and of SnapshotReads.
var rules = [budgetCount]rule{
	CommitValues:  {32, 4 << 20, 32 << 20},
	ReadValues:    {32, 8 << 20, 64 << 20},
	PendingCalls:  {16, 8 << 20, 256 << 20},
	DelayedCalls:  {32, 4 << 20, 128 << 20},
	RaftEntries:   {16, 8 << 20, 512 << 20},
	DirtyRows:     {5, 64 << 20, math.MaxInt32},
	Requests:      {16, 64 << 20, 256 << 20},
	UnreadReplies: {4, 64 << 20, 512 << 20},
	SnapshotReads: {32, 32 << 20, 128 << 20},
	ChangeStreams: {8, 64 << 20, math.MaxInt32},
	LogRecovery:   {4, 64 << 20, 512 << 20},
}

// limits has 0 for a budget that has its maximum.
var limits [budgetCount]atomic.Int64

// SetMemory sizes all budgets for a node with memoryBytes and loopCount event loops. It must precede the start of that node.
func SetMemory(memoryBytes int64, loopCount int) {
	for budget := range budgetCount {
		limits[budget].Store(budget.computeBytes(memoryBytes, loopCount))
	}
}

func (b Budget) computeBytes(memoryBytes int64, loopCount int) int64 {
	if b < loopBudgetCount {
		memoryBytes /= int64(loopCount)
	}
	return min(max(memoryBytes/rules[b].divisor, rules[b].minBytes), rules[b].maxBytes)
}

// GetBytes returns the budget's limit.
func (b Budget) GetBytes() int {
	if limit := limits[b].Load(); limit != 0 {
		return int(limit)
	}
	return int(rules[b].maxBytes)
}
