package client

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
)

// untimedContextKey is the key of an attempt's context without its timeout.
type untimedContextKey struct{}

// withAttemptTimeout is context.WithTimeout, except that timeout does not end a snapshot read whose response has begun to arrive.
func withAttemptTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	untimedContext, cancelUntimed := context.WithCancel(ctx)
	timedContext, cancelTimed := context.WithTimeout(context.WithValue(untimedContext, untimedContextKey{}, untimedContext), timeout)
	return timedContext, func() {
		cancelTimed()
		cancelUntimed()
	}
}

// interceptSnapshotRead applies the timeout of withAttemptTimeout only until the response's header, which a node sends with the rows.
// A row cannot be cut, so its transfer may take any time. If that stalls, the health check closes the connection.
func interceptSnapshotRead(
	ctx context.Context, method string, request, response any, channel *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	untimedContext, hasTimeout := ctx.Value(untimedContextKey{}).(context.Context)
	if _, isRead := response.(readResponse); !isRead || !hasTimeout {
		return invoke(ctx, method, request, response, channel, options...)
	}
	callContext, cancel := context.WithCancel(untimedContext)
	defer cancel()
	stopTimeout := context.AfterFunc(ctx, cancel)
	call, err := channel.NewStream(callContext, &grpc.StreamDesc{}, method, options...)
	if err == nil {
		err = call.SendMsg(request)
	}
	if err == nil {
		_, _ = call.Header() // RecvMsg reports its error.
	}
	if !stopTimeout() {
		return status.FromContextError(ctx.Err()).Err()
	}
	if err != nil {
		return err
	}
	return call.RecvMsg(response)
}
