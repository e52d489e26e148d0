package client_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/client"
)

// snapshotNode is a fakeNode that also serves a snapshot of the rows "a" and "b". Its pause holds those calls too.
type snapshotNode struct {
	fakeNode
	pb.UnimplementedSnapshotServiceServer
	pb.UnimplementedRestoreServiceServer

	// minRenewalCount delays each GetRows until the node has had that many renewals.
	minRenewalCount                      int64
	renewalCount, endCount, restoreCount atomic.Int64
}

func (n *snapshotNode) waitWhilePaused(ctx context.Context) error {
	n.pause.RLock()
	defer n.pause.RUnlock()
	return ctx.Err()
}

func (n *snapshotNode) BeginSnapshot(ctx context.Context, _ *pb.BeginSnapshotRequest) (*pb.BeginSnapshotResponse, error) {
	return &pb.BeginSnapshotResponse{ShardCount: 1}, n.waitWhilePaused(ctx)
}

func (n *snapshotNode) RenewSnapshot(ctx context.Context, _ *pb.RenewSnapshotRequest) (*pb.RenewSnapshotResponse, error) {
	n.renewalCount.Add(1)
	return new(pb.RenewSnapshotResponse), n.waitWhilePaused(ctx)
}

func (n *snapshotNode) EndSnapshot(ctx context.Context, _ *pb.EndSnapshotRequest) (*pb.EndSnapshotResponse, error) {
	if err := n.waitWhilePaused(ctx); err != nil {
		return nil, err
	}
	n.endCount.Add(1)
	return new(pb.EndSnapshotResponse), nil
}

func (n *snapshotNode) GetRows(ctx context.Context, _ *pb.GetRowsRequest) (*pb.GetRowsResponse, error) {
	for n.renewalCount.Load() < n.minRenewalCount && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	return new(pb.GetRowsResponse), n.waitWhilePaused(ctx)
}

func (n *snapshotNode) ScanRows(ctx context.Context, _ *pb.ScanRowsRequest) (*pb.ScanRowsResponse, error) {
	return &pb.ScanRowsResponse{Rows: []*pb.KeyValue{{Key: []byte("a")}, {Key: []byte("b")}}}, n.waitWhilePaused(ctx)
}

// beginOnSnapshotNodes returns a client whose calls go to nodes[0] first, and its snapshot.
func beginOnSnapshotNodes(t *testing.T, nodes ...*snapshotNode) (*client.Client, *client.Snapshot) {
	t.Parallel()
	options := client.Options{NodeTimeout: time.Hour}
	nodes[0].leaders = []*fakeNode{&nodes[0].fakeNode}
	for _, node := range nodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		node.address, node.server = listener.Addr().String(), grpc.NewServer()
		pb.RegisterStoreServiceServer(node.server, node)
		pb.RegisterSnapshotServiceServer(node.server, node)
		pb.RegisterRestoreServiceServer(node.server, node)
		go func() { _ = node.server.Serve(listener) }()
		t.Cleanup(node.server.Stop)
		options.Addresses = append(options.Addresses, node.address)
	}
	store, err := client.Connect(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(store.Close)
	time.Sleep(severalHealthChecks)
	snapshot, err := store.BeginSnapshot(t.Context(), client.SnapshotOptions{IdleTimeout: time.Second})
	require.NoError(t, err)
	return store, snapshot
}

func TestScanYieldsNoRowAfterItsContextEnds(t *testing.T) {
	_, snapshot := beginOnSnapshotNodes(t, new(snapshotNode))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var results []error
	for _, err := range snapshot.Scan(ctx, "") {
		results = append(results, err)
		cancel()
	}
	require.Len(t, results, 2)
	require.NoError(t, results[0])
	require.ErrorIs(t, results[1], context.Canceled)
}

func TestSnapshotCallsLeaveAPausedNode(t *testing.T) {
	for name, runCall := range map[string]func(context.Context, *client.Client, *client.Snapshot) error{
		"read": func(ctx context.Context, _ *client.Client, snapshot *client.Snapshot) error {
			_, err := snapshot.Get(ctx, "a")
			return err
		},
		"begin": func(ctx context.Context, store *client.Client, _ *client.Snapshot) error {
			_, err := store.BeginSnapshot(ctx, client.SnapshotOptions{})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			paused := new(snapshotNode)
			store, snapshot := beginOnSnapshotNodes(t, paused, new(snapshotNode))
			paused.pause.Lock()
			defer paused.pause.Unlock()
			ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
			defer cancel()
			require.NoError(t, runCall(ctx, store, snapshot))
		})
	}
}

func TestPendingReadRenewsItsSnapshot(t *testing.T) {
	node := &snapshotNode{minRenewalCount: 5}
	_, snapshot := beginOnSnapshotNodes(t, node)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	_, err := snapshot.Get(ctx, "a")
	require.NoError(t, err)
}

func TestClosedSnapshotEndsAfterItsOnlyNodeWasPaused(t *testing.T) {
	node := new(snapshotNode)
	_, snapshot := beginOnSnapshotNodes(t, node)
	node.pause.Lock()
	snapshot.Close()
	time.Sleep(severalHealthChecks)
	node.pause.Unlock()
	require.Eventually(t, func() bool { return node.endCount.Load() > 0 }, testTimeout, time.Millisecond)
}

func (n *snapshotNode) RestoreShard(context.Context, *pb.RestoreShardRequest) (*pb.RestoreShardResponse, error) {
	n.restoreCount.Add(1)
	n.pause.RLock()
	defer n.pause.RUnlock()
	return nil, status.Error(codes.InvalidArgument, "the test ends the restore")
}

// On a slow link, pings wait behind an upload. A repetition would discard what has been sent.
func TestUploadStaysOnASilentNode(t *testing.T) {
	silent, other := new(snapshotNode), new(snapshotNode)
	store, _ := beginOnSnapshotNodes(t, silent, other)
	silent.pause.Lock()
	time.AfterFunc(3*severalHealthChecks, silent.pause.Unlock)
	require.ErrorIs(t, store.Restore(t.Context(), 1, nil), client.ErrInvalidArgument)
	require.EqualValues(t, 1, silent.restoreCount.Load()+other.restoreCount.Load())
}
