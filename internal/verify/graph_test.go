package verify

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/verify/steady"
)

// isBlockedBy is the textbook edge: other holds the key, or is ahead in its queue, in a conflicting mode.
func (txn *testTxn) isBlockedBy(other *testTxn) bool {
	conflicts := func(r eventlog.Record) bool {
		return r.Key == txn.wait.Key && max(r.Mode, txn.wait.Mode) == model.Exclusive
	}
	isAhead := !txn.isUpgrading() && (other.isUpgrading() || other.wait.Timestamp < txn.wait.Timestamp)
	return txn != other && (slices.ContainsFunc(other.grants, conflicts) || isAhead && conflicts(other.wait))
}

func (txn *testTxn) isUpgrading() bool {
	return slices.ContainsFunc(txn.grants, func(r eventlog.Record) bool { return r.Key == txn.wait.Key })
}

// hasDeadlock removes unblocked transactions until none is left, or all are blocked.
func hasDeadlock(transactions []*testTxn) bool {
	for index, txn := range transactions {
		if !slices.ContainsFunc(transactions, txn.isBlockedBy) {
			return hasDeadlock(slices.Delete(transactions, index, index+1))
		}
	}
	return len(transactions) > 0
}

// buildRandomLockState grants and queues random requests of 6 transactions on 4 keys.
func buildRandomLockState(s *scenario, random *rand.Rand) (transactions []*testTxn) {
	for range 6 {
		transactions = append(transactions, s.beginTxn(1))
	}
	for range 16 {
		txn, key, mode := transactions[random.IntN(6)], fmt.Sprintf("{%d}k", random.IntN(4)), model.Shared+model.Mode(random.IntN(2))
		if txn.wait.Key != "" || slices.ContainsFunc(txn.grants, func(r eventlog.Record) bool { return r.Key == key && r.Mode >= mode }) {
			continue
		}
		if txn.wait = (eventlog.Record{Key: key, Mode: mode, Timestamp: steady.MaxTimestamp}); slices.ContainsFunc(transactions, txn.isBlockedBy) {
			s.enqueueWait(txn, key, mode)
		} else {
			s.grantLock(txn, key, mode).wait = eventlog.Record{}
		}
	}
	return transactions
}

func TestCycleSearchAgreesWithGraphReduction(t *testing.T) {
	const stateCount = 300
	deadlockCount := 0
	for seed := range uint64(stateCount) {
		s := newScenario(nil)
		expected := hasDeadlock(buildRandomLockState(s, rand.New(rand.NewPCG(seed, 0))))
		require.Equal(t, expected, s.checkRecording(t).UnbrokenCycles > 0, "seed %d", seed)
		if expected {
			deadlockCount++
		}
	}
	require.InDelta(t, stateCount/2, deadlockCount, stateCount/3, "both kinds of state must be common")
}
