package sim

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/coordinator"
	"github.com/edgechase/edgechase/internal/verify"
)

var (
	counterOperatorCancels = declareCounter("operator: cancel reported success")
	counterOpenLookups     = declareCounter("operator: lookup of an open transaction")
)

// operatorReport is the outcome that a cancel or a lookup reported for one ID of an attempt.
type operatorReport struct {
	txn     model.TxnID
	outcome model.Outcome
}

// startOperatorRequests may cancel or look up the attempt during the call that it has just sent.
func (a *attempt) startOperatorRequests() {
	target, txn := a.connection.loop, a.Txn
	if txn == (model.TxnID{}) || a.IsFinalRead {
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
	target.engine.Shards().RecordCancel(txn, func() {
		getOutcome := target.engine.Coordinator().CancelTxn(txn)
		if getOutcome == nil {
			return
		}
		a.isCanceledByOperator = true
		target.postAfter(time.Second, func() {
			if getOutcome() == model.OutcomeCanceled {
				a.coverage[counterOperatorCancels]++
				a.operatorReports = append(a.operatorReports, operatorReport{txn, model.OutcomeCanceled})
			}
		})
	})
}

func (a *attempt) lookUpAsOperator(target *eventLoop, txn model.TxnID) {
	a.coverage.incrementIf(!a.hasEnded(), counterOpenLookups)
	request := coordinator.LookupRequest{Txn: txn, FirstWriteKey: drawElement(a.random, a.Locks).Key}
	a.isLookedUpByOperator = true
	target.engine.Coordinator().LookUpOutcome(request, func(result coordinator.LookupResult) {
		if outcome := interpretLookup(request, result); outcome != model.OutcomeUnknown {
			a.operatorReports = append(a.operatorReports, operatorReport{txn, outcome})
		}
	})
}

// checkOperatorReports runs after the attempt has ended. A lookup says only whether a transaction has written.
func (a *attempt) checkOperatorReports() {
	for _, report := range a.operatorReports {
		isCommitted := report.txn == a.Txn && a.Outcome == model.OutcomeCommitted
		if isCommitted != (report.outcome == model.OutcomeCommitted) && (len(a.Writes) > 0 || report.outcome == model.OutcomeCanceled) {
			a.reportViolation(verify.P5, "%s ended as %s, but an operator was told %s for %s", a.Txn, a.Outcome, report.outcome, report.txn)
		}
	}
}
