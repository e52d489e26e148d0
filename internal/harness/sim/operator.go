package sim

import (
	"slices"
	"strconv"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/coordinator"
	"github.com/edgechase/edgechase/internal/verify"
	"github.com/edgechase/edgechase/internal/verify/history"
)

var (
	counterOperatorCancels = declareCounter("operator: cancel reported success")
	counterOpenLookups     = declareCounter("operator: lookup of an open transaction")
)

// operatorReport is the outcome that a cancel or a lookup reported for one ID of an attempt.
type operatorReport struct {
	txn      model.TxnID
	outcome  model.Outcome
	isCancel bool
}

// startOperatorRequests may cancel or look up the attempt during the call that it has just sent.
func (a *attempt) startOperatorRequests() {
	target, txn := a.connection.loop, a.Txn
	if txn == (model.TxnID{}) || !a.hasOperator {
		return
	}
	maxDelay := 32 * (a.plan.networkLatency + a.plan.diskLatency)
	if a.random.drawBool(a.plan.workload.operatorCancelPercent) {
		target.postAfter(a.random.drawLogUniform(a.plan.networkLatency, maxDelay), func() { a.cancelAsOperator(target, txn) })
	}
	if a.random.drawBool(a.plan.workload.openLookupPercent) {
		target.postAfter(a.random.drawLogUniform(a.plan.networkLatency, maxDelay), func() { a.lookUpAsOperator(target, txn) })
	}
}

// cancelAsOperator asks target, which the transaction may have left meanwhile.
func (a *attempt) cancelAsOperator(target *eventLoop, txn model.TxnID) {
	a.operatorCancelCount++
	target.engine.CancelTxn(txn, func(outcome model.Outcome) {
		a.recordReportedOutcome(txn, outcome)
		a.coverage.incrementIf(outcome == model.OutcomeCanceled, counterOperatorCancels)
		if outcome == model.OutcomeOpen {
			a.operatorCancelCount--
		} else {
			a.operatorReports = append(a.operatorReports, operatorReport{txn, outcome, true})
		}
	})
}

func (a *attempt) lookUpAsOperator(target *eventLoop, txn model.TxnID) {
	if !a.hasEnded() {
		a.coverage[counterOpenLookups]++
		a.traits.addTrait(txn, traitLookedUp)
	}
	request := coordinator.LookupRequest{Txn: txn, FirstWriteKey: drawElement(a.random, a.Locks).Key}
	a.isLookedUpByOperator = true
	target.engine.Coordinator().LookUpOutcome(request, func(result coordinator.LookupResult) {
		if outcome := interpretLookup(request, result); outcome != model.OutcomeUnknown {
			a.operatorReports = append(a.operatorReports, operatorReport{txn, outcome, false})
		}
	})
}

// checkOperatorReports runs after the attempt has ended. A lookup says only whether a transaction has written.
func (a *attempt) checkOperatorReports() {
	for _, report := range a.operatorReports {
		isCommitted := report.txn == a.Txn && a.Outcome == model.OutcomeCommitted
		isConclusive := report.outcome == model.OutcomeCanceled ||
			len(a.Writes) > 0 && !report.isCancel
		if isConclusive && isCommitted != (report.outcome == model.OutcomeCommitted) {
			a.reportViolation(verify.P5, "%s ended as %s, but an operator was told %s for %s", a.Txn, a.Outcome, report.outcome, report.txn)
		}
	}
}

func (a *attempt) isEndedByLookup() bool {
	return a.isLookedUpByOperator && a.Outcome == model.OutcomeLockLost
}

// isEndedByFailedCancel reports whether a resume has overtaken an operator's cancel, which has released locks but not succeeded.
func (a *attempt) isEndedByFailedCancel() bool {
	return a.operatorCancelCount > 0 && a.resume.GetGeneration() > 0 && a.Outcome == model.OutcomeLockLost &&
		!slices.ContainsFunc(a.operatorReports, func(report operatorReport) bool { return report.outcome == model.OutcomeCanceled })
}

// makeHistoryRecord reports an operator's lookup, which a history cannot express, as the client's cancel. An add without a reply has its delta.
func (a *attempt) makeHistoryRecord() history.Attempt {
	record := a.Attempt
	if len(a.Increments) > 0 {
		record.Writes = slices.DeleteFunc(slices.Clone(a.Writes), func(write model.Write) bool { return a.hasIncrementOf(write.Key) })
	}
	if a.IsPipelined && a.LockPoint == 0 {
		record.Writes = slices.Clone(record.Writes)
		for index, write := range record.Writes {
			if delta, isAdd := a.pipeline.deltas[write.Key]; isAdd && !write.Value.Exists {
				record.Writes[index].Value = model.Value{Data: strconv.AppendInt(nil, delta, 10), Exists: true}
			}
		}
	}
	if a.isEndedByLookup() {
		record.Outcome, record.Locks = model.OutcomeCanceled, slices.Clone(a.Locks)
		record.Locks[len(record.Locks)-1].Canceled = true
	}
	return record
}
