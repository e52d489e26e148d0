package gateway

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/snapshot"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const (
	maxPageBytes = 1 << 20
	// maxParallelReads bounds the shards that one call reads at a time, and so its memory.
	maxParallelReads = 16
)

func (s *snapshotService) readPackedPage(ctx context.Context, shard model.ShardID, request wire.SnapshotRead) (*pb.ScanRowsResponse, error) {
	page, reservedBytes := new(pb.ScanRowsResponse), computeMaxPageBytes(cmp.Or(len(request.Keys), request.MaxRows), request.MaxBytes)
	if err := acquireCredits(ctx, s.credits.pages, reservedBytes); err != nil {
		return nil, err
	}
	if err := callDriver(ctx, s.options, func(driver *snapshot.Driver, done func(error)) {
		driver.Read(shard, request, func(reply *wire.CallReply) {
			defer s.credits.pages.Release(reservedBytes) // The read continues if ctx is canceled.
			page.PackedRows, page.HasMore = slices.Clone(reply.Rows), reply.HasMore
			done(convertFailure(&snapshot.Failure{Shard: shard, Status: reply.Status}))
		})
	}); err != nil {
		return nil, err
	}
	return page, nil
}

func (s *snapshotService) readShard(ctx context.Context, shard model.ShardID, request wire.SnapshotRead) (*pb.ScanRowsResponse, error) {
	page, err := s.readPackedPage(ctx, shard, request)
	if err != nil {
		return nil, err
	}
	rows := model.RowList(page.PackedRows)
	messages := make([]pb.KeyValue, rows.CountRows())
	page.PackedRows, page.Rows = nil, make([]*pb.KeyValue, 0, len(messages))
	for key, value := range rows.ListRows {
		row := &messages[len(page.Rows)]
		row.Key, row.Value, page.Rows = key, value, append(page.Rows, row)
	}
	return page, nil
}

// readShards passes merge one page of each of shards, one at a time. makeRequest does not run concurrently with it.
func (s *snapshotService) readShards(
	ctx context.Context, shards []model.ShardID, makeRequest func(model.ShardID) wire.SnapshotRead, merge func(*pb.ScanRowsResponse) error,
) error {
	var mutex sync.Mutex
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxParallelReads)
	for _, shard := range shards {
		reads.Go(func() error {
			mutex.Lock()
			request := makeRequest(shard)
			mutex.Unlock()
			page, err := s.readShard(ctx, shard, request)
			if err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			return merge(page)
		})
	}
	return reads.Wait()
}

func compareRows(left, right *pb.KeyValue) int { return bytes.Compare(left.Key, right.Key) }

// GetRows reads rows by key.
func (s *snapshotService) GetRows(ctx context.Context, request *pb.GetRowsRequest) (*pb.GetRowsResponse, error) {
	token, err := parseSnapshotToken(request.Snapshot)
	if err != nil {
		return nil, err
	}
	keysByShard, err := s.groupKeys(&token, request.Keys)
	if err != nil {
		return nil, err
	}
	response, valueBytes := new(pb.GetRowsResponse), 0
	err = s.readShards(ctx, slices.Collect(maps.Keys(keysByShard)), func(shard model.ShardID) wire.SnapshotRead {
		return wire.SnapshotRead{Snapshot: token.id, Keys: keysByShard[shard], MaxRows: model.MaxTxnLocks, MaxBytes: getReadLimit(keysByShard[shard])}
	}, func(page *pb.ScanRowsResponse) error {
		for _, row := range page.Rows {
			valueBytes += len(row.Value)
		}
		if response.Rows = append(response.Rows, page.Rows...); page.HasMore || valueBytes > model.MaxReadBytes {
			return status.Errorf(codes.InvalidArgument, "the values of keys exceed %d bytes, the limit for one call", model.MaxReadBytes)
		}
		return nil
	})
	slices.SortFunc(response.Rows, compareRows)
	return response, err
}

// getReadLimit returns a page size that the rows of keys reach only if their values exceed model.MaxReadBytes.
func getReadLimit(keys [][]byte) int {
	byteCount := model.MaxReadBytes
	for _, key := range keys {
		byteCount += len(key) + 2*binary.MaxVarintLen32
	}
	return byteCount
}

