package coordinator

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/begincredit"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/prefetch"
	"github.com/edgechase/edgechase/internal/engine/admission"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

type limiter = admission.Limiter[*transaction]

// admitter moves a first lock call through stateDelayed, and passes marks to the limiter of its class.
type admitter struct {
	context  *loop.Context
	routes   shardRoutes
	txns     *txnTable
	locks    *lockDriver
	limiters *admission.Controller[*transaction]
	cpu      admission.CPUMarker
	report   pb.AdmissionReport // a reused buffer
	// deferred has one transaction for each pending call of startNext, which is startNextDeferredTxn.
	deferred  []*transaction
	startNext func()
}

func newAdmitter(locks *lockDriver) *admitter {
	a := &admitter{context: locks.context, routes: locks.routes, txns: locks.txns, locks: locks}
	a.startNext = a.startNextDeferredTxn
	a.limiters = admission.NewController(admission.Options[*transaction]{
		Clock:              a.context,
		CountLoops:         func() int { return len(a.routes.cluster.Nodes) * a.context.LoopCount },
		LacksCores:         func() bool { return a.context.LacksCores },
		Start:              a.startTxn,
		Refuse:             func(txn *transaction) { a.txns.fail(txn, makeOverloadedEnding(txn.ticket.GetLimiter())) },
		GetActivity:        getTxnActivity,
		ReportContendedKey: func(txn *transaction) { sendWaitNotice(txn, pb.WaitCause_WAIT_CAUSE_CONTENDED_KEY, 0) },
		ReportRouteWait:    func(txn *transaction) { sendWaitNotice(txn, pb.WaitCause_WAIT_CAUSE_SHARD, txn.call.shard) },
	})
	a.context.GetAdmissionDelay = func() time.Duration {
		return a.limiters.GetDelayAt(admission.Bottleneck{Resource: wire.CauseCPU, Node: a.context.Node})
	}
	return a
}

func (a *admitter) describeFirstCall(call *pb.Call, now time.Duration) admission.Request {
	request := admission.Request{NoWait: call.GetNoWait(), IsMoved: call.GetFirstSentAt() != 0, FirstKey: a.findFirstKey(call)}
	request.RowCount, request.ByteCount = measureCall(call)
	if remaining := convertTimeout(call.GetDeadlineUs()); remaining > 0 {
		request.Deadline = now + remaining
	}
	return request
}

// findSlowShard returns the shard of a key of call that has another node's congested CPU as its leader's, or its disk or link as a replica's.
func (a *admitter) findSlowShard(call *pb.Call) (shard model.ShardID, isFound bool) {
	slow := a.limiters.GetSlowNode()
	// If each node has a replica of every shard, all calls need its disk and its link.
	if slow.Node == 0 || slow.Node == a.context.Node || slow.Resource != wire.CauseCPU && len(a.routes.cluster.Nodes) <= a.routes.cluster.GetReplicaCount() {
		return 0, false
	}
	for key := range begincredit.ListKeys(call) {
		shard = a.routes.findShard(key)
		if a.routes.GetLeader(shard) == slow.Node || slow.Resource != wire.CauseCPU && slices.Contains(a.routes.ListReplicaHints(shard), slow.Node) {
			return shard, true
		}
	}
	return 0, false
}

// findFirstKey returns the key that call locks first, or nil. A wait for any other key is that of a holder.
func (a *admitter) findFirstKey(call *pb.Call) []byte {
	switch keys, steps := call.GetKeys(), call.GetSteps(); {
	case len(keys) > 1 && call.GetOperation() != pb.Operation_OPERATION_LOCK_IN_ORDER:
		return slices.MinFunc(keys, func(left, right []byte) int {
			return compareLockOrder(a.routes.findShard(left), a.routes.findShard(right), left, right)
		})
	case len(keys) > 0:
		return keys[0]
	case len(steps) > 0:
		return steps[0].GetKey()
	default:
		return nil
	}
}

