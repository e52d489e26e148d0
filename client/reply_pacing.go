package client

import (
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
)

// minPacedReplyBytes of expected values make a first call with a deadline count them against its upload window. A node cannot
// see the queue on the link to its client, so in an overload it would answer every call, and every reply would be late.
const minPacedReplyBytes = 16 << 10

// recordFirstReply takes the reply to a transaction's first call.
func (a *attempt) recordFirstReply(reply *pb.Reply) {
	a.stream.updateCredits(func() { a.stream.credits.HandleReply(reply) })
	if len(reply.Rows) == 0 || a.options.DeadlineHint.IsZero() {
		return
	}
	byteCount := 0
	for _, row := range reply.Rows {
		byteCount += len(row.Value)
	}
	if uploads := &a.client.uploads; byteCount >= minPacedReplyBytes || uploads.estimateReplyBytes(a.options.Class, a.options.DeadlineHint) > 0 {
		uploads.addReplySample(a.options.Class, byteCount)
	}
}

// addReplySample keeps the estimate of class for at least uploadTimeout.
func (s *uploadWindows) addReplySample(class string, byteCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	u, window := s.joinWindow(class, 0)
	if !window.hasReplySample {
		s.replyWindowCount.Add(1)
	}
	window.hasReplySample = true
	window.replySize.addSample(byteCount)
	time.AfterFunc(uploadTimeout, u.returnBytes)
}

// estimateReplyBytes returns 0 for a call without a deadline, and for one whose class has small replies.
func (s *uploadWindows) estimateReplyBytes(class string, deadline time.Time) int {
	if deadline.IsZero() || s.replyWindowCount.Load() == 0 {
		return 0
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if window := s.byClass[class]; window != nil && window.replySize.getBytes() >= minPacedReplyBytes {
		return window.replySize.getBytes()
	}
	return 0
}
