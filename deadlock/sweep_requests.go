package deadlock

import "time"

// maxRequestSize is large because the rest waits for a round trip. The receiver works through a request in batches.
const maxRequestSize = 1 << 14

// requestBatcher keeps at most one request of a sweep in flight to each shard,
// so that all the waiters that are found meanwhile share the next one.
type requestBatcher struct {
	// unsent has an entry for each shard that owes a report or is in idleShards.
	unsent map[ShardID]*sweepRequest
	// idleShards have no request in flight.
	idleShards []ShardID
	// peakShardCount is the largest size of unsent.
	peakShardCount int
	sentCount      int
}

// getNextRequest returns the request to shard that is still being filled.
func (b *requestBatcher) getNextRequest(shard ShardID) *sweepRequest {
	request := b.unsent[shard]
	if request == nil {
		request = new(sweepRequest)
		b.unsent[shard], b.idleShards = request, append(b.idleShards, shard)
		b.peakShardCount = max(b.peakShardCount, len(b.unsent))
	}
	return request
}

func (b *requestBatcher) markAnswered(shard ShardID) { b.idleShards = append(b.idleShards, shard) }

// sendRequests calls send for each idle shard that has something to report, and forgets the others.
func (b *requestBatcher) sendRequests(id sweepID, minWaitAge time.Duration, send func(ShardID, messageBody)) {
	for _, shard := range b.idleShards {
		next := b.unsent[shard]
		if next == nil || len(next.waiters)+len(next.roots) == 0 {
			delete(b.unsent, shard)
			continue
		}
		b.sentCount++
		send(shard, &sweepRequest{
			sweep: id, minWaitAge: minWaitAge,
			waiters: takeBatch(&next.waiters, maxRequestSize), roots: takeBatch(&next.roots, maxRequestSize),
		})
	}
	b.idleShards = b.idleShards[:0]
}

// hasNarrowed reports whether three quarters of the shards have finished answering.
func (b *requestBatcher) hasNarrowed() bool { return len(b.unsent) <= (b.peakShardCount+3)/4 }
