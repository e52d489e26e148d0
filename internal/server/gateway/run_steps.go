package gateway

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/memorybudget"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/unary"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// getUnaryCallLimit bounds a node's pending calls of RunSteps, each of which has a goroutine and up to maxUnchargedBytes.
func getUnaryCallLimit() int64 { return int64(memorybudget.Requests.GetBytes() / maxUnchargedBytes) }

// RunSteps runs one transaction, on the event loop that would have this node's replica of its primary.
func (s *storeService) RunSteps(ctx context.Context, source *pb.RunStepsRequest) (*pb.RunStepsResponse, error) {
	request, err := unary.ParseRequest(source)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	defer s.unaryCallCount.Add(-1)
	if limit := getUnaryCallLimit(); s.unaryCallCount.Add(1) > limit {
		return nil, status.Errorf(codes.ResourceExhausted, "the node has %d pending calls of RunSteps, the limit; retry after a backoff", limit)
	}
	results := make(chan unary.Result, 1)
	call := &unary.Call{Request: request, Done: func(result unary.Result) { results <- result }}
	shard := model.FindShard(string(request.RoutingKey), s.options.ShardCount)
	loop := s.options.Loops[s.options.Loops[0].Coordinator().Context.FindLoop(wire.Route(shard))]
	loop.Post(func() {
		if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
			call.Timeout = time.Until(deadline)
		}
		if ctx.Err() != nil {
			call.Done(unary.Result{Outcome: model.OutcomeCanceled})
		} else {
			loop.UnaryCalls().StartCall(call)
		}
	})
	select {
	case result := <-results:
		if ctx.Err() == nil {
			return result.Response, convertUnaryFailure(result)
		}
	case <-ctx.Done():
		loop.Post(func() { loop.UnaryCalls().CancelCall(call) })
		select { // The request stays charged to its budgets while the loop has it.
		case <-results:
		case <-s.stopped:
		}
	}
	return nil, status.FromContextError(ctx.Err()).Err()
}

// convertUnaryFailure returns nil if result has a response.
func convertUnaryFailure(result unary.Result) error {
	code, advice := codes.Unavailable, "; it may have been applied, so send the same request again, to another node"
	switch result.Outcome {
	case model.OutcomeOpen:
		return nil
	case model.OutcomeInvalidArgument:
		if result.IsKeyReused {
			return status.Error(codes.AlreadyExists, result.Detail)
		}
		return status.Error(codes.InvalidArgument, result.Detail)
	case model.OutcomeCanceled:
		return status.Error(codes.Canceled, "an operator has canceled the transaction")
	case model.OutcomeOverloaded:
		code, advice = codes.ResourceExhausted, "; retry after a backoff"
	case model.OutcomeDeadlock, model.OutcomeLockTimeout:
		code, advice = codes.Aborted, ""
	default:
	}
	if result.Detail != "" {
		advice = ": " + result.Detail + advice
	}
	return status.Error(code, result.Outcome.String()+advice)
}

// chargeStepsResponse bounds the responses that clients have not read. A call cannot reserve memory for its
// result while it waits for locks. But it can be repeated, so a large response that finds no memory is discarded.
func (c *readCredits) chargeStepsResponse(ctx context.Context, response *pb.RunStepsResponse) (any, error) {
	data, err := response.MarshalVT()
	byteCount, connection := int64(len(data)), findConnection(ctx)
	if err != nil || byteCount <= maxUnchargedBytes {
		return mem.SliceBuffer(data), err
	}
	if connection.readCredits.TryAcquire(byteCount) {
		if c.unsent.TryAcquire(byteCount) {
			return c.trackResponse(connection, data, byteCount), nil
		}
		connection.readCredits.Release(byteCount)
		c.closeStalledConnections()
	}
	return nil, status.Errorf(codes.ResourceExhausted,
		"a response of %d bytes exceeds the limit for unread responses: %d bytes per connection and %d per node; send the same request again",
		byteCount, getConnectionReadBytes(), memorybudget.SnapshotReads.GetBytes())
}
