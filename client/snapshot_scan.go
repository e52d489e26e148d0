package client

import (
	"container/heap"
	"context"
	"fmt"
	"iter"
	"math"
	"slices"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
)

const (
	// maxScanPageBytes keeps one page from occupying a node for more than a few milliseconds.
	maxScanPageBytes = 256 << 10
	// scanBufferBytes is divided among the shards of a Scan, each of which buffers two pages.
	scanBufferBytes = 16 << 20
	// maxPageDoublings limits the growth of the pages of a shard that supplies a long run of rows, as those of one tag are.
	maxPageDoublings = 4
	// maxParallelPages bounds the load that one Scan puts on the cluster.
	maxParallelPages = 4
)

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
}

// readPage also advances request to the next page.
func (s *Snapshot) readPage(ctx context.Context, shard model.ShardID, request *pb.ScanRowsRequest) scanPage {
	if err := s.startRead(); err != nil {
		return scanPage{err: err}
	}
	response, err := callShard(ctx, s.client, shard, (*connection).ScanRows, request)
	if err != nil {
		return scanPage{err: err}
	}
	packedRows := model.RowList(response.PackedRows)
	page := scanPage{rows: make([]KeyValue, 0, len(response.Rows)+packedRows.CountRows()), hasMore: response.HasMore}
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
	return page
}

// ShardCount returns the number of shards in the cluster.
func (s *Snapshot) ShardCount() int { return s.shardCount }

// Scan yields the rows whose keys start with prefix, in the byte order of their keys. An error is the last element.
func (s *Snapshot) Scan(ctx context.Context, prefix string) iter.Seq2[KeyValue, error] {
	return s.scanShards(ctx, prefix, model.ListPrefixShards(prefix, s.shardCount))
}

// ScanShard is Scan for the rows of one shard, from 0 to ShardCount()-1. Use it to read in parallel.
func (s *Snapshot) ScanShard(ctx context.Context, prefix string, shard int) iter.Seq2[KeyValue, error] {
	return s.scanShards(ctx, prefix, []model.ShardID{model.ShardID(shard)})
}

func (s *Snapshot) scanShards(ctx context.Context, prefix string, shards []model.ShardID) iter.Seq2[KeyValue, error] {
	return func(yield func(KeyValue, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		cursors, slots := make(cursorHeap, len(shards)), make(chan struct{}, maxParallelPages)
		for index, shard := range shards {
			request := &pb.ScanRowsRequest{Snapshot: s.token, Prefix: []byte(prefix), Shard: new(uint32(shard)), Packed: true}
			cursors[index] = startCursor(func(doublingCount int) scanPage {
				request.MaxBytes = uint32(min(scanBufferBytes/2/len(shards)<<doublingCount, maxScanPageBytes))
				slots <- struct{}{}
				defer func() { <-slots }()
				return s.readPage(ctx, shard, request)
			})
		}
		if err := cursors.mergeRows(func(row KeyValue) bool { return yield(row, nil) }); err != nil {
			yield(KeyValue{}, err)
		}
	}
}

// shardCursor has the unread rows of one page, and reads the next page ahead.
type shardCursor struct {
	scanPage
	read     func(doublingCount int) scanPage
	nextPage chan scanPage
	// doublingCount grows with each page, and is reset by a row of another shard.
	doublingCount int
}

func startCursor(read func(doublingCount int) scanPage) *shardCursor {
	cursor := &shardCursor{scanPage: scanPage{hasMore: true}, read: read, nextPage: make(chan scanPage, 1)}
	go cursor.readAhead(0)
	return cursor
}

func (c *shardCursor) readAhead(doublingCount int) { c.nextPage <- c.read(doublingCount) }

// refill leaves rows empty only after the last page or an error.
func (c *shardCursor) refill() error {
	if len(c.rows) == 0 && c.hasMore {
		if c.scanPage = <-c.nextPage; c.hasMore {
			go c.readAhead(c.doublingCount)
			c.doublingCount = min(c.doublingCount+2, maxPageDoublings)
		}
	}
	return c.err
}

// cursorHeap implements heap.Interface for cursors that have rows.
type cursorHeap []*shardCursor

func (h *cursorHeap) Len() int { return len(*h) }
func (h *cursorHeap) Less(left, right int) bool {
	return (*h)[left].rows[0].Key < (*h)[right].rows[0].Key
}
func (h *cursorHeap) Swap(left, right int) { (*h)[left], (*h)[right] = (*h)[right], (*h)[left] }
func (h *cursorHeap) Push(cursor any)      { *h = append(*h, cursor.(*shardCursor)) }

func (h *cursorHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// mergeRows passes visit the rows of all cursors in key order, until it returns false.
func (h *cursorHeap) mergeRows(visit func(KeyValue) bool) error {
	for _, cursor := range *h {
		if err := cursor.refill(); err != nil {
			return err
		}
	}
	*h = slices.DeleteFunc(*h, func(cursor *shardCursor) bool { return len(cursor.rows) == 0 })
	for heap.Init(h); len(*h) > 0 && visit((*h)[0].rows[0]); {
		first := (*h)[0]
		first.rows = first.rows[1:]
		switch err := first.refill(); {
		case err != nil:
			return err
		case len(first.rows) == 0:
			heap.Pop(h)
		default:
			if heap.Fix(h, 0); (*h)[0] != first {
				first.doublingCount = 0
			}
		}
	}
	return nil
}
