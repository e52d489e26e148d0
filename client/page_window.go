package client

import (
	"cmp"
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
	targetLinkQueue       = 2 * time.Millisecond
	maxOverlappedNodeTime = 10 * time.Millisecond
	// A window follows the best sample of one or two bandwidthPeriods, so that jitter does not shrink it.
	bandwidthPeriod = time.Second
	// A window starts again from its least size after roundTripPeriod, to measure the round trip without its own queue.
	roundTripPeriod = 10 * time.Second
)

// pageWindow bounds the bytes of snapshot reads in flight on a connection, by the link's measured bandwidth and round trip, as
// BBR does. A node has credits for its disks and peer links, but cannot see a queue toward a client. Its Raft messages wait in that queue.
type pageWindow struct {
	mutex     sync.Mutex
	usedBytes int
	waiters   []pageWaiter

	// pingTime is from the start of the connection. It stands for minRoundTrip while all responses are too large to measure that.
	pingTime, minRoundTrip        time.Duration
	currentBytes, previousBytes   int // the best samples of two periods
	periodExpiry, roundTripExpiry time.Time
}

type pageWaiter struct {
	minBytes, maxBytes int
	granted            chan pageGrant
}

// pageGrant is the size of one page. earlierBytes were in flight before it.
type pageGrant struct {
	byteCount, earlierBytes int
	// isWhole marks a large response that cannot be cut.
	isWhole bool
}

// acquire returns a channel for a grant of minBytes to maxBytes, which must be passed to release.
func (w *pageWindow) acquire(minBytes, maxBytes int) <-chan pageGrant {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	granted := make(chan pageGrant, 1)
	w.waiters = append(w.waiters, pageWaiter{minBytes, maxBytes, granted})
	w.grantWaiters()
	return granted
}

func (w *pageWindow) grantWaiters() {
	if now := time.Now(); now.After(w.roundTripExpiry) {
		w.minRoundTrip, w.currentBytes, w.previousBytes, w.roundTripExpiry = 0, 0, 0, now.Add(roundTripPeriod)
	}
	for ; len(w.waiters) > 0; w.waiters = w.waiters[1:] {
		first, freeBytes := w.waiters[0], max(w.currentBytes, w.previousBytes, minPageWindowBytes)-w.usedBytes
		if freeBytes < min(first.minBytes, minPageWindowBytes) { // A larger response that cannot be cut overdraws the window.
			return
		}
		byteCount := max(min(first.maxBytes, freeBytes), first.minBytes)
		first.granted <- pageGrant{byteCount, w.usedBytes, first.minBytes > minPageWindowBytes}
		w.usedBytes += byteCount
	}
}

// release records that the page had pageBytes, and spent nodeTime in its node and linkTime outside. A linkTime of 0 is no sample.
func (w *pageWindow) release(grant pageGrant, pageBytes int, linkTime, nodeTime time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.usedBytes -= grant.byteCount; linkTime > 0 {
		w.addSample(grant, pageBytes, linkTime, nodeTime)
	}
	w.grantWaiters()
}

func (w *pageWindow) getRoundTrip() time.Duration { return cmp.Or(w.minRoundTrip, w.pingTime) }

func (w *pageWindow) addSample(grant pageGrant, pageBytes int, linkTime, nodeTime time.Duration) {
	// The gain lets the window grow on a long link. maxGain bounds the error from earlier pages that were shorter than their grants.
	const gain, maxGain, maxBytes = 1.25, 2, 16 << 20
	inFlightBytes, queueTime := grant.earlierBytes+pageBytes, targetLinkQueue
	if w.minRoundTrip == 0 && inFlightBytes <= 2*minPageWindowBytes || linkTime < w.minRoundTrip {
		w.minRoundTrip = linkTime
	}
	if grant.isWhole { // One at a time would leave the link idle for each round trip, and while the node reads.
		queueTime += w.getRoundTrip()*3/4 + min(nodeTime, maxOverlappedNodeTime)
	}
	if now := time.Now(); now.After(w.periodExpiry) {
		w.currentBytes, w.previousBytes, w.periodExpiry = 0, w.currentBytes, now.Add(bandwidthPeriod)
	}
	factor := min((gain*float64(w.getRoundTrip())+float64(queueTime))/float64(linkTime), maxGain)
	w.currentBytes = max(w.currentBytes, min(int(factor*float64(inFlightBytes)), maxBytes))
}

// readResponse is the response to a snapshot read.
type readResponse interface {
	SizeVT() int
	GetNodeTimeUs() uint64
}

// readInWindow runs sendRequest once the window has granted between minBytes and maxBytes.
func readInWindow[Response readResponse](
	ctx context.Context, window *pageWindow, minBytes, maxBytes int, sendRequest func(grantedBytes int) (Response, error),
) (response Response, err error) {
	var grant pageGrant
	granted := window.acquire(minBytes, maxBytes)
	select {
	case grant = <-granted:
	case <-ctx.Done():
		go func() { window.release(<-granted, 0, 0, 0) }()
		return response, status.FromContextError(context.Cause(ctx)).Err()
	}
	startTime := time.Now()
	if response, err = sendRequest(grant.byteCount); err != nil {
		window.release(grant, 0, 0, 0)
		return response, err
	}
	nodeTime := time.Duration(response.GetNodeTimeUs()) * time.Microsecond
	window.release(grant, response.SizeVT(), time.Since(startTime)-nodeTime, nodeTime)
	return response, nil
}

// scanRowsInWindow is ScanRows for a packed page, which it may shorten.
func (c *connection) scanRowsInWindow(ctx context.Context, request *pb.ScanRowsRequest, options ...grpc.CallOption) (*pb.ScanRowsResponse, error) {
	maxBytes := int(request.MaxBytes)
	return readInWindow(ctx, &c.pages, min(maxBytes, minPageWindowBytes), maxBytes, func(grantedBytes int) (*pb.ScanRowsResponse, error) {
		request.MaxBytes = uint32(grantedBytes)
		return c.ScanRows(ctx, request, options...)
	})
}
