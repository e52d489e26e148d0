package client

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
)

const (
	// minPageWindowBytes is also the least page, because smaller ones would cost more CPU than their rows.
	minPageWindowBytes = 16 << 10
	// targetLinkQueue is the time for which pages may occupy a link beyond its round trip.
	targetLinkQueue = 2 * time.Millisecond
	// A window follows the best sample of one or two bandwidthPeriods, so that jitter does not shrink it.
	bandwidthPeriod = time.Second
	// A window starts again from its least size after roundTripPeriod, to measure the round trip without its own queue.
	roundTripPeriod = 10 * time.Second
)

// pageWindow bounds the bytes of scan pages in flight on a connection, by the link's measured bandwidth and round trip, as
// BBR does. A node has credits for its disks and peer links, but cannot see a queue toward a client. Its Raft messages wait in that queue.
type pageWindow struct {
	mutex     sync.Mutex
	usedBytes int
	waiters   []pageWaiter

	minRoundTrip                  time.Duration
	currentBytes, previousBytes   int // the best samples of two periods
	periodExpiry, roundTripExpiry time.Time
}

type pageWaiter struct {
	maxBytes int
	granted  chan pageGrant
}

// pageGrant is the size of one page. earlierBytes were in flight before it.
type pageGrant struct{ byteCount, earlierBytes int }

// acquire returns a channel for a grant of up to maxBytes, which must be passed to release.
func (w *pageWindow) acquire(maxBytes int) <-chan pageGrant {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	granted := make(chan pageGrant, 1)
	w.waiters = append(w.waiters, pageWaiter{maxBytes, granted})
	w.grantWaiters()
	return granted
}

func (w *pageWindow) grantWaiters() {
	if now := time.Now(); now.After(w.roundTripExpiry) {
		w.minRoundTrip, w.currentBytes, w.previousBytes, w.roundTripExpiry = 0, 0, 0, now.Add(roundTripPeriod)
	}
	for ; len(w.waiters) > 0; w.waiters = w.waiters[1:] {
		first, freeBytes := w.waiters[0], max(w.currentBytes, w.previousBytes, minPageWindowBytes)-w.usedBytes
		if freeBytes < min(first.maxBytes, minPageWindowBytes) {
			return
		}
		first.granted <- pageGrant{min(first.maxBytes, freeBytes), w.usedBytes}
		w.usedBytes += min(first.maxBytes, freeBytes)
	}
}

// release records that the page had pageBytes, and spent linkTime outside its node. A linkTime of 0 is no sample.
func (w *pageWindow) release(grant pageGrant, pageBytes int, linkTime time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.usedBytes -= grant.byteCount; linkTime > 0 {
		w.addSample(grant.earlierBytes+pageBytes, linkTime)
	}
	w.grantWaiters()
}

func (w *pageWindow) addSample(inFlightBytes int, linkTime time.Duration) {
	// The gain lets the window grow on a long link. maxGain bounds the error from earlier pages that were shorter than their grants.
	const gain, maxGain, maxBytes = 1.25, 2, 16 << 20
	if w.minRoundTrip == 0 && inFlightBytes <= 2*minPageWindowBytes || linkTime < w.minRoundTrip {
		w.minRoundTrip = linkTime
	}
	if now := time.Now(); now.After(w.periodExpiry) {
		w.currentBytes, w.previousBytes, w.periodExpiry = 0, w.currentBytes, now.Add(bandwidthPeriod)
	}
	factor := min((gain*float64(w.minRoundTrip)+float64(targetLinkQueue))/float64(linkTime), maxGain)
	w.currentBytes = max(w.currentBytes, min(int(factor*float64(inFlightBytes)), maxBytes))
}

// scanRowsInWindow is ScanRows for a packed page, which it may shorten.
func (c *connection) scanRowsInWindow(ctx context.Context, request *pb.ScanRowsRequest, options ...grpc.CallOption) (*pb.ScanRowsResponse, error) {
	var grant pageGrant
	granted := c.pages.acquire(int(request.MaxBytes))
	select {
	case grant = <-granted:
	case <-ctx.Done():
		go func() { c.pages.release(<-granted, 0, 0) }()
		return nil, status.FromContextError(ctx.Err()).Err()
	}
	request.MaxBytes = uint32(grant.byteCount)
	startTime := time.Now()
	response, err := c.ScanRows(ctx, request, options...)
	if err != nil {
		c.pages.release(grant, 0, 0)
		return nil, err
	}
	c.pages.release(grant, len(response.PackedRows), time.Since(startTime)-time.Duration(response.NodeTimeUs)*time.Microsecond)
	return response, nil
}