func (s *snapshotService) groupKeys(token *snapshotToken, keys [][]byte) (map[model.ShardID][][]byte, error) {
	if len(keys) > model.MaxTxnLocks {
		return nil, status.Errorf(codes.InvalidArgument, "keys has %d elements; the limit is %d", len(keys), model.MaxTxnLocks)
	}
	keysByShard := map[model.ShardID][][]byte{}
	slices.SortFunc(keys, bytes.Compare)
	for _, key := range slices.CompactFunc(keys, bytes.Equal) {
		if err := token.checkScope("key", key); err != nil {
			return nil, err
		}
		shard := model.FindShard(string(key), s.options.ShardCount)
		keysByShard[shard] = append(keysByShard[shard], key)
	}
	return keysByShard, nil
}

func getPageLimit(requested uint32) int {
	return int(min(cmp.Or(requested, maxPageBytes), maxPageBytes))
}

// ScanRows reads one page of rows.
func (s *snapshotService) ScanRows(ctx context.Context, request *pb.ScanRowsRequest) (*pb.ScanRowsResponse, error) {
	token, err := parseSnapshotToken(request.Snapshot)
	if err := cmp.Or(err, token.checkScope("prefix", request.Prefix), checkKeySize("start_after", request.StartAfter)); err != nil {
		return nil, err
	}
	read := wire.SnapshotRead{
		Snapshot: token.id, Prefix: request.Prefix, StartAfter: request.StartAfter,
		MaxRows:  getPageLimit(request.MaxRows),
		MaxBytes: getPageLimit(request.MaxBytes),
	}
	switch shards := model.ListPrefixShards(string(request.Prefix), s.options.ShardCount); {
	case request.Shard != nil && !slices.Contains(shards, model.ShardID(*request.Shard)):
		return nil, status.Errorf(codes.InvalidArgument, "shard is %d, expected %d to %d", *request.Shard, shards[0], shards[len(shards)-1])
	case request.Packed && request.Shard == nil:
		return nil, status.Error(codes.InvalidArgument, "packed is set, but shard is not")
	case request.Packed:
		return s.readPackedPage(ctx, model.ShardID(*request.Shard), read)
	case request.Shard != nil:
		return s.readShard(ctx, model.ShardID(*request.Shard), read)
	case len(shards) == 1:
		return s.readShard(ctx, shards[0], read)
	default:
		return s.scanShards(ctx, shards, read)
	}
}

// scanShards asks each shard for twice its share of the page, and returns the rows that no unread row can precede.
func (s *snapshotService) scanShards(ctx context.Context, shards []model.ShardID, request wire.SnapshotRead) (*pb.ScanRowsResponse, error) {
	const minShardBytes = 8 << 10
	merged, shardRequest := new(pb.ScanRowsResponse), request
	shardRequest.MaxBytes = min(max(2*request.MaxBytes/len(shards), minShardBytes), request.MaxBytes)
	return merged, s.readShards(ctx, shards, func(model.ShardID) wire.SnapshotRead {
		if merged.HasMore { // The page can only end earlier. Without this bound, every shard would send a row of any size.
			shardRequest.EndBefore = merged.Rows[len(merged.Rows)-1].Key
		}
		return shardRequest
	}, func(page *pb.ScanRowsResponse) error {
		mergePage(merged, page, &request)
		return nil
	})
}

// mergePage adds page to merged, which then ends at the limits of request, or with the last row of an incomplete input.
func mergePage(merged, page *pb.ScanRowsResponse, request *wire.SnapshotRead) {
	rows, byteCount := slices.Concat(merged.Rows, page.Rows), 0
	slices.SortStableFunc(rows, compareRows)
	isEndOf := func(input *pb.ScanRowsResponse, row *pb.KeyValue) bool {
		return input.HasMore && row == input.Rows[len(input.Rows)-1]
	}
	for index, row := range rows {
		byteCount += len(row.Key) + len(row.Value)
		isFull := index+1 >= request.MaxRows || byteCount >= request.MaxBytes
		if isFull && index+1 < len(rows) || isEndOf(merged, row) || isEndOf(page, row) {
			merged.Rows, merged.HasMore = slices.Delete(rows, index+1, len(rows)), true
			return
		}
	}
	merged.Rows = rows
}
