package e2e

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
)

// dialStub returns a plain generated stub for one node.
func (f *fixture) dialStub(t *testing.T, node model.NodeID) pb.StoreServiceClient {
	channel, err := grpc.NewClient(f.getAddress(node), grpc.WithTransportCredentials(credentials.NewTLS(f.loadOptions(t).TLS)))
	require.NoError(t, err)
	t.Cleanup(func() { _ = channel.Close() })
	return pb.NewStoreServiceClient(channel)
}

func newAddRequest(idempotencyKey string, keys ...string) *pb.RunStepsRequest {
	request := &pb.RunStepsRequest{IdempotencyKey: []byte(idempotencyKey)}
	for _, key := range keys {
		request.Steps = append(request.Steps, &pb.Step{Kind: pb.StepKind_STEP_KIND_ADD, Key: []byte(key), Delta: 1})
	}
	return request
}

func (f *fixture) runOnce(t *testing.T, idempotencyKey string, steps ...client.Step) (client.StepsResult, error) {
	return f.store.RunStepsOnce(t.Context(), idempotencyKey, client.TxnOptions{}, steps...)
}

func TestIdempotentCalls(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 8)
	for _, test := range []struct {
		name string
		run  func(*testing.T, *fixture)
	}{
		{"ConcurrentDuplicatesApplyOnce", testConcurrentDuplicatesApplyOnce},
		{"FailedConditionIsFinal", testFailedConditionIsFinal},
		{"DeadlocksAreRetried", testUnaryDeadlocksAreRetried},
		{"DeadlineReleasesLocks", testUnaryDeadlineReleasesLocks},
		{"OperatorCancelIsNotRepeated", testOperatorCancelIsNotRepeated},
		{"InvalidRequests", testInvalidUnaryRequests},
		{"RecordsHaveTheirOwnKeySpace", testRecordsHaveTheirOwnKeySpace},
		{"RecordsSurviveARestore", testRecordsSurviveARestore},
		{"PausedNode", testDuplicateOvertakesPausedNode},
		{"StoppingNode", testStoppingNodeSendsCallersAway},
	} {
		t.Run(test.name, func(t *testing.T) { test.run(t, f) })
	}
}

func testConcurrentDuplicatesApplyOnce(t *testing.T, f *fixture) {
	const requestCount = 50
	var responses [requestCount][3]*pb.RunStepsResponse
	var callers sync.WaitGroup
	for nodeIndex, node := range f.ListNodeIDs() {
		stub := f.dialStub(t, node)
		for index := range requestCount {
			callers.Go(func() {
				var err error
				responses[index][nodeIndex], err = stub.RunSteps(t.Context(), newAddRequest(fmt.Sprint("duplicate ", index), "{1}first", "{2}second"))
				assert.NoError(t, err)
			})
		}
	}
	callers.Wait()
	require.Equal(t, []string{"50", "50"}, f.readValues(t, "{1}first", "{2}second"))
	for _, copies := range responses {
		repeatedCount := 0
		for _, response := range copies {
			require.Equal(t, copies[0].GetTxnId(), response.GetTxnId())
			require.Equal(t, copies[0].GetRows()[1].GetValue(), response.GetRows()[1].GetValue())
			if response.GetRepeated() {
				repeatedCount++
			}
		}
		require.Equal(t, 2, repeatedCount)
	}
}

func testFailedConditionIsFinal(t *testing.T, f *fixture) {
	payment := []client.Step{client.Put("{1}receipt", nil), client.Increment("{2}fees", 1), client.Add("{3}payer", -5).WithMinimum(0)}
	for _, isRepeated := range []bool{false, true} {
		result, err := f.runOnce(t, "payment", payment...)
		require.EqualError(t, err, `CONDITION_FAILED: steps[2]: key "{3}payer" would be -5, below the minimum of 0`)
		failure, _ := errors.AsType[*client.ConditionError](err)
		require.Equal(t, 2, failure.StepIndex)
		require.Equal(t, isRepeated, result.IsRepeated)
		_, err = f.runOnce(t, "deposit", client.Add("{3}payer", 100))
		require.NoError(t, err)
	}
	payment[2] = payment[2].WithMinimum(-1)
	_, err := f.runOnce(t, "payment", payment...)
	require.ErrorIs(t, err, client.ErrKeyReused)
	require.Equal(t, []string{missingValue, missingValue, "100"}, f.readValues(t, "{1}receipt", "{2}fees", "{3}payer"))
}

func testUnaryDeadlocksAreRetried(t *testing.T, f *fixture) {
	older := beginWriter(t, f.store, "10", "{2}cycle")
	waitForCall := startCall(t, func() error {
		_, err := f.dialStub(t, 1).RunSteps(t.Context(), newAddRequest("victim", "{1}cycle", "{2}cycle"))
		return err
	})
	f.waitForWaiters(t, 1)
	require.NoError(t, older.Put(t.Context(), "{1}cycle", []byte("20")))
	require.NoError(t, older.Commit(t.Context()))
	require.NoError(t, waitForCall())
	require.Equal(t, []string{"21", "11"}, f.readValues(t, "{1}cycle", "{2}cycle"))
}

