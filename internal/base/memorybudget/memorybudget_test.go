package memorybudget

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/edgechase/edgechase/internal/base/model"
)

func TestBudgetsFollowTheMemory(t *testing.T) {
	assert.Equal(t, 256<<20, PendingCalls.GetBytes())
	SetMemory(1<<30, 2)
	assert.Equal(t, 32<<20, PendingCalls.GetBytes(), "the loops share a sixteenth")
	assert.Equal(t, 256<<20, UnreadReplies.GetBytes())
	SetMemory(1<<40, 2)
	for budget := range budgetCount {
		assert.EqualValues(t, rules[budget].maxBytes, budget.GetBytes())
	}
}

func TestLargestRequestsFitTheSmallestBudgets(t *testing.T) {
	const connectionDivisor, loopCount = 4, 32
	assert.GreaterOrEqual(t, Requests.computeBytes(MinNodeBytes, loopCount)/connectionDivisor, int64(model.MaxMessageBytes))
	assert.GreaterOrEqual(t, SnapshotReads.computeBytes(MinNodeBytes, loopCount)/connectionDivisor, int64(model.MaxReadBytes+model.MaxRowBytes))
	assert.GreaterOrEqual(t, CommitValues.computeBytes(MinNodeBytes, loopCount), int64(model.MaxTxnWriteBytes))
	assert.GreaterOrEqual(t, ReadValues.computeBytes(MinNodeBytes, loopCount), int64(model.MaxReadBytes))
}
