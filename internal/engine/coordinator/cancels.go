package coordinator

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// cancelPollInterval is how often a cancel checks whether its transaction has ended.
const cancelPollInterval = 2 * time.Millisecond

// cancelDriver runs operators' cancels and idle timeouts. The client does not know of one, and would resume the transaction if this node failed
// with its releases unsent. A cancel therefore succeeds only when the shard of the first grant, which every resume needs, has revoked it.
// Without a grant, a shard of the first call does, which refuses a call that begins again with that ID in pb.Call.PreviousTxnIds.
type cancelDriver struct {
	context *loop.Context
	routes  shardRoutes
	locks   *lockDriver
	pending map[wire.RevocationRequest]*pendingCancel
}

type pendingCancel struct {
	request   wire.RevocationRequest
	callbacks []func(model.Outcome)
	// changeCount is for shardRoutes.sendIfChanged.
	changeCount uint64
	// hasLimit makes the revocation end as soon as its shard is silent.
	hasLimit bool
	// mayBeginAgain means that the client may repeat the first call without naming this ID, so that no shard could refuse it.
	mayBeginAgain bool
}

// cancelForOperator also makes the shard refuse a retry that names txn.
func (d *cancelDriver) cancelForOperator(txn *transaction, done func(model.Outcome)) {
	d.startCancel(txn, wire.RevocationRequest{Txn: txn.id, Owner: txn.owner}, done)
}

func (d *cancelDriver) cancelIdleTxn(txn *transaction) {
	d.startCancel(txn, wire.RevocationRequest{Txn: txn.id, Owner: txn.owner, AllowsRetry: true}, func(model.Outcome) {})
}

func (d *cancelDriver) startCancel(txn *transaction, request wire.RevocationRequest, done func(model.Outcome)) {
	if cancel := d.pending[request]; cancel != nil {
		cancel.callbacks = append(cancel.callbacks, done)
		return
	}
	cancel := &pendingCancel{request: request, callbacks: []func(model.Outcome){done}, mayBeginAgain: txn.client.mayNotKnowID}
	d.pending[request] = cancel
	d.locks.abort(txn, model.OutcomeCanceled)
	d.waitForEnd(cancel, txn)
}

// revokeRolledBackTxn passes done OutcomeCanceled once no resume of txn, which held locks, can succeed, or else OutcomeUnknown.
func (d *cancelDriver) revokeRolledBackTxn(txn *transaction, done func(model.Outcome)) {
	request := wire.RevocationRequest{Txn: txn.id, Owner: txn.owner, AllowsRetry: true}
	d.pending[request] = &pendingCancel{request: request, callbacks: []func(model.Outcome){done}, hasLimit: true}
	d.requestRevocation(d.pending[request], txn.held.participants[0].shard, d.context.Now())
}

func (d *cancelDriver) waitForEnd(cancel *pendingCancel, txn *transaction) {
	switch outcome := txn.getReportedOutcome(); {
	case outcome == model.OutcomeOpen:
		d.context.Schedule(cancelPollInterval, func() { d.waitForEnd(cancel, txn) })
	case txn.client.isOutcomePresumed && outcome != model.OutcomeCommitted: // An earlier owner may have committed.
		d.finishCancel(cancel, model.OutcomeUnknown)
	case outcome != model.OutcomeCanceled || !txn.client.isResumable || seededbug.IsActive(seededbug.UnconfirmedCancel):
		d.finishCancel(cancel, outcome)
	case !txn.held.isEmpty():
		d.requestRevocation(cancel, txn.held.participants[0].shard, d.context.Now())
	case len(txn.call.keys) > 0:
		d.requestRevocation(cancel, txn.call.keys[0].shard, d.context.Now())
	default:
		d.finishCancel(cancel, outcome)
	}
}

func (d *cancelDriver) requestRevocation(cancel *pendingCancel, shard model.ShardID, startTime time.Duration) {
	switch now := d.context.Now(); {
	case d.pending[cancel.request] != cancel:
	case now > startTime+d.routes.cluster.Timers.Unavailable,
		cancel.hasLimit && now > startTime && now > d.routes.pingLeaders(slices.Values([]model.ShardID{shard}), startTime, now):
		d.finishCancel(cancel, model.OutcomeUnknown)
	default:
		d.routes.sendIfChanged(shard, cancel.changeCount, &cancel.request)
		cancel.changeCount = d.routes.GetChangeCount()
		d.context.Schedule(queryInterval, func() { d.requestRevocation(cancel, shard, startTime) })
	}
}

func (d *cancelDriver) handleReply(reply *wire.RevocationReply) {
	switch cancel := d.pending[reply.RevocationRequest]; {
	case cancel == nil:
	case reply.IsReplaced || cancel.mayBeginAgain:
		d.finishCancel(cancel, model.OutcomeUnknown)
	default:
		d.finishCancel(cancel, model.OutcomeCanceled)
	}
}

func (d *cancelDriver) finishCancel(cancel *pendingCancel, outcome model.Outcome) {
	delete(d.pending, cancel.request)
	for _, done := range cancel.callbacks {
		done(outcome)
	}
}
