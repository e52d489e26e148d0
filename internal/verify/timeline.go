package verify

import (
	"cmp"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

// tenure is a period in which one stream has every record of one lock table.
type tenure struct {
	epoch, term uint64
	opened      instant
	// lastTimestamp is that of the TableClose, or of the last record before a crash or a gap.
	lastTimestamp model.Timestamp
	closeTime     int64 // of the TableClose, or maxTime
}

// shardTimeline says who led and replicated one shard.
type shardTimeline struct {
	tenures      []*tenure // in order of succession
	observations []replicaObservation
}

// replicaObservation shows that nodes hosted a shard at some time in period.
type replicaObservation struct {
	period interval
	nodes  []model.NodeID
	// isComplete means that nodes are all voters.
	isComplete bool
}

// findReplicas returns the nodes that may have been voters during period. No record marks the instant of
// a replica move, so these are the nodes seen from the last voter list before it to the first one after it.
func (t *shardTimeline) findReplicas(period interval) (replicas []model.NodeID) {
	window := interval{-maxTime, 2 * maxTime}
	for _, seen := range t.observations {
		if seen.isComplete && seen.period.end < period.start {
			window.start = max(window.start, seen.period.start)
		} else if seen.isComplete && seen.period.start > period.end {
			window.end = min(window.end, seen.period.end)
		}
	}
	for _, seen := range t.observations {
		if seen.period.overlaps(window) {
			for _, node := range seen.nodes {
				replicas = appendUnique(replicas, node)
			}
		}
	}
	return replicas
}

func (s *segment) findReplicaObservations(addObservation func(model.ShardID, replicaObservation)) {
	p, ownNode := s.stream.process, []model.NodeID{s.Node}
	for shard, readings := range s.certifyPeriods {
		period := interval{readings.start + p.steadyOffset, readings.end + p.steadyOffset + p.uncertainty}
		addObservation(shard, replicaObservation{period: period, nodes: ownNode})
	}
	for index := range s.tableRecords {
		record := &s.tableRecords[index]
		at := s.stream.getInstant(record)
		addObservation(record.Shard, replicaObservation{
			interval{at.time, at.getLatestTime()}, slices.Concat(ownNode, record.Voters), len(record.Voters) > 0,
		})
	}
}

func buildTimelines(streams []*stream) map[model.ShardID]*shardTimeline {
	timelines := make(map[model.ShardID]*shardTimeline)
	getTimeline := func(shard model.ShardID) *shardTimeline {
		if timelines[shard] == nil {
			timelines[shard] = new(shardTimeline)
		}
		return timelines[shard]
	}
	for _, s := range streams {
		for _, segment := range s.segments {
			segment.findReplicaObservations(func(shard model.ShardID, seen replicaObservation) {
				timeline := getTimeline(shard)
				timeline.observations = append(timeline.observations, seen)
			})
		}
		s.findTenures(func(shard model.ShardID, t *tenure) {
			timeline := getTimeline(shard)
			timeline.tenures = append(timeline.tenures, t)
		})
	}
	for _, timeline := range timelines {
		slices.SortStableFunc(timeline.tenures, func(a, b *tenure) int {
			return cmp.Or(cmp.Compare(a.epoch, b.epoch), cmp.Compare(a.term, b.term),
				cmp.Compare(a.opened.timestamp, b.opened.timestamp))
		})
	}
	return timelines
}

// followsGap reports whether records are missing before the segment at index.
func (s *stream) followsGap(index int) bool {
	if index == 0 {
		return s.segments[0].Number != 0
	}
	previous := s.segments[index-1]
	return previous.Number+1 != s.segments[index].Number || previous.ending != eventlog.EndingRotated
}

func (s *stream) findTenures(addTenure func(model.ShardID, *tenure)) {
	open := make(map[model.ShardID]*tenure)
	for index, segment := range s.segments {
		if s.followsGap(index) {
			clear(open)
		}
		for _, record := range segment.tableRecords {
			at, current := s.getInstant(&record), open[record.Shard]
			if record.Type == eventlog.TableOpen && record.Carried && current != nil {
				continue
			}
			if current != nil {
				current.lastTimestamp, current.closeTime = at.timestamp, at.time
				delete(open, record.Shard)
			}
			if record.Type == eventlog.TableOpen {
				open[record.Shard] = &tenure{epoch: record.Epoch, term: record.Term, opened: at, closeTime: maxTime}
				addTenure(record.Shard, open[record.Shard])
			}
		}
		for _, t := range open {
			t.lastTimestamp = max(t.lastTimestamp, segment.last.timestamp)
			if segment.ending == eventlog.EndingClosed {
				t.lastTimestamp = maxTimestamp
			}
		}
		segment.tableRecords = nil
	}
}

func (s *stream) getInstant(record *eventlog.Record) instant {
	return instant{record.Timestamp, getClockReading(record) + s.process.steadyOffset, s}
}

func (s *logSurvey) getTimeline(shard model.ShardID) *shardTimeline {
	if timeline := s.shards[shard]; timeline != nil {
		return timeline
	}
	return new(shardTimeline)
}

// isRecorded reports whether the logs certainly show the state of a lock table at timestamp.
func (s *logSurvey) isRecorded(id tableID, timestamp model.Timestamp) bool {
	return s.findRecorder(id, timestamp) != nil
}

// findRecorder returns the stream that has all records of a lock table at timestamp, or nil.
func (s *logSurvey) findRecorder(id tableID, timestamp model.Timestamp) *stream {
	for _, t := range slices.Backward(s.getTimeline(id.shard).tenures) {
		if t.epoch == id.epoch && t.opened.timestamp <= timestamp && timestamp <= t.lastTimestamp {
			return t.opened.stream
		}
	}
	return nil
}

func appendUnique[T comparable](values []T, value T) []T {
	if slices.Contains(values, value) {
		return values
	}
	return append(values, value)
}
