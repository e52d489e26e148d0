package client

import (
	"context"
	"math"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
)

// untimedContextKey is the key of an attempt's context without its timeout.
type untimedContextKey struct{}

// withReadTimeout is context.WithTimeout for a snapshot read, except that timeout does not end one whose response has begun to arrive.
// It also excludes the time of transfers, because the response can wait behind them. The cause of an expiry is context.DeadlineExceeded.
func withReadTimeout(ctx context.Context, timeout time.Duration, transfers *transferClock) (context.Context, context.CancelFunc) {
	untimedContext, cancelUntimed := context.WithCancel(ctx)
	timedContext, cancelTimed := context.WithCancelCause(context.WithValue(untimedContext, untimedContextKey{}, untimedContext))
	startTime, startTotal := time.Now(), transfers.getTotal()
	var timer *time.Timer
	timer = time.AfterFunc(math.MaxInt64, func() {
		if remaining := timeout + transfers.getTotal() - startTotal - time.Since(startTime); remaining > 0 && timedContext.Err() == nil {
			timer.Reset(max(remaining, checkInterval))
		} else {
			cancelTimed(context.DeadlineExceeded)
		}
	})
	timer.Reset(timeout) // The callback must not run before the assignment of timer.
	return timedContext, func() {
		cancelUntimed()
		timer.Stop()
	}
}

// interceptSnapshotRead applies the timeout of withReadTimeout only until the response's header, which a node sends with the rows.
// A row cannot be cut, so its transfer may take any time. If that stalls, the health check closes the connection.
func (c *connection) interceptSnapshotRead(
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
		return status.FromContextError(context.Cause(ctx)).Err()
	}
	if err != nil {
		return err
	}
	c.transfers.addTransfers(1)
	defer c.transfers.addTransfers(-1)
	return call.RecvMsg(response)
}
