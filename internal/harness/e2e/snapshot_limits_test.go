package e2e

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine"
)

func TestCanceledBeginSnapshotLeavesNoView(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 2)
	for index := range 1000 {
		ctx, cancel := context.WithTimeout(t.Context(), rand.N(time.Millisecond))
		if snapshot, err := f.store.BeginSnapshot(ctx, client.SnapshotOptions{Prefix: []string{"{1}", ""}[index%2], IdleTimeout: time.Hour}); err == nil {
			snapshot.Close()
		}
		cancel()
	}
	f.beginSnapshot(t, client.SnapshotOptions{IdleTimeout: time.Hour}).Close()
	f.waitForStats(t, func(stats *engine.Stats) bool { return stats.SnapshotViews == 0 })
}

func TestOnlyAbandonedSnapshotsAreEvictedAtTheLimit(t *testing.T) {
	t.Parallel()
	const limit, prefix = 256, "{1}"
	f, ctx := startFixture(t, 2), t.Context()
	require.NoError(t, beginWriter(t, f.store, "value", prefix).Commit(ctx))
	service, idle := pb.NewSnapshotServiceClient(f.dialFirstNode(t)), f.beginSnapshot(t, client.SnapshotOptions{})
	beginSnapshot := func() ([]byte, error) {
		response, err := service.BeginSnapshot(ctx, &pb.BeginSnapshotRequest{Prefix: []byte(prefix), TimeoutUs: uint64(time.Hour.Microseconds())})
		return response.GetSnapshot(), err
	}
	readRow := func(token []byte) error {
		_, err := service.GetRows(ctx, &pb.GetRowsRequest{Snapshot: token, Keys: [][]byte{[]byte(prefix)}})
		return err
	}
	for range limit - 1 { // To the server, these are calls that were canceled while their responses were in flight.
		_, err := beginSnapshot()
		require.NoError(t, err)
	}
	time.Sleep(model.SnapshotConfirmationTimeout)
	var tokens [][]byte
	for range limit - 1 {
		token, err := beginSnapshot()
		require.NoError(t, cmp.Or(err, readRow(token)))
		tokens = append(tokens, token)
	}
	time.Sleep(model.SnapshotConfirmationTimeout)
	_, err := beginSnapshot()
	require.Equal(t, codes.ResourceExhausted, status.Code(err))
	for _, token := range tokens {
		require.NoError(t, readRow(token))
	}
	require.Len(t, scanRows(t, idle, ""), 1)
}

func TestConcurrentSnapshotsHaveEarlierCommitsAndCloseIndependently(t *testing.T) {
	t.Parallel()
	f, ctx := startFixture(t, 4), t.Context()
	var callers errgroup.Group
	for index := range 300 {
		callers.Go(func() error {
			time.Sleep(time.Duration(index) * time.Millisecond)
			key := fmt.Sprint("row/", index)
			if err := f.store.RunTransaction(ctx, client.TxnOptions{}, func(txn *client.Txn) error { return txn.Put(ctx, key, nil) }); err != nil {
				return err
			}
			snapshot, err := f.store.BeginSnapshot(ctx, client.SnapshotOptions{})
			if err != nil {
				return err
			}
			defer snapshot.Close()
			time.Sleep(rand.N(200 * time.Millisecond))
			row, err := snapshot.Get(ctx, key)
			if err == nil && !row.Exists {
				err = fmt.Errorf("the snapshot lacks key %q", key)
			}
			return err
		})
	}
	require.NoError(t, callers.Wait())
	f.waitForStats(t, func(stats *engine.Stats) bool { return stats.SnapshotViews == 0 })
}

func TestSlowlyConsumedScanDoesNotExpire(t *testing.T) {
	t.Parallel()
	f, rows := startFixture(t, 1), makeSampleRows()
	require.NoError(t, f.restoreRows(t, 1, rows, nil))
	rowCount := 0
	for _, err := range f.beginSnapshot(t, client.SnapshotOptions{IdleTimeout: 2 * time.Second}).Scan(t.Context(), "") {
		require.NoError(t, err)
		if rowCount++; rowCount <= 35 {
			time.Sleep(100 * time.Millisecond)
		}
	}
	require.Len(t, rows, rowCount)
}

