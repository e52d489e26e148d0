package e2e

import (
	"bufio"
	"context"
	cryptorand "crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
)

// lastKey is the row that a test of the feed writes after all others.
const lastKey = "last"

// withSmallRaftLog makes entries move to the retained log after a few MiB.
func withSmallRaftLog(cluster *config.Cluster) { cluster.Limits.RaftLogMiB = 16 }

// copySnapshot returns all rows, and the cursor that continues them.
func (f *fixture) copySnapshot(t *testing.T) (rows map[string]string, cursor string) {
	snapshot, err := f.store.BeginSnapshot(t.Context(), client.SnapshotOptions{WithCursor: true})
	require.NoError(t, err)
	defer snapshot.Close()
	rows = map[string]string{}
	for row, err := range snapshot.Scan(t.Context(), "") {
		require.NoError(t, err)
		rows[row.Key] = string(row.Value)
	}
	return rows, snapshot.Cursor()
}

// commitOnce commits steps exactly once, whichever nodes fail.
func (f *fixture) commitOnce(t *testing.T, steps ...client.Step) {
	assert.Eventually(t, func(key string) func() bool {
		return func() bool {
			_, err := f.store.RunStepsOnce(t.Context(), key, client.TxnOptions{}, steps...)
			return err == nil
		}
	}(cryptorand.Text()), testTimeout, pollInterval)
}

// startZeroSumWrites moves amounts among accounts, whose sum stays 0, until stop. Then it writes lastKey.
func (f *fixture) startZeroSumWrites(t *testing.T) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	for range 8 {
		writers.Go(func() {
			for ctx.Err() == nil {
				amount, from := rand.Int64N(100), rand.IntN(20)
				f.commitOnce(t, client.Add(fmt.Sprint("account/", from), -amount), client.Add(fmt.Sprint("account/", from+1+rand.IntN(20)), amount-1), client.Increment("fees", 1))
			}
		})
	}
	return func() {
		cancel()
		writers.Wait()
		f.commitOnce(t, client.Put(lastKey, []byte("0")))
	}
}

func parseInteger(text string) int64 {
	value, _ := strconv.ParseInt(text, 10, 64)
	return value
}

// followChanges applies the changes after cursor to rows until lastKey is resolved. It restarts after every few batches.
func (f *fixture) followChanges(t *testing.T, rows map[string]string, cursor string) error {
	var lastTime time.Time
	for {
		for batch, err := range f.store.ReadChanges(t.Context(), client.ChangeOptions{Cursor: cursor}) {
			if err != nil {
				return err
			}
			for _, change := range batch.Changes {
				if change.IsIncrement && parseInteger(rows[change.Key])+change.Delta != parseInteger(string(change.Value)) {
					return fmt.Errorf("%q was %s before the change %+v", change.Key, rows[change.Key], change)
				}
				if rows[change.Key] = string(change.Value); change.Key == lastKey {
					lastTime = change.CommitTime
				}
			}
			if cursor = batch.Cursor; !lastTime.IsZero() && !batch.ResolvedTime.Before(lastTime) {
				return nil
			} else if len(batch.Changes) > 0 && rand.IntN(20) == 0 {
				break
			}
		}
	}
}

// followTransactions is followChanges for whole transactions, which keep the sum of all rows at 0.
func (f *fixture) followTransactions(t *testing.T, rows map[string]string, cursor string) error {
	for rows[lastKey] == "" {
		for batch, err := range f.store.ReadTransactions(t.Context(), client.ChangeOptions{Cursor: cursor}) {
			if err != nil {
				return err
			}
			for _, transaction := range batch.Transactions {
				var addedSum int64
				for _, change := range transaction.Changes {
					previous, next := parseInteger(rows[change.Key]), parseInteger(string(change.Value))
					if change.IsIncrement {
						next = previous + change.Delta
					}
					rows[change.Key], addedSum = fmt.Sprint(next), addedSum+next-previous
				}
				if addedSum != 0 {
					return fmt.Errorf("the sum of all rows changes by %d in %+v", addedSum, transaction)
				}
			}
			if cursor = batch.Cursor; rows[lastKey] != "" || len(batch.Transactions) > 0 && rand.IntN(20) == 0 {
				break
			}
		}
	}
	return nil
}

