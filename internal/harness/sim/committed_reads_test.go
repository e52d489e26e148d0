package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

func TestCommittedReadWaitsForAStagedCommit(t *testing.T) {
	runScript(t, func(s *script) {
		writer, reader, prepare := s.stageCommitBefore(step{operation: shared, keys: []string{"{0}a"}}, true)
		s.runFor(time.Second)
		s.requireWaiting(reader)
		prepare.deliverMessages()
		s.requireCommitOutcome(model.OutcomeCommitted, reader)
		require.Equal(s.t, writer.Writes[0].Value, reader.Locks[0].Value)
	})
}

func TestCommittedReadSurvivesALostStagedCommit(t *testing.T) {
	runScript(t, func(s *script) {
		writer, reader, prepare := s.stageCommitBefore(step{operation: shared, keys: []string{"{0}a"}}, true)
		s.startFault((*faultInjector).crashNode, coordinatorNode)()
		prepare.removeInterceptor() // The withheld prepare stays lost, but the restarted node can commit again.
		s.runFor(s.cluster.Timers.Coordinator)
		s.requireCommitOutcome(model.OutcomeCommitted, reader)
		require.Equal(s.t, writer.Locks[0].Value, reader.Locks[0].Value)
	})
}

func TestCommittedReadObservesLockLimits(t *testing.T) {
	runScript(t, func(s *script) {
		writer, reader, prepare := s.stageCommitBefore(step{operation: shared, keys: []string{"{0}a"}, timeout: 300 * time.Millisecond}, true)
		s.requireOutcome(model.OutcomeLockTimeout, reader)
		for _, keys := range [][]string{{"{0}a"}, {"{0}a", "{1}c"}} { // The second call begins with parallel tries.
			noWaitReader := s.beginAttempt(s.getNode(6), 0)
			noWaitReader.needsCommittedValues = true
			noWaitReader.addSteps(step{operation: shared, keys: keys, noWait: true})
			s.requireOutcome(model.OutcomeLockNotAvailable, noWaitReader)
		}
		prepare.deliverMessages()
		s.requireOutcome(model.OutcomeCommitted, writer)
	})
}