func TestScanOfManyShardsReturnsOmittedValues(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 8)
	var rows []client.KeyValue
	for index := range 20 {
		rows = append(rows, client.KeyValue{Key: fmt.Sprintf("%02d", index), Value: bytes.Repeat([]byte{byte(index)}, 1+index%2*(client.MaxValueBytes-1))})
	}
	require.NoError(t, f.restoreRows(t, 1, rows, nil))
	snapshot := f.beginSnapshot(t, client.SnapshotOptions{})
	// The enclosing scans shrink the share of the innermost one below one large value.
	var scanNested func(depth int)
	scanNested = func(depth int) {
		for _, err := range snapshot.Scan(t.Context(), "00") {
			require.NoError(t, err)
			if depth > 0 {
				scanNested(depth - 1)
			} else {
				require.True(t, reflect.DeepEqual(rows, scanRows(t, snapshot, "")))
			}
		}
	}
	scanNested(16)
}

func TestUnreadSnapshotResponsesAreBoundedAndBlockNoOtherClient(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	require.NoError(t, f.restoreRows(t, 1, []client.KeyValue{{Key: "large", Value: make([]byte, client.MaxValueBytes)}}, nil))
	reader := pb.NewSnapshotServiceClient(f.dialFirstNode(t))
	begun, err := reader.BeginSnapshot(t.Context(), &pb.BeginSnapshotRequest{})
	require.NoError(t, err)
	request := &pb.GetRowsRequest{Snapshot: begun.Snapshot, Keys: [][]byte{[]byte("large")}}
	initial, err := f.admin.GetNodeStatus(t.Context(), 1)
	require.NoError(t, err)
	for range 6 {
		channel := f.dialFirstNode(t, grpc.WithStaticStreamWindowSize(64<<10))
		for range 400 {
			stream, err := channel.NewStream(t.Context(), &grpc.StreamDesc{}, pb.SnapshotService_GetRows_FullMethodName)
			if err == nil { // The node may have closed the connection.
				_ = stream.SendMsg(request)
			}
		}
	}
	for range 100 {
		response, err := reader.GetRows(t.Context(), request)
		require.NoError(t, err)
		require.Len(t, response.Rows, 1)
		status, err := f.admin.GetNodeStatus(t.Context(), 1)
		require.NoError(t, err)
		require.Less(t, status.LiveHeapBytes, initial.HeapBytes+768<<20)
	}
}

func TestPagesOfManyShardsOmitNoRow(t *testing.T) {
	t.Parallel()
	f, expected := startFixture(t, 60), []client.KeyValue{}
	for index := range 300 {
		expected = append(expected, client.KeyValue{Key: fmt.Sprintf("%03d", index), Value: make([]byte, 1+rand.IntN(20<<10))})
	}
	require.NoError(t, f.restoreRows(t, 1, expected, nil))
	snapshot := f.beginSnapshot(t, client.SnapshotOptions{})
	for startAfter, hasMore := "", true; hasMore; {
		rowCount := min(1+rand.IntN(1<<rand.IntN(6)), len(expected))
		rows, actualHasMore, err := snapshot.ScanPage(t.Context(), "", startAfter, rowCount)
		require.NoError(t, err)
		require.True(t, reflect.DeepEqual(expected[:rowCount], rows), "the page of %d rows after %q", rowCount, startAfter)
		startAfter, expected, hasMore = rows[rowCount-1].Key, expected[rowCount:], actualHasMore
		require.Equal(t, len(expected) > 0, hasMore)
	}
}

func TestConcurrentSnapshotReadsHaveBoundedMemory(t *testing.T) {
	t.Parallel()
	const readerCount, maxGrowthBytes = 600, 768 << 20 // The responses have 2,400 MiB.
	f, keys, rows := startFixture(t, 4), []string{"{0}", "{1}", "{2}", "{3}"}, []client.KeyValue{}
	for _, key := range keys {
		rows = append(rows, client.KeyValue{Key: key, Value: bytes.Repeat([]byte(key[1:2]), client.MaxValueBytes)})
	}
	require.NoError(t, f.restoreRows(t, 1, rows, nil))
	snapshot := f.beginSnapshot(t, client.SnapshotOptions{})
	initial, err := f.admin.GetNodeStatus(t.Context(), 1)
	require.NoError(t, err)
	var readers errgroup.Group
	for index := range readerCount {
		readers.Go(func() error {
			actual, err := snapshot.GetMany(t.Context(), keys)
			if err != nil || !bytes.Equal(rows[index%4].Value, actual[index%4].Value) {
				return errors.Join(fmt.Errorf("reader %d has no right value", index), err)
			}
			if index%20 != 0 {
				return nil
			}
			status, err := f.admin.GetNodeStatus(t.Context(), model.NodeID(1+index%3))
			if err == nil && status.LiveHeapBytes > initial.HeapBytes+maxGrowthBytes {
				err = fmt.Errorf("node %d has %d live bytes, and had %d", status.Node, status.LiveHeapBytes, initial.HeapBytes)
			}
			return err
		})
	}
	require.NoError(t, readers.Wait())
}

