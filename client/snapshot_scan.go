package client

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"iter"
	"math"
	"sync/atomic"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
)

const (
	// maxScanPageBytes keeps one page from occupying a node for more than a few milliseconds.
	maxScanPageBytes = 256 << 10
	// scanBufferBytes is divided among the shards of a Scan, each of which buffers two pages.
	scanBufferBytes = 16 << 20
	// maxParallelPages bounds the load that one Scan puts on the cluster.
	maxParallelPages = 4
)

// scanBudget divides a fixed amount of memory among the pages of all running scans of a client.
// Pages shrink instead of waiting for memory, because a scan may run inside the loop of another.
type scanBudget struct{ cursorCount atomic.Int64 }

func (b *scanBudget) getPageBytes() int {
	const totalBytes, pagesPerCursor, minPageBytes = 128 << 20, 2, 1 << 10
	return max(totalBytes/pagesPerCursor/int(max(b.cursorCount.Load(), 1)), minPageBytes)
}

// KeyValue is a row that exists. The caller owns Value, which keeps the memory of its whole page.
type KeyValue struct {
	Key   string
	Value []byte
}

// ScanPage returns the first maxRows rows whose keys start with prefix and follow startAfter, in the byte order of their keys.
// It also ends a page at about MaxReadBytes. If hasMore, pass the last key as startAfter for the next page.
func (s *Snapshot) ScanPage(ctx context.Context, prefix, startAfter string, maxRows int) (rows []KeyValue, hasMore bool, err error) {
	if maxRows < 1 {
		return nil, false, &LimitError{fmt.Sprintf("maxRows is %d, expected at least 1", maxRows)}
	}
	request := &pb.ScanRowsRequest{Snapshot: s.token, Prefix: []byte(prefix), StartAfter: []byte(startAfter)}
	for byteCount := 0; ; {
		request.MaxRows = uint32(min(maxRows-len(rows), math.MaxInt32))
		page := s.readPage(ctx, model.FindShard(prefix, s.shardCount), request)
		if page.err != nil {
			return nil, false, page.err
		}
		rows, byteCount = append(rows, page.rows...), byteCount+page.byteCount
		if !page.hasMore || len(rows) == maxRows || byteCount >= MaxReadBytes {
			return rows, page.hasMore, nil
		}
	}
}

type scanPage struct {
	rows      []KeyValue
	byteCount int
	hasMore   bool
	err       error
	// parallelPositions is that of the first page of an unordered scan.
	parallelPositions [][]byte
}

// isValueOmitted relies on readPage, which returns nil for an empty value, and an empty slice for an omitted one.
func isValueOmitted(row KeyValue) bool { return row.Value != nil && len(row.Value) == 0 }

func (s *Snapshot) scanRows(ctx context.Context, shard model.ShardID, request *pb.ScanRowsRequest) (*pb.ScanRowsResponse, error) {
	if request.Packed {
		return callShard(ctx, s.client, shard, (*connection).scanRowsInWindow, request)
	}
	response, err := readWhole(ctx, s.client, shard, s.client.pageSize.getBytes, (*connection).ScanRows, func() *pb.ScanRowsRequest { return request })
	if err == nil {
		s.client.pageSize.addSample(response.SizeVT())
	}
	return response, err
}

