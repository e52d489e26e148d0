package client

import (
	"context"
	"errors"
	"iter"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
)

// maxUnorderedAttempts precede a scan in key order, which is slower but which any replica can continue.
const maxUnorderedAttempts = 2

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

func (s *Snapshot) scanUnordered(ctx context.Context, shard model.ShardID, visit func(KeyValue) bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.client.scanBudget.cursorCount.Add(1)
	defer s.client.scanBudget.cursorCount.Add(-1)
	request := &pb.ScanRowsRequest{Snapshot: s.token, Shard: new(uint32(shard)), Packed: true, IncludeRequestRecords: true, Unordered: true}
	cursor := startCursor(func(int) scanPage {
		request.MaxBytes = uint32(min(MaxReadBytes, s.client.scanBudget.getPageBytes()))
		return s.readPage(ctx, shard, request)
	})
	for ; cursor.hasMore; cursor.rows = nil {
		if err := cursor.refill(); err != nil {
			return err
		}
		for _, row := range cursor.rows {
			if !visit(row) {
				return nil
			}
		}
	}
	return nil
}
