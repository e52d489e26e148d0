package coordinator

import (
	"github.com/edgechase/edgechase/deadlock"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

type phase uint8

const (
	phaseIdle phase = iota
	phaseLocking
	// phasePreparing waits for every shard except the primary, and phaseDeciding for the primary.
	phasePreparing
	phaseDeciding
	// phaseEnded waits for the client's next call, to report the outcome.
	phaseEnded
)

// transaction is one attempt.
type transaction struct {
	id      model.TxnID
	session *Session
	handle  uint64
	label   string
	age     model.Timestamp

	priority uint8
	phase    phase
	// outcome is the final outcome in phaseEnded, and the requested one while a wait is being withdrawn.
	outcome model.Outcome
	// isIDSent is set once a reply has carried the ID.
	isIDSent          bool
	unreachableChecks int32
	listIndex         int32
	// overlappingCallCount is the number of calls that the client made, wrongly, during the pending one.
	overlappingCallCount uint8
	// isCommitQueued is set until the commit window has space for windowBytes, which is 0 for a small commit.
	isCommitQueued bool
	windowBytes    int32
	// nextRequest numbers the pending lock request, or the next one.
	nextRequest uint32
	lockCount   int32
	primary     model.ShardID

	detection    deadlock.Transaction
	participants []participant
	call         lockCall

	inlineParticipants [2]participant
}

// participant is a shard where the transaction holds locks.
type participant struct {
	token uint64
	// commitRequest is the encoded request, until the shard has answered it.
	commitRequest []byte
	shard         model.ShardID
	hasWrites     bool
	isCommitSent  bool
}

func (t *transaction) isCommitting() bool {
	return t.phase == phasePreparing || t.phase == phaseDeciding
}

func (t *transaction) findParticipant(shard model.ShardID) *participant {
	for index := range t.participants {
		if t.participants[index].shard == shard {
			return &t.participants[index]
		}
	}
	return nil
}

func (c *Coordinator) addTxn(txn *transaction) {
	txn.id = model.TxnID{Sequence: uint64(c.Context.NextTimestamp()), Coordinator: c.id}
	if txn.age == 0 {
		txn.age = model.Timestamp(txn.id.Sequence)
	}
	txn.nextRequest = 1
	txn.participants = txn.inlineParticipants[:0]
	txn.listIndex = int32(len(c.txnList))
	c.txns[txn.id.Sequence] = txn
	c.txnList = append(c.txnList, txn)
	c.scheduleCheck()
}

// abort ends a transaction that has not begun to commit. If it waits, the wait is withdrawn
// first and the shard's answer is the outcome, because it may already be a victim.
func (c *Coordinator) abort(txn *transaction, outcome model.Outcome) {
	switch {
	case txn.phase == phaseIdle, txn.phase == phaseLocking && txn.call.sendCount == 0:
		c.fail(txn, ending{outcome: outcome})
	case txn.phase == phaseLocking && txn.outcome == model.OutcomeOpen:
		txn.outcome = outcome
		c.sendLockRequest(txn)
	}
}

// fail ends a transaction that has not committed and never will, and releases its locks.
func (c *Coordinator) fail(txn *transaction, end ending) {
	release := &wire.Release{Txn: txn.id, Outcome: end.outcome}
	for index := range txn.participants {
		c.Router.Send(txn.participants[index].shard, release)
	}
	if txn.phase == phaseLocking && txn.call.sendCount > 0 && txn.findParticipant(txn.call.shard) == nil {
		c.Router.Send(txn.call.shard, release)
	}
	c.finish(txn, end)
}

// finish forgets txn and answers its pending call, if it has one.
func (c *Coordinator) finish(txn *transaction, end ending) {
	lastIndex := len(c.txnList) - 1
	last := c.txnList[lastIndex]
	c.txnList[txn.listIndex], last.listIndex = last, txn.listIndex
	c.txnList[lastIndex] = nil
	c.txnList = c.txnList[:lastIndex]
	delete(c.txns, txn.id.Sequence)
	c.stats.Outcomes[end.outcome]++

	hasPendingCall := txn.phase != phaseIdle
	txn.phase, txn.outcome = phaseEnded, end.outcome
	if hasPendingCall {
		txn.session.sendEnding(txn, end)
	}
	c.releaseWindowSpace(txn)
}
