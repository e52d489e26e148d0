package client

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/edgechase/edgechase/internal/base/model"
)

// snapshotReadClass is no valid name of a transaction's class.
const snapshotReadClass = "\xff"

// A small sample reduces an estimated size by at most its quotient with sizeDecayDivisor.
const sizeDecayDivisor = 8

// sizeEstimate predicts the size of a response. It rises at once and falls gradually, so that small responses between large ones hide none.
type sizeEstimate struct{ byteCount atomic.Int64 }

func (e *sizeEstimate) getBytes() int { return int(e.byteCount.Load()) }

// estimateReadBytes returns the size of rowCount responses, or keyBytes if the request is the larger message.
func (e *sizeEstimate) estimateReadBytes(rowCount, keyBytes int) int {
	return max(keyBytes, min(rowCount*e.getBytes(), MaxReadBytes))
}

func (e *sizeEstimate) addSample(byteCount int) {
	previous := e.getBytes()
	e.byteCount.Store(int64(max(byteCount, previous-previous/sizeDecayDivisor)))
}

// paceSnapshotRead runs readRows in an upload window, where a backlog waits without the timeouts of a call.
func (s *uploadWindows) paceSnapshotRead(ctx context.Context, expectedBytes int, readRows func() error) (err error) {
	if expectedBytes >= minPacedBytes {
		pending := s.requestUpload(snapshotReadClass, expectedBytes, time.Time{})
		pending.timeout = commitUploadTimeout // It waits for no lock either.
		if !pending.waitForAdmission(ctx) {
			return makeContextError(ctx)
		}
		defer func() { pending.finishCall(err) }()
	}
	return readRows()
}

// runEstimatedRead is paceSnapshotRead with the result of estimateBytes. Reads that begin before the first large response are not paced,
// and their timeouts run while they wait behind each other. So one that fails is repeated in the window, if its estimate has become large.
func (s *uploadWindows) runEstimatedRead(ctx context.Context, estimateBytes func() int, readRows func(expectedBytes int) error) error {
	for expectedBytes := estimateBytes(); ; {
		err := s.paceSnapshotRead(ctx, expectedBytes, func() error { return readRows(expectedBytes) })
		if expectedBytes >= minPacedBytes || !errors.Is(err, ErrUnavailable) {
			return err
		}
		if expectedBytes = estimateBytes(); expectedBytes < minPacedBytes {
			return err
		}
	}
}

// readWhole is callShard for a read that cannot be cut into pages. It passes the upload window, and then the page window of its connection.
// A waiting read has no request yet, so that it holds no copy of its keys.
func readWhole[Request any, Response readResponse](
	ctx context.Context, c *Client, shard model.ShardID, estimateBytes func() int, method unaryMethod[Request, Response], makeRequest func() Request,
) (response Response, err error) {
	err = c.uploads.runEstimatedRead(ctx, estimateBytes, func(expectedBytes int) error {
		pacedMethod := func(chosen *connection, ctx context.Context, request Request, options ...grpc.CallOption) (Response, error) {
			if expectedBytes < minPacedBytes {
				return method(chosen, ctx, request, options...)
			}
			return readInWindow(ctx, &chosen.pages, expectedBytes, expectedBytes, func(int) (Response, error) { return method(chosen, ctx, request, options...) })
		}
		response, err = callShard(ctx, c, shard, pacedMethod, makeRequest())
		return err
	})
	return response, err
}
