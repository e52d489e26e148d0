package coordinator

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/memorybudget"
	"github.com/edgechase/edgechase/internal/base/model"
)

func TestKeysOfWaitingCallsAreBounded(t *testing.T) {
	const keyCount = 8 << 10
	c, keys := newTestCoordinator(), make([][]byte, keyCount)
	disk := attachSpillDisk(c)
	for index := range keys {
		keys[index] = fmt.Appendf(nil, "{0}%0*d", model.MaxKeyBytes-3, index)
	}
	flood, keyBytes := newAdmissionClient(c, "flood"), 0
	for range memorybudget.PendingCalls.GetBytes()/(keyCount*model.MaxKeyBytes) + 8 {
		require.NotNil(t, flood.beginHolder())
	}
	for txn := range c.txns.listTxns {
		txn.client.session.HandleCall(&pb.Call{Handle: txn.client.handle, Operation: pb.Operation_OPERATION_LOCK_SHARED, Keys: keys})
		require.True(t, txn.mayBeQueued())
		keyBytes += len(txn.call.keyBytes)
	}
	require.LessOrEqual(t, keyBytes, memorybudget.PendingCalls.GetBytes()+model.MaxMessageBytes)
	require.Nil(t, flood.beginHolder())
	for txn := range c.txns.listTxns {
		c.txns.fail(txn, ending{outcome: model.OutcomeCanceled})
	}
	require.Zero(t, c.txns.programBudget.totalBytes)
	for _, file := range disk.files {
		require.True(t, file.isDeleted)
	}
}

// beginSpilledKeys returns a holder whose call for keyCount keys of shard 0, and then one of shard 1, exceeds the budget.
func beginSpilledKeys(c *Coordinator, operation pb.Operation, keyCount int) *transaction {
	txn, call := newAdmissionClient(c, "flood").beginHolder(), &pb.Call{Operation: operation}
	c.txns.programBudget = programBudget{totalBytes: 2*memorybudget.PendingCalls.GetBytes() + 1}
	for index := range keyCount + 1 {
		key := fmt.Appendf(nil, "{%d}%0*d", index/keyCount, model.MaxKeyBytes-3, index)
		if operation == pb.Operation_OPERATION_COMMIT_STEPS {
			call.Steps = append(call.Steps, &pb.Step{Kind: pb.StepKind_STEP_KIND_DELETE, Key: key})
		} else {
			call.Keys = append(call.Keys, key)
		}
	}
	call.Handle = txn.client.handle
	txn.client.session.HandleCall(call)
	return txn
}

func TestSpilledKeysAreRequestedInBatches(t *testing.T) {
	const keyCount = 20
	for _, operation := range []pb.Operation{pb.Operation_OPERATION_LOCK_EXCLUSIVE, pb.Operation_OPERATION_COMMIT_STEPS} {
		c := newTestCoordinator()
		disk, txn := attachSpillDisk(c), beginSpilledKeys(c, operation, keyCount)
		for index := range keyCount {
			disk.completeOperations(nil)
			require.LessOrEqual(t, cap(txn.call.keyBytes), keyBatchBytes)
			require.Equal(t, fmt.Sprintf("{0}%0*d", model.MaxKeyBytes-3, index), string(txn.call.getPendingKey()))
			require.Equal(t, []model.ShardID{0, 1}, listPendingCallShards(txn))
			grantRequest(c, txn)
		}
		require.True(t, txn.mayBeInCycle())
	}
}

func TestDamagedKeyRecordEndsItsCall(t *testing.T) {
	c := newTestCoordinator()
	disk, txn := attachSpillDisk(c), beginSpilledKeys(c, pb.Operation_OPERATION_LOCK_SHARED, 20)
	disk.files[0].data[txn.call.largeKeys.nextOffset+keyHeaderBytes]++
	for txn.mayBeQueued() {
		grantRequest(c, txn)
	}
	disk.completeOperations(nil)
	require.Equal(t, model.OutcomeUnavailable, txn.lifecycle.outcome)
}
