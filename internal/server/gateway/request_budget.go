package gateway

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/edgechase/edgechase/internal/base/memorybudget"
	"github.com/edgechase/edgechase/internal/base/model"
)

const (
	// A request of up to maxUnchargedBytes costs about as much as its stream, and is never refused.
	maxUnchargedBytes = 16 << 10
	// A connection gets promptRefusalsPerSecond refusals at once, after a burst for each of its streams. Others take refusalDelay.
	promptRefusalsPerSecond = 100
	refusalDelay            = 5 * time.Second
)

// messageReader is the part of gRPC's transport stream that yields the size of a message before its bytes.
// gRPC's interceptors and decode functions see a message only after it has been buffered.
type messageReader interface {
	ReadMessageHeader(header []byte) error
	Read(byteCount int) (mem.BufferSlice, error)
}

// requestBudget bounds the memory of unary requests. It refuses the excess instead of delaying it,
// because gRPC buffers up to receiveWindowBytes for each stream that nobody reads.
type requestBudget struct {
	grpc.ServiceRegistrar
	credits *semaphore.Weighted
}

func newRequestBudget(server grpc.ServiceRegistrar) *requestBudget {
	return &requestBudget{server, semaphore.NewWeighted(int64(memorybudget.Requests.GetBytes()))}
}

func getConnectionRequestBytes() int64 {
	return int64(memorybudget.Requests.GetBytes() / connectionShareDivisor)
}

// RegisterService implements grpc.ServiceRegistrar. It charges the unary methods of service to the budget.
func (b *requestBudget) RegisterService(service *grpc.ServiceDesc, implementation any) {
	wrapped := *service
	wrapped.Methods = slices.Clone(service.Methods)
	for index, method := range service.Methods {
		wrapped.Methods[index].Handler = b.wrapHandler(method.Handler)
	}
	b.ServiceRegistrar.RegisterService(&wrapped, implementation)
}

func (b *requestBudget) wrapHandler(handler grpc.MethodHandler) grpc.MethodHandler {
	return func(service any, ctx context.Context, _ func(any) error, interceptor grpc.UnaryServerInterceptor) (any, error) {
		stream := getMessageReader(ctx)
		byteCount, err := readRequestSize(stream)
		if err != nil {
			return nil, convertReceiveError(err)
		}
		charge := requestCharge{connection: findConnection(ctx).requestCredits, node: b.credits}
		defer charge.releaseCredits()
		if !charge.tryRaise(byteCount) {
			return nil, refuseRequest(ctx, stream, byteCount, byteCount)
		}
		return handler(service, ctx, func(request any) error {
			data, err := stream.Read(int(byteCount))
			if err != nil {
				return convertReceiveError(err)
			}
			encoded := data.Materialize()
			data.Free()
			// The limit lets any valid request fit the smallest budget.
			if decodedBytes := min(estimateDecodedBytes(encoded, request.(proto.Message)), model.MaxMessageBytes); !charge.tryRaise(decodedBytes) {
				return refuseRequest(ctx, stream, decodedBytes, 0)
			}
			return convertReceiveError(decodeRequest(encoded, request))
		}, interceptor)
	}
}

// requestCharge is the share of one request in the credits of its connection and its node.
type requestCharge struct {
	connection, node *semaphore.Weighted
	byteCount        int64
}

// tryRaise requires that byteCount is at least the current charge. If it fails, nothing is charged.
func (c *requestCharge) tryRaise(byteCount int64) bool {
	addedBytes := byteCount - c.byteCount
	if byteCount <= maxUnchargedBytes || addedBytes == 0 {
		return true
	}
	if c.connection.TryAcquire(addedBytes) {
		if c.node.TryAcquire(addedBytes) {
			c.byteCount = byteCount
			return true
		}
		c.connection.Release(addedBytes)
	}
	c.releaseCredits()
	return false
}

func (c *requestCharge) releaseCredits() {
	if c.byteCount > 0 {
		c.connection.Release(c.byteCount)
		c.node.Release(c.byteCount)
		c.byteCount = 0
	}
}

func refuseRequest(ctx context.Context, stream messageReader, byteCount, unreadBytes int64) error {
	delayRefusal(ctx, stream, unreadBytes)
	return status.Errorf(codes.ResourceExhausted,
		"a request of %d bytes exceeds the limit for pending requests: %d bytes per connection and %d per node; retry after a backoff",
		byteCount, getConnectionRequestBytes(), memorybudget.Requests.GetBytes())
}

// delayRefusal is the backoff of a client that has none, and whose repetitions would take its cores and its link from its admitted requests.
// It discards the request meanwhile, which gRPC would otherwise buffer.
func delayRefusal(ctx context.Context, stream messageReader, byteCount int64) {
	if findConnection(ctx).promptRefusals.Allow() {
		return
	}
	go func() {
		for ; byteCount > 0; byteCount -= maxUnchargedBytes {
			data, err := stream.Read(int(min(byteCount, maxUnchargedBytes)))
			if data.Free(); err != nil {
				return
			}
		}
	}()
	select {
	case <-ctx.Done():
	case <-time.After(refusalDelay):
	}
}

func decodeRequest(encoded []byte, request any) error {
	encoded, err := truncateLists(encoded, request.(proto.Message))
	if err != nil {
		return err
	}
	return proto.Unmarshal(encoded, request.(proto.Message))
}

// readRequestSize reads the prefix of a gRPC message: a compression flag and a length. It returns io.EOF at the end of stream.
func readRequestSize(stream messageReader) (int64, error) {
	var prefix [5]byte
	if err := stream.ReadMessageHeader(prefix[:]); errors.Is(err, io.EOF) {
		return 0, err
	} else if err != nil {
		return 0, convertReceiveError(err)
	}
	switch byteCount := int64(binary.BigEndian.Uint32(prefix[1:])); {
	case prefix[0] != 0:
		return 0, status.Errorf(codes.Unimplemented, "the request's compression flag is %d, expected 0", prefix[0])
	case byteCount > model.MaxMessageBytes:
		return 0, status.Errorf(codes.ResourceExhausted, "the request has %d bytes; the limit is %d", byteCount, model.MaxMessageBytes)
	default:
		return byteCount, nil
	}
}

// convertReceiveError accepts nil.
func convertReceiveError(err error) error {
	if _, isStatus := status.FromError(err); isStatus {
		return err
	}
	return status.Errorf(codes.Internal, "receive the request: %v", err)
}
