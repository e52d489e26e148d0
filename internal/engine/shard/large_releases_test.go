package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

func lockAndReleaseRows(lockTable *table, rowCount int) {
	lockTable.participant.handleRelease(&wire.Release{Txn: lockRows(lockTable, rowCount), Outcome: model.OutcomeRolledBack})
}

func TestLargeReleasesTakeOneIterationEach(t *testing.T) {
	const releaseCount, rowCount = 3, maxImmediateReleaseLocks + 1
	lockTable := openTestTable()
	for range releaseCount {
		lockAndReleaseRows(lockTable, rowCount)
	}
	lockAndReleaseRows(lockTable, maxImmediateReleaseLocks)
	for queuedCount := releaseCount; queuedCount >= 0; queuedCount-- {
		require.Equal(t, queuedCount*rowCount, lockTable.locks.GetLockCount())
		runNextIteration(lockTable.replica.set)
	}
}

func TestHandoverWaitsForLargeReleases(t *testing.T) {
	lockTable := openTestTable()
	lockAndReleaseRows(lockTable, maxImmediateReleaseLocks+1)
	lockTable.replica.BeginHandover(2, false)
	lockTable.replica.set.Flush()
	require.True(t, lockTable.env.isCurrent, "the table was handed over with a queued release")
	runNextIteration(lockTable.replica.set)
	require.False(t, lockTable.env.isCurrent, "the table was not handed over after the release")
}
