package deadlock

// IntentKeeper is an optional part of Host, for hosts that queue a wait again after the loss of its lock table.
type IntentKeeper interface {
	// CommitIntent calls done once no successor of this lock table would queue a request of victim. The Detector
	// aborts victim only after that, and after its fences. So done may come at once if a fence on this shard has the same effect.
	CommitIntent(victim TxnID, done func())
}

// requestIntent runs in parallel with the pins and fences of the first resolution of victim.
func (q *fenceRequester) requestIntent(victim *waitState) {
	keeper, isKeeper := q.env.host.(IntentKeeper)
	if !isKeeper || victim.fences.isIntentRequested {
		return
	}
	victim.fences.isIntentPending = true
	keeper.CommitIntent(victim.ID.Txn, func() {
		victim.fences.isIntentPending = false
		if victim.fences.isIntentRequested { // Otherwise the caller is still starting the attempt.
			q.onProgress(victim)
		}
	})
	victim.fences.isIntentRequested = true
}
