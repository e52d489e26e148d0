package coordinator

import (
	pb "github.com/edgechase/edgechase/api/edgechase/v1"
)

// clientLink connects a transaction to the session that gets its replies.
type clientLink struct {
	session *Session
	handle  uint64
	// isIDSent is set once a reply has carried the ID.
	isIDSent bool
	// usesCredit is pb.Call.UsesCredit, until the client has been sent its pb.AdmissionReport.
	usesCredit bool
	// mayNotKnowID is set until the second call if the client names its transactions by reserved IDs, but this one has none.
	// After a lost reply it would begin again without pb.Call.PreviousTxnIds.
	mayNotKnowID bool
	// isResumable means that the client keeps a copy of grants, and may resume the transaction on another node.
	isResumable bool
	// isSuspended means that the pipelined call has been answered without an outcome, and must not commit here.
	isSuspended bool
	// overlappingCallCount is the number of calls that the client made, wrongly, during the pending one.
	overlappingCallCount uint32
	// isReplaced is set once a later owner is known to have the transaction.
	isReplaced bool
	// isOutcomePresumed is set if the outcome may answer a resume for which no shard has excluded a commit.
	isOutcomePresumed bool
	// isRollbackPending is set while the reply to a rollback waits for its revocation.
	isRollbackPending bool
}

func makeClientLink(session *Session, call *pb.Call) clientLink {
	isResume := call.GetResume() != nil
	return clientLink{session: session, handle: call.GetHandle(), isResumable: call.GetResumable() || isResume, usesCredit: call.GetUsesCredit() && !isResume}
}

// markIDSent reports whether the reply that is being built is the first, which must carry the ID.
func (l *clientLink) markIDSent() (isFirstReply bool) {
	isFirstReply, l.isIDSent = !l.isIDSent, true
	return isFirstReply
}

// suspend answers the pending call without an outcome.
func (l *clientLink) suspend() {
	l.isSuspended = true
	l.session.send(&pb.Reply{Handle: l.handle})
}

// detach replaces the session with a closed one, which discards later replies.
func (l *clientLink) detach() {
	l.session = l.session.coordinator.OpenSession(nil)
	l.session.Close()
}

func (l *clientLink) countOverlappingCall() { l.overlappingCallCount++ }

// refuseOverlappingCalls must follow the reply to the pending call.
func (l *clientLink) refuseOverlappingCalls() {
	for range l.overlappingCallCount {
		l.session.sendRefusal(l.handle, makeInvalid("handle %d already had a call in progress", l.handle), l.isOutcomePresumed)
	}
}

func (l *clientLink) markReplaced() { l.isReplaced = true }

// mayHaveResumedElsewhere reports whether the client has left, and may have continued the transaction on another node.
func (l *clientLink) mayHaveResumedElsewhere() bool {
	return l.isReplaced || l.isResumable && l.session.isClosed
}

// isInputBlocked reports whether the client's next call may be unread in its stream.
func (l *clientLink) isInputBlocked() bool {
	return l.session.IsBlocked() || l.session.Bulk.IsBlocked()
}