// measureCall returns the number of keys in call, and the size of its keys and values.
func measureCall(call *pb.Call) (rowCount, byteCount int) {
	for _, key := range call.GetKeys() {
		byteCount += len(key)
	}
	for _, step := range call.GetSteps() {
		byteCount += len(step.GetKey()) + len(step.GetValue())
	}
	for _, write := range call.GetWrites() {
		byteCount += len(write.GetKey()) + len(write.GetValue())
	}
	return len(call.GetKeys()) + len(call.GetSteps()) + len(call.GetWrites()), byteCount
}

// shouldRefuse runs before anything is allocated for call. It spares a resume.
func (a *admitter) shouldRefuse(call *pb.Call, selected *limiter, request admission.Request) bool {
	freeTxnCount := a.routes.cluster.Limits.MaxOpenTransactions/a.context.LoopCount - a.txns.getCount()
	return call.GetResume() == nil && (a.txns.programBudget.shouldRefuse(selected.GetClassName()) ||
		selected.ShouldRefuse(request, max(freeTxnCount, 0)))
}

func makeOverloadedEnding(refuser *limiter) ending {
	end := ending{outcome: model.OutcomeOverloaded, retryAfter: refuser.EstimateDelay()}
	if refuser.IsAtHolderLimit() {
		end.detail = fmt.Sprintf("%d transactions of this event loop hold locks, and a failover could not reclaim more", admission.MaxHolderCount)
	}
	return end
}

// admitFirstCall starts or delays txn. A call without a limit first waits for the route
// of its shard, so that one unreachable shard does not occupy the slots of its class.
func (a *admitter) admitFirstCall(txn *transaction) {
	l := &txn.call
	switch l.shard = l.keys[0].shard; {
	case a.routes.GetEpoch(l.shard) == 0 && !l.noWait && l.deadline == 0:
		txn.becomeDelayed()
		txn.ticket.Suspend()
		l.isAwaitingRoute = true
		a.routes.Watch(l.shard)
		sendWaitNotice(txn, pb.WaitCause_WAIT_CAUSE_SHARD, l.shard)
	case txn.ticket.TryAdmit():
		a.startTxn(txn)
	case l.noWait:
		txn.ticket.Admit()
		a.startTxn(txn)
	default:
		txn.becomeDelayed()
		txn.limits.setExpiry(l.deadline)
		queueTicket(txn)
	}
}

func queueTicket(txn *transaction) { txn.ticket.Delay(cmp.Or(txn.call.queuedAt, txn.profile.age)) }

// handleRouteReady continues a transaction that isAwaitingRoute.
func (a *admitter) handleRouteReady(txn *transaction) {
	if a.routes.GetEpoch(txn.call.shard) != 0 {
		txn.call.isAwaitingRoute = false
		txn.retries.resetRouteChecks()
		queueTicket(txn)
	}
}

func (a *admitter) startTxn(txn *transaction) {
	txn.ticket.Mark(admission.Bottleneck{Resource: wire.CauseCPU, Node: a.context.Node}, a.drawCPUWeight(txn))
	if !a.context.HasBacklog || txn.call.noWait {
		a.locks.startLocking(txn)
		return
	}
	txn.becomeDelayed()
	txn.call.isAwaitingLoop = true
	txn.limits.setExpiry(txn.call.deadline)
	a.deferred = append(a.deferred, txn)
	a.context.DeferStart(a.startNext)
}

// drawCPUWeight returns the weight of the mark for starting txn, or 0. Threads that share their cores run in turns, and each
// empties its queue in its turn. No single queue stands then, so only the sum of a transaction's delays shows the overload.
func (a *admitter) drawCPUWeight(txn *transaction) wire.MarkWeight {
	context, class := a.context, txn.ticket.GetClass()
	weight := a.cpu.DrawWeight(class, max(context.QueueDelay(), context.StartDelay), context.Now(), context.Random)
	if weight == 0 && txn.ticket.GetLimiter().HasInflatedLatency() {
		return a.cpu.DrawShare(class, wire.UnitMarkWeight, context.Random)
	}
	return weight
}

