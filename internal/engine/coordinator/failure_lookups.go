package coordinator

import (
	"fmt"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// failureLookup finds the cause of LOCK_LOST in a lock call that a resume interrupted (P9).
// A shard reports a deadlock or a conflict only to the request that it ends, which may be that of an earlier owner.
// The lookup also confirms a cancel or a timeout of such a call: no shard answers while the earlier owner's wait exists (P1).
type failureLookup struct {
	// callShards have keys of the call, and pendingShards are those that have not denied a failure.
	callShards, pendingShards []model.ShardID
	// number is 0 until the lookup starts.
	number    model.Timestamp
	startTime time.Duration
	// changeCount is for shardRoutes.sendIfChanged.
	changeCount uint64
	// end is reported if no shard knows of a failure.
	end ending
	// hasLimit makes the lookup end as soon as a shard is silent.
	hasLimit bool
	// isEndFinal is set for a cancel that a shard has recorded. No result replaces it, because the client would retry.
	isEndFinal bool
	// reportedOutcome is OutcomeOpen until the lookup has finished.
	reportedOutcome model.Outcome
}

// failureLookupDriver delays the reply of an ended transaction until its failureLookup has finished.
type failureLookupDriver struct {
	context  *loop.Context
	routes   shardRoutes
	txns     *txnTable
	byNumber map[model.Timestamp]*transaction
}

// startLookup must follow the loss of a lock, so that its queries follow the abort that may have caused it.
func (d *failureLookupDriver) startLookup(txn *transaction, end ending, hasLimit bool) {
	lookup := txn.failureLookup
	lookup.number, lookup.startTime = d.context.NextTimestamp(), d.context.Now()
	lookup.pendingShards, lookup.changeCount = slices.Clone(lookup.callShards), 0
	lookup.end, lookup.hasLimit = end, hasLimit || end.outcome == model.OutcomeCanceled
	d.byNumber[lookup.number] = txn
	d.context.Schedule(1, func() { d.sendQueries(lookup.number) })
}

func (d *failureLookupDriver) sendQueries(number model.Timestamp) {
	txn := d.byNumber[number]
	if txn == nil {
		return
	}
	lookup, now := txn.failureLookup, d.context.Now()
	remaining := lookup.startTime + d.routes.cluster.Timers.Unavailable - now
	if lookup.hasLimit {
		remaining = min(remaining, d.routes.pingLeaders(slices.Values(lookup.pendingShards), lookup.startTime, now)-now)
	}
	if remaining <= 0 {
		d.abandonLookup(txn)
		return
	}
	query := &wire.FailureQuery{Txn: txn.id, Coordinator: d.txns.coordinatorID, Number: number}
	if lookup.end.outcome != model.OutcomeLockLost { // Otherwise the transaction may continue under a successor.
		query.Generation = txn.owner.Generation
	}
	for _, shard := range txn.failureLookup.pendingShards {
		d.routes.sendIfChanged(shard, lookup.changeCount, query)
	}
	lookup.changeCount = d.routes.GetChangeCount()
	d.context.Schedule(min(queryInterval, remaining), func() { d.sendQueries(number) })
}

func (d *failureLookupDriver) handleReply(reply *wire.FailureReply) {
	d.routes.MarkAlive(reply.Shard)
	txn := d.byNumber[reply.Number]
	if txn == nil {
		return
	}
	lookup := txn.failureLookup
	lookup.pendingShards = deleteShard(lookup.pendingShards, reply.Shard)
	switch {
	case reply.Outcome == model.OutcomeInvalidArgument:
		d.sendEnding(txn, makeInvalid("the previous node has refused the call: it is malformed, or its values exceed %d bytes", model.MaxReadBytes))
	case reply.Outcome != model.OutcomeOpen && reply.Outcome < model.OutcomeCount:
		failure := &wire.LockReply{Status: wire.LockFailed, Failure: reply.Outcome, Certificate: reply.Certificate, Blocker: reply.Blocker}
		d.sendEnding(txn, makeFailureEnding(failure, []byte(reply.Key)))
	case len(lookup.pendingShards) == 0:
		d.sendEnding(txn, lookup.end)
	}
}

// abandonLookup ends a lookup that a shard has not answered, and so confirms no cancel or timeout.
func (d *failureLookupDriver) abandonLookup(txn *transaction) {
	end := txn.failureLookup.end
	if end.outcome != model.OutcomeLockLost {
		end = ending{outcome: model.OutcomeUnavailable, detail: fmt.Sprintf(
			"shard %d did not confirm the end of the call's wait", txn.failureLookup.pendingShards[0])}
	}
	d.sendEnding(txn, end)
}

func (d *failureLookupDriver) sendEnding(txn *transaction, end ending) {
	if txn.failureLookup.isEndFinal && end.outcome != model.OutcomeCanceled {
		end = txn.failureLookup.end
	}
	delete(d.byNumber, txn.failureLookup.number)
	txn.failureLookup.reportedOutcome = end.outcome
	d.txns.countOutcome(txn, end.outcome)
	txn.client.session.sendEnding(txn, end)
}

// newFailureLookup returns nil if callShards is empty.
func newFailureLookup(callShards []model.ShardID) *failureLookup {
	if len(callShards) == 0 {
		return nil
	}
	return &failureLookup{callShards: callShards}
}

// hasStarted accepts nil.
func (l *failureLookup) hasStarted() bool { return l != nil && l.number != 0 }

// isNeededFor accepts nil. A conflict without a holder may not come from a shard.
func (l *failureLookup) isNeededFor(end ending, hasPendingCall bool) bool {
	isUnconfirmed := end.outcome == model.OutcomeCanceled || end.outcome == model.OutcomeLockTimeout && end.conflict.GetHolderTxnId() == ""
	return l != nil && (end.outcome == model.OutcomeLockLost || isUnconfirmed && hasPendingCall)
}

// markCanceled handles the client's cancel of a call whose lookup has started. Replies to a lookup of LOCK_LOST confirm no cancel.
func (d *failureLookupDriver) markCanceled(txn *transaction) {
	end := ending{outcome: model.OutcomeCanceled}
	if lookup := txn.failureLookup; lookup.end.outcome == model.OutcomeLockLost {
		delete(d.byNumber, lookup.number)
		d.startLookup(txn, end, true)
	} else {
		lookup.end, lookup.hasLimit = end, true
	}
}

// getReportedOutcome returns OutcomeOpen until the transaction has ended and its failureLookup, if any, has finished.
func (t *transaction) getReportedOutcome() model.Outcome {
	if t.failureLookup.hasStarted() {
		return t.failureLookup.reportedOutcome
	}
	return t.lifecycle.outcome
}
