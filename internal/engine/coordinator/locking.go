package coordinator

import (
	"cmp"
	"slices"
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/admission"
	"github.com/edgechase/edgechase/internal/engine/credit"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const maxKeysPerRequest = wire.KeySetSize

// lockDriver runs lock calls: it moves transactions from stateIdle through stateLocking and stateWithdrawing.
type lockDriver struct {
	links     *credit.Links
	context   *loop.Context
	routes    shardRoutes
	txns      *txnTable
	admitter  *admitter
	pipelines *pipelineDriver
	isAvoided bool

	// Reused buffers.
	request wire.LockRequest
	tryKeys []callKey
}

// startCall starts one of the three lock operations.
func (d *lockDriver) startCall(txn *transaction, call *pb.Call) ending {
	keys, isInOrder := call.GetKeys(), call.GetOperation() == pb.Operation_OPERATION_LOCK_IN_ORDER
	if len(keys) == 0 {
		return makeInvalid("keys is empty")
	}
	if isInOrder && len(call.GetExclusive()) != len(keys) {
		return makeInvalid("exclusive has %d elements for %d keys", len(call.GetExclusive()), len(keys))
	}
	keyByteCount := 0
	for _, key := range keys {
		keyByteCount += len(key)
	}
	if end := txn.requests.addLocks(len(keys)); end.outcome != model.OutcomeOpen {
		return end
	}
	d.resetCall(txn, call, len(keys), keyByteCount)
	for index, key := range keys {
		if end := checkKey("keys", index, key); end.outcome != model.OutcomeOpen {
			return end
		}
		mode := model.Shared
		if call.GetOperation() == pb.Operation_OPERATION_LOCK_EXCLUSIVE || isInOrder && call.GetExclusive()[index] {
			mode = model.Exclusive
		}
		d.addKey(txn, key, mode)
	}
	if len(keys) > 1 && !isInOrder {
		txn.call.sortKeys()
	}
	d.limitKeys(txn)
	d.admitCall(txn)
	return ending{}
}

// resetCall prepares txn.call for keyCount calls of addKey, whose keys have keyByteCount bytes in total.
func (d *lockDriver) resetCall(txn *transaction, call *pb.Call, keyCount, keyByteCount int) {
	txn.call.reset(call, keyCount, keyByteCount, d.context.Now())
	if keyCount > 1 || txn.pipeline.isPending() { // Otherwise the reply is sent while the grant's frame is valid.
		txn.call.allocateValues()
	}
}

func (d *lockDriver) addKey(txn *transaction, key []byte, mode model.Mode) {
	shard := d.routes.findShard(key)
	txn.call.addKey(key, shard, mode)
	d.txns.addShard(txn, shard)
}

func (d *lockDriver) admitCall(txn *transaction) {
	if txn.held.isEmpty() {
		d.admitter.admitFirstCall(txn)
	} else {
		d.startLocking(txn)
	}
}

func (d *lockDriver) startLocking(txn *transaction) {
	txn.becomeLocking()
	d.continueCall(txn, nil)
}

// requestNextKeys gives each shard request its own grace period, because a limit applies to
// waiting, and a call for free rows on many shards takes many round trips.
func (d *lockDriver) requestNextKeys(txn *transaction) {
	if l := &txn.call; l.noWait {
		txn.limits.startGracePeriodAt(d.context.Now())
	} else if l.deadline != 0 {
		txn.limits.startGracePeriodAt(max(l.deadline, d.context.Now()))
	}
	d.scheduleOverdueCheck(txn)
	if txn.limits.expiry != 0 {
		d.routes.MeasureRoundTrips(txn.call.getRemainingKeys()[0].shard)
	}
	if txn.call.isNextKeyBlocked || txn.call.scans != nil || !d.startRound(txn) {
		d.startRequest(txn)
	}
}

// startRequest requests the next keys as a request that no shard has seen.
func (d *lockDriver) startRequest(txn *transaction) {
	l := &txn.call
	txn.pipeline.delegation.finish() // A commit that an ended epoch has staged is lost, with its readers.
	l.startRequest()
	txn.detection.EndWait(0)
	// The lost wait may still be pinned. A later epoch answers the withdrawal only when the earlier one's pins have expired.
	needsConfirmation := l.withdrawalOutcome == model.OutcomeCanceled && txn.mayBeInCycle()
	if txn.lifecycle.isWithdrawing() && !needsConfirmation {
		d.txns.fail(txn, ending{outcome: l.withdrawalOutcome})
	} else {
		d.sendRequest(txn)
	}
}

// sendRequest sends or repeats the pending request, or its withdrawal. Without a route it
// waits for HandleRouteReady. A request that one epoch may have queued goes to a later one under a new number.
func (d *lockDriver) sendRequest(txn *transaction) {
	if txn.call.deferral == deferralQueued {
		return
	}
	l, id := &txn.call, model.WaitID{Txn: txn.id, Request: txn.requests.nextNumber}
	epoch := d.routes.GetEpoch(l.shard)
	if epoch == 0 || txn.mayBeQueued() && epoch < l.epoch {
		d.routes.Watch(l.shard)
		return
	}
	if txn.mayBeQueued() && epoch > l.epoch {
		d.replaceRequest(txn)
		return
	}
	l.markSent(epoch)
	d.sendRecall(txn)
	if txn.lifecycle.isWithdrawing() {
		d.routes.Send(l.shard, &wire.Withdrawal{Serial: d.txns.nextSerial(), Wait: id, Owner: txn.owner, Outcome: l.withdrawalOutcome})
		return
	}

	request := d.makeRequest(txn, getRequestKeys(l.getRemainingKeys()), epoch)
	l.serial = request.Serial
	request.QueuedAt, request.IsRequeued, request.NoWait = l.queuedAt, txn.requests.mayHaveLostWait, l.noWait
	if request.Scan = l.getPendingScan(); request.Scan != nil && request.Scan.SkipsLocked {
		request.Mode, request.Changes = model.Increment, append(request.Changes, model.BoundedDelta{})
	}
	request.IsAdmitted = request.IsAdmitted || l.delivery == deliveryRepeated || l.queuedAt != 0
	if l.deadline != 0 {
		request.Timeout = max(l.deadline-d.context.Now(), 1)
	}
	if txn.limits.deadline != 0 {
		request.TimeToDeadline = max(txn.limits.deadline-d.context.Now(), 1)
	}
	request.HeldShards, request.Delegation = txn.held.appendShards(request.HeldShards), d.delegateLastAdd(txn)
	txn.detection.BeginWait(id, l.shard)
	d.sendWithCredit(txn, l.shard, request)
}

// repeatRequest sends a request again that may have been lost, or whose reply may have been. An avoided node defers that for
// a wait which a planned move has carried: its link must first carry the other lock tables, and its clients repeat most waits elsewhere.
func (d *lockDriver) repeatRequest(txn *transaction) {
	const deferredCheckCount = uint8(time.Second / checkInterval)
	if l := &txn.call; !d.isAvoided || !l.hasWaitNotice || !txn.lifecycle.isLocking() || d.routes.GetEpoch(l.shard) != l.epoch {
		d.sendRequest(txn)
	} else if l.checksUntilRepetition == 0 {
		l.checksUntilRepetition = deferredCheckCount
	}
}

func (d *lockDriver) sendWithCredit(txn *transaction, shard model.ShardID, request *wire.LockRequest) {
	leader := d.routes.GetLeader(shard)
	weight := d.links.Get(leader).AcquireForRequest(wire.Route(shard), txn.ticket.GetClass(), d.routes.Send(shard, request))
	txn.ticket.Mark(admission.Bottleneck{Resource: wire.CauseLink, Node: leader}, weight)
}

// makeRequest returns the reused request for keys, without the fields that only a wait needs.
func (d *lockDriver) makeRequest(txn *transaction, keys []callKey, epoch uint64) *wire.LockRequest {
	request := &d.request
	*request = wire.LockRequest{
		Serial: d.txns.nextSerial(), Wait: model.WaitID{Txn: txn.id, Request: txn.requests.nextNumber}, Epoch: epoch, Owner: txn.owner,
		Class: txn.ticket.GetClass(), IsAdmitted: txn.requests.nextNumber > 1,
		Mode: keys[0].mode, Priority: txn.profile.priority, Age: txn.profile.age, Floor: txn.detection.Floor, Hint: txn.detection.Hint,
		Label: append(request.Label[:0], txn.profile.label...), HeldShards: request.HeldShards[:0], Keys: request.Keys[:0], Modes: request.Modes[:0],
		Changes: request.Changes[:0], ClassName: request.ClassName[:0],
	}
	request.AcceptsProvisional = txn.requests.acceptsProvisional || txn.pipeline.isPending() // A pipelined call validates before it replies.
	if held := txn.held.findParticipant(keys[0].shard); held != nil {
		request.Token = held.token
	} else {
		request.PreviousTxns, request.ClassName = txn.profile.previousIDs, append(request.ClassName, txn.profile.class...)
	}
	hasChanges := keys[0].mayDowngrade || slices.ContainsFunc(keys, func(key callKey) bool { return key.mode == model.Increment })
	for index, key := range keys {
		if request.Keys = append(request.Keys, txn.call.getKey(key)); key.isUnread {
			request.UnreadKeys.Add(index)
		}
		if hasChanges {
			request.Changes = append(request.Changes, txn.pipeline.getChange(key))
		}
	}
	return request
}

// getRequestKeys returns the leading keys that one request can carry. A shard may return an increment lock, and
// the numbers of later keys would then be used twice, so only a try has several of those.
func getRequestKeys(keys []callKey) []callKey {
	count := 1
	for count < min(len(keys), maxKeysPerRequest) && keys[count].shard == keys[0].shard && keys[count].mode == keys[0].mode &&
		keys[0].mode != model.Increment && !keys[0].mayDowngrade {
		count++
	}
	return keys[:count]
}

// abort ends txn, unless it has begun to commit or is already ending. A request that a shard may
// have queued is withdrawn first.
func (d *lockDriver) abort(txn *transaction, outcome model.Outcome) {
	switch {
	case txn.lifecycle.isLocking() && (txn.mayBeQueued() || outcome == model.OutcomeCanceled && txn.mayBeInCycle()):
		txn.becomeWithdrawing(outcome)
		if outcome == model.OutcomeCanceled { // A victim also loses its locks, and must wait for its DEADLOCK.
			txn.limits.startCancelGracePeriod(d.context.Now())
			txn.call.overdueTimer.Stop()
			d.scheduleOverdueCheck(txn)
		}
		d.sendRequest(txn)
	case txn.lifecycle.isPreparingAhead():
		d.pipelines.commits.abandonCommit(txn, ending{outcome: outcome})
	case txn.lifecycle.isResuming() && txn.resumption.repeatsSteps && txn.resumption.mayHaveCommitted():
		txn.resumption.abortOutcome = cmp.Or(txn.resumption.abortOutcome, outcome)
	case txn.lifecycle.isResuming() && !txn.resumption.isCommit:
		d.txns.failResume(txn, ending{outcome: outcome})
	case txn.lifecycle.isLocking(), txn.lifecycle.isDelayed(), txn.lifecycle.isIdle():
		d.txns.fail(txn, ending{outcome: outcome})
	}
}

// handleLostWait handles a shard's refusal of the pending request. A transaction that holds no lock has lost nothing, and asks again.
func (d *lockDriver) handleLostWait(txn *transaction) {
	if !txn.held.isEmpty() {
		d.txns.fail(txn, ending{outcome: cmp.Or(txn.call.withdrawalOutcome, model.OutcomeLockLost)})
	} else {
		d.replaceRequest(txn)
	}
}

// replaceRequest asks again under a new number, so that no late reply to the lost request counts.
// The shard refuses if the transaction may have been a victim.
func (d *lockDriver) replaceRequest(txn *transaction) {
	if !txn.requests.skipLostRequest(txn.owner) {
		d.txns.fail(txn, ending{outcome: model.OutcomeLockLost})
		return
	}
	d.startRequest(txn)
}

func (d *lockDriver) checkCall(txn *transaction) {
	if l := &txn.call; l.checksUntilRepetition > 0 {
		if l.checksUntilRepetition--; l.checksUntilRepetition == 0 && l.hasWaitNotice {
			d.sendRequest(txn)
		}
	}
	shard := txn.call.shard
	isConfirmed := txn.call.hasWaitNotice && d.routes.IsRecentlyConfirmed(shard)
	isUnreachable := !isConfirmed && !d.routes.confirmRoute(shard)
	if txn.isTrying() {
		shard, isUnreachable = d.findUnreachableTry(txn.call.round)
	}
	if d.routes.trackReachability(txn, !isUnreachable) {
		d.txns.fail(txn, makeUnavailable(shard))
	}
}
