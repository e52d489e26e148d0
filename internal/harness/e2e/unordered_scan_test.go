package e2e

import (
	"errors"
	"fmt"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/storage/storagetest"
)

// startOneShardFixture returns a cluster whose only shard takes many pages, and its rows.
func startOneShardFixture(t *testing.T) (*fixture, map[string]string) {
	t.Parallel()
	f := startFixture(t, 1)
	var rows []client.KeyValue
	expected := map[string]string{}
	for index := range 10_000 {
		key := fmt.Sprint("row", index)
		rows = append(rows, client.KeyValue{Key: key, Value: storagetest.MakeIncompressible(key, index%2000)})
		expected[key] = string(rows[index].Value)
	}
	require.NoError(t, f.restoreRows(t, 1, rows, nil))
	return f, expected
}

// requireBackupScan calls injectFault at the first row of each attempt, and returns the number of restarts.
func requireBackupScan(t *testing.T, snapshot *client.Snapshot, expected map[string]string, injectFault func(restartCount int)) (restartCount int) {
	actual := map[string]string{}
	for row, err := range snapshot.ScanShardForBackup(t.Context(), 0) {
		if errors.Is(err, client.ErrScanRestarted) {
			clear(actual)
			restartCount++
			continue
		}
		require.NoError(t, err)
		if len(actual) == 0 {
			injectFault(restartCount)
		}
		_, isRepeated := actual[row.Key]
		require.False(t, isRepeated, row.Key)
		actual[row.Key] = string(row.Value)
	}
	require.True(t, maps.Equal(expected, actual), "%d rows differ from the %d expected", len(actual), len(expected))
	return restartCount
}

// beginUnorderedScan returns the request for the first page of a new snapshot.
func (f *fixture) beginUnorderedScan(t *testing.T) (pb.SnapshotServiceClient, *pb.ScanRowsRequest) {
	stub := pb.NewSnapshotServiceClient(f.dialNode(t))
	begun, err := stub.BeginSnapshot(t.Context(), new(pb.BeginSnapshotRequest))
	require.NoError(t, err)
	return stub, &pb.ScanRowsRequest{Snapshot: begun.Snapshot, Shard: new(uint32(0)), Packed: true, Unordered: true, MaxRows: 10}
}

func TestBackupScanRestartsAfterTheDeathOfItsReplica(t *testing.T) {
	f, expected := startOneShardFixture(t)
	stub, request := f.beginUnorderedScan(t)
	page, err := stub.ScanRows(t.Context(), request)
	require.NoError(t, err)
	var leader wire.ScanPosition
	require.NoError(t, codec.Unmarshal(page.Position, &leader))
	snapshot := f.beginSnapshot(t, client.SnapshotOptions{})
	f.writeAllShards(t, "later") // A snapshot of one shard opens before its followers have it. They do once a later commit is replicated.
	require.Equal(t, 1, requireBackupScan(t, snapshot, expected, func(restartCount int) {
		if restartCount == 0 {
			require.NoError(t, f.KillNodes(leader.Node))
		}
	}))
}

func TestBackupScanEndsInKeyOrderIfOtherScansKeepDisplacingIt(t *testing.T) {
	f, expected := startOneShardFixture(t)
	snapshot := f.beginSnapshot(t, client.SnapshotOptions{})
	require.Equal(t, 2, requireBackupScan(t, snapshot, expected, func(int) {
		for range 4 {
			for _, err := range snapshot.ScanShardForBackup(t.Context(), 0) {
				require.NoError(t, err)
				break
			}
		}
	}))
}

func TestUnorderedScanRepeatsOnlyItsLastPageAndRefusesBadRequests(t *testing.T) {
	f, _ := startOneShardFixture(t)
	stub, request := f.beginUnorderedScan(t)
	readPage := func(position []byte) *pb.ScanRowsResponse {
		request.Position = position
		page, err := stub.ScanRows(t.Context(), request)
		require.NoError(t, err)
		return page
	}
	first := readPage(nil)
	selectBranch := func(branch int) []byte {
		var position wire.ScanPosition
		require.NoError(t, codec.Unmarshal(first.Position, &position))
		position.Branch = branch
		return codec.Marshal(&position)
	}
	second := readPage(first.Position)
	require.NotEqual(t, first.PackedRows, second.PackedRows)
	require.Equal(t, second.PackedRows, readPage(first.Position).PackedRows)
	require.Len(t, first.ParallelPositions, wire.ScanBranchCount-1)
	require.Empty(t, second.ParallelPositions)
	parallel := readPage(first.ParallelPositions[0])
	require.NotContains(t, [][]byte{nil, first.PackedRows, second.PackedRows}, parallel.PackedRows)
	require.False(t, readPage(second.Position).Interrupted)
	require.Equal(t, parallel.PackedRows, readPage(first.ParallelPositions[0]).PackedRows)
	for _, position := range [][]byte{
		first.Position, codec.Marshal(&wire.ScanPosition{Node: 2, RowCount: -1}), codec.Marshal(&wire.ScanPosition{Node: model.MaxNodeID}),
		selectBranch(-1), selectBranch(wire.ScanBranchCount),
	} {
		page := readPage(position)
		require.True(t, page.Interrupted && page.HasMore && len(page.PackedRows) == 0)
	}
	for _, invalid := range []*pb.ScanRowsRequest{
		{Unordered: true}, {Packed: true, Position: first.Position}, {Unordered: true, Packed: true, Position: []byte("text")},
		{Unordered: true, Packed: true, StartAfter: []byte("row")}, {Unordered: true, Packed: true, MaxPackedBytes: 1},
	} {
		invalid.Snapshot, invalid.Shard = request.Snapshot, request.Shard
		_, err := stub.ScanRows(t.Context(), invalid)
		require.Equal(t, codes.InvalidArgument, status.Code(err), "%v", invalid)
	}
}
