package coordinator

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"unicode/utf8"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/flatmap"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/prefetch"
	"github.com/edgechase/edgechase/internal/base/seededbug"
)

// resumeLimitFactor lets resumed transactions, which already hold locks, exceed Limits.MaxOpenTransactions.
const resumeLimitFactor = 2

// Session is the transactions of one client stream.
type Session struct {
	Input
	// Bulk is a second Input, for calls with large values.
	Bulk        Input
	coordinator *Coordinator
	send        func(*pb.Reply)
	txns        flatmap.Map[uint64, *transaction] // by handle
	isClosed    bool
	// refusesNewTxns does not apply to resumes.
	refusesNewTxns bool
	reads          deferredReads
	quotas         beginQuotas
	pacer          replyPacer
	onIsolation    func()
	// defaultClass is the class of the transactions that name none.
	defaultClass string
}

// Input is one ordered sequence of a Session's calls.
type Input struct {
	session  *Session
	commits  commitBacklog
	reserved reservedIDs
}

// OpenSession starts a session. send must encode or copy each reply before it returns.
func (c *Coordinator) OpenSession(send func(*pb.Reply)) *Session {
	c.sessionCount++
	s := &Session{
		coordinator: c, send: send,
		defaultClass: fmt.Sprintf("stream %d.%d.%d", c.Context.Node, c.Context.LoopIndex, c.sessionCount),
	}
	s.Input = Input{session: s, commits: commitBacklog{loopByteCount: &c.commitBacklogBytes}}
	s.Bulk = Input{session: s, commits: commitBacklog{loopByteCount: &c.bulkBacklogBytes}}
	return s
}

// Close ends the session's transactions, except for those that are committing. No reply or isolation notice follows.
func (s *Session) Close() { s.closeTxns(false) }

// CloseForStop is Close on a node that is about to exit. It keeps the locks that the client can resume elsewhere.
func (s *Session) CloseForStop() { s.closeTxns(true) }

func (s *Session) closeTxns(keepsResumable bool) {
	txns := s.txns
	s.txns = flatmap.Map[uint64, *transaction]{}
	s.isClosed, s.send, s.onIsolation, s.quotas.send = true, func(*pb.Reply) {}, nil, nil
	for _, handle := range slices.Sorted(txns.Keys) {
		if txn := txns.Get(handle); !keepsResumable || !txn.client.isResumable {
			s.coordinator.locks.abort(txn, model.OutcomeCanceled)
		}
	}
}

// PrefetchTxns is a hint that calls are about to be handled. It overlaps their cache misses.
func (s *Session) PrefetchTxns(calls []*pb.Call) {
	for _, call := range calls {
		s.txns.Prefetch(call.GetHandle())
	}
	for _, call := range calls {
		prefetch.LoadObject(s.txns.Get(call.GetHandle()))
	}
}

// HandleCall starts call. It retains only the label.
func (i *Input) HandleCall(call *pb.Call) { i.session.handleCall(i, call) }

func (s *Session) handleCall(input *Input, call *pb.Call) {
	if s.isClosed {
		return
	}
	c, txn := s.coordinator, s.txns.Get(call.GetHandle())
	if txn != nil && call.GetResume() != nil && call.GetOperation() != pb.Operation_OPERATION_CANCEL {
		txn.client.isOutcomePresumed = true // The end of txn says nothing about the resumed transaction.
	}
	switch {
	case call.GetOperation() == pb.Operation_OPERATION_CANCEL && call.GetResume() != nil:
		c.resumes.announceAbandonment(call)
	case call.GetOperation() == pb.Operation_OPERATION_SUSPEND:
		if txn != nil {
			c.pipelines.suspendCall(txn)
		}
	case txn != nil && txn.client.isRollbackPending:
		if call.GetOperation() != pb.Operation_OPERATION_CANCEL && call.GetOperation() != pb.Operation_OPERATION_RESUME {
			txn.client.countOverlappingCall()
		}
	case txn != nil && txn.failureLookup.hasStarted() && call.GetOperation() == pb.Operation_OPERATION_CANCEL:
		c.txns.failureLookups.markCanceled(txn)
	case txn != nil && txn.failureLookup.hasStarted():
		c.txns.failureLookups.abandonLookup(txn)
		s.handleCall(input, call)
	case call.GetOperation() == pb.Operation_OPERATION_CANCEL:
		if txn != nil {
			c.locks.abort(txn, model.OutcomeCanceled)
			if txn.getReportedOutcome() != model.OutcomeOpen || txn.client.isSuspended { // A suspended call gets no further reply.
				s.txns.Delete(txn.client.handle)
			}
		}
	case txn == nil:
		s.beginTxn(input, call)
	case call.GetOperation() == pb.Operation_OPERATION_RESUME:
		c.locks.abort(txn, model.OutcomeCanceled) // The handle is in use, and the call has no reply.
	case txn.lifecycle.hasEnded():
		s.sendEnding(txn, txn.lifecycle.getEnding())
	case txn.client.isSuspended:
		s.sendRefusal(call.GetHandle(), makeInvalid("handle %d is suspended, and accepts only CANCEL", txn.client.handle), txn.client.isOutcomePresumed)
		c.locks.abort(txn, model.OutcomeCanceled)
	case txn.hasPendingCall():
		// The pending call's reply must come first, because only it knows whether a commit happened.
		txn.client.countOverlappingCall()
		c.locks.abort(txn, model.OutcomeCanceled)
	case call.GetBegin():
		s.endIdle(txn, makeInvalid("begin is set, but handle %d is in use", txn.client.handle))
	case txn.lifecycle.isResuming():
		txn.backlogShare.selectInput(input)
		c.resumes.deferCall(txn, call)
	default:
		txn.client.mayNotKnowID = false
		txn.backlogShare.selectInput(input)
		s.startCall(txn, call)
	}
}

