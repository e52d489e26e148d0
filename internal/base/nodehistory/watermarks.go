package nodehistory

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/edgechase/edgechase/internal/base/model"
)

// Watermark is the position of a committed entry in one history of a shard.
type Watermark struct {
	Shard   model.ShardID `json:"shard"`
	History uint64        `json:"history"`
	Term    uint64        `json:"term"`
	Index   uint64        `json:"index"`
}

type watermarkKey struct {
	shard   model.ShardID
	history uint64
}

// watermarkSet holds the highest Watermark of each history of each shard.
type watermarkSet struct {
	mutex   sync.Mutex
	highest map[watermarkKey]Watermark
}

func compareWatermarks(left, right Watermark) int {
	return cmp.Or(cmp.Compare(left.Shard, right.Shard), cmp.Compare(left.History, right.History),
		cmp.Compare(left.Term, right.Term), cmp.Compare(left.Index, right.Index))
}

// RaiseWatermark implements replication.NodeHistory.
func (s *State) RaiseWatermark(mark Watermark) {
	s.watermarks.mutex.Lock()
	defer s.watermarks.mutex.Unlock()
	if s.watermarks.highest == nil {
		s.watermarks.highest = map[watermarkKey]Watermark{}
	}
	if key := (watermarkKey{mark.Shard, mark.History}); mark.Index > 0 && compareWatermarks(s.watermarks.highest[key], mark) < 0 {
		s.watermarks.highest[key] = mark
	}
}

// GetWatermark implements replication.NodeHistory.
func (s *State) GetWatermark(shard model.ShardID, history uint64) Watermark {
	s.watermarks.mutex.Lock()
	defer s.watermarks.mutex.Unlock()
	return s.watermarks.highest[watermarkKey{shard, history}]
}

// ListWatermarks returns all watermarks in shard order.
func (s *State) ListWatermarks() []Watermark {
	s.watermarks.mutex.Lock()
	marks := slices.Collect(maps.Values(s.watermarks.highest))
	s.watermarks.mutex.Unlock()
	slices.SortFunc(marks, compareWatermarks)
	return marks
}
