package shard

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// blockerQueryTimeout is how long a blocker's coordinator may be silent before the blocker counts as live.
const blockerQueryTimeout = model.LimitGracePeriod / 2

// resumedBlockerQueryInterval is the delay before the current owner of a resumed blocker is asked again.
const resumedBlockerQueryInterval = 5 * time.Millisecond

// noWaitChecker fails a blocked no-wait request only if a live transaction blocks it.
//
// A client learns of its transaction's end before every shard has freed the rows, and a victim's rows stay fenced
// after their release. So the request is deferred until its row is free, or a blocker's coordinator confirms that the
// blocker is open. A deferred request is in no queue: it delays nobody and cannot become a victim. After
// model.LimitGracePeriod an ended blocker counts too, because its release may depend on a shard that is down.
type noWaitChecker struct {
	env       *environment
	locks     *lockTable
	replier   *lockReplier
	prefixes  *prefixLocker
	isServing func() bool
	// grantFreeKeys is lockAcquirer.retryKeys.
	grantFreeKeys func(*transaction, *wire.LockRequest) bool

	// The requests are not handed over, because coordinators repeat them to the next table.
	byTxn    map[model.TxnID]*deferredRequest
	requests []*deferredRequest // the same requests, in order of arrival
}

type deferredRequest struct {
	txn     *transaction
	number  uint32
	keys    [][]byte
	mode    model.Mode
	changes []model.BoundedDelta
	// previousTxns have made the same call. Their client has abandoned them, although their coordinators may not know that yet.
	previousTxns []model.TxnID
	// expiry is when the request stops waiting for the release of an ended blocker. expiryTimer causes a flush then.
	expiry      time.Duration
	expiryTimer *timers.Timer
	// blocker is set, and queryTimer pending, while a query about it is unanswered.
	blocker    *transaction
	queryTimer *timers.Timer
}

// addRequest takes the request of a transaction in phaseDeferred, which may be a repeated one.
func (c *noWaitChecker) addRequest(txn *transaction, request *wire.LockRequest) {
	if previous := c.byTxn[txn.ID]; previous != nil {
		if previous.number == request.Wait.Request {
			return
		}
		previous.queryTimer.Stop() // It is from an earlier owner.
		c.requests = slices.DeleteFunc(c.requests, func(other *deferredRequest) bool { return other == previous })
	}
	deferred := &deferredRequest{txn: txn, number: request.Wait.Request, mode: request.Mode, changes: slices.Clone(request.Changes)}
	deferred.previousTxns = slices.Clone(request.PreviousTxns)
	deferred.expiry = c.env.context.Now() + model.LimitGracePeriod
	deferred.expiryTimer = c.env.context.Schedule(model.LimitGracePeriod, c.env.markDirty)
	for _, key := range request.Keys {
		deferred.keys = append(deferred.keys, slices.Clone(key))
	}
	c.byTxn[txn.ID] = deferred
	c.requests = append(c.requests, deferred)
	c.env.markDirty()
}

func (c *noWaitChecker) hasRequests() bool { return len(c.requests) > 0 }

// retryRequests must be called under the lease, after the queued requests have been granted.
func (c *noWaitChecker) retryRequests() {
	c.requests = slices.DeleteFunc(c.requests, func(request *deferredRequest) bool {
		c.retryRequest(request)
		isFinished := request.txn.State.phase != phaseDeferred
		if isFinished {
			request.queryTimer.Stop()
			request.expiryTimer.Stop()
			delete(c.byTxn, request.txn.ID)
		}
		return isFinished
	})
}

func (c *noWaitChecker) retryRequest(request *deferredRequest) {
	switch txn := request.txn; {
	case txn.State.phase != phaseDeferred:
	case !txn.State.isLiveIn(phaseDeferred):
		c.replier.failRequest(txn, model.OutcomeLockLost)
	case c.grantFreeKeys(txn, &wire.LockRequest{Keys: request.keys, Mode: request.mode, Changes: request.changes}):
	case c.env.context.Now() >= request.expiry:
		c.expireRequest(request)
	case request.blocker == nil:
		c.queryNextBlocker(request)
	}
}

// expireRequest reports no conflict for a row that reclaimPeriod has reserved, whose placeholder has no ID.
func (c *noWaitChecker) expireRequest(request *deferredRequest) {
	request.blocker = c.findBlocker(request, func(*transaction) bool { return true })
	if request.blocker == nil || request.blocker.ID == (model.TxnID{}) {
		c.replier.failRequest(request.txn, model.OutcomeUnavailable)
	} else {
		c.reportConflict(request)
	}
}

func (c *noWaitChecker) findBlocker(request *deferredRequest, isEligible func(*transaction) bool) *transaction {
	key, mode := c.prefixes.findBlockedLock(request.txn, request.keys[0], request.mode)
	if held := c.locks.FindGrant(request.txn, key); held != nil {
		mode = mode.Combine(held.Mode)
	}
	return c.locks.FindBlocker(request.txn, string(key), mode, isEligible)
}

func (c *noWaitChecker) queryNextBlocker(request *deferredRequest) {
	request.blocker = c.findBlocker(request, func(txn *transaction) bool { return mayBeOpen(txn) && !slices.Contains(request.previousTxns, txn.ID) })
	if request.blocker == nil {
		return
	}
	request.queryTimer = c.env.context.Schedule(blockerQueryTimeout, func() { c.handleQueryTimeout(request) })
	c.env.context.SendToCoordinator(getCoordinator(request.blocker), &wire.BlockerQuery{
		Shard: c.env.shard, Blocked: getLastRequestID(request.txn), Blocker: request.blocker.ID, IsResumed: request.blocker.State.owner.Generation > 0,
	})
}

func (c *noWaitChecker) handleReply(reply *wire.BlockerReply) {
	switch request := c.byTxn[reply.Blocked.Txn]; {
	case request == nil || getLastRequestID(request.txn) != reply.Blocked:
	case request.blocker == nil || request.blocker.ID != reply.Blocker:
	case reply.IsOpen:
		c.reportConflict(request)
	case reply.HasSuccessor, request.blocker.State.owner.Generation > 0: // The reply may be from an earlier owner, so it does not end the blocker.
		request.queryTimer.Stop()
		request.queryTimer = c.env.context.Schedule(resumedBlockerQueryInterval, func() { c.cancelQuery(request) })
	default:
		request.blocker.State.hasEndedAtCoordinator = true
		c.cancelQuery(request)
	}
}

// handleQueryTimeout asks again if the table does not serve, because the reply may then have been redirected.
func (c *noWaitChecker) handleQueryTimeout(request *deferredRequest) {
	if c.isServing() {
		c.reportConflict(request)
	} else {
		c.cancelQuery(request)
	}
}

// cancelQuery makes the next flush look for a blocker again.
func (c *noWaitChecker) cancelQuery(request *deferredRequest) {
	request.blocker = nil
	request.queryTimer.Stop()
	c.env.markDirty()
}

// reportConflict is correct even if the blocker has left the row by now: it was open when it blocked the request.
func (c *noWaitChecker) reportConflict(request *deferredRequest) {
	if c.env.isCurrent && request.txn.State.phase == phaseDeferred {
		c.replier.failWithConflict(request.txn, model.OutcomeLockNotAvailable, string(request.keys[0]), request.blocker)
		c.env.markDirty()
	}
}
