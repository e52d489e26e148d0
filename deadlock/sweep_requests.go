package deadlock

import (
	"slices"
	"time"
)

// maxRequestSize is large because the rest waits for a round trip. The receiver works through a request in batches.
const maxRequestSize = 1 << 14

const maxCongestionDelay = 500 * time.Millisecond

// A sweep starts with initialRequestWindow requests in flight, and each answer without an older sweep allows
// requestWindowGrowth more. All sweeps ask the lowest shards first, so those of one graph meet and merge before each has asked every shard.
const (
	initialRequestWindow = 8
	requestWindowGrowth  = 8
)

// requestBatcher keeps at most one request of a sweep in flight to each shard,
// so that all the waiters that are found meanwhile share the next one.
type requestBatcher struct {
	// unsent has an entry for each shard that owes a report or is in idleShards.
	unsent map[ShardID]*sweepRequest
	// idleShards have no request in flight.
	idleShards []ShardID
	// window limits the shards of unsent that are not idle.
	window int
	// peakShardCount is the largest size of unsent.
	peakShardCount int
	sentCount      int
	// sentAt has the time of the last request to each shard.
	sentAt           map[ShardID]time.Duration
	longestRoundTrip time.Duration
}

// newRequestBatcher returns a batcher to which localShard owes a report.
func newRequestBatcher(localShard ShardID) requestBatcher {
	return requestBatcher{unsent: map[ShardID]*sweepRequest{localShard: {}}, sentAt: map[ShardID]time.Duration{}, window: initialRequestWindow}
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

func (b *requestBatcher) markAnswered(shard ShardID, now time.Duration) {
	b.idleShards = append(b.idleShards, shard)
	if sentAt, isSent := b.sentAt[shard]; isSent {
		b.longestRoundTrip = max(b.longestRoundTrip, now-sentAt)
	}
}

// getCongestionDelay returns the part of the longest round trip that a wait for a report's budget cannot explain.
// An unreachable shard does not add to it, so timeouts that grow with it still detect a failure as soon.
func (b *requestBatcher) getCongestionDelay() time.Duration {
	return min(max(b.longestRoundTrip-budgetWindow, 0), maxCongestionDelay)
}

// sendRequests calls send for the idle shards that have something to report, as far as window allows, and forgets the others.
func (b *requestBatcher) sendRequests(id sweepID, now, minWaitAge time.Duration, send func(ShardID, messageBody)) {
	inFlightCount, deferredShards := len(b.unsent)-len(b.idleShards), b.idleShards[:0]
	if len(b.unsent) > b.window {
		slices.Sort(b.idleShards)
	}
	for _, shard := range b.idleShards {
		next := b.unsent[shard]
		if next == nil || len(next.waiters)+len(next.roots) == 0 {
			delete(b.unsent, shard)
			continue
		}
		if inFlightCount >= b.window {
			deferredShards = append(deferredShards, shard)
			continue
		}
		inFlightCount++
		b.sentCount++
		b.sentAt[shard] = now
		send(shard, &sweepRequest{
			sweep: id, minWaitAge: minWaitAge,
			waiters: takeBatch(&next.waiters, maxRequestSize), roots: takeBatch(&next.roots, maxRequestSize),
		})
	}
	b.idleShards = deferredShards
}

// hasNarrowed reports whether three quarters of the shards have finished answering.
func (b *requestBatcher) hasNarrowed() bool { return len(b.unsent) <= (b.peakShardCount+3)/4 }
