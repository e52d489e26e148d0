package e2e

import (
	"bytes"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/server/node"
)

func (f *fixture) countSpillFiles() int {
	paths, _ := filepath.Glob(filepath.Join(f.GetNodeDirectory(1), node.SpillDirectoryName, "*"))
	return len(paths)
}

// The calls total 320 MiB, which exceeds what an event loop keeps in memory. Their values are overwritten, so the commits are small.
func TestWaitingPipelinedCallsBeyondTheMemoryBudgetCommit(t *testing.T) {
	const callCount, largeStepCount = 80, 4
	f := startFixture(t, 2, func(cluster *config.Cluster) { cluster.Limits.EventLoops = 1 })
	store := f.connectTo(t, f.getAddress(1))
	holder, large := beginWriter(t, store, "0", "{0}held"), bytes.Repeat([]byte("v"), client.MaxValueBytes)
	var txns []*client.Txn
	for index := range callCount {
		txns = append(txns, store.Begin(client.TxnOptions{Class: "flood"}))
		require.NoError(t, txns[index].Put(t.Context(), fmt.Sprint("{1}own", index), nil))
	}
	var results []func() error
	for index, txn := range txns {
		key := fmt.Sprint("{1}own", index)
		steps := append(slices.Repeat([]client.Step{client.Put(key, large)}, largeStepCount), client.Put(key, []byte(key)), client.Add("{0}held", 1))
		results = append(results, startCall(t, func() error {
			_, err := txn.CommitSteps(t.Context(), steps)
			return err
		}))
		f.waitForWaiters(t, index+1)
	}
	require.Eventually(t, func() bool { return f.countSpillFiles() >= callCount/5 }, testTimeout, pollInterval)
	require.NoError(t, holder.Commit(t.Context()))
	for index, waitForResult := range results {
		require.NoError(t, waitForResult())
		key := fmt.Sprint("{1}own", index)
		require.Equal(t, []string{key}, f.readValues(t, key))
	}
	require.Equal(t, []string{strconv.Itoa(callCount)}, f.readValues(t, "{0}held"))
	require.Eventually(t, func() bool { return f.countSpillFiles() == 0 }, testTimeout, pollInterval)
}

// The keys total 300 MiB. The last call is in a file, and closes a cycle with its last key.
func TestWaitingCallsWithKeysBeyondTheMemoryBudgetReadTheirRows(t *testing.T) {
	const callCount, keyCount, returningCount = 150, 2000, 3
	f := startFixture(t, 2, func(cluster *config.Cluster) { cluster.Limits.EventLoops = 1 })
	store := f.connectTo(t, f.getAddress(1))
	keys, writer := make([]string, keyCount), store.Begin(client.TxnOptions{})
	for index := range keyCount {
		keys[index] = fmt.Sprintf("{%d}%0*d", 1-index%2, client.MaxKeyBytes-3, index)
		require.NoError(t, writer.Put(t.Context(), keys[index], []byte(strconv.Itoa(index))))
	}
	require.NoError(t, writer.Commit(t.Context()))
	var txns []*client.Txn
	holder := beginWriter(t, store, "0", keys[1]) // the first in the order of locks
	for index := range callCount + 1 {
		txns = append(txns, store.Begin(client.TxnOptions{Class: "flood"}))
		require.NoError(t, txns[index].Put(t.Context(), fmt.Sprint("{1}own", index), nil))
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var results []func() error
	rows := make([][]client.Row, callCount)
	for index, txn := range txns[:callCount] {
		callContext := t.Context()
		if index < callCount-returningCount {
			callContext = ctx
		}
		results = append(results, startCall(t, func() (err error) {
			rows[index], err = txn.GetMany(callContext, keys)
			return err
		}))
		f.waitForWaiters(t, index+1)
	}
	require.Greater(t, f.countSpillFiles(), returningCount)

	victim := txns[callCount]
	require.NoError(t, holder.Put(t.Context(), "{1}last", nil))
	waitForVictim := startCall(t, func() error {
		_, err := victim.GetMany(t.Context(), append(slices.Clone(keys[2:]), "{1}last"))
		return err
	})
	require.NoError(t, holder.Put(t.Context(), fmt.Sprint("{1}own", callCount), nil))
	require.ErrorIs(t, waitForVictim(), client.ErrDeadlock)

	cancel()
	f.waitForWaiters(t, returningCount)
	holder.Rollback(t.Context())
	for index := callCount - returningCount; index < callCount; index++ {
		require.NoError(t, results[index]())
		require.Len(t, rows[index], keyCount)
		for keyIndex, row := range rows[index] {
			require.Equal(t, strconv.Itoa(keyIndex), string(row.Value))
		}
		require.NoError(t, txns[index].Commit(t.Context()))
	}
	require.Eventually(t, func() bool { return f.countSpillFiles() == 0 }, testTimeout, pollInterval)
}
