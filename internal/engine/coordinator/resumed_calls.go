package coordinator

// chargeResumedCall counts the copy of the call that waits for the claims of txn. Beyond the programBudget, it counts
// as a commit: the claims wait for no call of a client, so it may block its input. A refusal would end a lock holder (P9).
func (t *txnTable) chargeResumedCall(txn *transaction) {
	r := txn.resumption
	byteCount := r.call.SizeVT() + keyElementBytes*len(r.call.GetKeys()) + programElementBytes*(len(r.call.GetSteps())+len(r.call.GetWrites()))
	var isCharged bool
	if r.callCharge, isCharged = t.programBudget.tryCharge(byteCount, txn.ticket.GetLimiter().GetClassName()); !isCharged {
		r.callBacklog.backlog = txn.backlogShare.backlog
		r.callBacklog.addCommit(byteCount)
	}
}

// releaseResumedCall frees the call of r, which may be nil. It may be repeated.
func (t *txnTable) releaseResumedCall(r *resumption) {
	if r == nil {
		return
	}
	if t.programBudget.removeCharge(r.callCharge); r.callBacklog.backlog != nil {
		r.callBacklog.removeCommit()
	}
	r.call, r.callCharge, r.callBacklog = nil, programCharge{}, backlogShare{}
}