func (s *Session) beginTxn(input *Input, call *pb.Call) {
	c, usesReservedIDs := s.coordinator, call.GetTxnSequence() != 0 || input.reserved.lastUsed != 0
	if call.GetOperation() != pb.Operation_OPERATION_COMMIT_STEPS && input.reserved.precedesRanges(call.GetTxnSequence(), recentRangeCount) {
		call.TxnSequence = 0 // Only a pipelined call depends on its ID for a lookup.
	}
	if end := s.checkBegin(input, call); end.outcome != model.OutcomeOpen {
		s.refuseBegin(call, end)
		return
	}
	previousIDs, end := parsePreviousIDs(c.Context, call)
	if end.outcome != model.OutcomeOpen {
		s.refuseBegin(call, end)
		return
	}
	request := c.admitter.describeFirstCall(call, c.Context.Now())
	request.ClassName = cmp.Or(call.GetClass(), s.defaultClass)
	limiter := c.admitter.limiters.SelectLimiter(request.ClassName, request.FirstKey)
	if c.admitter.shouldRefuse(call, limiter, request) {
		s.refuseBegin(call, makeOverloadedEnding(limiter))
		return
	}
	if call.GetResume() == nil {
		if delay := s.pacer.tryAcceptTxn(request, c.Context.Now()); delay > 0 {
			s.refuseBegin(call, ending{outcome: model.OutcomeOverloaded, retryAfter: delay, detail: "the link toward the client is full of large replies"})
			return
		}
	}
	txn := &transaction{
		client:   makeClientLink(s, call),
		profile:  makeTxnProfile(call),
		limits:   callerLimits{idleTimeout: convertTimeout(call.GetIdleTimeoutUs()), deadline: request.Deadline, periodStart: c.Context.Now()},
		requests: lockRequests{acceptsProvisional: call.GetAcceptsProvisional() || seededbug.IsActive(seededbug.ProvisionalForAll)},
	}
	txn.profile.setPreviousIDs(previousIDs)
	txn.backlogShare.selectInput(input)
	txn.ticket.Open(txn, limiter, request)
	s.txns.Set(txn.client.handle, txn)
	if call.GetResume() == nil {
		txn.client.mayNotKnowID = txn.client.isResumable && usesReservedIDs && call.GetTxnSequence() == 0
		c.txns.add(txn, call.GetTxnSequence())
		s.startCall(txn, call)
	} else if end := c.resumes.startResume(txn, call); end.outcome != model.OutcomeOpen {
		s.txns.Delete(txn.client.handle)
		s.refuseBegin(call, end)
	}
	c.scheduleCheck()
	if txn.lifecycle.isDelayed() {
		c.scheduleExpiry(txn)
		s.quotas.addDelayedTxn(c.Context, txn)
	}
}

// RefuseNewTxns is for a stream that opens during a drain. Its first calls precede the
// announcement of that drain, so a client that reconnects would otherwise prolong it without end.
func (s *Session) RefuseNewTxns() { s.refusesNewTxns = true }

// refuseBegin answers a first call that opens no transaction. OPERATION_RESUME has no reply, so the next call gets end.
func (s *Session) refuseBegin(call *pb.Call, end ending) {
	if isRepeatedCommit(call) {
		end.outcome = model.OutcomeUnknown
	}
	s.coordinator.txns.outcomeCounts[end.outcome]++
	if call.GetOperation() != pb.Operation_OPERATION_RESUME {
		s.sendRefusal(call.GetHandle(), end, call.GetResume() != nil)
	} else if !s.isAtTxnLimit(resumeLimitFactor + 1) {
		refused := &transaction{client: clientLink{session: s, handle: call.GetHandle(), isIDSent: true, isOutcomePresumed: call.GetResume() != nil}}
		refused.becomeEnded(end)
		s.txns.Set(refused.client.handle, refused)
	}
}

