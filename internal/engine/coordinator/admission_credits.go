package coordinator

import (
	"strings"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
)

// InitialCreditCount is pb.Placement.InitialCreditCount. It bounds what each further client can add to a limiter's queue at once.
const InitialCreditCount = 16

// creditReporter sends what package begincredit needs in one session's client. The node keeps no account of credits.
type creditReporter struct {
	// sendNotice is nil if the session has no use for notices, or is closed.
	sendNotice func(*pb.WaitNotice)
	// backlogs is the client's last report.
	backlogs []*pb.ClassBacklog
}

// SendNoticesWith has send called with each pb.WaitNotice, which it must encode or copy before it returns.
func (s *Session) SendNoticesWith(send func(*pb.WaitNotice)) { s.credits.sendNotice = send }

// SetClientBacklogs takes pb.SessionRequest.Backlogs of a ping.
func (s *Session) SetClientBacklogs(backlogs []*pb.ClassBacklog) {
	limiters := s.coordinator.admitter.limiters
	for _, previous := range s.credits.backlogs {
		limiters.AddClientBacklog(previous.GetClass(), -int(previous.GetCallCount()))
	}
	s.credits.backlogs = nil
	for _, backlog := range backlogs[:min(len(backlogs), model.MaxBacklogClasses)] {
		if name := backlog.GetClass(); len(name) <= model.MaxClassBytes {
			kept := &pb.ClassBacklog{Class: strings.Clone(name), CallCount: backlog.GetCallCount()}
			limiters.AddClientBacklog(kept.GetClass(), int(kept.GetCallCount()))
			s.credits.backlogs = append(s.credits.backlogs, kept)
		}
	}
}

// takeAdmissionReport returns nil unless the first call of txn still uses a credit. The result is valid until the next one.
func takeAdmissionReport(txn *transaction) *pb.AdmissionReport {
	if !txn.client.usesCredit {
		return nil
	}
	txn.client.usesCredit = false
	source, report := txn.ticket.GetReport(), &txn.client.session.coordinator.admitter.report
	report.DelayUs, report.ServiceTimeUs = uint64(source.Delay.Microseconds()), uint64(source.ServiceTime.Microseconds())
	report.MinDeadlineUs, report.IsLockLimited = uint64(source.MinDeadline.Microseconds()), source.IsLockLimited
	return report
}

func sendWaitNotice(txn *transaction, cause pb.WaitCause, shard model.ShardID) {
	send := txn.client.session.credits.sendNotice
	if !txn.client.usesCredit || send == nil {
		return
	}
	notice := &pb.WaitNotice{Handle: txn.client.handle, Cause: cause, Shard: uint32(shard)}
	if cause == pb.WaitCause_WAIT_CAUSE_ROW {
		notice.Admission = takeAdmissionReport(txn)
	}
	if cause == pb.WaitCause_WAIT_CAUSE_CONTENDED_KEY {
		notice.Key = txn.call.getPendingKey()
	}
	send(notice)
}