func testUnaryDeadlineReleasesLocks(t *testing.T, f *fixture) {
	holder, stub, request := beginWriter(t, f.store, "7", "{2}late"), f.dialStub(t, 2), newAddRequest("late", "{1}late", "{2}late")
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	_, err := stub.RunSteps(ctx, request)
	require.Equal(t, codes.DeadlineExceeded, status.Code(err))
	require.Equal(t, []string{missingValue}, f.readValues(t, "{1}late"))
	request.LockTimeoutUs = 1000
	_, err = stub.RunSteps(t.Context(), request)
	require.Equal(t, codes.Aborted, status.Code(err))
	require.ErrorContains(t, err, `LOCK_TIMEOUT: key "{2}late" is locked`)
	require.NoError(t, holder.Commit(t.Context()))
	request.LockTimeoutUs = 0
	response, err := stub.RunSteps(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, "8", string(response.GetRows()[1].GetValue()))
}

func testOperatorCancelIsNotRepeated(t *testing.T, f *fixture) {
	holder := beginWriter(t, f.store, "0", "canceled")
	waitForCall := startCall(t, func() error {
		_, err := f.store.RunStepsOnce(t.Context(), "canceled", client.TxnOptions{Label: "unary waiter"}, client.Add("canceled", 1))
		return err
	})
	f.waitForWaiters(t, 1)
	listing, err := f.NewCommand("txn", "list", "--label", "unary waiter", "--config", f.ConfigPath).Output()
	require.NoError(t, err)
	f.requireCommand(t, 0, "CANCELED", "txn", "cancel", string(regexp.MustCompile(`[0-9a-f]{24}`).Find(listing)))
	require.ErrorIs(t, waitForCall(), client.ErrCanceled)
	require.NoError(t, holder.Commit(t.Context()))
	require.Equal(t, []string{"0"}, f.readValues(t, "canceled"))
}

func testInvalidUnaryRequests(t *testing.T, f *fixture) {
	stub, recordKey := f.dialStub(t, 3), model.RequestRecordPrefix+"payment"
	_, err := f.runOnce(t, "large row", client.Put("large", make([]byte, client.MaxValueBytes)))
	require.NoError(t, err)
	largeRead := []*pb.Step{{Kind: pb.StepKind_STEP_KIND_READ, Key: []byte("large")}}
	for expected, request := range map[string]*pb.RunStepsRequest{
		"steps is empty":                           {},
		"idempotency_key is empty":                 newAddRequest("", "a"),
		"idempotency_key has 257 bytes":            newAddRequest(strings.Repeat("k", 257), "a"),
		"steps[1]: key has 1032 bytes":             newAddRequest("k", "a", recordKey),
		"more than 9999 elements":                  newAddRequest("k", slices.Repeat([]string{"a"}, 30_000)...),
		"steps[0]: kind -1 is not defined":         {Steps: []*pb.Step{{Kind: -1, Key: []byte("a")}}},
		"priority is 256":                          {Steps: largeRead, Priority: 256},
		"limit with an idempotency_key is 1000000": {Steps: largeRead, IdempotencyKey: []byte("k")},
	} {
		_, err := stub.RunSteps(t.Context(), request)
		require.Equal(t, codes.InvalidArgument, status.Code(err))
		require.ErrorContains(t, err, expected)
	}
	response, err := stub.RunSteps(t.Context(), &pb.RunStepsRequest{Steps: largeRead})
	require.NoError(t, err)
	require.Len(t, response.GetRows()[0].GetValue(), client.MaxValueBytes)
	_, err = f.runOnce(t, "large failure", client.ExpectAbsent("large"))
	require.ErrorIs(t, err, client.ErrConditionFailed)

	keys := make([]string, 9999)
	for index := range keys {
		keys[index] = fmt.Sprint("wide/", index)
	}
	response, err = stub.RunSteps(t.Context(), newAddRequest(strings.Repeat("\xff", 256), keys...))
	require.NoError(t, err)
	require.Len(t, response.GetRows(), len(keys))
}

func testRecordsHaveTheirOwnKeySpace(t *testing.T, f *fixture) {
	lastKey := strings.Repeat("\xff", client.MaxKeyBytes)
	_, err := f.runOnce(t, "\x00", client.Put(lastKey, []byte("last")))
	require.NoError(t, err)
	snapshot, err := f.store.BeginSnapshot(t.Context(), client.SnapshotOptions{})
	require.NoError(t, err)
	defer snapshot.Close()
	for _, prefix := range []string{"", "\xff", lastKey} {
		rows, hasMore, err := snapshot.ScanPage(t.Context(), prefix, "\xfe", 10)
		require.NoError(t, err)
		require.False(t, hasMore)
		require.Equal(t, []client.KeyValue{{Key: lastKey, Value: []byte("last")}}, rows)
	}
}

