package e2e

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/operator/localcluster"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
)

const stagedKey, otherKey = "{0}staged", "{3}other"

// beginContendedWriter returns a writer of stagedKey and otherKey whose commit will be staged, with reader queued for stagedKey.
func (f *fixture) beginContendedWriter(t *testing.T, store *client.Client, reader *client.Txn) (writer *client.Txn, waitForValue func() string) {
	first := beginWriter(t, store, "first", stagedKey)
	writer = beginWriter(t, store, "writer", otherKey)
	waitForPut := startCall(t, func() error { return writer.Put(t.Context(), stagedKey, []byte("writer")) })
	f.waitForWaiters(t, 1)
	var row client.Row
	waitForGet := startCall(t, func() (err error) {
		row, err = reader.Get(t.Context(), stagedKey)
		return err
	})
	f.waitForWaiters(t, 2)
	require.NoError(t, first.Commit(t.Context()))
	require.NoError(t, waitForPut())
	return writer, func() string {
		require.NoError(t, waitForGet())
		return string(row.Value)
	}
}

func TestLookupOfAnOpenTransactionAbortsNoReader(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 3)
	first := beginWriter(t, f.store, "first", stagedKey)
	writer, reader := beginWriter(t, f.store, "writer", otherKey), f.store.Begin(client.TxnOptions{AcceptProvisional: true})
	assertLookup(t, f.store, writer.ID(), otherKey, false)
	waitForWriter := startCall(t, func() error {
		return cmp.Or(writer.Put(t.Context(), stagedKey, []byte("writer")), writer.Commit(t.Context()))
	})
	waitForReader := startCall(t, func() error {
		_, err := reader.Get(t.Context(), stagedKey)
		return cmp.Or(err, reader.Commit(t.Context()))
	})
	time.Sleep(100 * time.Millisecond) // A writer that were still open would now be queued, ahead of the reader.
	require.NoError(t, first.Commit(t.Context()))
	require.ErrorIs(t, waitForWriter(), client.ErrLockLost)
	require.NoError(t, waitForReader())
}

// Shard 0 is on nodes 1 to 3, and shard 3 on nodes 4, 5 and 1. Without nodes 4 and 5, the staged commit gets no vote.
func TestOnlyACallerThatAsksReadsAValueThatNeverCommits(t *testing.T) {
	for expectedValue, acceptsProvisional := range map[string]bool{"first": false, "writer": true} {
		t.Run(fmt.Sprint("AcceptProvisional=", acceptsProvisional), func(t *testing.T) {
			f := connectFixture(t, clustertest.StartCluster(t, localcluster.Options{Directory: t.TempDir(), NodeCount: 5, ShardCount: 5}))
			reader := f.connectTo(t, f.getAddress(1)).Begin(client.TxnOptions{AcceptProvisional: acceptsProvisional})
			writer, waitForValue := f.beginContendedWriter(t, f.connectTo(t, f.getAddress(2)), reader)
			require.NoError(t, f.PauseNodes(4, 5))
			waitForCommit := startCall(t, func() error { return writer.Commit(t.Context()) })
			require.Equal(t, expectedValue, waitForValue())
			require.ErrorIs(t, waitForCommit(), client.ErrUnavailable)
			if err := reader.Commit(t.Context()); acceptsProvisional {
				require.ErrorIs(t, err, client.ErrLockLost)
			} else {
				require.NoError(t, err)
			}
			require.NoError(t, f.ResumeNodes(4, 5))
		})
	}
}

// Until a quorum has the cancel, the client could resume the transaction after the failure of its coordinator.
func TestCancelSucceedsOnlyOnceItIsReplicated(t *testing.T) {
	f := startFixture(t, 3)
	txn := beginWriter(t, f.connectTo(t, f.getAddress(2)), "writer", stagedKey)
	var id model.TxnID
	require.NoError(t, id.UnmarshalText([]byte(txn.ID())))
	require.NoError(t, f.PauseNodes(1, 3))
	outcomes := make(chan model.Outcome, 1)
	waitForCancel := startCall(t, func() error {
		result, err := f.admin.CancelTxn(t.Context(), 2, id)
		outcomes <- result.Outcome
		return err
	})
	require.Never(t, func() bool { return len(outcomes) > 0 }, 300*time.Millisecond, pollInterval)
	require.NoError(t, f.ResumeNodes(1, 3))
	require.NoError(t, waitForCancel())
	require.Equal(t, model.OutcomeCanceled, <-outcomes)
	require.ErrorIs(t, txn.Commit(t.Context()), client.ErrCanceled)
}
