package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/client"
)

// beginScanner returns an open transaction that has scanned prefix for an update.
func beginScanner(t *testing.T, store *client.Client, prefix string) *client.Txn {
	t.Helper()
	txn := store.Begin(client.TxnOptions{Label: "scanner"})
	_, err := txn.ScanForUpdate(t.Context(), prefix, client.ScanOptions{})
	require.NoError(t, err)
	return txn
}

func listKeys(rows []client.KeyValue) (keys []string) {
	for _, row := range rows {
		keys = append(keys, row.Key)
	}
	return keys
}

func TestScansInTransactions(t *testing.T) {
	f := startFaultFixture(t)
	for name, test := range map[string]func(*testing.T, *fixture){
		"ranges and own writes": testScanRanges, "large pages": testScanOfSeveralPages, "invalid input": testInvalidScans,
		"conflicts": testScanConflicts, "overlap check": testOverlapCheck, "deadlock": testCycleThroughPrefixLocks, "shell": testShellScan,
		"skip locked": testSkipLocked, "work queue": testWorkQueue, "gRPC": testScanCalls,
	} {
		t.Run(name, func(t *testing.T) { test(t, f) })
	}
}

func testScanRanges(t *testing.T, f *fixture) {
	const prefix = "{ranges}\xff"
	ctx, random, stored := t.Context(), rand.New(rand.NewPCG(1, 1)), map[string]string{}
	drawKey := func() string {
		return prefix + []string{"", "\x00", "\xff", "a", "b"}[random.IntN(5)] + strings.Repeat("\xff", random.IntN(4))
	}
	require.NoError(t, beginWriter(t, f.store, "outside", "{ranges}\xfe\xff", "{ranges~").Commit(ctx))
	for round := range 60 {
		txn := f.store.Begin(client.TxnOptions{})
		for range random.IntN(5) {
			if key := drawKey(); random.IntN(3) == 0 {
				require.NoError(t, txn.Delete(ctx, key))
				delete(stored, key)
			} else {
				stored[key] = strings.Repeat("v", round%3)
				require.NoError(t, txn.Put(ctx, key, []byte(stored[key])))
			}
		}
		for range 5 {
			scan := client.ScanOptions{
				Start: []string{"", drawKey()}[random.IntN(2)], End: []string{"", drawKey()}[random.IntN(2)], Limit: random.IntN(4), Descending: random.IntN(2) == 0,
			}
			expected := slices.DeleteFunc(slices.Sorted(maps.Keys(stored)), func(key string) bool { return key < scan.Start || scan.End != "" && key >= scan.End })
			if scan.Descending {
				slices.Reverse(expected)
			}
			if scan.Limit > 0 {
				expected = expected[:min(len(expected), scan.Limit)]
			}
			rows, err := txn.Scan(ctx, prefix, scan)
			require.NoError(t, err)
			require.Equal(t, fmt.Sprintf("%q", expected), fmt.Sprintf("%q", listKeys(rows)), "%#v", scan)
			for _, row := range rows {
				require.Equal(t, stored[row.Key], string(row.Value))
			}
		}
		require.NoError(t, txn.Commit(ctx))
	}
}

func testScanOfSeveralPages(t *testing.T, f *fixture) {
	var expected []string
	for batch := range 8 {
		steps := []client.Step{client.Put(fmt.Sprintf("{pages}%d", batch), bytes.Repeat([]byte{'x'}, client.MaxValueBytes-batch*(100<<10)))}
		for index := range 3000 {
			steps = append(steps, client.Put(fmt.Sprintf("{pages}%d/%04d", batch, index), nil))
		}
		for _, step := range steps {
			expected = append(expected, step.Key)
		}
		_, err := f.store.RunSteps(t.Context(), client.TxnOptions{}, steps...)
		require.NoError(t, err)
	}
	txn := f.store.Begin(client.TxnOptions{})
	for _, isDescending := range []bool{false, true} {
		rows, err := txn.Scan(t.Context(), "{pages}", client.ScanOptions{Descending: isDescending})
		require.NoError(t, err)
		require.True(t, slices.Equal(expected, listKeys(rows)), "%d rows, expected %d", len(rows), len(expected))
		slices.Reverse(expected)
	}
	require.NoError(t, txn.Commit(t.Context()))
}

