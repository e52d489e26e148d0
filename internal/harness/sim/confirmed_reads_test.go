package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

// isolateAfterRequest cuts off the leader of shard 0 once it has the message with requestText, so that it steps down with
// the confirmation pending. The returned function heals that, and requires that the leader has sent no message with replyText.
func (s *script) isolateAfterRequest(requestText, replyText string, startRequest func()) (heal func()) {
	s.overwriteRow("{0}b") // The shard's clock is then covered, and the reply needs no entry.
	replies, requests := s.observeMessages(1, anyNode, replyText), s.observeMessages(anyNode, 1, requestText)
	startRequest()
	requests.waitForMessages(1)
	endIsolation := s.startFault(isolateNode, 1)
	return func() {
		endIsolation()
		s.runFor(s.plan.timers.Coordinator)
		require.Empty(s.t, replies.messages)
	}
}

func TestVoteOfALeaderThatStepsDownComesFromItsSuccessor(t *testing.T) {
	runScript(t, func(s *script) {
		reader := s.beginHolding(0, shared, "{0}a")
		defer s.isolateAfterRequest("CommitRequest", "CommitReply", func() { reader.commitAfter(0) })()
		s.requireOutcome(model.OutcomeCommitted, reader)
	})
}

func TestSnapshotOpensAfterItsLeaderStepsDown(t *testing.T) {
	runScript(t, func(s *script) {
		var reader *snapshotReader
		defer s.isolateAfterRequest("SnapshotControl", "CallReply", func() { reader = s.beginSnapshot(s.getNode(5), "{0}", []string{"{0}b"}) })()
		s.runFor(s.plan.timers.Unavailable / 2)
		s.requireSnapshot(reader, "{0}b")
	})
}
