package gateway

import (
	"bytes"
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/feed"
	"github.com/edgechase/edgechase/internal/engine/snapshot"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const (
	minSnapshotTimeout     = time.Second
	defaultSnapshotTimeout = time.Minute
	maxSnapshotTimeout     = 2 * time.Hour
)

// snapshotService implements pb.SnapshotServiceServer.
type snapshotService struct {
	pb.UnimplementedSnapshotServiceServer
	options *Options
	credits *readCredits
}

// snapshotToken is all that a node needs to serve a snapshot.
type snapshotToken struct {
	id     wire.SnapshotID
	prefix []byte
}

func (t *snapshotToken) Code(c *codec.Codec) {
	t.id.Code(c)
	codec.Bytes(c, &t.prefix)
}

func parseSnapshotToken(encoded []byte) (token snapshotToken, err error) {
	if codec.Unmarshal(encoded, &token) != nil {
		return token, status.Error(codes.InvalidArgument, "snapshot is not a value that BeginSnapshot returned")
	}
	return token, nil
}

// checkScope returns an error unless the snapshot covers the key or prefix in field.
func (t *snapshotToken) checkScope(field string, key []byte) error {
	if !bytes.HasPrefix(key, t.prefix) {
		return status.Errorf(codes.InvalidArgument, "%s %.64q does not start with the snapshot's prefix %.64q", field, key, t.prefix)
	}
	return checkKeySize(field, key)
}

func checkKeySize(field string, key []byte) error {
	if len(key) > model.MaxKeyBytes {
		return status.Errorf(codes.InvalidArgument, "%s has %d bytes; the limit is %d", field, len(key), model.MaxKeyBytes)
	}
	return nil
}

// callDriver runs call on any event loop, and returns the error that it passes to done.
func callDriver(ctx context.Context, options *Options, call func(driver *snapshot.Driver, done func(error))) error {
	loop := options.Loops[rand.IntN(len(options.Loops))]
	callErr, err := queryLoop(ctx, loop, func(done func(error)) { call(loop.Snapshots(), done) })
	if err != nil {
		return status.FromContextError(err).Err()
	}
	return callErr
}

// convertFailure accepts nil.
func convertFailure(failure *snapshot.Failure) error {
	if failure == nil {
		return nil
	}
	switch shard := failure.Shard; failure.Status {
	case wire.StatusOK:
		return nil
	case wire.StatusMissing:
		return status.Errorf(codes.NotFound,
			"shard %d no longer has the snapshot: its timeout passed, it was closed, or the shard's reachable replicas have all restarted or moved", shard)
	case wire.StatusDamaged:
		return status.Errorf(codes.DataLoss, "shard %d has damaged rows, and no reachable replica can read them", shard)
	case wire.StatusOverloaded:
		return status.Errorf(codes.ResourceExhausted, "shard %d has too many open snapshots or pending requests", shard)
	case wire.StatusRestoring:
		return status.Error(codes.FailedPrecondition, model.DescribeIncompleteRestore(shard))
	case wire.StatusInUse:
		return status.Errorf(codes.FailedPrecondition, "shard %d has open transactions", shard)
	default:
		return status.Errorf(codes.Unavailable, "shard %d, or a node that one of its transactions depends on, is unreachable", shard)
	}
}

// BeginSnapshot opens a snapshot.
func (s *snapshotService) BeginSnapshot(ctx context.Context, request *pb.BeginSnapshotRequest) (*pb.BeginSnapshotResponse, error) {
	microseconds := cmp.Or(request.TimeoutUs, uint64(defaultSnapshotTimeout.Microseconds()))
	if microseconds < uint64(minSnapshotTimeout.Microseconds()) || microseconds > uint64(maxSnapshotTimeout.Microseconds()) {
		return nil, status.Errorf(codes.InvalidArgument,
			"timeout_us is %d, expected %v to %v", microseconds, minSnapshotTimeout, maxSnapshotTimeout)
	}
	if err := checkKeySize("prefix", request.Prefix); err != nil {
		return nil, err
	}
	token, shards := snapshotToken{prefix: request.Prefix}, model.ListPrefixShards(string(request.Prefix), s.options.ShardCount)
	scope, err := makeCursorScope(s.options, request.Prefix)
	if request.WithCursor && err != nil {
		return nil, err
	}
	var feedStarts []wire.FeedStart
	if err := callDriver(ctx, s.options, func(driver *snapshot.Driver, done func(error)) {
		finishOpening := func(id wire.SnapshotID, starts []wire.FeedStart, failure *snapshot.Failure) {
			if token.id, feedStarts = id, starts; failure == nil && ctx.Err() != nil {
				driver.Close(id, shards, func(*snapshot.Failure) {})
			}
			done(convertFailure(failure))
		}
		if timeout := time.Duration(microseconds) * time.Microsecond; request.WithCursor {
			driver.OpenWithCursor(scope.Prefix, timeout, finishOpening)
		} else {
			driver.Open(scope.Prefix, timeout, func(id wire.SnapshotID, failure *snapshot.Failure) { finishOpening(id, nil, failure) })
		}
	}); err != nil {
		return nil, err
	}
	response := &pb.BeginSnapshotResponse{Snapshot: codec.Marshal(&token), ShardCount: uint32(s.options.ShardCount)}
	if request.WithCursor {
		response.Cursor = scope.FormatCursor(feed.MakeStartPositions(feedStarts))
	}
	for _, start := range feedStarts {
		response.MaxCommitTimestamp = max(response.MaxCommitTimestamp, uint64(start.SealBound))
	}
	return response, nil
}

// RenewSnapshot restarts the timeout of a snapshot.
func (s *snapshotService) RenewSnapshot(ctx context.Context, request *pb.RenewSnapshotRequest) (*pb.RenewSnapshotResponse, error) {
	token, err := parseSnapshotToken(request.Snapshot)
	if err != nil {
		return nil, err
	}
	return new(pb.RenewSnapshotResponse), callDriver(ctx, s.options, func(driver *snapshot.Driver, done func(error)) {
		driver.Renew(token.id, model.ListPrefixShards(string(token.prefix), s.options.ShardCount),
			func(failure *snapshot.Failure) { done(convertFailure(failure)) })
	})
}

// EndSnapshot frees a snapshot.
func (s *snapshotService) EndSnapshot(ctx context.Context, request *pb.EndSnapshotRequest) (*pb.EndSnapshotResponse, error) {
	token, err := parseSnapshotToken(request.Snapshot)
	if err != nil {
		return nil, err
	}
	return new(pb.EndSnapshotResponse), callDriver(ctx, s.options, func(driver *snapshot.Driver, done func(error)) {
		driver.Close(token.id, model.ListPrefixShards(string(token.prefix), s.options.ShardCount),
			func(failure *snapshot.Failure) { done(convertFailure(failure)) })
	})
}
