package coordinator

// backlogShare is one transaction's part of a commitBacklog. It removes the same bytes that it has added.
type backlogShare struct {
	// backlog is that of the Input of the transaction's last call.
	backlog   *commitBacklog
	byteCount int
}

// selectInput requires that no commit is pending.
func (s *backlogShare) selectInput(input *Input) { s.backlog = &input.commits }

func (s *backlogShare) addCommit(writeBytes int) {
	s.byteCount = writeBytes
	s.backlog.addCommit(writeBytes)
}

func (s *backlogShare) removeCommit() { s.backlog.removeCommit(s.byteCount) }
