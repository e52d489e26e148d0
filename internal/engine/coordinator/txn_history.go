package coordinator

import "github.com/edgechase/edgechase/internal/base/model"

// minTxnHistory is the number of most recently added transactions that a txnHistory always has.
const minTxnHistory = 1 << 15

// txnHistory is a map that forgets its oldest entries.
type txnHistory[V any] struct {
	current, previous map[model.TxnID]V
}

func (h *txnHistory[V]) setValue(id model.TxnID, value V) {
	if h.current == nil || len(h.current) >= minTxnHistory {
		h.current, h.previous = map[model.TxnID]V{}, h.current
	}
	h.current[id] = value
}

func (h *txnHistory[V]) findValue(id model.TxnID) (value V, isFound bool) {
	if value, isFound = h.current[id]; !isFound {
		value, isFound = h.previous[id]
	}
	return value, isFound
}
