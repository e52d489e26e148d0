package shard

import (
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
)

// ReadRequestRecords passes done the applied request records of shard from startKey, which is nil for the first.
// The page is empty if the loop does not lead the shard, or cannot read it.
func (s *Set) ReadRequestRecords(shard model.ShardID, startKey []byte, limit storage.PageLimit, done func(storage.RowPage)) {
	r := s.replicas[shard]
	if r == nil || r.table == nil {
		done(storage.RowPage{})
		return
	}
	if startKey == nil {
		startKey = []byte(model.RequestRecordPrefix)
	}
	view := r.rows.OpenRowView()
	defer view.Close()
	view.ReadRanges([]storage.KeyRange{{Start: startKey, End: []byte(model.EndOfStoredKeys)}}, limit, func(page storage.RowPage, err error) {
		if err != nil {
			page = storage.RowPage{}
		}
		done(page)
	})
}
