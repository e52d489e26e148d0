package deadlock

import (
	"cmp"
	"slices"
)

// maxPeerFences is the largest number of a victim's shards that tell each other of their
// releases. Above it they tell one collector, which costs a second hop but is linear in messages.
const maxPeerFences = 4

// fenceRequests is the resolver's record of the fences that one wait needs before it can be aborted.
type fenceRequests struct {
	// durableShards is a subset of Wait.HeldShards.
	durableShards map[ShardID]bool
	// isIntentPending is set from IntentKeeper.CommitIntent until its completion.
	isIntentRequested, isIntentPending bool
}

// hasAllFences reports whether the decision needs no further fence or intent. One
// shard releases all of a transaction's locks in one step, and needs none.
func (w *waitState) hasAllFences() bool {
	return !w.fences.isIntentPending && (len(w.HeldShards) < 2 || len(w.fences.durableShards) == len(w.HeldShards))
}

// requestFences asks for each fence that victim still needs.
func (d *Detector) requestFences(victim *waitState) {
	d.requestIntent(victim)
	if len(victim.HeldShards) < 2 {
		return
	}
	collector := []ShardID{chooseCollector(victim.ID.Txn, victim.HeldShards)}
	for _, shard := range victim.HeldShards {
		if victim.fences.durableShards[shard] {
			continue
		}
		request := &fenceRequest{victim: waitLocation{wait: victim.ID, shard: d.options.Shard}, shards: victim.HeldShards}
		if len(victim.HeldShards) > maxPeerFences && shard != collector[0] {
			request.shards = collector
		}
		d.send(shard, request)
	}
}

// chooseCollector returns the first of shards in an order that is fixed for txn. Fences of several
// waits can coexist, and each depends on an earlier shard, so they never depend on each other in a cycle.
func chooseCollector(txn TxnID, shards []ShardID) ShardID {
	const hashMultiplier = 0x9E3779B97F4A7C15 // odd, so distinct shards never tie
	return slices.MinFunc(shards, func(left, right ShardID) int {
		return cmp.Compare((txn.Sequence+uint64(left))*hashMultiplier, (txn.Sequence+uint64(right))*hashMultiplier)
	})
}

func (f *fenceReply) deliver(d *Detector) {
	victim := d.findWait(f.wait)
	if victim == nil {
		return
	}
	if victim.fences.durableShards == nil {
		victim.fences.durableShards = map[ShardID]bool{}
	}
	victim.fences.durableShards[f.shard] = true
	d.decideIfReady(victim)
}
