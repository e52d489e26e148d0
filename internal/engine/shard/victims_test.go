package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

func TestFenceAllocationsDoNotGrowWithLockCount(t *testing.T) {
	lockTable := openTestTable()
	victim := model.WaitID{Txn: lockRows(lockTable, model.MaxTxnLocks)}
	allocationCount := testing.AllocsPerRun(10, func() {
		lockTable.victims.commitFence(victim, nil, func() {})
		lockTable.victims.liftFence(victim.Txn)
	})
	require.Less(t, allocationCount, 15.0)
}