func TestPendingSnapshotRequestsAreBounded(t *testing.T) {
	t.Parallel()
	const connectionLimit, nodeLimit = 64 << 20, 256 << 20
	f := startFixture(t, 1)
	require.NoError(t, f.restoreRows(t, 1, []client.KeyValue{{Key: "row", Value: []byte("value")}}, nil))
	reader := pb.NewSnapshotServiceClient(f.dialFirstNode(t))
	begun, err := reader.BeginSnapshot(t.Context(), &pb.BeginSnapshotRequest{TimeoutUs: uint64(time.Hour.Microseconds())})
	require.NoError(t, err)
	small := &pb.GetRowsRequest{Snapshot: begun.Snapshot, Keys: [][]byte{[]byte("row")}}
	large := &pb.GetRowsRequest{Snapshot: begun.Snapshot, Keys: slices.Repeat(small.Keys, model.MaxTxnLocks)}
	options, err := client.LoadOptions(f.ConfigPath)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	// startUploads sends the length prefixes of 10 requests on one connection, and waits until all but admittedCount are refused.
	startUploads := func(admittedCount int) {
		const requestCount = 10
		transport, scheme := &http.Transport{TLSClientConfig: options.TLS.Clone(), Protocols: new(http.Protocols)}, "https"
		transport.Protocols.SetHTTP2(true)
		if options.TLS == nil {
			transport.Protocols.SetUnencryptedHTTP2(true)
			scheme = "http"
		}
		connection, err := transport.NewClientConn(ctx, scheme, options.Addresses[0])
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		statuses := make(chan string, requestCount)
		for range requestCount {
			body, upload := io.Pipe()
			context.AfterFunc(ctx, func() { _ = upload.Close() })
			go func() { _, _ = upload.Write(binary.BigEndian.AppendUint32([]byte{0}, model.MaxMessageBytes)) }()
			request, err := http.NewRequestWithContext(ctx, http.MethodPost, scheme+"://"+options.Addresses[0]+pb.SnapshotService_GetRows_FullMethodName, body)
			require.NoError(t, err)
			request.Header.Set("Content-Type", "application/grpc")
			go func() {
				if response, err := connection.RoundTrip(request); err == nil {
					statuses <- response.Header.Get("Grpc-Status")
					_ = response.Body.Close()
				}
			}()
		}
		for range requestCount - admittedCount {
			select {
			case actual := <-statuses:
				require.Equal(t, fmt.Sprint(int(codes.ResourceExhausted)), actual)
			case <-time.After(30 * time.Second):
				require.FailNow(t, "the node admitted too many requests")
			}
		}
	}
	readRow := func(request *pb.GetRowsRequest) codes.Code {
		response, err := reader.GetRows(t.Context(), request)
		require.True(t, err != nil || len(response.Rows) == 1)
		return status.Code(err)
	}
	startUploads(connectionLimit / model.MaxMessageBytes)
	require.Equal(t, codes.OK, readRow(large), "one connection must not exhaust the node's budget")
	for range nodeLimit/connectionLimit - 1 {
		startUploads(connectionLimit / model.MaxMessageBytes)
	}
	startUploads(0)
	require.Equal(t, codes.OK, readRow(small))
	require.Equal(t, codes.ResourceExhausted, readRow(large))
	cancel()
	require.Eventually(t, func() bool { return readRow(large) == codes.OK }, 30*time.Second, 10*time.Millisecond)
	large.Keys = append(large.Keys, nil)
	require.Equal(t, codes.InvalidArgument, readRow(large))
}