func testInvalidScans(t *testing.T, f *fixture) {
	txn := f.store.Begin(client.TxnOptions{})
	for _, test := range []struct {
		prefix   string
		scan     client.ScanOptions
		expected string
	}{
		{"", client.ScanOptions{}, "does not start with a whole {tag}"},
		{"{open", client.ScanOptions{}, "does not start with a whole {tag}"},
		{"{a}" + strings.Repeat("x", client.MaxScanPrefixBytes), client.ScanOptions{}, "the limit is 256"},
		{"{a}b/", client.ScanOptions{Start: "5"}, `start "5" does not begin with the prefix`},
		{"{a}", client.ScanOptions{End: "{a}" + strings.Repeat("x", client.MaxKeyBytes)}, "end has 1027 bytes"},
		{"{a}", client.ScanOptions{Limit: -1}, "Limit is -1"},
	} {
		_, err := txn.Scan(t.Context(), test.prefix, test.scan)
		require.ErrorIs(t, err, client.ErrInvalidArgument)
		require.ErrorContains(t, err, test.expected)
	}
	_, err := txn.Scan(t.Context(), "{a}"+strings.Repeat("x", client.MaxScanPrefixBytes-3), client.ScanOptions{})
	require.NoError(t, err)
	require.NoError(t, txn.Commit(t.Context()))
}

func testScanConflicts(t *testing.T, f *fixture) {
	ctx, scanner := t.Context(), beginScanner(t, f.store, "{conflicts}a/")
	for _, step := range []client.Step{client.Put("{conflicts}a/1", nil), client.Delete("{conflicts}a/"), client.Increment("{conflicts}a/2", 1)} {
		_, err := f.store.Begin(client.TxnOptions{}).CommitSteps(ctx, []client.Step{step}, client.WithNoWait())
		var conflict *client.LockConflictError
		require.ErrorAs(t, err, &conflict)
		require.Equal(t, scanner.ID(), conflict.HolderTxnID)
	}
	_, err := f.store.Begin(client.TxnOptions{}).Scan(ctx, "{conflicts}a/", client.ScanOptions{}, client.WithLockTimeout(10*time.Millisecond))
	require.ErrorIs(t, err, client.ErrLockTimeout)
	require.ErrorContains(t, err, `"(prefix){conflicts}a/" is locked by transaction `+scanner.ID())
	require.Equal(t, []string{missingValue}, f.readValues(t, "{conflicts}a/1"))

	writer := beginWriter(t, f.store, "writer", "{conflicts}b")
	var rows []client.KeyValue
	waitForScan := startCall(t, func() (err error) {
		rows, err = scanner.Scan(ctx, "{conflicts}", client.ScanOptions{})
		return err
	})
	f.waitForWaiters(t, 1)
	require.NoError(t, writer.Commit(ctx))
	require.NoError(t, waitForScan())
	require.Equal(t, []string{"{conflicts}b"}, listKeys(rows))
	require.NoError(t, scanner.Commit(ctx))
}

// The shared scans deadlock at their writes, and RunTransaction repeats them in exclusive mode.
func testOverlapCheck(t *testing.T, f *fixture) {
	ctx := t.Context()
	var bookings sync.WaitGroup
	for index := range 160 {
		bookings.Go(func() {
			prefix := fmt.Sprintf("{container%d}booking/", index%20)
			assert.NoError(t, f.store.RunTransaction(ctx, client.TxnOptions{MaxAttempts: 10}, func(txn *client.Txn) error {
				if rows, err := txn.Scan(ctx, prefix, client.ScanOptions{}); err != nil || len(rows) > 0 {
					return err
				}
				return txn.Put(ctx, fmt.Sprint(prefix, index), nil)
			}))
		})
	}
	bookings.Wait()
	require.Len(t, scanRows(t, f.beginSnapshot(t, client.SnapshotOptions{}), "{container"), 20)
}

