package gateway

import (
	"context"
	"errors"
	"math/rand/v2"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/bufferpool"
	"github.com/edgechase/edgechase/internal/base/memorybudget"
	"github.com/edgechase/edgechase/internal/base/rpcbatch"
	"github.com/edgechase/edgechase/internal/engine/feed"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// maxChangesRequestBytes has room for the longest cursor of config.MaxShardCount shards.
const maxChangesRequestBytes = 256 << 10

// changeService serves ChangeService. Each stream has a fixed share of memory, so a stopped consumer delays no other.
type changeService struct {
	options     *Options
	snapshots   *snapshotService
	streamSlots *semaphore.Weighted
	// undrained ends when the node begins to drain.
	undrained context.Context
}

func getMaxChangeStreams() int64 {
	return int64(memorybudget.ChangeStreams.GetBytes() / feed.MaxStreamBytes)
}

// register replaces the generated handler, which would receive a request before its limits are checked.
func (s *changeService) register(registrar grpc.ServiceRegistrar) {
	s.streamSlots = semaphore.NewWeighted(getMaxChangeStreams())
	service := pb.ChangeService_ServiceDesc
	service.Streams = []grpc.StreamDesc{service.Streams[0]}
	service.Streams[0].Handler = func(_ any, stream grpc.ServerStream) error { return s.readChanges(stream) }
	registrar.RegisterService(&service, nil)
}

func (s *changeService) readChanges(stream grpc.ServerStream) error {
	if !s.streamSlots.TryAcquire(1) {
		return status.Errorf(codes.ResourceExhausted, "the node serves %d streams of changes, the limit for its memory", getMaxChangeStreams())
	}
	defer s.streamSlots.Release(1)
	ctx, cancel := context.WithCancel(stream.Context())
	defer cancel()
	defer context.AfterFunc(s.undrained, cancel)()
	request, err := receiveChangesRequest(ctx)
	if err == nil && s.undrained.Err() == nil {
		err = s.sendChanges(ctx, stream, request)
	}
	if s.undrained.Err() != nil {
		return status.Error(codes.Unavailable, "the node is about to stop; continue with the last cursor on another")
	}
	return err
}

func receiveChangesRequest(ctx context.Context) (*pb.ReadChangesRequest, error) {
	reader := getMessageReader(ctx)
	byteCount, err := readRequestSize(reader)
	if err != nil {
		return nil, convertReceiveError(err)
	} else if byteCount > maxChangesRequestBytes {
		return nil, status.Errorf(codes.InvalidArgument, "prefix and cursor have %d bytes; the limit is %d", byteCount, maxChangesRequestBytes)
	}
	data, err := reader.Read(int(byteCount))
	if err != nil {
		return nil, convertReceiveError(err)
	}
	defer data.Free()
	request := new(pb.ReadChangesRequest)
	if err := request.UnmarshalVT(data.Materialize()); err != nil {
		return nil, convertReceiveError(err)
	}
	if request.IncludeRequestRecords && len(request.Prefix) > 0 {
		return nil, status.Error(codes.InvalidArgument, "include_request_records needs an empty prefix")
	}
	return request, checkKeySize("prefix", request.Prefix)
}

// makeCursorScope returns the scope of this node's cursors for prefix.
func makeCursorScope(options *Options, prefix []byte) (feed.Scope, error) {
	scope := feed.Scope{History: options.GetClusterHistory(), ShardCount: options.ShardCount, Prefix: string(prefix)}
	if scope.History == 0 {
		return scope, status.Error(codes.Unavailable, "the node has not yet joined its cluster")
	}
	return scope, nil
}

// createCursor takes the cursor of a snapshot that nobody reads.
func (s *changeService) createCursor(ctx context.Context, prefix []byte) (string, error) {
	opened, err := s.snapshots.BeginSnapshot(ctx, &pb.BeginSnapshotRequest{Prefix: prefix, WithCursor: true})
	if err != nil {
		return "", err
	}
	// After a failure, the snapshot expires.
	_, _ = s.snapshots.EndSnapshot(ctx, &pb.EndSnapshotRequest{Snapshot: opened.Snapshot})
	return opened.Cursor, nil
}

func (s *changeService) sendChanges(ctx context.Context, stream grpc.ServerStream, request *pb.ReadChangesRequest) error {
	scope, err := makeCursorScope(s.options, request.Prefix)
	if err == nil && request.Cursor == "" {
		request.Cursor, err = s.createCursor(ctx, request.Prefix)
	}
	if err != nil {
		return err
	}
	positions, err := scope.ParseCursor(request.Cursor)
	if errors.Is(err, feed.ErrOtherHistory) {
		return status.Error(codes.OutOfRange, err.Error())
	} else if err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	var opened *feed.Stream // Only the loop uses it.
	loop := s.options.Loops[rand.IntN(len(s.options.Loops))]
	loop.Post(func() {
		opened = loop.Changes().OpenStream(wire.FeedSelection{Prefix: scope.Prefix, IncludeRequestRecords: request.IncludeRequestRecords}, positions)
	})
	defer loop.Post(func() { opened.Close() })
	type result struct {
		batch   feed.Batch
		failure *feed.Failure
	}
	next := result{batch: feed.Batch{Positions: positions}}
	for next.failure == nil {
		if err := stream.SendMsg(encodeBatch(scope, next.batch)); err != nil {
			return err
		}
		if next, err = queryLoop(ctx, loop, func(done func(result)) {
			opened.Take(func(batch feed.Batch, failure *feed.Failure) { done(result{batch, failure}) })
		}); err != nil {
			return status.FromContextError(err).Err()
		}
	}
	return convertFeedFailure(next.failure)
}

// encodeBatch returns a pb.ReadChangesResponse, and releases the pages of batch.
func encodeBatch(scope feed.Scope, batch feed.Batch) *rpcbatch.Message {
	trailer := &pb.ReadChangesResponse{Cursor: scope.FormatCursor(batch.Positions), ResolvedTimestamp: uint64(batch.Resolved)}
	byteCount := trailer.SizeVT()
	for _, page := range batch.Pages {
		byteCount += len(page)
	}
	message, offset := rpcbatch.Message(bufferpool.Allocate(byteCount)), 0
	for _, page := range batch.Pages {
		offset += copy(message[offset:], page)
		bufferpool.Release(page)
	}
	_, _ = trailer.MarshalToSizedBufferVT(message[offset:]) // It fails only for proto2 required fields.
	return &message
}

func convertFeedFailure(failure *feed.Failure) error {
	switch shard := failure.Shard; {
	case failure.Status == wire.FeedNotRetained:
		return status.Errorf(codes.OutOfRange, "no replica of shard %d retains the changes after the cursor: they exceeded limits.change_log_mib or the free disk space, "+
			"nobody read them for limits.change_retention, or all replicas have been replaced since", shard)
	case failure.Status == wire.FeedRecovered:
		return status.Errorf(codes.OutOfRange, "shard %d has been recovered with a loss of data after the cursor", shard)
	case failure.Status == wire.FeedRestored:
		return status.Errorf(codes.OutOfRange, "a restore or import has loaded rows into shard %d after the cursor", shard)
	case failure.Status == wire.FeedDiverged:
		return status.Errorf(codes.OutOfRange, "shard %d lacks commits that precede the cursor: the nodes have been started from older copies of their disks", shard)
	case failure.Status == wire.FeedInvalid:
		return status.Errorf(codes.InvalidArgument, "cursor does not fit the log of shard %d", shard)
	case failure.IsPartlyRetained:
		return status.Errorf(codes.Unavailable, "the reachable replicas of shard %d do not retain the changes after the cursor; another one may", shard)
	default:
		return status.Errorf(codes.Unavailable, "no replica of shard %d is reachable and up to date", shard)
	}
}
