package nodehistory

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/edgechase/edgechase/internal/base/model"
)

type watermarkKey struct {
	shard   model.ShardID
	history uint64
}

// watermarkSet holds the highest model.Watermark of each history of each shard.
type watermarkSet struct {
	mutex   sync.Mutex
	highest map[watermarkKey]model.Watermark
}

func compareWatermarks(left, right model.Watermark) int {
	return cmp.Or(cmp.Compare(left.Shard, right.Shard), cmp.Compare(left.History, right.History),
		cmp.Compare(left.Term, right.Term), cmp.Compare(left.Index, right.Index))
}

// RaiseWatermark implements replication.NodeHistory.
func (s *State) RaiseWatermark(mark model.Watermark) {
	s.watermarks.mutex.Lock()
	defer s.watermarks.mutex.Unlock()
	if s.watermarks.highest == nil {
		s.watermarks.highest = map[watermarkKey]model.Watermark{}
	}
	if key := (watermarkKey{mark.Shard, mark.History}); mark.Index > 0 && compareWatermarks(s.watermarks.highest[key], mark) < 0 {
		s.watermarks.highest[key] = mark
	}
}

// GetWatermark implements replication.NodeHistory.
func (s *State) GetWatermark(shard model.ShardID, history uint64) model.Watermark {
	s.watermarks.mutex.Lock()
	defer s.watermarks.mutex.Unlock()
	return s.watermarks.highest[watermarkKey{shard, history}]
}

// ListWatermarks returns all watermarks in shard order.
func (s *State) ListWatermarks() []model.Watermark {
	s.watermarks.mutex.Lock()
	marks := slices.Collect(maps.Values(s.watermarks.highest))
	s.watermarks.mutex.Unlock()
	slices.SortFunc(marks, compareWatermarks)
	return marks
}
