package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/harness/knownissue"
)

// readFirstChanges returns the first batch with a change, of a stream of its own.
func (f *fixture) readFirstChanges(t *testing.T, options client.ChangeOptions) (batch client.ChangeBatch, err error) {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	for batch, err = range f.store.ReadChanges(ctx, options) {
		if len(batch.Changes) > 0 {
			break
		}
	}
	return batch, err
}

// copyMachines restarts the nodes. As after a return to snapshots of whole machines, they cannot notice a later rollBack.
func (f *fixture) copyMachines(t *testing.T) (rollBack func()) {
	copies := t.TempDir()
	require.NoError(t, f.StopNodes(f.ListNodeIDs()...))
	require.NoError(t, os.CopyFS(copies, os.DirFS(f.Directory)))
	require.NoError(t, f.StartAllNodes(t.Context()))
	return func() {
		require.NoError(t, f.StopNodes(f.ListNodeIDs()...))
		entries, err := os.ReadDir(copies)
		require.NoError(t, err)
		for _, entry := range entries {
			if path := filepath.Join(f.Directory, entry.Name()); entry.IsDir() {
				require.NoError(t, os.RemoveAll(path))
				require.NoError(t, os.Rename(filepath.Join(copies, entry.Name()), path))
			}
		}
		require.NoError(t, f.StartAllNodes(t.Context()))
	}
}

func TestCursorsOfUndoneCommitsExpireAfterARollbackOfAllMachines(t *testing.T) {
	t.Parallel()
	const undoneCount = 100
	f := startFixture(t, 1)
	rows, keptCursor := f.copySnapshot(t)
	rollBack := f.copyMachines(t)
	for index := range undoneCount {
		f.commitOnce(t, client.Put(fmt.Sprint("undone/", index), nil))
	}
	_, snapshotCursor := f.copySnapshot(t)
	f.commitOnce(t, client.Put("undone/last", nil))
	batch, err := f.readFirstChanges(t, client.ChangeOptions{Cursor: snapshotCursor})
	require.NoError(t, err)

	rollBack()
	for _, commitCount := range []int{0, 2 * undoneCount} { // The log is shorter than the cursors, and then longer.
		for index := range commitCount {
			f.commitOnce(t, client.Put(fmt.Sprint("kept/", index), nil))
		}
		for _, cursor := range []string{batch.Cursor, snapshotCursor} {
			_, err := f.readFirstChanges(t, client.ChangeOptions{Cursor: cursor})
			require.ErrorIs(t, err, client.ErrCursorExpired, "after %d commits", commitCount)
			require.ErrorContains(t, err, "older copies")
		}
	}
	f.commitOnce(t, client.Put(lastKey, nil))
	require.NoError(t, startCall(t, func() error { return f.followChanges(t, rows, keptCursor) })())
	require.Len(t, rows, 2*undoneCount+1)
}

func TestCursorExpiresAfterARollbackOfARecovery(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	rollBack := f.copyMachines(t)
	require.NoError(t, f.KillNodes(2, 3))
	f.requireCommand(t, 0, "", "recover", "--lost-nodes", "2,3", "--accept-data-loss")
	_, cursor := f.copySnapshot(t)
	rollBack()
	f.commitOnce(t, client.Put(lastKey, nil))
	_, err := f.readFirstChanges(t, client.ChangeOptions{Cursor: cursor})
	require.ErrorIs(t, err, client.ErrCursorExpired)
	require.ErrorContains(t, err, "older copies")
}

func TestConsumerOfOneBatchPerStreamGetsAResolvedTime(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 12)
	_, cursor := f.copySnapshot(t)
	var firstCommitTime time.Time
	for deadline := time.Now().Add(testTimeout); ; {
		require.True(t, time.Now().Before(deadline), "no batch has resolved the first commit")
		f.commitOnce(t, client.Increment("{0}counter", 1))
		batch, err := f.readFirstChanges(t, client.ChangeOptions{Cursor: cursor})
		require.NoError(t, err)
		if cursor = batch.Cursor; firstCommitTime.IsZero() {
			firstCommitTime = batch.Changes[0].CommitTime
		}
		if !batch.ResolvedTime.Before(firstCommitTime) {
			return
		}
	}
}

func TestSnapshotWithoutACursorStartsNoFeed(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	cursor := f.beginSnapshot(t, client.SnapshotOptions{}).Cursor()
	f.commitOnce(t, client.Put("after the snapshot", nil))
	batch, err := f.readFirstChanges(t, client.ChangeOptions{Cursor: cursor})
	require.ErrorIs(t, err, client.ErrInvalidArgument)
	require.ErrorContains(t, err, "WithCursor")
	require.Equal(t, cursor, batch.Cursor, "an empty cursor would continue after a gap")
}

func TestChangedCursorOfTransactionsIsRefused(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	readFirstBatch := func(cursor string) (batch client.TransactionBatch, err error) {
		for batch, err = range f.store.ReadTransactions(t.Context(), client.ChangeOptions{Cursor: cursor}) {
			if !batch.ResolvedTime.IsZero() {
				break
			}
		}
		return batch, err
	}
	batch, err := readFirstBatch("")
	require.NoError(t, err)
	cursor := batch.Cursor
	for index := range cursor {
		replacement := "7"
		if strings.HasPrefix(cursor[index:], replacement) {
			replacement = "8"
		}
		for _, changed := range []string{cursor[:max(index, 1)], cursor[:index] + replacement + cursor[index+1:], cursor[:index] + cursor[index+1:]} {
			batch, err := readFirstBatch(changed)
			require.ErrorIs(t, err, client.ErrInvalidArgument, "%s instead of %s", changed, cursor)
			require.Equal(t, changed, batch.Cursor)
		}
	}
	_, err = readFirstBatch(cursor)
	require.NoError(t, err)
}

func TestConsumerOfTransactionsCatchesUpInShortRuns(t *testing.T) {
	t.Parallel()
	const txnCount, batchesPerRun = 30, 12
	f := startFixture(t, 2)
	_, cursor := f.copySnapshot(t)
	for range txnCount { // Each transaction fills a batch on shard 0. One page has all changes of shard 1.
		f.commitOnce(t, client.Put("{0}large", make([]byte, client.MaxValueBytes)), client.Increment("{1}counter", 1))
	}
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	receivedCount := 0
	for range txnCount {
		batchCount := 0
		for batch, err := range f.store.ReadTransactions(ctx, client.ChangeOptions{Cursor: cursor}) {
			require.NoError(t, err)
			cursor, receivedCount = batch.Cursor, receivedCount+len(batch.Transactions)
			if batchCount++; batchCount == batchesPerRun || receivedCount >= txnCount {
				break
			}
		}
	}
	require.Positive(t, receivedCount)
	require.LessOrEqual(t, receivedCount, txnCount)
	knownissue.ExpectIntermittentFailure(t, "A consumer of whole transactions restarts while it catches up", func(t require.TestingT) {
		require.Equal(t, txnCount, receivedCount)
	})
}
