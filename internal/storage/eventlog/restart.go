package eventlog

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/edgechase/edgechase/internal/base/model"
)

// findLastTimestamp returns the newest incarnation that has records, and its largest Timestamp, or zeros.
func findLastTimestamp(segments []Segment) (incarnation int64, last model.Timestamp) {
	slices.SortFunc(segments, func(a, b Segment) int { return cmp.Compare(a.Number, b.Number) })
	byIncarnation := make(map[int64]map[int][]Segment)
	for _, segment := range segments {
		if byIncarnation[segment.Incarnation] == nil {
			byIncarnation[segment.Incarnation] = make(map[int][]Segment)
		}
		streams := byIncarnation[segment.Incarnation]
		streams[segment.LoopIndex] = append(streams[segment.LoopIndex], segment)
	}
	for _, incarnation := range slices.Backward(slices.Sorted(maps.Keys(byIncarnation))) {
		streams := slices.Collect(maps.Values(byIncarnation[incarnation]))
		timestamps := make([]model.Timestamp, len(streams))
		var readers sync.WaitGroup
		for index, stream := range streams {
			readers.Go(func() { timestamps[index] = readLastTimestamp(stream) })
		}
		readers.Wait()
		if slices.Max(timestamps) != 0 {
			return incarnation, slices.Max(timestamps)
		}
	}
	return 0, 0
}

// readLastTimestamp treats an unreadable segment as empty, because it must not keep a node from starting.
func readLastTimestamp(stream []Segment) (last model.Timestamp) {
	for index := len(stream) - 1; index >= 0 && last == 0; index-- {
		_ = ReadFile(stream[index].Path, func(reader *Reader) error {
			for record := new(Record); reader.Next(record) == nil; {
				last = record.Timestamp
			}
			return nil
		})
	}
	return last
}
