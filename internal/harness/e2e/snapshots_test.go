package e2e

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine"
)

const accountCount = 40

// startTransfers moves amounts between accounts, whose sum stays 0, until stop is called.
func (f *fixture) startTransfers(t *testing.T) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	transfer := func(txn *client.Txn) error {
		first := rand.IntN(accountCount - 1)
		keys := []string{fmt.Sprint("account/", first), fmt.Sprint("account/", first+1)}
		rows, err := txn.GetManyForUpdate(ctx, keys)
		for index, row := range rows {
			balance, _ := strconv.Atoi(string(row.Value))
			err = cmp.Or(err, txn.Put(ctx, keys[index], fmt.Append(nil, balance+(1-2*index)*(first+1))))
		}
		return err
	}
	require.NoError(t, f.store.RunTransaction(ctx, client.TxnOptions{}, transfer))
	var clients sync.WaitGroup
	for range 8 {
		clients.Go(func() {
			for ctx.Err() == nil {
				_ = f.store.RunTransaction(ctx, client.TxnOptions{}, transfer) // Every outcome keeps the sum.
			}
		})
	}
	return func() {
		cancel()
		clients.Wait()
	}
}

func (f *fixture) beginSnapshot(t *testing.T, options client.SnapshotOptions) *client.Snapshot {
	snapshot, err := f.store.BeginSnapshot(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(snapshot.Close)
	return snapshot
}

func scanRows(t *testing.T, snapshot *client.Snapshot, prefix string) (rows []client.KeyValue) {
	for row, err := range snapshot.Scan(t.Context(), prefix) {
		require.NoError(t, err)
		rows = append(rows, row)
	}
	return rows
}

func requireZeroSum(t *testing.T, snapshot *client.Snapshot) []client.KeyValue {
	rows, sum := scanRows(t, snapshot, "account/"), 0
	for _, row := range rows {
		balance, err := strconv.Atoi(string(row.Value))
		require.NoError(t, err)
		sum += balance
	}
	require.NotEmpty(t, rows)
	require.Zero(t, sum)
	return rows
}

// makeSampleRows returns sorted rows with text and binary keys, which fill several pages of each shard.
func makeSampleRows() (rows []client.KeyValue) {
	for index := range 900 {
		key := fmt.Sprintf([]string{"{7}booking/%03d", "plain/%03d", "\xff\xff\x00%03d"}[index%3], index)
		rows = append(rows, client.KeyValue{Key: key, Value: bytes.Repeat([]byte(key), 1+index%600)})
	}
	rows = append(rows, client.KeyValue{Key: "empty"},
		client.KeyValue{Key: strings.Repeat("\xff", client.MaxKeyBytes), Value: make([]byte, client.MaxValueBytes)})
	slices.SortFunc(rows, func(left, right client.KeyValue) int { return cmp.Compare(left.Key, right.Key) })
	return rows
}

func (f *fixture) restoreRows(t *testing.T, source uint64, rows []client.KeyValue, result error) error {
	return f.store.Restore(t.Context(), source, func(addRow func(key, value []byte) error) error {
		require.NoError(t, makeProducer(rows)(addRow))
		return result
	})
}

func TestSnapshotReadsRowsInOrderWithoutLocks(t *testing.T) {
	t.Parallel()
	f, rows := startFixture(t, 8), makeSampleRows()
	require.NoError(t, f.restoreRows(t, 1, rows, nil))
	writer := beginWriter(t, f.store, "later", "plain/001", "{7}booking/new")
	snapshot, tagged := f.beginSnapshot(t, client.SnapshotOptions{}), f.beginSnapshot(t, client.SnapshotOptions{Prefix: "{7}"})
	require.NoError(t, cmp.Or(writer.Delete(t.Context(), "{7}booking/000"), writer.Commit(t.Context())))

	for _, prefix := range []string{"", "{7}", "plain/1", "\xff", "missing"} {
		var expected, paged []client.KeyValue
		for _, row := range rows {
			if strings.HasPrefix(row.Key, prefix) {
				expected = append(expected, row)
			}
		}
		for startAfter, hasMore := "", true; hasMore; {
			var page []client.KeyValue
			var err error
			page, hasMore, err = snapshot.ScanPage(t.Context(), prefix, startAfter, 100)
			require.NoError(t, err)
			if paged = append(paged, page...); hasMore {
				require.Len(t, page, 100)
				startAfter = page[len(page)-1].Key
			}
		}
		require.True(t, reflect.DeepEqual(expected, scanRows(t, snapshot, prefix)), "Scan of prefix %q", prefix)
		require.True(t, reflect.DeepEqual(expected, paged), "ScanPage of prefix %q", prefix)
	}
	values, err := snapshot.GetMany(t.Context(), []string{"{7}booking/new", "{7}booking/000", "empty", "empty"})
	require.NoError(t, err)
	require.Equal(t, []client.Row{{}, {Value: []byte("{7}booking/000"), Exists: true}, {Exists: true}, {Exists: true}}, values)
	require.Len(t, scanRows(t, tagged, "{7}booking/0"), 34)
	_, err = tagged.Get(t.Context(), "plain/001")
	require.ErrorIs(t, err, client.ErrInvalidArgument)

	command, output := f.startShell(t, "scan plain/ 1\nsnapshot {7}\nscan {7}booking/n\nget {7}x\nput {7}x 1\n")
	require.Error(t, startCall(t, command.Wait)())
	require.Equal(t, `"plain/001" = "later"
more rows follow: scan "plain/" 1 "plain/001"
OK
"{7}booking/new" = "later"
"{7}x" does not exist
edgechase: line 5: invalid command: a snapshot is open, and is read-only; end it with commit
`, output.String())
}

func TestOnlyAnIdleSnapshotExpires(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 2)
	used, abandoned := f.beginSnapshot(t, client.SnapshotOptions{IdleTimeout: 3 * time.Second}),
		f.beginSnapshot(t, client.SnapshotOptions{IdleTimeout: 4 * time.Second})
	expiryTime := time.Now().Add(4 * time.Second) // Before it, the followers may still be opening their views.
	f.waitForStats(t, func(stats *engine.Stats) bool {
		_, err := used.Get(t.Context(), "{0}a")
		return err != nil || time.Now().After(expiryTime) && stats.SnapshotViews == 2*config.ReplicationFactor
	})
	_, err := used.Get(t.Context(), "{1}a")
	require.NoError(t, err)
	_, err = abandoned.Get(t.Context(), "{1}a")
	require.ErrorIs(t, err, client.ErrSnapshotExpired)
	require.ErrorContains(t, err, "timeout")
}

func TestSnapshotIsConsistentAndOutlivesTwoOfThreeReplicas(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 6)
	defer f.startTransfers(t)()
	var snapshot *client.Snapshot
	var rows []client.KeyValue
	for range 10 {
		snapshot = f.beginSnapshot(t, client.SnapshotOptions{})
		rows = requireZeroSum(t, snapshot)
	}
	for node, stopNode := range map[model.NodeID]func(...model.NodeID) error{1: f.KillNodes, 2: f.StopNodes} {
		require.NoError(t, stopNode(node))
		require.Equal(t, rows, requireZeroSum(t, snapshot))
		requireZeroSum(t, f.beginSnapshot(t, client.SnapshotOptions{}))
		require.NoError(t, cmp.Or(f.StartNodes(node), f.WaitUntilReady(t.Context())))
	}
	require.Equal(t, rows, requireZeroSum(t, snapshot))
}
