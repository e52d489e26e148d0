package nodehistory

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/knownissue"
)

func makeTxn(node model.NodeID, incarnation uint32, sequence uint64) model.TxnID {
	return model.TxnID{Coordinator: model.MakeCoordinatorID(node, 3, incarnation), Sequence: sequence}
}

func TestHistoryContainsOnlyTransactionsOfItsRuns(t *testing.T) {
	var state State
	state.AddRun(model.NodeRun{Node: 1, Incarnation: 7, Start: 100})
	require.True(t, state.ContainsTxn(makeTxn(1, 7, 200)))
	require.False(t, state.ContainsTxn(makeTxn(2, 7, 200)))
	require.False(t, state.ContainsTxn(makeTxn(1, 8, 50)))

	state.AddRun(model.NodeRun{Node: 1, Incarnation: AnyIncarnation})
	require.True(t, state.ContainsTxn(makeTxn(1, 8, 50)))
	require.False(t, state.ContainsTxn(makeTxn(1, 8, 200)))
}

func TestForgottenRunIsNotAddedAgain(t *testing.T) {
	var state State
	for index := range maxRunsPerNode + 1 {
		state.AddRun(model.NodeRun{Node: 1, Incarnation: 7, Start: model.Timestamp(index)})
	}
	runs, version := state.ListRuns(0)
	require.Len(t, runs, maxRunsPerNode)
	state.AddRun(model.NodeRun{Node: 1, Incarnation: 7})
	state.AddRun(runs[1])
	added, _ := state.ListRuns(version)
	require.Empty(t, added)
}

func TestRunOfAnotherHistoryWithTheSameNumberIsUnknown(t *testing.T) {
	var original, foreign State
	original.AddRun(model.NodeRun{Node: 1, Incarnation: 7, Start: 100})
	foreign.AddRun(model.NodeRun{Node: 1, Incarnation: 7, Start: 150})
	txn := makeTxn(1, 7, 200)
	require.True(t, foreign.ContainsTxn(txn))
	knownissue.ExpectFailure(t, "A run number of another history can match by chance", func(t require.TestingT) {
		require.False(t, original.ContainsTxn(txn))
	})
}

func TestRunsOfACrashLoopAreKeptForTheRetention(t *testing.T) {
	const interval = uint64(time.Minute)
	state := State{Retention: time.Hour}
	addRuns := func(first, last uint64) {
		for index := first; index <= last; index++ {
			state.AddRun(model.NodeRun{Node: 1, Incarnation: uint32(index), Start: model.Timestamp(index * interval)})
		}
	}
	addRuns(1, 61)
	require.True(t, state.ContainsTxn(makeTxn(1, 1, interval+1)))
	require.False(t, state.ContainsTxn(makeTxn(1, 1, 3*interval)), "more runs must not match more IDs of another history")
	addRuns(62, 62)
	require.False(t, state.ContainsTxn(makeTxn(1, 1, interval+1)))
}
