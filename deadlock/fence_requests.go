package deadlock

import (
	"cmp"
	"slices"
	"time"
)

// maxPeerFences is the largest number of a victim's shards that tell each other of their
// releases. Above it they tell one collector, which costs a second hop but is linear in messages.
const maxPeerFences = 4

// fenceRequests is the resolver's record of the fences that one wait needs before it can be aborted.
type fenceRequests struct {
	// durableShards is a subset of Wait.HeldShards.
	durableShards []ShardID
	// nextRequestAt is the earliest time at which the resolver requests the missing fences.
	nextRequestAt time.Duration
	// mayHaveMissedReplies is set for a moved wait. The replies to requests that a Hint caused may have gone to the old lock table.
	mayHaveMissedReplies bool
	// hasTimedOut is set if the last attempt that expired lacked a requested fence.
	hasTimedOut bool
	// isIntentPending is set from IntentKeeper.CommitIntent until its completion.
	isIntentRequested, isIntentPending bool
}

// hasAllFences reports whether the decision needs no further fence or intent. One
// shard releases all of a transaction's locks in one step, and needs none.
func (w *waitState) hasAllFences() bool {
	return !w.fences.isIntentPending && (len(w.HeldShards) < 2 || len(w.fences.durableShards) == len(w.HeldShards))
}

// fenceRequester obtains the fences and the intent of each victim.
type fenceRequester struct {
	env *environment
	// onProgress runs when an intent is complete.
	onProgress func(victim *waitState)
}

// requestFences asks for each fence that victim still needs, unless a recent request may still be answered.
func (q *fenceRequester) requestFences(victim *waitState, flag bulkFlag) {
	q.requestIntent(victim)
	if len(victim.HeldShards) > 1 && q.env.host.Now() >= victim.fences.nextRequestAt {
		q.postponeFenceRequests(victim)
		q.sendFenceRequests(waitLocation{wait: victim.ID, shard: q.env.shard}, victim.HeldShards, victim.fences.durableShards, flag)
	}
}

// postponeFenceRequests lasts less than an attempt, so the attempt after an expired one can repeat lost requests.
func (q *fenceRequester) postponeFenceRequests(victim *waitState) {
	victim.fences.nextRequestAt = q.env.host.Now() + q.env.options.PinDuration/2
}

// sendFenceRequests asks each of heldShards, except durableShards, for a fence. They reply to the shard of victim.
func (q *fenceRequester) sendFenceRequests(victim waitLocation, heldShards, durableShards []ShardID, flag bulkFlag) {
	collector := []ShardID{chooseCollector(victim.wait.Txn, heldShards)}
	for _, shard := range heldShards {
		if slices.Contains(durableShards, shard) {
			continue
		}
		request := &fenceRequest{bulkFlag: flag, victim: victim, shards: heldShards}
		if len(heldShards) > maxPeerFences && shard != collector[0] {
			request.shards = collector
		}
		q.env.send(shard, request)
	}
}

// chooseCollector returns the first of shards in an order that is fixed for txn. Fences of several
// waits can coexist, and each depends on an earlier shard, so they never depend on each other in a cycle.
func chooseCollector(txn TxnID, shards []ShardID) ShardID {
	return slices.MinFunc(shards, func(left, right ShardID) int {
		return cmp.Compare((txn.Sequence+uint64(left))*hashMultiplier, (txn.Sequence+uint64(right))*hashMultiplier)
	})
}

func (s *resolver) handleFenceReply(reply *fenceReply) {
	victim := s.graph.findWait(reply.wait)
	if victim == nil {
		return
	}
	if !slices.Contains(victim.fences.durableShards, reply.shard) {
		victim.fences.durableShards = append(victim.fences.durableShards, reply.shard)
	}
	for _, r := range victim.resolutions {
		s.queue.observeReply(r, s.env.host.Now(), roundTripHops)
	}
	s.continueIfFenced(victim)
}

func (s *resolver) continueIfFenced(victim *waitState) {
	if victim.hasAllFences() {
		for _, r := range victim.resolutions {
			s.requestPinsIfReady(r)
		}
		s.decideIfReady(victim)
	}
}