func testRecordsSurviveARestore(t *testing.T, f *fixture) {
	run := func(cluster *fixture, arguments ...string) string {
		output, err := cluster.NewCommand(append(arguments, "--config", cluster.ConfigPath)...).CombinedOutput()
		require.NoError(t, err, "%s", output)
		return string(output)
	}
	const requestCount = 3000 // Their records take several pages of each shard.
	results := make([]client.StepsResult, requestCount)
	runRequests := func(cluster *fixture, check func(index int, result client.StepsResult)) {
		var callers sync.WaitGroup
		for first := range 30 {
			callers.Go(func() {
				for index := first; index < requestCount; index += 30 {
					result, err := cluster.runOnce(t, fmt.Sprint("restored ", index), client.Add(fmt.Sprint("restored/", first), 1))
					assert.NoError(t, err)
					check(index, result)
				}
			})
		}
		callers.Wait()
	}
	runRequests(f, func(index int, result client.StepsResult) { results[index] = result })
	directory, target := filepath.Join(t.TempDir(), "backup"), startFixture(t, 5)
	totals, _, hasRecords := strings.Cut(run(f, "backup", "--output-dir", directory), ", and ")
	require.True(t, hasRecords)
	run(target, "restore", "--input-dir", directory)
	checksum := totals[strings.LastIndex(totals, " "):]
	require.Contains(t, run(target, "export", "--output", filepath.Join(t.TempDir(), "rows.jsonl")), checksum)
	runRequests(target, func(index int, result client.StepsResult) {
		results[index].IsRepeated = true
		assert.Equal(t, results[index], result)
	})
	require.Equal(t, []string{"100"}, target.readValues(t, "restored/7"))
}

// The paused node's attempt holds the record and a row, and gets its last row during the pause.
func testDuplicateOvertakesPausedNode(t *testing.T, f *fixture) {
	holder, request := beginWriter(t, f.connectTo(t, f.getAddress(2)), "0", "{2}paused"), newAddRequest("paused", "{1}paused", "{2}paused")
	var first *pb.RunStepsResponse
	waitForFirst := startCall(t, func() (err error) {
		first, err = f.dialStub(t, 1).RunSteps(t.Context(), request)
		return err
	})
	f.waitForWaiters(t, 1)
	require.NoError(t, f.PauseNodes(1))
	startTime := time.Now()
	require.NoError(t, holder.Commit(t.Context()))
	second, err := f.dialStub(t, 3).RunSteps(t.Context(), request)
	elapsed := time.Since(startTime)
	require.NoError(t, f.ResumeNodes(1))
	require.NoError(t, err)
	t.Logf("the duplicate ended %v after the pause", elapsed)
	require.Less(t, elapsed, 2*f.Config.Timers.Coordinator)
	if err := waitForFirst(); status.Code(err) != codes.Unavailable {
		require.NoError(t, err)
		require.Equal(t, second.GetTxnId(), first.GetTxnId())
	}
	require.Equal(t, []string{"1", "1"}, f.readValues(t, "{1}paused", "{2}paused"))
}

func testStoppingNodeSendsCallersAway(t *testing.T, f *fixture) {
	require.NoError(t, f.WaitUntilReady(t.Context()))
	holder := beginWriter(t, f.connectTo(t, f.getAddress(2)), "0", "stopped")
	waitForCall := startCall(t, func() error {
		_, err := f.dialStub(t, 3).RunSteps(t.Context(), newAddRequest("stopped", "stopped"))
		return err
	})
	f.waitForWaiters(t, 1)
	require.NoError(t, f.StopNodes(3))
	err := waitForCall()
	require.Equal(t, codes.Unavailable, status.Code(err))
	require.ErrorContains(t, err, "the node is stopping")
	require.NoError(t, holder.Commit(t.Context()))
}

func TestRequestRecordsExpire(t *testing.T) {
	t.Parallel()
	const retention = 10 * time.Second
	f := startFixture(t, 4, func(cluster *config.Cluster) { cluster.Limits.RequestRetention = retention })
	for index := range 1500 {
		_, err := f.runOnce(t, fmt.Sprint("filler ", index), client.ExpectAbsent("absent"))
		require.NoError(t, err)
	}
	startTime := time.Now()
	for callCount := 0; callCount < 2; time.Sleep(100 * time.Millisecond) {
		result, err := f.runOnce(t, "expiring", client.Add("count", 1))
		require.NoError(t, err)
		if !result.IsRepeated {
			callCount++
		}
		require.Less(t, time.Since(startTime), 2*retention)
	}
	require.Greater(t, time.Since(startTime), retention)
	require.Equal(t, []string{"2"}, f.readValues(t, "count"))
	require.Eventually(t, func() bool { return f.countRecords(t) == 1 }, retention/2, 200*time.Millisecond)
}

func (f *fixture) countRecords(t *testing.T) (recordCount int) {
	snapshot, err := f.store.BeginSnapshot(t.Context(), client.SnapshotOptions{})
	require.NoError(t, err)
	defer snapshot.Close()
	for shard := range snapshot.ShardCount() {
		for row, err := range snapshot.ScanShardForBackup(t.Context(), shard) {
			require.NoError(t, err)
			if len(row.Key) > client.MaxKeyBytes {
				recordCount++
			}
		}
	}
	return recordCount
}