func (s *Session) checkBegin(input *Input, call *pb.Call) ending {
	switch end := input.reserved.takeSequence(call.GetTxnSequence()); {
	case end.outcome != model.OutcomeOpen:
		return end
	case !call.GetBegin():
		return makeInvalid("handle %d has no open transaction, and begin is not set", call.GetHandle())
	case len(call.GetLabel()) > model.MaxLabelBytes:
		return makeInvalid("label has %d bytes; the limit is %d", len(call.GetLabel()), model.MaxLabelBytes)
	case !utf8.ValidString(call.GetLabel()):
		return makeInvalid("label %q is not valid UTF-8", call.GetLabel())
	case len(call.GetClass()) > model.MaxClassBytes:
		return makeInvalid("class has %d bytes; the limit is %d", len(call.GetClass()), model.MaxClassBytes)
	case !utf8.ValidString(call.GetClass()):
		return makeInvalid("class %q is not valid UTF-8", call.GetClass())
	case call.GetPriority() > math.MaxUint8:
		return makeInvalid("priority is %d; the limit is %d", call.GetPriority(), math.MaxUint8)
	case call.GetResume() != nil:
		if s.isAtTxnLimit(resumeLimitFactor) {
			return ending{outcome: model.OutcomeUnavailable, detail: "the node has too many open transactions to resume another"}
		}
	case call.GetOperation() == pb.Operation_OPERATION_RESUME:
		return makeInvalid("operation is RESUME, but resume is not set")
	case s.refusesNewTxns:
		return ending{outcome: model.OutcomeUnavailable, detail: "the node is draining; begin the transaction on another node"}
	case s.isAtTxnLimit(1):
		return ending{outcome: model.OutcomeOverloaded}
	}
	return ending{}
}

// isAtTxnLimit reports whether the loop has factor times its share of Limits.MaxOpenTransactions.
// The session's count also includes ended transactions whose outcome the client has not read.
func (s *Session) isAtTxnLimit(factor int) bool {
	c := s.coordinator
	return max(c.txns.getCount(), s.txns.Len())*c.Context.LoopCount >= factor*c.Cluster.Limits.MaxOpenTransactions
}

func (s *Session) startCall(txn *transaction, call *pb.Call) {
	end := checkCallLimits(call)
	if end.outcome != model.OutcomeOpen {
		s.endIdle(txn, end)
		return
	}
	// The reply of a shard on this loop is handled right after the current batch of calls.
	s.coordinator.txns.bySequence.Prefetch(txn.id.Sequence)
	prefetch.LoadSlice(txn.held.grants.encoded[len(txn.held.grants.encoded):cap(txn.held.grants.encoded)])
	txn.retries.resetRouteChecks()
	s.coordinator.admitter.chargeCall(txn, call)
	txn.limits.startCallPeriod(s.coordinator.Context.Now())
	switch call.GetOperation() {
	case pb.Operation_OPERATION_LOCK_SHARED, pb.Operation_OPERATION_LOCK_EXCLUSIVE, pb.Operation_OPERATION_LOCK_IN_ORDER:
		end = s.coordinator.locks.startCall(txn, call)
	case pb.Operation_OPERATION_COMMIT_STEPS:
		end = s.coordinator.pipelines.startCall(txn, call)
	case pb.Operation_OPERATION_COMMIT:
		txn.commit.setTimeout(convertTimeout(call.GetTimeoutUs()), s.coordinator.Context.Now())
		if end = s.coordinator.commits.startCommit(txn, call.GetWrites()); txn.commit.deadline != 0 {
			txn.limits.startGracePeriodAt(txn.commit.deadline)
		}
	case pb.Operation_OPERATION_ROLLBACK:
		s.rollBackTxn(txn)
	default:
		end = makeInvalid("operation %d is not defined", call.GetOperation())
	}
	if end.outcome != model.OutcomeOpen {
		s.endIdle(txn, end)
	} else if call.GetOperation() == pb.Operation_OPERATION_COMMIT {
		txn.ticket.ReportCommit()
	}
}

// endIdle answers a call that ends its transaction without asking a shard.
func (s *Session) endIdle(txn *transaction, end ending) {
	s.coordinator.txns.fail(txn, end)
	s.sendEnding(txn, end)
}

func makeInvalid(format string, arguments ...any) ending {
	return ending{outcome: model.OutcomeInvalidArgument, detail: fmt.Sprintf(format, arguments...)}
}

func checkKey(field string, index int, key []byte) ending {
	if len(key) == 0 || len(key) > model.MaxKeyBytes {
		return makeInvalid("%s[%d]: key has %d bytes; it must have 1 to %d", field, index, len(key), model.MaxKeyBytes)
	}
	return ending{}
}
