package gateway

import (
	"cmp"
	"context"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/memorybudget"
	"github.com/edgechase/edgechase/internal/base/model"
)

// readStallTimeout is how long a connection may read nothing while others wait for its memory.
const readStallTimeout = time.Second

func getConnectionReadBytes() int64 {
	return int64(memorybudget.SnapshotReads.GetBytes() / connectionShareDivisor)
}

// readCredits bounds the memory of a node's snapshot reads. A call takes credits for its largest possible result
// from its connection and then from results, and each of its shard reads from pages. That order prevents deadlock.
// Only the connection's credits stay taken until the client reads, so a client that does not read blocks itself first.
type readCredits struct {
	results, pages, unsent *semaphore.Weighted

	mutex    sync.Mutex
	backlogs map[*watchedConnection]*readBacklog
}

// readBacklog is the unsent responses of one connection.
type readBacklog struct {
	byteCount    int64
	progressTime time.Time
}

func newReadCredits() *readCredits {
	stageBytes := int64(memorybudget.SnapshotReads.GetBytes())
	return &readCredits{
		results: semaphore.NewWeighted(stageBytes), pages: semaphore.NewWeighted(stageBytes), unsent: semaphore.NewWeighted(stageBytes),
		backlogs: map[*watchedConnection]*readBacklog{},
	}
}

// computeMaxPageBytes returns the largest size of rowCount rows that end with the one that reaches byteLimit. maxBytes may be 0.
func computeMaxPageBytes(rowCount, byteLimit, maxBytes int) int64 {
	return min(int64(rowCount)*model.MaxRowBytes, int64(byteLimit)+model.MaxRowBytes, cmp.Or(int64(maxBytes), math.MaxInt64))
}

func acquireCredits(ctx context.Context, credits *semaphore.Weighted, byteCount int64) error {
	return status.FromContextError(credits.Acquire(ctx, byteCount)).Err()
}

// interceptCall is a grpc.UnaryServerInterceptor. Unlike a handler, it can return a buffer that reports when it has been sent.
func (c *readCredits) interceptCall(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	var reservedBytes int64
	switch request := request.(type) {
	case *pb.GetRowsRequest:
		if len(request.Keys) > model.MaxTxnLocks { // It must not wait: decoded short keys are far larger than their charge.
			return nil, status.Errorf(codes.InvalidArgument, "keys has more than %d elements, the limit for one call", model.MaxTxnLocks)
		}
		reservedBytes = min(computeMaxPageBytes(len(request.Keys), getReadLimit(request.Keys), 0), getConnectionReadBytes())
	case *pb.ScanRowsRequest:
		reservedBytes = computeMaxPageBytes(getPageLimit(request.MaxRows), getPageLimit(request.MaxBytes), int(request.MaxPackedBytes))
	case *pb.RunStepsRequest:
		response, err := handler(ctx, request)
		if err != nil {
			return nil, err
		}
		return c.chargeStepsResponse(ctx, response.(*pb.RunStepsResponse))
	default:
		return handler(ctx, request)
	}
	connection, unsentBytes, startTime := findConnection(ctx), int64(0), time.Now()
	if err := acquireCredits(ctx, connection.readCredits, reservedBytes); err != nil {
		return nil, err
	}
	defer func() { connection.readCredits.Release(reservedBytes - unsentBytes) }()
	if err := acquireCredits(ctx, c.results, reservedBytes); err != nil {
		return nil, err
	}
	defer c.results.Release(reservedBytes)
	response, err := handler(ctx, request)
	if err != nil {
		return nil, err
	}
	switch nodeTimeUs := uint64(time.Since(startTime).Microseconds()); response := response.(type) {
	case *pb.GetRowsResponse:
		response.NodeTimeUs = nodeTimeUs
	case *pb.ScanRowsResponse:
		response.NodeTimeUs = nodeTimeUs
	}
	data, err := response.(interface{ MarshalVT() ([]byte, error) }).MarshalVT()
	if err != nil || mem.IsBelowBufferPoolingThreshold(cap(data)) { // gRPC reports no release of such a buffer.
		return mem.SliceBuffer(data), err
	}
	byteCount := min(int64(len(data)), reservedBytes)
	if err := c.acquireUnsent(ctx, byteCount); err != nil {
		return nil, err
	}
	unsentBytes = byteCount
	return c.trackResponse(connection, data, byteCount), nil
}

func (c *readCredits) acquireUnsent(ctx context.Context, byteCount int64) error {
	const checksPerStallTimeout = 10
	for {
		attemptContext, cancel := context.WithTimeout(ctx, readStallTimeout/checksPerStallTimeout)
		err := acquireCredits(attemptContext, c.unsent, byteCount)
		if cancel(); err == nil || ctx.Err() != nil {
			return err
		}
		c.closeStalledConnections()
	}
}

// closeStalledConnections closes whole connections, because gRPC cannot withdraw one queued response.
func (c *readCredits) closeStalledConnections() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for connection, backlog := range c.backlogs {
		// A slow link that takes longer than the timeout for one response is not a stall.
		if connection.writtenBytes.Load() >= chargeUnitBytes {
			connection.writtenBytes.Store(0)
			backlog.progressTime = time.Now()
		} else if time.Since(backlog.progressTime) > readStallTimeout {
			_ = connection.Close()
		}
	}
}

func (c *readCredits) trackResponse(connection *watchedConnection, data []byte, byteCount int64) mem.Buffer {
	c.changeBacklog(connection, byteCount)
	release := sync.OnceFunc(func() {
		c.changeBacklog(connection, -byteCount)
		c.unsent.Release(byteCount)
		connection.readCredits.Release(byteCount)
	})
	stop := context.AfterFunc(connection.lifetime, release)
	return newNotifyingBuffer(data, func() {
		stop()
		release()
	})
}

func (c *readCredits) changeBacklog(connection *watchedConnection, byteCount int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	backlog := c.backlogs[connection]
	if backlog == nil {
		backlog = &readBacklog{progressTime: time.Now()}
		c.backlogs[connection] = backlog
	}
	if backlog.byteCount += byteCount; backlog.byteCount == 0 {
		delete(c.backlogs, connection)
	}
}
