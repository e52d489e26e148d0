package coordinator

import (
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
}

func (d *cancelDriver) startCancel(txn *transaction, done func(model.Outcome)) {
	request := wire.RevocationRequest{Txn: txn.id, Owner: txn.owner}
	if cancel := d.pending[request]; cancel != nil {
		cancel.callbacks = append(cancel.callbacks, done)
		return
	}
	cancel := &pendingCancel{request: request, callbacks: []func(model.Outcome){done}}
	d.pending[request] = cancel
	d.locks.abort(txn, model.OutcomeCanceled)
	d.waitForEnd(cancel, txn)
}

func (d *cancelDriver) waitForEnd(cancel *pendingCancel, txn *transaction) {
	switch outcome := txn.getReportedOutcome(); {
	case outcome == model.OutcomeOpen:
		d.context.Schedule(cancelPollInterval, func() { d.waitForEnd(cancel, txn) })
	case outcome != model.OutcomeCanceled || !txn.client.isResumable || seededbug.IsActive(seededbug.UnconfirmedCancel):
		d.finishCancel(cancel, outcome)
	case !txn.held.isEmpty():
		d.requestRevocation(cancel, txn.held.participants[0].shard, d.context.Now()+d.routes.cluster.Timers.Unavailable)
	case len(txn.call.keys) > 0:
		d.requestRevocation(cancel, txn.call.keys[0].shard, d.context.Now()+d.routes.cluster.Timers.Unavailable)
	default:
		d.finishCancel(cancel, outcome)
	}
}

func (d *cancelDriver) requestRevocation(cancel *pendingCancel, shard model.ShardID, deadline time.Duration) {
	switch {
	case d.pending[cancel.request] != cancel:
	case d.context.Now() > deadline:
		d.finishCancel(cancel, model.OutcomeUnknown)
	default:
		if d.routes.confirmRoute(shard) {
			d.routes.Send(shard, &cancel.request)
		}
		d.context.Schedule(queryInterval, func() { d.requestRevocation(cancel, shard, deadline) })
	}
}

func (d *cancelDriver) handleReply(reply *wire.RevocationReply) {
	switch cancel := d.pending[reply.RevocationRequest]; {
	case cancel == nil:
	case reply.IsReplaced:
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
