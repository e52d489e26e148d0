package shard

import (
	"maps"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
)

// proposedPrepares has the bodies of the prepares that are open at the end of a log with unapplied entries.
type proposedPrepares struct {
	applied *commandBodies
	// changes has the body of each unapplied prepare, and nil for each unapplied end.
	changes map[model.TxnID][]byte
}

// collectProposedPrepares returns bodies that alias applied and unappliedEntries.
func collectProposedPrepares(applied *commandBodies, unappliedEntries [][]byte) proposedPrepares {
	changes := map[model.TxnID][]byte{}
	for _, entry := range unappliedEntries {
		_ = stored.VisitCommands(entry, func(kind stored.Kind, txn model.TxnID, body []byte) error { // Apply reports a malformed entry.
			switch kind { //nolint:exhaustive // No other command changes the result.
			case stored.Prepare:
				changes[txn] = body
			case stored.CommitPrepared, stored.AbortPrepared:
				changes[txn] = nil
			}
			return nil
		})
	}
	return proposedPrepares{applied, changes}
}

// findBody returns nil unless the prepare of txn is open.
func (p proposedPrepares) findBody(txn model.TxnID) []byte {
	if body, isChanged := p.changes[txn]; isChanged {
		return body
	}
	return p.applied.Get(txn)
}

// listTxns returns the sorted IDs of the open prepares.
func (p proposedPrepares) listTxns() []model.TxnID {
	txns := slices.AppendSeq(slices.Collect(p.applied.Keys), maps.Keys(p.changes))
	slices.SortFunc(txns, model.TxnID.Compare)
	return slices.DeleteFunc(slices.Compact(txns), func(txn model.TxnID) bool { return p.findBody(txn) == nil })
}
