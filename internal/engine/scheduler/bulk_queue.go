package scheduler

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/flatmap"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// maxShardTurnLength is the number of consecutive messages that one shard gets while others have some.
const maxShardTurnLength = 128

// bulkQueue holds the messages of mass resolutions.
type bulkQueue struct {
	// probes wait for all of resolutions. Each probe that returns causes more of those, whose pins must not expire in a backlog.
	resolutions, probes shardQueues
}

func (q *bulkQueue) isEmpty() bool { return len(q.resolutions.turns)+len(q.probes.turns) == 0 }

// getDelay returns the age of the next message of either kind, or 0.
func (q *bulkQueue) getDelay(now time.Duration) time.Duration {
	return max(q.resolutions.getDelay(now), q.probes.getDelay(now))
}

// getOpenBatch is queue.getOpenBatch for envelope.
func (q *bulkQueue) getOpenBatch(envelope wire.Envelope, pool *batchPool) *batch {
	if envelope.IsProbe() {
		return q.probes.getOpenBatch(envelope.Route, pool)
	}
	return q.resolutions.getOpenBatch(envelope.Route, pool)
}

func (q *bulkQueue) runNext(run func(*batch, *input)) {
	if len(q.resolutions.turns) > 0 {
		q.resolutions.runNext(run)
	} else {
		q.probes.runNext(run)
	}
}

// shardQueues delivers messages shard by shard, so a shard's fences share a Raft entry, and its tables stay in the CPU cache.
type shardQueues struct {
	byRoute flatmap.Map[wire.Route, *queue]
	// turns has exactly the queues that are not empty, in the order of delivery.
	turns      []*queue
	turnLength int
}

func (q *shardQueues) getDelay(now time.Duration) time.Duration {
	if len(q.turns) == 0 {
		return 0
	}
	return q.turns[0].getDelay(now)
}

func (q *shardQueues) getOpenBatch(route wire.Route, pool *batchPool) *batch {
	target := q.byRoute.Get(route)
	if target == nil {
		target = &queue{pool: pool}
		q.byRoute.Set(route, target)
	}
	if target.isEmpty() {
		q.turns = append(q.turns, target)
	}
	return target.getOpenBatch()
}

func (q *shardQueues) runNext(run func(*batch, *input)) {
	current := q.turns[0]
	current.runNext(run)
	if q.turnLength++; q.turnLength < maxShardTurnLength && !current.isEmpty() {
		return
	}
	q.turns, q.turnLength = q.turns[1:], 0
	if !current.isEmpty() {
		q.turns = append(q.turns, current)
	}
}
