package e2e

import (
	"bytes"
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

// The calls total 320 MiB, which exceeds what an event loop keeps in memory. Their values are overwritten, so the commits are small.
func TestWaitingPipelinedCallsBeyondTheMemoryBudgetCommit(t *testing.T) {
	const callCount, largeStepCount = 80, 4
	f := startFixture(t, 2, func(cluster *config.Cluster) { cluster.Limits.EventLoops = 1 })
	store := f.connectTo(t, f.getAddress(1))
	countFiles := func() int {
		paths, _ := filepath.Glob(filepath.Join(f.GetNodeDirectory(1), node.SpillDirectoryName, "*"))
		return len(paths)
	}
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
	require.Eventually(t, func() bool { return countFiles() >= callCount/5 }, testTimeout, pollInterval)
	require.NoError(t, holder.Commit(t.Context()))
	for index, waitForResult := range results {
		require.NoError(t, waitForResult())
		key := fmt.Sprint("{1}own", index)
		require.Equal(t, []string{key}, f.readValues(t, key))
	}
	require.Equal(t, []string{strconv.Itoa(callCount)}, f.readValues(t, "{0}held"))
	require.Eventually(t, func() bool { return countFiles() == 0 }, testTimeout, pollInterval)
}
