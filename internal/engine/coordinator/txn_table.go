package coordinator

import (
	"fmt"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/routing"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// txnTable holds each transaction from its begin to its end. Shards are told that an ID
// which is not in the table has ended, and then release its unprepared locks.
type txnTable struct {
	router        *routing.Router
	coordinatorID uint32
	bySequence    map[uint64]*transaction
	// list has the same transactions, in a deterministic order.
	list          []*transaction
	outcomeCounts [model.OutcomeCount]uint64
	lastSerial    wire.Serial
}

func (t *txnTable) nextSerial() wire.Serial {
	t.lastSerial++
	return t.lastSerial
}

func (t *txnTable) add(txn *transaction, begin model.Timestamp) {
	txn.id = model.TxnID{Sequence: uint64(begin), Coordinator: t.coordinatorID}
	if txn.age == 0 {
		txn.age = begin
	}
	txn.nextRequest = 1
	txn.participants = txn.inlineParticipants[:0]
	txn.listIndex = int32(len(t.list))
	t.bySequence[txn.id.Sequence] = txn
	t.list = append(t.list, txn)
}

func (t *txnTable) find(id model.TxnID) *transaction {
	if id.Coordinator != t.coordinatorID {
		return nil
	}
	return t.bySequence[id.Sequence]
}

func (t *txnTable) getCount() int { return len(t.list) }

// listTxns yields every open transaction. The caller may end the one that it was given.
func (t *txnTable) listTxns(yield func(*transaction) bool) {
	for index := len(t.list) - 1; index >= 0; index-- {
		if !yield(t.list[index]) {
			return
		}
	}
}

// fail ends a transaction that has not committed and never will, and releases its locks.
func (t *txnTable) fail(txn *transaction, end ending) {
	if txn.mayHaveCommitted() {
		panic(fmt.Sprintf("transaction %s: release as %s while its primary may commit", txn.id, end.outcome))
	}
	release := &wire.Release{Serial: t.nextSerial(), Txn: txn.id, Outcome: end.outcome}
	for index := range txn.participants {
		t.router.Send(txn.participants[index].shard, release)
	}
	if txn.mayBeQueued() && txn.findParticipant(txn.call.shard) == nil {
		t.router.Send(txn.call.shard, release)
	}
	t.finish(txn, end)
}

// finish removes txn and answers its pending call, if it has one.
func (t *txnTable) finish(txn *transaction, end ending) {
	hasPendingCall := txn.hasPendingCall()
	txn.becomeEnded(end.outcome)
	txn.endDetail = end.detail

	lastIndex := len(t.list) - 1
	last := t.list[lastIndex]
	t.list[txn.listIndex], last.listIndex = last, txn.listIndex
	t.list[lastIndex] = nil
	t.list = t.list[:lastIndex]
	delete(t.bySequence, txn.id.Sequence)
	t.outcomeCounts[end.outcome]++

	if hasPendingCall {
		txn.session.sendEnding(txn, end)
	}
	txn.ticket.ReportEnd(end.outcome == model.OutcomeCommitted)
}