func TestCopiesFromTheFeedSurviveNodeFailures(t *testing.T) {
	t.Parallel()
	const faultDuration = 2 * time.Second
	f := startFixture(t, 6)
	stopTransfers := f.startZeroSumWrites(t)
	time.Sleep(faultDuration / 4)
	changedRows, changesCursor := f.copySnapshot(t)
	transactionRows, transactionsCursor := f.copySnapshot(t)
	lateRows, lateCursor := f.copySnapshot(t)
	waitForChanges := startCall(t, func() error { return f.followChanges(t, changedRows, changesCursor) })
	waitForTransactions := startCall(t, func() error { return f.followTransactions(t, transactionRows, transactionsCursor) })

	require.NoError(t, f.PauseNodes(1))
	time.Sleep(faultDuration)
	require.NoError(t, f.ResumeNodes(1))
	for node, stopNodes := range map[model.NodeID]func(...model.NodeID) error{1: f.StopNodes, 2: f.KillNodes, 3: f.KillNodes} {
		require.NoError(t, f.WaitUntilReady(t.Context()))
		require.NoError(t, stopNodes(node))
		if time.Sleep(faultDuration); node == 3 {
			require.NoError(t, os.RemoveAll(f.GetNodeDirectory(node)))
		}
		require.NoError(t, f.StartNodes(node))
		f.waitUntilHealthy(t)
	}
	stopTransfers()

	expected, _ := f.copySnapshot(t)
	require.Greater(t, parseInteger(expected["fees"]), int64(100))
	require.NoError(t, waitForChanges())
	require.Equal(t, expected, changedRows)
	require.NoError(t, waitForTransactions())
	require.Equal(t, expected, transactionRows)
	require.NoError(t, f.KillNodes(f.ListNodeIDs()...))
	require.NoError(t, f.StartAllNodes(t.Context()))
	require.NoError(t, startCall(t, func() error { return f.followChanges(t, lateRows, lateCursor) })())
	require.Equal(t, expected, lateRows)
}

func (f *fixture) waitUntilHealthy(t *testing.T) {
	require.Eventually(t, func() bool {
		return clustertest.RunCommand(t, "status", "--config", f.ConfigPath).ExitStatus == 0
	}, testTimeout, 100*time.Millisecond)
}

// putLargeRows writes count random values of the largest size to the shard 0, and then lastKey.
func (f *fixture) putLargeRows(t *testing.T, count int) {
	for index := range count {
		f.putLargeRow(t, index)
	}
	f.commitOnce(t, client.Put(lastKey, []byte("0")))
}

func (f *fixture) putLargeRow(t *testing.T, index int) {
	value := make([]byte, client.MaxValueBytes)
	_, _ = cryptorand.Read(value)
	_, err := f.store.RunSteps(t.Context(), client.TxnOptions{}, client.Put(fmt.Sprint("{0}large/", index), value))
	require.NoError(t, err)
}

// writeUntilTheStreamBlocks writes large rows one at a time, until the only stream has not read the last for a second. It returns their number.
func (f *fixture) writeUntilTheStreamBlocks(t *testing.T, maxRowCount int) (rowCount int) {
	for sentCount := 0; sentCount == rowCount; rowCount++ {
		require.Less(t, rowCount, maxRowCount, "the stream of a stopped consumer keeps reading")
		f.putLargeRow(t, rowCount)
		deadline := time.Now().Add(time.Second)
		f.waitForStats(t, func(stats *engine.Stats) bool {
			sentCount = int(stats.Feed.SentChanges)
			return sentCount > rowCount || time.Now().After(deadline)
		})
	}
	return rowCount
}

func TestOldCursorIsReadFromTheReplicaThatRetainsIt(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 3, withSmallRaftLog)
	rows, cursor := f.copySnapshot(t)
	f.putLargeRows(t, 40)
	rebuildNode := func(node model.NodeID) {
		require.NoError(t, f.KillNodes(node))
		require.NoError(t, os.RemoveAll(f.GetNodeDirectory(node)))
		require.NoError(t, f.StartNodes(node))
		f.waitUntilHealthy(t)
	}
	rebuildNode(1)
	rebuildNode(2)
	require.NoError(t, f.KillNodes(3))
	interruptions := make(chan error, 1)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	for batch, err := range f.store.ReadChanges(ctx, client.ChangeOptions{Cursor: cursor, OnRetry: func(err error) {
		if assert.ErrorIs(t, err, client.ErrUnavailable); strings.Contains(err.Error(), "another one may") {
			interruptions <- err
			cancel()
		}
	}}) {
		require.NotErrorIs(t, err, client.ErrCursorExpired)
		require.False(t, slices.ContainsFunc(batch.Changes, func(change client.Change) bool { return strings.HasPrefix(change.Key, "{0}") }))
	}
	cancel()
	require.Len(t, interruptions, 1)

	require.NoError(t, f.StartNodes(3))
	f.waitUntilHealthy(t)
	require.NoError(t, startCall(t, func() error { return f.followChanges(t, rows, cursor) })())
	expected, _ := f.copySnapshot(t)
	require.True(t, maps.Equal(expected, rows))
	rebuildNode(3)
	require.ErrorIs(t, startCall(t, func() error { return f.followChanges(t, rows, cursor) })(), client.ErrCursorExpired)
}

