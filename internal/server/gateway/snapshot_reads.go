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
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/snapshot"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const (
	maxPageBytes = 1 << 20
	// maxParallelReads bounds the shards that one call reads at a time, and so its memory.
	maxParallelReads = 16
)

// shardPage is a page of one shard. The fields are those of wire.CallReply.
type shardPage struct {
	shard         model.ShardID
	rows          model.RowList
	hasMore       bool
	nextKey       []byte
	nextRowBytes  int
	position      wire.ScanPosition
	isInterrupted bool
}

func (p *shardPage) unpackRows() []*pb.KeyValue {
	messages := make([]pb.KeyValue, p.rows.CountRows())
	rows := make([]*pb.KeyValue, 0, len(messages))
	for key, value := range p.rows.ListRows {
		row := &messages[len(rows)]
		row.Key, row.Value, rows = key, value, append(rows, row)
	}
	return rows
}

func (s *snapshotService) readShard(ctx context.Context, shard model.ShardID, request wire.SnapshotRead) (*shardPage, error) {
	reservedBytes := computeMaxPageBytes(cmp.Or(len(request.Keys), request.MaxRows), request.MaxBytes, request.MaxPageBytes)
	if err := acquireCredits(ctx, s.credits.pages, reservedBytes); err != nil {
		return nil, err
	}
	page := new(shardPage)
	if err := callDriver(ctx, s.options, func(driver *snapshot.Driver, done func(error)) {
		driver.Read(shard, request, func() bool { return ctx.Err() != nil }, func(reply *wire.CallReply) {
			defer s.credits.pages.Release(reservedBytes) // A piece in flight outlasts ctx.
			*page = shardPage{shard, reply.Rows, reply.HasMore, slices.Clone(reply.NextKey), reply.NextRowBytes, reply.Position, false}
			if page.isInterrupted = reply.Status == wire.StatusInterrupted; page.isInterrupted {
				done(nil)
			} else {
				done(convertFailure(&snapshot.Failure{Shard: shard, Status: reply.Status}))
			}
		})
	}); err != nil {
		return nil, err
	}
	return page, nil
}

// readShards passes merge one page of each of shards, one at a time. makeRequest does not run concurrently with it.
func (s *snapshotService) readShards(
	ctx context.Context, shards []model.ShardID, makeRequest func(model.ShardID) wire.SnapshotRead, merge func(*shardPage) error,
) error {
	var mutex sync.Mutex
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxParallelReads)
	for _, shard := range shards {
		if ctx.Err() != nil {
			return cmp.Or(reads.Wait(), status.FromContextError(ctx.Err()).Err())
		}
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
	}, func(page *shardPage) error {
		rows := page.unpackRows()
		for _, row := range rows {
			valueBytes += len(row.Value)
		}
		if response.Rows = append(response.Rows, rows...); page.hasMore || valueBytes > model.MaxReadBytes {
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
	if !request.IncludeRequestRecords || !model.IsRequestRecordKey(request.StartAfter) {
		err = cmp.Or(err, checkKeySize("start_after", request.StartAfter))
	}
	if err := cmp.Or(err, token.checkScope("prefix", request.Prefix)); err != nil {
		return nil, err
	}
	read := wire.SnapshotRead{
		Snapshot: token.id, Prefix: request.Prefix, StartAfter: request.StartAfter,
		MaxRows:      getPageLimit(request.MaxRows),
		MaxBytes:     getPageLimit(request.MaxBytes),
		MaxPageBytes: int(request.MaxPackedBytes),
	}
	if request.IncludeRequestRecords {
		read.EndBefore = []byte(model.EndOfStoredKeys)
	}
	switch shards := model.ListPrefixShards(string(request.Prefix), s.options.ShardCount); {
	case request.Shard != nil && !slices.Contains(shards, model.ShardID(*request.Shard)):
		return nil, status.Errorf(codes.InvalidArgument, "shard is %d, expected %d to %d", *request.Shard, shards[0], shards[len(shards)-1])
	case request.Packed && request.Shard == nil:
		return nil, status.Error(codes.InvalidArgument, "packed is set, but shard is not")
	case request.MaxPackedBytes > 0 && !request.Packed:
		return nil, status.Error(codes.InvalidArgument, "max_packed_bytes is set, but packed is not")
	case request.IncludeRequestRecords && (!request.Packed || len(request.Prefix) > 0):
		return nil, status.Error(codes.InvalidArgument, "include_request_records needs packed, and an empty prefix")
	case request.Unordered || len(request.Position) > 0:
		return s.scanUnordered(ctx, request, read)
	case request.Shard != nil:
		return s.scanShard(ctx, model.ShardID(*request.Shard), read, request.Packed)
	case len(shards) == 1:
		return s.scanShard(ctx, shards[0], read, false)
	default:
		return s.scanShards(ctx, shards, read)
	}
}

func (s *snapshotService) scanUnordered(ctx context.Context, request *pb.ScanRowsRequest, read wire.SnapshotRead) (*pb.ScanRowsResponse, error) {
	if read.IsUnordered = true; !request.Unordered || !request.Packed || len(request.StartAfter) > 0 || request.MaxPackedBytes > 0 {
		return nil, status.Error(codes.InvalidArgument, "position needs unordered, which needs packed, and excludes start_after and max_packed_bytes")
	}
	if len(request.Position) > 0 && (codec.Unmarshal(request.Position, &read.Position) != nil || read.Position.Node == 0 || read.Position.Node > model.MaxNodeID) {
		return nil, status.Error(codes.InvalidArgument, "position is not that of a ScanRowsResponse")
	}
	page, err := s.readShard(ctx, model.ShardID(*request.Shard), read)
	if err != nil {
		return nil, err
	}
	response := &pb.ScanRowsResponse{
		PackedRows: page.rows, HasMore: page.hasMore || page.isInterrupted, Position: codec.Marshal(&page.position), Interrupted: page.isInterrupted,
	}
	if len(request.Position) == 0 && page.hasMore {
		for _, position := range page.position.ListOtherBranches() {
			response.ParallelPositions = append(response.ParallelPositions, codec.Marshal(&position))
		}
	}
	return response, nil
}

func (s *snapshotService) scanShard(ctx context.Context, shard model.ShardID, request wire.SnapshotRead, isPacked bool) (*pb.ScanRowsResponse, error) {
	switch page, err := s.readShard(ctx, shard, request); {
	case err != nil:
		return nil, err
	case !isPacked:
		return &pb.ScanRowsResponse{Rows: page.unpackRows(), HasMore: page.hasMore}, nil
	case page.nextRowBytes > 0:
		return &pb.ScanRowsResponse{PackedRows: page.rows, HasMore: true, OmittedKey: page.nextKey}, nil
	default:
		return &pb.ScanRowsResponse{PackedRows: page.rows, HasMore: page.hasMore}, nil
	}
}