// closePrefixCycle has a scanner and a writer wait for each other, and calls beforeClosing between their waits.
func closePrefixCycle(t *testing.T, f *fixture, beforeClosing func()) {
	ctx, scanner, writer := t.Context(), beginScanner(t, f.store, "{0}cycle/"), beginWriter(t, f.store, "writer", "{1}cycle/1")
	waitForWriter := startCall(t, func() error { return writer.Put(ctx, "{0}cycle/1", nil) })
	f.waitForWaiters(t, 1)
	beforeClosing()
	rows, err := scanner.Scan(ctx, "{1}cycle/", client.ScanOptions{})
	require.NoError(t, err)
	require.Empty(t, rows)
	deadlock, isDeadlock := errors.AsType[*client.DeadlockError](waitForWriter())
	require.True(t, isDeadlock, "the writer has the error %v", writer.Err())
	require.ErrorContains(t, deadlock, `"writer" waits for the prefix "{0}cycle/" on shard 0`)
	require.ErrorContains(t, deadlock, `"scanner" waits for the prefix "{1}cycle/" on shard 1`)
	require.NoError(t, scanner.Commit(ctx))
}

func testCycleThroughPrefixLocks(t *testing.T, f *fixture) { closePrefixCycle(t, f, func() {}) }

func TestCycleThroughPrefixLocksAcrossANodeFailure(t *testing.T) {
	runWithNodeFailure(t, closePrefixCycle)
}

func testShellScan(t *testing.T, f *fixture) {
	command, output := f.startShell(t, "put {shell}a 1\nput {shell}c 3\nbegin\nput {shell}b 2\nscan {shell} 2\nscan {shell} 2 {shell}b\nscan shell\n")
	require.Error(t, startCall(t, command.Wait)())
	require.Contains(t, output.String(), `"{shell}a" = "1"
"{shell}b" = "2"
more rows follow: scan "{shell}" 2 "{shell}b"
"{shell}c" = "3"
`)
	require.Contains(t, output.String(), `scan prefix "shell" does not start with a whole {tag}`)
}

func testSkipLocked(t *testing.T, f *fixture) {
	ctx, skip := t.Context(), client.WithSkipLocked()
	var keys []string
	for index := range 700 {
		keys = append(keys, fmt.Sprintf("{skip}%03d", index))
	}
	require.NoError(t, beginWriter(t, f.store, "job", keys...).Commit(ctx))
	holder, reader, txn := beginWriter(t, f.store, "holder", keys[:300]...), beginReader(t, f.store, keys[301]), beginWriter(t, f.store, "own", keys[302])
	require.NoError(t, txn.Delete(ctx, keys[303]))
	rows, err := txn.ScanForUpdate(ctx, "{skip}", client.ScanOptions{Limit: 3}, skip)
	require.NoError(t, err)
	require.Equal(t, []client.KeyValue{{Key: keys[300], Value: []byte("job")}, {Key: keys[302], Value: []byte("own")}, {Key: keys[304], Value: []byte("job")}}, rows)

	other := f.store.Begin(client.TxnOptions{})
	values, err := other.GetManyForUpdate(ctx, []string{keys[304], keys[305], "{skip}new", keys[0], "{0}skip", "{1}skip"}, skip)
	require.NoError(t, err)
	require.Equal(t, []client.Row{{Skipped: true}, {Value: []byte("job"), Exists: true}, {}, {Skipped: true}, {}, {}}, values)
	rows, err = other.ScanForUpdate(ctx, "{skip}", client.ScanOptions{Descending: true}, skip)
	require.NoError(t, err)
	require.Len(t, rows, 700-305)
	require.Equal(t, keys[305], rows[len(rows)-1].Key)

	idle := f.store.Begin(client.TxnOptions{})
	rows, err = idle.ScanForUpdate(ctx, "{skip}", client.ScanOptions{}, skip)
	require.NoError(t, err)
	require.Empty(t, rows)
	_, err = idle.Get(ctx, "{skip}other", skip)
	require.ErrorContains(t, err, "WithSkipLocked applies only to")
	for _, open := range []*client.Txn{idle, other, txn, reader, holder} {
		require.NoError(t, open.Commit(ctx))
	}
}

