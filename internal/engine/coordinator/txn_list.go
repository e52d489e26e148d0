package coordinator

import (
	"cmp"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
)

// MaxListedTxns is the largest TxnQuery.Limit. It bounds the time that ListTxns occupies the event loop.
const MaxListedTxns = 1000

// TxnQuery selects the Limit oldest open transactions whose label TextSearch matches.
type TxnQuery struct {
	Limit int `json:"limit"`
	model.TextSearch
	// IsIdleOnly selects those that have been idle for the longest instead.
	IsIdleOnly bool `json:"idle_only"`
}

// ListTxns describes the transactions that query selects.
func (c *Coordinator) ListTxns(query TxnQuery) (descriptions []TxnDescription) {
	compareTxns := func(left, right *transaction) int { return cmp.Compare(left.profile.begin, right.profile.begin) }
	if query.IsIdleOnly {
		compareTxns = func(left, right *transaction) int {
			return cmp.Compare(left.limits.periodStart, right.limits.periodStart)
		}
	}
	limit := min(max(query.Limit, 1), MaxListedTxns)
	var selected []*transaction
	for _, txn := range c.txns.list {
		if len(selected) == limit && compareTxns(txn, selected[limit-1]) >= 0 {
			continue
		}
		if (txn.lifecycle.isIdle() || !query.IsIdleOnly) && query.MatchesText(txn.profile.label) {
			index, _ := slices.BinarySearchFunc(selected, txn, compareTxns)
			selected = slices.Insert(selected[:min(len(selected), limit-1)], index, txn)
		}
	}
	for _, txn := range selected {
		descriptions = append(descriptions, c.DescribeTxn(txn.id))
	}
	return descriptions
}