func TestStoppedConsumerExpiresInsteadOfFillingTheDisk(t *testing.T) {
	t.Parallel()
	const changeLogMiB = 8
	f := startFixture(t, 1, withSmallRaftLog, func(cluster *config.Cluster) { cluster.Limits.ChangeLogMiB = changeLogMiB })
	next, stop := iter.Pull2(f.store.ReadChanges(t.Context(), client.ChangeOptions{}))
	defer stop()
	_, err, _ := next()
	require.NoError(t, err)
	const maxSentCount = 20
	for index := f.writeUntilTheStreamBlocks(t, maxSentCount); index < 100; index++ {
		f.putLargeRow(t, index)
	}
	f.waitForStats(t, func(stats *engine.Stats) bool {
		return stats.ChangeStreams == 1 && stats.Feed.SentChanges < maxSentCount
	})
	for _, node := range f.ListNodeIDs() {
		require.Eventually(t, func() bool {
			status, err := f.admin.GetNodeStatus(t.Context(), node)
			return err == nil && status.Replication.RetainedLogBytes <= changeLogMiB<<20
		}, testTimeout, pollInterval)
	}
	for rowCount := 0; err == nil; {
		var batch client.ChangeBatch
		batch, err, _ = next()
		for _, change := range batch.Changes {
			require.Equal(t, fmt.Sprint("{0}large/", rowCount), change.Key)
			rowCount++
		}
	}
	require.ErrorIs(t, err, client.ErrCursorExpired)
	require.ErrorContains(t, err, "shard 0")
	require.ErrorContains(t, err, "limits.change_log_mib")
	f.waitForStats(t, func(stats *engine.Stats) bool { return stats.ChangeStreams == 0 })
}

func TestManyConsumersCatchUpFromTheDisk(t *testing.T) {
	t.Parallel()
	const consumerCount, rowCount = 20, 12 // A node's event loop lets 8 scans read the disk at a time.
	f := startFixture(t, 1)
	_, cursor := f.copySnapshot(t)
	f.putLargeRows(t, rowCount)
	require.Eventually(t, func() bool {
		status, err := f.admin.GetNodeStatus(t.Context(), 1)
		return err == nil && status.Replication.RetainedLogBytes >= rowCount<<20 && status.Replication.MemoryLogBytes < 1<<20
	}, testTimeout, pollInterval)
	var waits []func() error
	for range consumerCount {
		waits = append(waits, startCall(t, func() error {
			rows := map[string]string{}
			err := f.followChanges(t, rows, cursor)
			assert.Equal(t, rowCount+1, len(rows))
			return err
		}))
	}
	for _, waitForResult := range waits {
		require.NoError(t, waitForResult())
	}
}

func TestNodeLimitsItsStreamsOfChanges(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	_, cursor := f.copySnapshot(t)
	store, refusals := f.connectTo(t, f.getAddress(1)), make(chan error, 1)
	ctx, cancel := context.WithCancel(t.Context())
	options := client.ChangeOptions{Cursor: cursor, OnRetry: func(err error) {
		select {
		case refusals <- err:
		default:
		}
	}}
	var consumers sync.WaitGroup
	for range 256 {
		consumers.Go(func() {
			for _, err := range store.ReadChanges(ctx, options) {
				if err != nil {
					assert.ErrorIs(t, err, client.ErrCanceled)
				}
			}
		})
	}
	err := startCall(t, func() error { return <-refusals })()
	cancel()
	consumers.Wait()
	require.ErrorIs(t, err, client.ErrOverloaded)
	require.ErrorContains(t, err, "streams of changes")
	f.waitForStats(t, func(stats *engine.Stats) bool { return stats.ChangeStreams == 0 })
}

func TestRecoveryWithALossExpiresEarlierCursors(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 2)
	rows, cursor := f.copySnapshot(t)
	require.NoError(t, f.KillNodes(2, 3))
	f.requireCommand(t, 0, "", "recover", "--lost-nodes", "2,3", "--accept-data-loss")
	err := startCall(t, func() error { return f.followChanges(t, rows, cursor) })()
	require.ErrorIs(t, err, client.ErrCursorExpired)
	require.ErrorContains(t, err, "recovered with a loss")

	rows, cursor = f.copySnapshot(t)
	f.commitOnce(t, client.Put(lastKey, []byte("0")))
	require.NoError(t, startCall(t, func() error { return f.followChanges(t, rows, cursor) })())
	require.Equal(t, map[string]string{lastKey: "0"}, rows)
}

