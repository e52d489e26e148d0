package gateway

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/edgechase/edgechase/internal/base/bufferpool"
	"github.com/edgechase/edgechase/internal/base/memorybudget"
	"github.com/edgechase/edgechase/internal/base/rpcbatch"
)

const (
	// receiveWindowBytes is what gRPC buffers for a stream that the node does not read.
	receiveWindowBytes = 512 << 10
	// Requests of up to maxBatchRequestBytes, such as batches of small calls, have their own credits, and never wait for larger ones.
	maxBatchRequestBytes = 128 << 10
	// memorybudget.Requests bounds the larger requests of streams, from their first byte until the loop has handled them.
	// The others get 1/batchDivisor of that in addition.
	batchDivisor = 4
	// A connection may use 1/connectionShareDivisor of each.
	connectionShareDivisor = 4
)

// creditPool is a semaphore that reports whether anybody waits for it.
type creditPool struct {
	credits     *semaphore.Weighted
	waiterCount atomic.Int64
}

// uploadBudget has the credits of a node or a connection for the requests of streams. A request waits for them, because it may have calls of lock holders.
type uploadBudget struct{ batches, uploads creditPool }

func newUploadBudget(divisor int64) *uploadBudget {
	uploadBytes := int64(memorybudget.Requests.GetBytes()) / divisor
	return &uploadBudget{
		batches: creditPool{credits: semaphore.NewWeighted(uploadBytes / batchDivisor)},
		uploads: creditPool{credits: semaphore.NewWeighted(uploadBytes)},
	}
}

func (b *uploadBudget) selectPool(requestBytes int64) *creditPool {
	if requestBytes <= maxBatchRequestBytes {
		return &b.batches
	}
	return &b.uploads
}

// receiveRequest returns the next request of stream, and a function that returns its credits and may be repeated. That is nil for an uncharged request.
func (r *receiver) receiveRequest(stream messageReader) (request rpcbatch.Message, release func(), err error) {
	byteCount, err := readRequestSize(stream)
	if err != nil {
		return nil, nil, err
	}
	if byteCount <= maxUnchargedBytes {
		request, err = readRequest(stream, byteCount, func() {})
		return request, nil, err
	}
	pools := [...]*creditPool{r.outbox.connection.uploadBudget.selectPool(byteCount), r.uploadBudget.selectPool(byteCount)}
	if release, err = r.acquireUploadCredits(pools[:], byteCount); err != nil {
		return nil, nil, err
	}
	monitor := startStallMonitor(r.options.SessionTimeout, func() {
		if pools[0].waiterCount.Load()+pools[1].waiterCount.Load() > 0 {
			r.end(status.Errorf(codes.ResourceExhausted, "a request of %d bytes has advanced by less than %d bytes in %s, while other requests wait for its memory",
				byteCount, maxUnchargedBytes, r.options.SessionTimeout))
		}
	})
	defer monitor.stop()
	if request, err = readRequest(stream, byteCount, monitor.recordProgress); err != nil {
		release()
		return nil, nil, err
	}
	return request, release, nil
}

// acquireUploadCredits first waits until the session can take calls, so that a blocked session holds no credits.
func (r *receiver) acquireUploadCredits(pools []*creditPool, byteCount int64) (release func(), err error) {
	if err := errors.Join(r.outbox.waitForSpace(r.ctx, func() {}), r.acquirePostedBytes(1)); err != nil {
		return nil, err
	}
	r.postedBytes.Release(1)
	acquiredCount := 0
	release = sync.OnceFunc(func() {
		for _, pool := range pools[:acquiredCount] {
			pool.credits.Release(byteCount)
		}
	})
	for _, pool := range pools {
		if !pool.credits.TryAcquire(byteCount) {
			pool.waiterCount.Add(1)
			err = r.waitForCredits(pool.credits, byteCount)
			pool.waiterCount.Add(-1)
		}
		if err != nil {
			release()
			return nil, err
		}
		acquiredCount++
	}
	return release, nil
}

// readRequest reads a message of byteCount bytes in pieces, and calls onProgress after each.
func readRequest(stream messageReader, byteCount int64, onProgress func()) (rpcbatch.Message, error) {
	request := rpcbatch.Message(bufferpool.Allocate(int(byteCount)))
	for rest := request; len(rest) > 0; onProgress() {
		piece, err := stream.Read(min(len(rest), maxUnchargedBytes))
		if errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
		if err != nil {
			return nil, convertReceiveError(err)
		}
		rest = rest[piece.CopyTo(rest):]
		piece.Free()
	}
	return request, nil
}

func getMessageReader(ctx context.Context) messageReader {
	return grpc.ServerTransportStreamFromContext(ctx).(messageReader)
}

// stallMonitor counts checks, and not time, for the reason given at checksPerTimeout.
type stallMonitor struct {
	stalledCheckCount atomic.Int64
	mutex             sync.Mutex
	timer             *time.Timer // nil after stop
}

// startStallMonitor calls onStall periodically while timeout has passed without progress.
func startStallMonitor(timeout time.Duration, onStall func()) *stallMonitor {
	m := new(stallMonitor)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.timer = time.AfterFunc(timeout/checksPerTimeout, func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if m.timer == nil {
			return
		}
		m.timer.Reset(timeout / checksPerTimeout)
		if m.stalledCheckCount.Add(1) > checksPerTimeout {
			onStall()
		}
	})
	return m
}

func (m *stallMonitor) recordProgress() { m.stalledCheckCount.Store(0) }

func (m *stallMonitor) stop() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.timer.Stop()
	m.timer = nil
}