// readPage also advances request to the next page.
func (s *Snapshot) readPage(ctx context.Context, shard model.ShardID, request *pb.ScanRowsRequest) scanPage {
	if err := s.startRead(); err != nil {
		return scanPage{err: err}
	}
	defer s.renewUntilFinished()()
	response, err := s.scanRows(ctx, shard, request)
	if err != nil {
		return scanPage{err: err}
	}
	if request.Position = response.Position; response.Interrupted {
		return scanPage{err: ErrScanRestarted}
	}
	packedRows := model.RowList(response.PackedRows)
	page := scanPage{rows: make([]KeyValue, 0, len(response.Rows)+packedRows.CountRows()), hasMore: response.HasMore, parallelPositions: response.ParallelPositions}
	addRow := func(key, value []byte) bool {
		if len(value) == 0 {
			value = nil
		}
		page.rows, request.StartAfter = append(page.rows, KeyValue{Key: string(key), Value: value}), key
		page.byteCount += len(key) + len(value)
		return true
	}
	packedRows.ListRows(addRow)
	for _, row := range response.Rows {
		addRow(row.Key, row.Value)
	}
	if len(response.OmittedKey) > 0 {
		page.rows, request.StartAfter = append(page.rows, KeyValue{Key: string(response.OmittedKey), Value: []byte{}}), response.OmittedKey
	}
	if request.StartAfter = bytes.Clone(request.StartAfter); request.Unordered { // It would keep the memory of the page.
		request.StartAfter = nil
	}
	return page
}

// ShardCount returns the number of shards in the cluster.
func (s *Snapshot) ShardCount() int { return s.shardCount }

// Scan yields the rows whose keys start with prefix, in the byte order of their keys. An error is the last element.
func (s *Snapshot) Scan(ctx context.Context, prefix string) iter.Seq2[KeyValue, error] {
	return s.scanShards(ctx, prefix, model.ListPrefixShards(prefix, s.shardCount), false)
}

// ScanShard is Scan for the rows of one shard, from 0 to ShardCount()-1. Use it to read in parallel.
func (s *Snapshot) ScanShard(ctx context.Context, prefix string, shard int) iter.Seq2[KeyValue, error] {
	return s.scanShards(ctx, prefix, []model.ShardID{model.ShardID(shard)}, false)
}

func (s *Snapshot) scanShards(ctx context.Context, prefix string, shards []model.ShardID, includesRecords bool) iter.Seq2[KeyValue, error] {
	return func(yield func(KeyValue, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		s.client.scanBudget.cursorCount.Add(int64(len(shards)))
		defer s.client.scanBudget.cursorCount.Add(-int64(len(shards)))
		var rowErr error
		cursors, err := s.startCursors(ctx, prefix, shards, includesRecords)
		if err == nil {
			err = cursors.mergeRows(func(row KeyValue) bool {
				if rowErr = s.startRead(); ctx.Err() != nil {
					rowErr = makeContextError(ctx)
				} else if isValueOmitted(row) {
					var stored Row
					stored, rowErr = s.Get(ctx, row.Key)
					row.Value = stored.Value
				}
				return rowErr == nil && yield(row, nil)
			})
		}
		if err := cmp.Or(err, rowErr); err != nil {
			yield(KeyValue{}, err)
		}
	}
}

func (s *Snapshot) startCursors(ctx context.Context, prefix string, shards []model.ShardID, includesRecords bool) (cursorHeap, error) {
	// A shorter value costs less to keep than to read again.
	const minOmittedBytes = 4 << 10
	cursors, slots := make(cursorHeap, len(shards)), make(chan struct{}, maxParallelPages)
	for index, shard := range shards {
		request := &pb.ScanRowsRequest{Snapshot: s.token, Prefix: []byte(prefix), Shard: new(uint32(shard)), Packed: true, IncludeRequestRecords: includesRecords}
		cursors[index] = startCursor(func(doublingCount int) scanPage {
			slots <- struct{}{}
			defer func() { <-slots }()
			budgetBytes := s.client.scanBudget.getPageBytes()
			request.MaxBytes = uint32(min(scanBufferBytes/2/len(shards)<<doublingCount, maxScanPageBytes, budgetBytes))
			if len(shards) > 1 { // A merge holds a page of every shard, so it reads a large value only when its turn has come.
				request.MaxPackedBytes = request.MaxBytes + uint32(min(max(budgetBytes, minOmittedBytes), model.MaxRowBytes))
			}
			return s.readPage(ctx, shard, request)
		})
		if index >= maxParallelPages { // Waiting here bounds the number of goroutines.
			if err := cursors[index-maxParallelPages].refill(); err != nil {
				return nil, err
			}
		}
	}
	return cursors, nil
}
