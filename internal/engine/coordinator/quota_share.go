package coordinator

// quotaShare is one transaction's part of a sessionBacklog.
type quotaShare struct {
	// backlog, unless it is nil, counts the transaction.
	backlog *sessionBacklog
}

// joinBacklog accepts nil.
func (s *quotaShare) joinBacklog(backlog *sessionBacklog) {
	if s.backlog = backlog; backlog != nil {
		backlog.changeCount(1)
	}
}

func (s *quotaShare) leaveBacklog() {
	if s.backlog != nil {
		s.backlog.changeCount(-1)
		s.backlog = nil
	}
}
