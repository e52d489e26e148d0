package engine

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// The values are discussed in journal/bulk-resolutions.md.
const (
	// An iteration delivers up to baseBulkShare bulk messages, and one more for each of its other messages.
	baseBulkShare = 128
	// A burst is a series of bulk messages without a gap of maxBurstGap.
	maxBurstGap = 250 * time.Millisecond
	// From batchingAge of a burst on, messages accumulate for bulkDelay in a queue that was empty.
	batchingAge = 50 * time.Millisecond
	bulkDelay   = time.Millisecond
	// From escalationAge on, the share is doubled, because of the time limit of P3.
	escalationAge = config.MaxBreakTime / 4
)

// bulkQueue gives mass resolutions a bounded share of each loop iteration, so that they delay no other cycle or transaction.
// It delivers their messages shard by shard, so a shard's fences share a Raft entry, and its tables stay in the CPU cache.
type bulkQueue struct {
	context *loop.Context
	deliver messageHandler
	batches map[wire.Route]*messageQueue
	// turns has exactly the batches that are not empty, in the order of delivery.
	turns   []*messageQueue
	startAt time.Duration

	burstStartedAt, lastArrivalAt time.Duration
}

func (q *bulkQueue) addMessage(from model.NodeID, envelope wire.Envelope) {
	now := q.context.Now()
	if q.lastArrivalAt == 0 || now-q.lastArrivalAt > maxBurstGap {
		q.burstStartedAt = now
	}
	q.lastArrivalAt = now
	if len(q.turns) == 0 && now-q.burstStartedAt >= batchingAge {
		q.startAt = now + bulkDelay
		q.context.Schedule(bulkDelay, func() {}) // starts an iteration
	}
	batch := q.batches[envelope.Route]
	if batch == nil {
		batch = new(messageQueue)
		q.batches[envelope.Route] = batch
	}
	if batch.isEmpty() {
		q.turns = append(q.turns, batch)
	}
	batch.addMessage(from, envelope)
}

// finishIteration delivers the share of an iteration that has had otherCount other messages.
func (q *bulkQueue) finishIteration(otherCount int) {
	if q.context.Now() < q.startAt {
		return
	}
	share := baseBulkShare + otherCount
	if q.lastArrivalAt-q.burstStartedAt > escalationAge {
		share *= 2
	}
	for share > 0 && len(q.turns) > 0 {
		batch := q.turns[0]
		q.turns = q.turns[1:]
		share -= batch.deliverMessages(q.context, share, q.deliver)
		if !batch.isEmpty() {
			q.turns = append(q.turns, batch)
		}
	}
	if len(q.turns) > 0 {
		q.context.Schedule(time.Nanosecond, func() {})
	}
}
