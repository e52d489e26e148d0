package sim

import (
	"slices"
	"testing"

	"github.com/edgechase/edgechase/internal/base/model"
)

// The shard finds the excess of one request, and the coordinator that of several. Its reply to the client is lost.
func TestResumeOfACallOverTheReadLimitReportsItsCause(t *testing.T) {
	for name, keys := range map[string][]string{
		"one shard":  slices.Repeat([]string{"{0}large"}, 5),
		"two shards": slices.Repeat([]string{"{0}large", "{1}large"}, 3),
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				for _, key := range []string{"{0}large", "{1}large"} {
					writer := s.beginHolding(0, exclusive, key)
					writer.fixedValueBytes, s.rows.maxValueBytes[key] = model.MaxValueBytes, model.MaxValueBytes
					s.requireCommitOutcome(model.OutcomeCommitted, writer)
				}
				caller := s.beginHolding(0, shared, "{0}held")
				requests := s.withholdMessages(coordinatorNode, anyNode, "LockRequest")
				caller.addSteps(step{operation: shared, keys: keys})
				requests.waitForMessages(1)
				s.runFor(settleTime)
				caller.connection.isClosed = true
				requests.deliverMessages()
				s.runFor(settleTime)
				caller.resumeOn(s.getNode(resumeNode))
				s.requireOutcome(model.OutcomeInvalidArgument, caller)
			})
		})
	}
}
