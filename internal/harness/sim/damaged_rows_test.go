package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

const damagedKey = "{0}damaged"

// storeDamagedRow checkpoints damagedKey as the only row of shard 0, and makes it unreadable on nodes.
func (s *script) storeDamagedRow(nodes ...model.NodeID) {
	writer := s.beginHolding(0, exclusive, damagedKey)
	writer.commitAfter(0)
	s.requireOutcome(model.OutcomeCommitted, writer)
	const maxCheckpointInterval = 40 * time.Second
	s.runFor(maxCheckpointInterval)
	for _, id := range nodes {
		require.True(s.t, s.getNode(id).disk.DamageRows(0, s.faults.random.Rand))
	}
}

func (s *script) beginDamagedRead() *attempt {
	reader := s.beginHolding(0, exclusive, "{1}held")
	reader.lockAndCommit(damagedKey)
	return reader
}

// The damage is not declared, so verify excuses no outcome.
func TestReadOfDamagedRowContinuesOnIntactReplica(t *testing.T) {
	runScript(t, func(s *script) {
		s.storeDamagedRow(1)
		s.requireOutcome(model.OutcomeCommitted, s.beginDamagedRead())
	})
}

func TestReadOfDamagedRowPassesOverSecondDamagedReplica(t *testing.T) {
	runScript(t, func(s *script) {
		s.storeDamagedRow(1, 2)
		s.requireOutcome(model.OutcomeCommitted, s.beginDamagedRead())
	})
}
