package sim

import (
	pb "github.com/edgechase/edgechase/api/edgechase/v1"
)

// creditOracle checks what package begincredit relies on, for the one first call of a connection: it gets one report, and no notice follows that.
type creditOracle struct {
	attempt    *attempt
	usesCredit bool
}

func (o *creditOracle) observeCall(call *pb.Call) {
	if call.UsesCredit = call.GetBegin() && call.GetResume() == nil; call.GetUsesCredit() {
		o.usesCredit = true
	}
}

func (o *creditOracle) observeNotice(notice *pb.WaitNotice) {
	if !o.usesCredit || (notice.GetCause() == pb.WaitCause_WAIT_CAUSE_ROW) != (notice.GetAdmission() != nil) {
		o.attempt.reportViolation(Internal, "%s received the notice %v; it uses a credit: %t", o.attempt.Txn, notice, o.usesCredit)
	}
	o.usesCredit = notice.GetAdmission() == nil
}

// observeReply skips refusals and suspensions, which have no ID. The client returns their credits when it removes the transaction.
func (o *creditOracle) observeReply(reply *pb.Reply) {
	if hasReport := reply.GetAdmission() != nil; reply.GetTxnId() != "" && hasReport != o.usesCredit {
		o.attempt.reportViolation(Internal, "the first reply to %s has an admission report: %t; it uses a credit: %t", reply.GetTxnId(), hasReport, o.usesCredit)
	}
	o.usesCredit = o.usesCredit && reply.GetTxnId() == ""
}
