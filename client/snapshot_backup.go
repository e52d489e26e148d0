package client

import (
	"context"
	"errors"
	"iter"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
)

const (
	// maxUnorderedAttempts precede a scan in key order, which is slower but which any replica can continue.
	maxUnorderedAttempts = 2
	// maxBackupPageBytes is the largest page that a node returns. A larger request would take the window of the other pages.
	maxBackupPageBytes = 1 << 20
)

// ErrScanRestarted means that the replica that served Snapshot.ScanShardForBackup has failed.
var ErrScanRestarted = errors.New("the scan of the shard starts again on another replica")

// ScanShardForBackup yields all that Client.Restore needs of one shard: its rows, and the records of Client.RunStepsOnce,
// whose keys exceed MaxKeyBytes. They come in the order of a replica's files, which a large shard reads several times faster than that of its keys.
//
// After ErrScanRestarted, discard what it has yielded, and continue: it yields everything again. Any other error is the last element.
func (s *Snapshot) ScanShardForBackup(ctx context.Context, shard int) iter.Seq2[KeyValue, error] {
	return func(yield func(KeyValue, error) bool) {
		for range maxUnorderedAttempts {
			err := s.scanUnordered(ctx, model.ShardID(shard), func(row KeyValue) bool { return yield(row, nil) })
			if err == nil || !yield(KeyValue{}, err) || !errors.Is(err, ErrScanRestarted) {
				return
			}
		}
		s.scanShards(ctx, "", []model.ShardID{model.ShardID(shard)}, true)(yield)
	}
}

// scanUnordered has a page in flight for each position that the node offers, so that their round trips overlap.
func (s *Snapshot) scanUnordered(ctx context.Context, shard model.ShardID, visit func(KeyValue) bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	pages, isFinished := make(chan scanPage), make(chan struct{})
	defer close(isFinished)
	sendPages := func(position []byte) {
		s.client.scanBudget.cursorCount.Add(1)
		defer s.client.scanBudget.cursorCount.Add(-1)
		request := &pb.ScanRowsRequest{
			Snapshot: s.token, Shard: new(uint32(shard)), Packed: true, IncludeRequestRecords: true, Unordered: true, Position: position,
		}
		for hasMore := true; hasMore; {
			request.MaxBytes = uint32(min(maxBackupPageBytes, s.client.scanBudget.getPageBytes()))
			page := s.readPage(ctx, shard, request)
			select {
			case pages <- page:
				hasMore = page.hasMore
			case <-isFinished:
				return
			}
		}
	}
	go sendPages(nil)
	for senderCount := 1; senderCount > 0; {
		page := <-pages
		if page.err != nil {
			return page.err
		}
		for _, position := range page.parallelPositions {
			go sendPages(position)
		}
		if senderCount += len(page.parallelPositions); !page.hasMore {
			senderCount--
		}
		for _, row := range page.rows {
			if !visit(row) {
				return nil
			}
		}
	}
	return nil
}
