package sim

import (
	"fmt"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

// trait is something that one transaction has gone through. A run with two features shows
// little unless they meet in one transaction, so the simulation must reach each pair of traits.
type trait uint8

const (
	traitPipelined trait = iota
	traitCommittedRead
	traitResumed
	traitLookedUp
	traitOperatorCancel
	traitReleasedEarly
	traitFenced
	traitReclaimed
	traitHandedOver
	traitIncrement
	traitCount
)

var traitNames = [traitCount]string{
	"pipelined", "committed reads", "resumed", "looked up", "operator cancel", "released early", "fenced", "reclaimed", "handed over", "increment",
}

type traitSet [traitCount]bool

// pairCounters has a Counter at [first][second] for first < second.
var pairCounters = declarePairCounters()

func declarePairCounters() (counters [traitCount][traitCount]Counter) {
	for second := range traitCount {
		for first := range second {
			counters[first][second] = declareCounter(Counter(fmt.Sprintf("pair: %s + %s", traitNames[first], traitNames[second])))
		}
	}
	return counters
}

// traitTracker has the traits that the event logs show.
type traitTracker map[model.TxnID]traitSet

func (t traitTracker) observeRecord(record *eventlog.Record) {
	switch {
	case record.Subtype == eventlog.ReleaseProposed:
		t.addTrait(record.Txn, traitReleasedEarly)
	case record.Type == eventlog.Fence:
		t.addTrait(record.Txn, traitFenced)
	case record.IsReclaim() && !record.Carried:
		t.addTrait(record.Txn, traitReclaimed)
	}
}

func (t traitTracker) addTrait(txn model.TxnID, added trait) {
	traits := t[txn]
	traits[added] = true
	t[txn] = traits
}

// countTraitPairs runs at the end of a run, because a lookup or a cancel can follow the end of the attempt.
func (a *attempt) countTraitPairs() {
	traits := a.traits[a.Txn]
	traits[traitPipelined], traits[traitCommittedRead] = a.IsPipelined, a.needsCommittedValues
	traits[traitResumed], traits[traitOperatorCancel] = a.resume.GetGeneration() > 0, a.operatorCancelCount > 0
	traits[traitIncrement] = len(a.Increments) > 0
	for second := range traitCount {
		for first := range second {
			a.coverage.incrementIf(traits[first] && traits[second], pairCounters[first][second])
		}
	}
}