func testWorkQueue(t *testing.T, f *fixture) {
	const jobCount = 400
	ctx, producer := t.Context(), f.store.Begin(client.TxnOptions{})
	for index := range jobCount {
		require.NoError(t, producer.Put(ctx, fmt.Sprintf("{queue}%03d", index), nil))
	}
	require.NoError(t, producer.Commit(ctx))
	var workers sync.WaitGroup
	for range 16 {
		workers.Go(func() {
			for hasJob := true; hasJob; {
				hasJob = assert.NoError(t, f.store.RunTransaction(ctx, client.TxnOptions{MaxAttempts: 1}, func(txn *client.Txn) error {
					jobs, err := txn.ScanForUpdate(ctx, "{queue}", client.ScanOptions{Limit: 1}, client.WithSkipLocked())
					if hasJob = len(jobs) > 0; hasJob {
						_, err = txn.CommitSteps(ctx, []client.Step{client.Delete(jobs[0].Key), client.Increment("finished jobs", 1)})
					}
					return err
				})) && hasJob
			}
		})
	}
	workers.Wait()
	require.Equal(t, []string{fmt.Sprint(jobCount)}, f.readValues(t, "finished jobs"))
}

func testScanCalls(t *testing.T, f *fixture) {
	require.NoError(t, beginWriter(t, f.store, "value", "{grpc}a", "{grpc}b").Commit(t.Context()))
	session, handle := f.openSession(t), uint64(0)
	sendCall := func(operation pb.Operation, scan *pb.ScanRange, keys ...string) *pb.Reply {
		handle++
		call := &pb.Call{Handle: handle, Begin: true, Operation: operation, Scan: scan}
		for _, key := range keys {
			call.Keys = append(call.Keys, []byte(key))
		}
		require.NoError(t, session.Send(&pb.SessionRequest{Calls: []*pb.Call{call}}))
		return receiveReplies(t, session, 1)[0]
	}
	for expectedDetail, reply := range map[string]*pb.Reply{
		"exactly one element of keys": sendCall(pb.Operation_OPERATION_SCAN, nil),
		"its prefix":                  sendCall(pb.Operation_OPERATION_SCAN_SKIPPING, nil, "{grpc}", "{grpc}"),
		"a whole {tag}":               sendCall(pb.Operation_OPERATION_SCAN_FOR_UPDATE, nil, "grpc"),
		"scan end":                    sendCall(pb.Operation_OPERATION_SCAN, &pb.ScanRange{End: []byte("z")}, "{grpc}"),
		"1 to 256 keys":               sendCall(pb.Operation_OPERATION_LOCK_SKIPPING, nil, slices.Repeat([]string{"key"}, 257)...),
		"keys[1]":                     sendCall(pb.Operation_OPERATION_LOCK_SKIPPING, nil, "key", ""),
	} {
		require.Equal(t, pb.Outcome_OUTCOME_INVALID_ARGUMENT, reply.Outcome)
		require.Contains(t, reply.Detail, expectedDetail)
	}
	require.Len(t, sendCall(pb.Operation_OPERATION_SCAN, &pb.ScanRange{MaxRows: math.MaxUint32}, "{grpc}").Rows, 2)
	page := sendCall(pb.Operation_OPERATION_SCAN, &pb.ScanRange{MaxRows: 1, Descending: true}, "{grpc}")
	require.True(t, page.HasMore)
	require.Len(t, page.Rows, 1)
	require.Equal(t, "{grpc}b=value", fmt.Sprintf("%s=%s", page.Rows[0].Key, page.Rows[0].Value))
	require.Empty(t, sendCall(pb.Operation_OPERATION_LOCK_SKIPPING, nil, "{grpc}a").Rows, "the open scans hold the row")
	require.NoError(t, session.CloseSend())
}

func TestTransactionWithManyScannedPrefixesSurvivesAFailover(t *testing.T) {
	const prefixCount = 3000
	f := startFaultFixture(t)
	txn := beginScanner(t, f.store, "{0}first/")
	for index := range prefixCount {
		_, err := txn.Scan(t.Context(), fmt.Sprintf("{0}scan%04d/", index), client.ScanOptions{})
		require.NoError(t, err)
	}
	require.NoError(t, f.KillNodes(1))
	time.Sleep(2 * f.Config.Timers.Coordinator)
	for _, key := range []string{"{0}first/row", fmt.Sprintf("{0}scan%04d/row", prefixCount-1)} {
		_, err := f.store.Begin(client.TxnOptions{}).GetForUpdate(t.Context(), key, client.WithNoWait())
		require.ErrorIs(t, err, client.ErrLockNotAvailable)
	}
	require.NoError(t, txn.Commit(t.Context()))
}
