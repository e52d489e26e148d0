package deadlock

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/flatmap"
	"github.com/edgechase/edgechase/internal/base/timers"
)

// pinTable has the promises that this shard has made to resolvers, and the actions that they defer.
type pinTable struct {
	sets map[AttemptID]*pinSet
	// txns has exactly the waiters and holders of the edges of sets.
	txns flatmap.TxnMap[TxnID, *pinnedTxn]
}

// pinSet is this shard's promise to one attempt.
type pinSet struct {
	*pinRequest
	// otherWaits has the pinned waits other than the victim's.
	otherWaits  []*waitState
	pinnedAt    time.Duration
	duration    time.Duration
	expiryTimer *timers.Timer
}

// pinnedTxn is a transaction whose wait or grants are pinned.
type pinnedTxn struct {
	pinCount int
	// deferred holds the actions that wait for the pins to end. While there is one,
	// new pins are refused, so that none is deferred for more than one pin duration.
	deferred []func()
}

func (t *pinTable) addSet(set *pinSet) {
	assertInvariant(t.sets[set.attempt] == nil, "an attempt is pinned twice")
	t.sets[set.attempt] = set
	for _, wait := range set.otherWaits {
		wait.otherVictimPinCount++
	}
	for _, claim := range set.edges {
		t.pinTxn(claim.waiter.Txn)
		t.pinTxn(claim.holder)
	}
}

// removeSet runs the actions that only set has deferred.
func (t *pinTable) removeSet(set *pinSet) {
	assertInvariant(t.containsSet(set), "a pin set ends twice")
	delete(t.sets, set.attempt)
	set.expiryTimer.Stop()
	for _, wait := range set.otherWaits {
		wait.otherVictimPinCount--
	}
	for _, claim := range set.edges {
		t.unpinTxn(claim.waiter.Txn)
		t.unpinTxn(claim.holder)
	}
}

func (t *pinTable) containsSet(set *pinSet) bool { return t.sets[set.attempt] == set }

func (t *pinTable) pinTxn(txn TxnID) {
	pinned := t.txns.Get(txn)
	if pinned == nil {
		pinned = &pinnedTxn{}
		t.txns.Set(txn, pinned)
	}
	pinned.pinCount++
}

func (t *pinTable) unpinTxn(txn TxnID) {
	pinned := t.txns.Get(txn)
	pinned.pinCount--
	if pinned.pinCount == 0 {
		t.txns.Delete(txn)
		for _, action := range pinned.deferred {
			action()
		}
	}
}

func (t *pinTable) hasDeferredAction(txn TxnID) bool {
	pinned := t.txns.Get(txn)
	return pinned != nil && len(pinned.deferred) > 0
}
