package gateway

import (
	"bytes"
	"context"
	"slices"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// pageMerger builds one page of several shards.
type pageMerger struct {
	request wire.SnapshotRead
	// rows are the first of those that have been read, up to the limits of request.
	rows []*pb.KeyValue
	// isTruncated means that a row follows the last of rows, and does not fit.
	isTruncated bool
	unfinished  []unfinishedShard
}

// unfinishedShard has unread rows, which follow startAfter. The first has nextKey.
type unfinishedShard struct {
	shard               model.ShardID
	startAfter, nextKey []byte
}

// scanShards asks each shard for twice its share of the page. It then continues with the shard
// that has the least unread key, until the page is full. The rows of one tag may fill it alone.
func (s *snapshotService) scanShards(ctx context.Context, shards []model.ShardID, request wire.SnapshotRead) (*pb.ScanRowsResponse, error) {
	const minShardBytes = 4 << 10
	merger := &pageMerger{request: request}
	err := s.readShards(ctx, shards, func(model.ShardID) wire.SnapshotRead {
		read := merger.makeRequest(request.StartAfter)
		read.MaxRows, read.MaxPageBytes = min(2*request.MaxRows/len(shards)+2, request.MaxRows), max(2*request.MaxBytes/len(shards), minShardBytes)
		return read
	}, func(page *shardPage) error {
		merger.addPage(page, request.StartAfter)
		return nil
	})
	for err == nil {
		next, isFound := merger.takeNextShard()
		if !isFound {
			return &pb.ScanRowsResponse{Rows: merger.rows, HasMore: merger.isTruncated}, nil
		}
		var page *shardPage
		if page, err = s.readShard(ctx, next.shard, merger.makeRequest(next.startAfter)); err == nil {
			merger.addPage(page, next.startAfter)
		}
	}
	return nil, err
}

func (m *pageMerger) makeRequest(startAfter []byte) wire.SnapshotRead {
	read := m.request
	if read.StartAfter = startAfter; m.isTruncated { // The page can only end earlier.
		read.EndBefore = m.rows[len(m.rows)-1].Key
	}
	return read
}

func (m *pageMerger) addPage(page *shardPage, startAfter []byte) {
	if rows := page.unpackRows(); len(rows) > 0 {
		m.rows, startAfter = append(m.rows, rows...), slices.Clone(rows[len(rows)-1].Key)
		slices.SortFunc(m.rows, compareRows)
	}
	if page.hasMore {
		m.unfinished = append(m.unfinished, unfinishedShard{page.shard, startAfter, page.nextKey})
	}
	if rowCount := m.findFullLength(); rowCount > 0 && rowCount < len(m.rows) {
		m.rows, m.isTruncated = slices.Delete(m.rows, rowCount, len(m.rows)), true
	}
}

// findFullLength returns the number of rows that fill the page, or 0 if all do not.
func (m *pageMerger) findFullLength() int {
	byteCount := 0
	for index, row := range m.rows {
		if byteCount += len(row.Key) + len(row.Value); index+1 >= m.request.MaxRows || byteCount >= m.request.MaxBytes {
			return index + 1
		}
	}
	return 0
}

// takeNextShard removes the shard with the least unread key, unless the page ends before that key.
func (m *pageMerger) takeNextShard() (next unfinishedShard, isFound bool) {
	if len(m.unfinished) == 0 {
		return next, false
	}
	next = slices.MinFunc(m.unfinished, func(left, right unfinishedShard) int { return bytes.Compare(left.nextKey, right.nextKey) })
	if m.findFullLength() > 0 && bytes.Compare(next.nextKey, m.rows[len(m.rows)-1].Key) > 0 {
		m.isTruncated = true
		return next, false
	}
	m.unfinished = slices.DeleteFunc(m.unfinished, func(other unfinishedShard) bool { return other.shard == next.shard })
	return next, true
}
