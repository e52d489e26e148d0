package engine

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/flatmap"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// The values are discussed in journal/bulk-resolutions.md.
const (
	// An iteration delivers up to baseBulkShare small bulk messages, and one more for each of its other messages.
	baseBulkShare     = 128
	maxExtraBulkShare = 512
	// sharePerLockRequest offsets scaleShare, so that a backlog of other transactions cannot delay cycles beyond P3.
	sharePerLockRequest = 8
	// A burst is a series of bulk messages without a gap of maxBurstGap.
	maxBurstGap = 250 * time.Millisecond
	// From batchingAge of a burst on, messages accumulate for bulkDelay in a queue that was empty.
	batchingAge = 50 * time.Millisecond
	bulkDelay   = time.Millisecond
	// From escalationAge on, the share is doubled, because of the time limit of P3.
	escalationAge = config.MaxBreakTime / 4
)

// bulkQueue gives mass resolutions a bounded share of each loop iteration, so that they delay no other cycle or transaction.
type bulkQueue struct {
	context *loop.Context
	deliver messageHandler
	// probes wait for all of resolutions. Each probe that returns causes more of those, whose pins must not expire in a backlog.
	resolutions, probes shardBatches
	startAt             time.Duration

	// lockRequestCount is the number of lock requests in this iteration.
	lockRequestCount              int
	burstStartedAt, lastArrivalAt time.Duration
}

func (q *bulkQueue) addMessage(from model.NodeID, envelope wire.Envelope) {
	now := q.context.Now()
	if q.lastArrivalAt == 0 || now-q.lastArrivalAt > maxBurstGap {
		q.burstStartedAt = now
	}
	q.lastArrivalAt = now
	if q.isEmpty() && now-q.burstStartedAt >= batchingAge {
		q.startAt = now + bulkDelay
		q.context.Schedule(bulkDelay, func() {}) // starts an iteration
	}
	if envelope.IsProbe() {
		q.probes.addMessage(from, envelope)
	} else {
		q.resolutions.addMessage(from, envelope)
	}
}

func (q *bulkQueue) isEmpty() bool { return len(q.resolutions.turns)+len(q.probes.turns) == 0 }

// finishIteration delivers the share of an iteration that has had otherCount other messages.
func (q *bulkQueue) finishIteration(otherCount int) {
	lockRequestCount := q.lockRequestCount
	q.lockRequestCount = 0
	if q.context.Now() < q.startAt {
		return
	}
	share := baseBulkShare + min(otherCount, maxExtraBulkShare)
	share = min(share, scaleShare(q.context, share)+sharePerLockRequest*lockRequestCount)
	if q.lastArrivalAt-q.burstStartedAt > escalationAge {
		share *= 2
	}
	q.context.IsDeliveringBulk = true
	share -= q.resolutions.deliverMessages(q.context, share, q.deliver)
	q.probes.deliverMessages(q.context, share, q.deliver)
	q.context.IsDeliveringBulk = false
	if !q.isEmpty() {
		q.context.Schedule(time.Nanosecond, func() {})
	}
}

// shardBatches delivers messages shard by shard, so a shard's fences share a Raft entry, and its tables stay in the CPU cache.
type shardBatches struct {
	byRoute flatmap.Map[wire.Route, *messageQueue]
	// turns has exactly the batches that are not empty, in the order of delivery.
	turns []*messageQueue
}

func (b *shardBatches) addMessage(from model.NodeID, envelope wire.Envelope) {
	batch := b.byRoute.Get(envelope.Route)
	if batch == nil {
		batch = new(messageQueue)
		b.byRoute.Set(envelope.Route, batch)
	}
	if batch.isEmpty() {
		b.turns = append(b.turns, batch)
	}
	batch.addMessage(from, envelope)
}

func (b *shardBatches) deliverMessages(context *loop.Context, maxCost int, deliver messageHandler) (cost int) {
	for cost < maxCost && len(b.turns) > 0 {
		batch := b.turns[0]
		b.turns = b.turns[1:]
		cost += batch.deliverMessages(context, maxCost-cost, deliver)
		if !batch.isEmpty() {
			b.turns = append(b.turns, batch)
		}
	}
	return cost
}
