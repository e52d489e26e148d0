package coordinator

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// failureLookup finds the cause of LOCK_LOST in a lock call that a resume interrupted (P9).
// A shard reports a deadlock or a conflict only to the request that it ends, which may be that of an earlier owner.
type failureLookup struct {
	// pendingShards have keys of the call, and have not denied a failure.
	pendingShards []model.ShardID
	// number is 0 until the lookup starts.
	number   model.Timestamp
	deadline time.Duration
}

// failureLookupDriver delays the reply of an ended transaction until its failureLookup has finished.
type failureLookupDriver struct {
	context  *loop.Context
	routes   shardRoutes
	txns     *txnTable
	byNumber map[model.Timestamp]*transaction
}

// startLookup must follow the loss of a lock, so that its queries follow the abort that may have caused it.
// expiry, unless it is 0, is that of the call.
func (d *failureLookupDriver) startLookup(txn *transaction, expiry time.Duration) {
	lookup := txn.failureLookup
	lookup.number, lookup.deadline = d.context.NextTimestamp(), d.context.Now()+d.routes.cluster.Timers.Unavailable
	if expiry != 0 {
		lookup.deadline = min(lookup.deadline, expiry)
	}
	d.byNumber[lookup.number] = txn
	d.context.Schedule(1, func() { d.sendQueries(lookup.number) })
}

func (d *failureLookupDriver) sendQueries(number model.Timestamp) {
	txn := d.byNumber[number]
	if txn == nil {
		return
	}
	remaining := txn.failureLookup.deadline - d.context.Now()
	if remaining <= 0 {
		d.reportLockLoss(txn)
		return
	}
	for _, shard := range txn.failureLookup.pendingShards {
		if d.routes.confirmRoute(shard) {
			d.routes.Send(shard, &wire.FailureQuery{Txn: txn.id, Coordinator: d.txns.coordinatorID, Number: number})
		}
	}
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
	if reply.Outcome != model.OutcomeOpen && reply.Outcome < model.OutcomeCount {
		failure := &wire.LockReply{Status: wire.LockFailed, Failure: reply.Outcome, Certificate: reply.Certificate, Blocker: reply.Blocker}
		d.sendEnding(txn, makeFailureEnding(failure, []byte(reply.Key)))
	} else if len(lookup.pendingShards) == 0 {
		d.reportLockLoss(txn)
	}
}

// cancelLookup ends the lookup of a call that its client has canceled.
func (d *failureLookupDriver) cancelLookup(txn *transaction) {
	d.sendEnding(txn, ending{outcome: model.OutcomeCanceled})
}

func (d *failureLookupDriver) reportLockLoss(txn *transaction) {
	d.sendEnding(txn, txn.lifecycle.getEnding())
}

func (d *failureLookupDriver) sendEnding(txn *transaction, end ending) {
	delete(d.byNumber, txn.failureLookup.number)
	d.txns.countOutcome(txn, end.outcome)
	txn.client.session.sendEnding(txn, end)
}

// newFailureLookup returns nil if callShards is empty.
func newFailureLookup(callShards []model.ShardID) *failureLookup {
	if len(callShards) == 0 {
		return nil
	}
	return &failureLookup{pendingShards: slices.Clone(callShards)}
}

// hasStarted accepts nil.
func (l *failureLookup) hasStarted() bool { return l != nil && l.number != 0 }