func (a *admitter) startNextDeferredTxn() {
	prefetch.LoadAhead(a.deferred, 0, 1)
	txn := a.deferred[0]
	a.deferred[0], a.deferred = nil, a.deferred[1:]
	a.startDeferredTxn(txn)
}

// startDeferredTxn does nothing if txn has ended or started meanwhile.
func (a *admitter) startDeferredTxn(txn *transaction) {
	if txn.lifecycle.isDelayed() && txn.call.isAwaitingLoop {
		txn.call.isAwaitingLoop = false
		a.locks.startLocking(txn)
	}
}

// chargeCall must precede the start of the call's period.
func (a *admitter) chargeCall(txn *transaction, call *pb.Call) {
	rowCount, byteCount := measureCall(call)
	txn.client.session.lastCallTime = a.context.Now()
	txn.ticket.ReportCall(a.context.Now()-txn.limits.periodStart, byteCount)
	a.cpu.Charge(txn.ticket.GetClass(), rowCount, byteCount)
}

// expireDelayedCall sends the request at its timeout, so that the caller gets a free row or the name of the holder.
// In a congested class it ends the call instead, or all calls with a timeout would pass the limiter.
func (a *admitter) expireDelayedCall(txn *transaction) {
	if txn.ticket.GetLimiter().IsCongested() {
		key := txn.call.getPendingKey()
		a.txns.fail(txn, ending{
			outcome: model.OutcomeLockTimeout, conflict: makeConflict(key),
			detail: fmt.Sprintf(model.AdmissionTimeoutDetail, model.DescribeKey(string(key))),
		})
		return
	}
	if !txn.call.isAwaitingLoop {
		txn.ticket.Admit()
		a.startTxn(txn)
	}
	a.startDeferredTxn(txn)
}

func (a *admitter) handleMark(mark *wire.Mark) {
	if txn := a.txns.find(mark.Txn); txn != nil && mark.Cause < wire.MarkCauseCount {
		txn.ticket.Mark(admission.Bottleneck{Resource: mark.Cause, Node: mark.Node}, mark.Weight)
	}
}

func (a *admitter) handleWaiterNotice(from model.NodeID, notice *wire.WaiterNotice) {
	if txn := a.txns.find(notice.Txn); txn != nil {
		txn.ticket.ReportWaiter(from, notice.Key)
		txn.held.awaitedKey = notice.Key
	}
}

func getTxnActivity(txn *transaction) admission.Activity {
	switch {
	case txn.lifecycle.hasLockCall() && txn.call.hasWaitNotice && txn.call.keys[txn.call.grantedCount].mode == model.Shared:
		return admission.ActivitySharedWait
	case txn.lifecycle.hasLockCall() && txn.call.hasWaitNotice:
		return admission.ActivityExclusiveWait
	case txn.hasPendingCall() && txn.retries.unreachableChecks > 0:
		return admission.ActivityRouteWait
	case txn.hasPendingCall() && txn.call.deferral != deferralQueued: // A read is deferred while its client reads no replies.
		return admission.ActivityClusterWait
	case txn.client.isInputBlocked():
		return admission.ActivityClusterWait
	case txn.client.session.lastCallTime <= txn.limits.periodStart:
		return admission.ActivitySilentClientWait
	default:
		return admission.ActivityClientWait
	}
}

// isServed reports whether a transaction with outcome ran until its client ended it.
func isServed(outcome model.Outcome) bool {
	return outcome == model.OutcomeCommitted || outcome == model.OutcomeRolledBack || outcome == model.OutcomeConditionFailed
}

// EndCongestionAt reports that the cluster has begun to avoid node as slow.
func (c *Coordinator) EndCongestionAt(node model.NodeID) { c.admitter.limiters.EndCongestionAt(node) }
