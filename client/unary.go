package client

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
)

// Limits of a call outside a session, as multiples of Options.NodeTimeout.
const (
	unaryAttemptTimeouts = 3
	unaryTotalTimeouts   = 6
)

// unaryMethod is a method expression of a generated gRPC client.
type unaryMethod[Request, Response any] func(*connection, context.Context, Request, ...grpc.CallOption) (Response, error)

// callShard makes a call that is safe to repeat, first on the node that leads shard, and after a fault on any.
func callShard[Request, Response any](
	ctx context.Context, c *Client, shard model.ShardID, method unaryMethod[Request, Response], request Request,
) (Response, error) {
	return callLeader(ctx, c, fmt.Sprintf("{%d}", shard), method, request)
}

// callLeader is callShard for the shard of shardKey.
func callLeader[Request, Response any](
	ctx context.Context, c *Client, shardKey string, method unaryMethod[Request, Response], request Request,
) (response Response, err error) {
	deadline := time.Now().Add(unaryTotalTimeouts * c.options.NodeTimeout)
	for attempt := 1; ; attempt++ {
		chosen, err := c.waitForUnaryStream(ctx, shardKey, attempt == 1)
		if err != nil {
			return response, err
		}
		attemptContext, finishAttempt := chosen.startUnaryCall(ctx, unaryAttemptTimeouts*c.options.NodeTimeout, request)
		startTime := time.Now()
		response, err = method(chosen.connection, attemptContext, request)
		finishAttempt()
		if _, mayWaitForLocks := any(request).(*pb.RunStepsRequest); mayWaitForLocks {
			deadline = deadline.Add(max(time.Since(startTime)-c.options.NodeTimeout, 0))
		}
		isTransient, converted := convertStatus(status.Convert(err))
		switch {
		case err != nil && ctx.Err() != nil:
			return response, makeContextError(ctx)
		case !isTransient || time.Now().After(deadline):
			return response, converted
		}
		if err := waitForBackoff(ctx, faultBackoff, attempt); err != nil {
			return response, err
		}
	}
}

// waitForUnaryStream returns a stream to the node that leads the shard of shardKey, if prefersLeader, and otherwise to any node.
func (c *Client) waitForUnaryStream(ctx context.Context, shardKey string, prefersLeader bool) (chosen *stream, err error) {
	err = c.pool.waitForRoutes(ctx, func(routes *routes) bool {
		if chosen = routes.chooseStream(shardKey); !prefersLeader {
			chosen = routes.chooseRandomStream()
		}
		return chosen != nil && c.pool.ctx.Err() == nil
	})
	return chosen, err
}

// startUnaryCall counts a call as an open transaction, so that the connection is kept and checked.
// The call ends with the connection or, unless isUpload, at its evacuation.
func (s *stream) startUnaryCall(ctx context.Context, timeout time.Duration, request any) (callContext context.Context, finish func()) {
	var cancel context.CancelFunc
	switch request.(type) {
	case *pb.GetRowsRequest, *pb.ScanRowsRequest:
		callContext, cancel = withReadTimeout(ctx, timeout, &s.connection.transfers)
	case *pb.RunStepsRequest, *pb.ReadChangesRequest: // The first may wait for locks, and the second has no end.
		callContext, cancel = context.WithCancel(ctx)
	default:
		callContext, cancel = context.WithTimeout(ctx, timeout)
	}
	lifetime := s.connection.unaryContext
	if isUpload(request) {
		lifetime = s.connection.ctx
	}
	stop := context.AfterFunc(lifetime, cancel)
	s.openCount.Add(1)
	return callContext, func() {
		s.openCount.Add(-1)
		stop()
		cancel()
	}
}

// isUpload reports whether request may be what keeps pings from its node. Repeating it after that silence would make no progress.
func isUpload(request any) bool {
	const maxMovableRequestBytes = 16 << 10
	switch request := request.(type) {
	case *pb.RestoreShardRequest:
		return true
	case *pb.GetRowsRequest:
		return request.SizeVT() > maxMovableRequestBytes
	case *pb.RunStepsRequest:
		return request.SizeVT() > maxMovableRequestBytes
	default:
		return false
	}
}

func convertStatus(result *status.Status) (isTransient bool, err error) {
	cause := ErrUnavailable
	switch result.Code() {
	case codes.OK:
		return false, nil
	case codes.NotFound:
		cause = ErrSnapshotExpired
	case codes.OutOfRange:
		cause = ErrCursorExpired
	case codes.InvalidArgument, codes.Unimplemented, codes.PermissionDenied:
		cause = ErrInvalidArgument
	case codes.FailedPrecondition:
		cause = errShardRefused
	case codes.AlreadyExists:
		cause = ErrKeyReused
	case codes.DataLoss:
	case codes.ResourceExhausted:
		cause, isTransient = ErrOverloaded, true
	default:
		isTransient = true
	}
	return isTransient, fmt.Errorf("%w: %s", cause, result.Message())
}

// errShardRefused means that a shard was reachable, but is in a restore or cannot begin one.
var errShardRefused = fmt.Errorf("%w", ErrUnavailable)
