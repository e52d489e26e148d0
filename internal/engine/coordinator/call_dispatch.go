package coordinator

import (
	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
)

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
	case call.GetOperation() == pb.Operation_OPERATION_CANCEL && call.GetResume() != nil && !s.isReadOnly:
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

func (s *Session) startCall(txn *transaction, call *pb.Call) {
	end := checkCallLimits(call)
	if end.outcome != model.OutcomeOpen {
		s.endIdle(txn, end)
		return
	}
	txn.retries.resetRouteChecks()
	s.coordinator.admitter.chargeCall(txn, call)
	txn.limits.startCallPeriod(s.coordinator.Context.Now())
	switch call.GetOperation() {
	case pb.Operation_OPERATION_LOCK_SHARED, pb.Operation_OPERATION_LOCK_EXCLUSIVE, pb.Operation_OPERATION_LOCK_IN_ORDER:
		end = s.coordinator.locks.startCall(txn, call)
	case pb.Operation_OPERATION_SCAN, pb.Operation_OPERATION_SCAN_FOR_UPDATE, pb.Operation_OPERATION_SCAN_SKIPPING:
		end = s.coordinator.locks.startScan(txn, call)
	case pb.Operation_OPERATION_LOCK_SKIPPING:
		end = s.coordinator.locks.startSkippingCall(txn, call)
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