func TestInvalidCursorsAreRefused(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 3)
	readUntilError := func(options client.ChangeOptions) error {
		return startCall(t, func() (err error) {
			for _, err = range f.store.ReadChanges(t.Context(), options) {
				continue
			}
			return err
		})()
	}
	_, cursor := f.copySnapshot(t)
	for expectedText, options := range map[string]client.ChangeOptions{
		"another prefix":        {Cursor: cursor, Prefix: "a"},
		"damaged":               {Cursor: cursor[1:]},
		"the limit is 262144":   {Cursor: strings.Repeat("A", 1<<20)},
		"prefix has 2000 bytes": {Prefix: strings.Repeat("a", 2000)},
		"an empty prefix":       {Prefix: "a", IncludeRequestRecords: true},
	} {
		err := readUntilError(options)
		require.ErrorIs(t, err, client.ErrInvalidArgument)
		require.ErrorContains(t, err, expectedText)
	}
	_, otherCursor := startFixture(t, 3).copySnapshot(t)
	require.ErrorIs(t, readUntilError(client.ChangeOptions{Cursor: otherCursor}), client.ErrCursorExpired)

	path := filepath.Join(t.TempDir(), "rows.jsonl")
	require.NoError(t, os.WriteFile(path, []byte(`{"key":"a","value":"b"}`+"\n"), 0o600))
	f.requireCommand(t, 0, "", "import", "--input", path)
	err := readUntilError(client.ChangeOptions{Cursor: cursor})
	require.ErrorIs(t, err, client.ErrCursorExpired)
	require.ErrorContains(t, err, "restore or import")
}

// startChangesCommand returns once the command reads. readLine omits the fields that differ between runs.
func (f *fixture) startChangesCommand(t *testing.T, flags ...string) (readLine func() map[string]any, interrupt func()) {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	command := exec.CommandContext(ctx, clustertest.BuildBinary(t), append([]string{"changes", "--config", f.ConfigPath}, flags...)...)
	stdout, stdoutErr := command.StdoutPipe()
	stderr, stderrErr := command.StderrPipe()
	require.NoError(t, errors.Join(stdoutErr, stderrErr, command.Start()))
	notice, err := bufio.NewReader(stderr).ReadString('\n')
	require.NoError(t, err)
	require.Equal(t, "reading changes\n", notice)
	decoder := json.NewDecoder(stdout)
	readLine = func() (line map[string]any) {
		require.NoError(t, decoder.Decode(&line))
		require.Len(t, line["txn_id"], 24)
		_, err := time.Parse(time.RFC3339, line["commit_time"].(string))
		require.NoError(t, err)
		for _, field := range []string{"txn_id", "commit_time", "resolved_time", "cursor"} {
			delete(line, field)
		}
		return line
	}
	return readLine, func() {
		require.NoError(t, command.Process.Signal(os.Interrupt))
		require.ErrorIs(t, decoder.Decode(new(any)), io.EOF)
		require.NoError(t, command.Wait())
	}
}

func TestChangesCommandContinuesFromItsCursorFile(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 3)
	cursorPath := filepath.Join(t.TempDir(), "cursor")
	flags := []string{"--prefix", "{1}", "--cursor-file", cursorPath}
	f.commitOnce(t, client.Put("{1}earlier", nil))
	readLine, interrupt := f.startChangesCommand(t, flags...)
	f.commitOnce(t, client.Put("{4}other prefix", nil), client.Put("{1}\xff", []byte("\xfe")))
	require.Equal(t, map[string]any{"key_base64": "ezF9/w==", "value_base64": "/g=="}, readLine())
	interrupt()
	savedCursor, err := os.ReadFile(cursorPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(cursorPath, append([]byte("\ufeff"), savedCursor...), 0o600)) // A Windows editor adds this byte order mark.
	beginWriter(t, f.store, "uncommitted", "{1}row").Rollback(t.Context())
	f.commitOnce(t, client.Delete("{1}earlier"))
	f.commitOnce(t, client.Increment("{1}counter", -3))
	readLine, interrupt = f.startChangesCommand(t, append(flags, "--transactions")...)
	require.Equal(t, map[string]any{"key": "{1}earlier", "deleted": true, "last_in_txn": true}, readLine())
	require.Equal(t, map[string]any{"key": "{1}counter", "value": "-3", "delta": -3.0, "last_in_txn": true}, readLine())
	interrupt()
	f.requireCommand(t, 2, "cursor is that of whole transactions", append([]string{"changes"}, flags...)...)
	f.requireCommand(t, 2, "--cursor is empty", "changes", "--cursor", "")
	f.requireCommand(t, 2, "cursor is damaged", "changes", "--cursor", "x")
}
