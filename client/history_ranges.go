package client

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
)

// sequenceMargin extends a range beyond its last ID, so that few transactions have to replace the map.
const sequenceMargin = uint64(100 * time.Millisecond)

// historyRanges has, for each history of the cluster, a range that contains the sequence numbers of all
// transactions that the client began there. Nodes that start on other data directories serve another
// history, which has no record of those transactions and would report their commits as not committed.
type historyRanges struct {
	// mutex serializes the replacements of byHistory, whose maps are immutable.
	mutex     sync.Mutex
	byHistory atomic.Pointer[map[uint64]sequenceRange]
}

type sequenceRange struct{ first, last uint64 }

func (r sequenceRange) contains(sequence uint64) bool {
	return r.first <= sequence && sequence <= r.last
}

func (h *historyRanges) getRanges() map[uint64]sequenceRange {
	if ranges := h.byHistory.Load(); ranges != nil {
		return *ranges
	}
	return nil
}

// addTxn ignores history 0, which means that the node has reported none.
func (h *historyRanges) addTxn(history uint64, txnID string) {
	var id model.TxnID
	if history == 0 || id.UnmarshalText([]byte(txnID)) != nil || h.getRanges()[history].contains(id.Sequence) {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	ranges := map[uint64]sequenceRange{}
	maps.Copy(ranges, h.getRanges())
	extended := sequenceRange{id.Sequence, id.Sequence + sequenceMargin}
	if previous, exists := ranges[history]; exists {
		extended = sequenceRange{min(previous.first, extended.first), max(previous.last, extended.last)}
	}
	ranges[history] = extended
	h.byHistory.Store(&ranges)
}

// mayBeFromOtherHistory reports whether the client may have begun txnID in a history other than history.
func (h *historyRanges) mayBeFromOtherHistory(history uint64, txnID string) bool {
	var id model.TxnID
	if history == 0 || id.UnmarshalText([]byte(txnID)) != nil {
		return false
	}
	for other, sequences := range h.getRanges() {
		if other != history && sequences.contains(id.Sequence) {
			return true
		}
	}
	return false
}

// setID must run while a.stream is the stream on which the transaction began.
func (a *attempt) setID(txnID string) {
	if txnID != a.id { // A resume repeats the ID, possibly in another history.
		a.id = txnID
		a.client.histories.addTxn(a.stream.placement.Load().GetClusterHistory(), txnID)
	}
}
