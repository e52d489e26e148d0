package coordinator

import (
	"cmp"
	"math"
	"unicode/utf8"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
)

// resumeLimitFactor lets resumed transactions, which already hold locks, exceed Limits.MaxOpenTransactions.
const resumeLimitFactor = 2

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
	slowShard, needsSlowNode := c.admitter.findSlowShard(call)
	if needsSlowNode {
		limiter = limiter.SelectSlowNodeLimiter()
	}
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
	txn := c.txns.pool.Allocate()
	*txn = transaction{
		client:   makeClientLink(s, call),
		profile:  makeTxnProfile(call),
		limits:   callerLimits{idleTimeout: convertTimeout(call.GetIdleTimeoutUs()), deadline: request.Deadline, periodStart: c.Context.Now()},
		requests: lockRequests{acceptsProvisional: call.GetAcceptsProvisional() || seededbug.IsActive(seededbug.ProvisionalForAll)},
	}
	txn.profile.setPreviousIDs(previousIDs)
	txn.profile.setClass(call.GetClass(), limiter.GetClassName())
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
	} else {
		txn.ticket.ReportLocks()
	}
	c.scheduleCheck()
	if txn.lifecycle.isDelayed() {
		c.scheduleExpiry(txn)
		if needsSlowNode {
			sendWaitNotice(txn, pb.WaitCause_WAIT_CAUSE_SHARD, slowShard)
		}
	}
}

// RefuseNewTxns is for a stream that opens during a drain. Its first calls precede the
// announcement of that drain, so a client that reconnects would otherwise prolong it without end.
func (s *Session) RefuseNewTxns() { s.refusesNewTxns = true }

// SetReadOnly makes the session refuse every transaction, and ignore every call about those of others.
func (s *Session) SetReadOnly() { s.isReadOnly = true }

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
	case s.isReadOnly:
		return makeInvalid(`a certificate of role "reader" may only read snapshots, and can neither lock nor write`)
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
