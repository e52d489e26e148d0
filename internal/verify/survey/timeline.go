package survey

import (
	"cmp"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/verify/source"
	"github.com/edgechase/edgechase/internal/verify/steady"
)

// TableID names the lock table of one shard in one epoch.
type TableID struct {
	Shard model.ShardID
	Epoch uint64
}

// tenure is a period in which one stream has every record of one lock table.
type tenure struct {
	epoch, term uint64
	opened      source.Instant
	// lastTimestamp is that of the TableClose, or of the last record before a crash or a gap.
	lastTimestamp model.Timestamp
	closeTime     int64 // of the TableClose, or MaxTime
}

// shardTimeline says who led and replicated one shard.
type shardTimeline struct {
	tenures      []*tenure // in order of succession
	observations []replicaObservation
}

// replicaObservation shows that nodes hosted a shard at some time in period.
type replicaObservation struct {
	period steady.Interval
	nodes  []model.NodeID
	// isComplete means that nodes are the recording one, followed by all voters.
	isComplete bool
}

// replicaSet has the nodes that may have been a shard's voters during some period, and the voter lists among them.
type replicaSet struct {
	nodes      []model.NodeID
	voterLists [][]model.NodeID
}

// isLargeGroup reports whether the shard has had at least four voters throughout.
func (s *replicaSet) isLargeGroup() bool {
	return len(s.voterLists) > 0 && !slices.ContainsFunc(s.voterLists, func(voters []model.NodeID) bool { return len(voters) <= replicationFactor })
}

// lacksQuorum reports whether the unavailable nodes are three of a large group, or half of one of its voter lists.
func (s *replicaSet) lacksQuorum(unavailable []model.NodeID) bool {
	countUnavailable := func(nodes []model.NodeID) int {
		return len(slices.DeleteFunc(slices.Clone(nodes), func(node model.NodeID) bool { return !slices.Contains(unavailable, node) }))
	}
	return countUnavailable(s.nodes) >= 3 ||
		slices.ContainsFunc(s.voterLists, func(voters []model.NodeID) bool { return 2*countUnavailable(voters) >= len(voters) })
}

// findReplicas returns the replicas during period. No record marks the instant of a replica move,
// so these are the nodes seen from the last voter list before it to the first one after it.
func (t *shardTimeline) findReplicas(period steady.Interval) (replicas replicaSet) {
	window := steady.Interval{Start: -steady.MaxTime, End: 2 * steady.MaxTime}
	for _, seen := range t.observations {
		if seen.isComplete && seen.period.End < period.Start {
			window.Start = max(window.Start, seen.period.Start)
		} else if seen.isComplete && seen.period.Start > period.End {
			window.End = min(window.End, seen.period.End)
		}
	}
	for _, seen := range t.observations {
		if seen.period.Overlaps(window) {
			for _, node := range seen.nodes {
				replicas.nodes = appendUnique(replicas.nodes, node)
			}
			if seen.isComplete {
				replicas.voterLists = append(replicas.voterLists, seen.nodes[1:])
			}
		}
	}
	return replicas
}

func findReplicaObservations(s *source.Segment, addObservation func(model.ShardID, replicaObservation)) {
	p, ownNode := s.Stream.Process, []model.NodeID{s.Node}
	for shard, readings := range s.CertifyPeriods {
		period := steady.Interval{Start: readings.Start + p.SteadyOffset, End: readings.End + p.SteadyOffset + p.Uncertainty}
		addObservation(shard, replicaObservation{period: period, nodes: ownNode})
	}
	for index := range s.TableRecords {
		record := &s.TableRecords[index]
		at := s.Stream.GetInstant(record)
		addObservation(record.Shard, replicaObservation{
			steady.Interval{Start: at.Time, End: at.GetLatestTime()}, slices.Concat(ownNode, record.Voters), len(record.Voters) > 0,
		})
	}
}

func buildTimelines(streams []*source.Stream) map[model.ShardID]*shardTimeline {
	timelines := make(map[model.ShardID]*shardTimeline)
	getTimeline := func(shard model.ShardID) *shardTimeline {
		if timelines[shard] == nil {
			timelines[shard] = new(shardTimeline)
		}
		return timelines[shard]
	}
	for _, s := range streams {
		for _, segment := range s.Segments {
			findReplicaObservations(segment, func(shard model.ShardID, seen replicaObservation) {
				timeline := getTimeline(shard)
				timeline.observations = append(timeline.observations, seen)
			})
		}
		findTenures(s, func(shard model.ShardID, t *tenure) {
			timeline := getTimeline(shard)
			timeline.tenures = append(timeline.tenures, t)
		})
	}
	for _, timeline := range timelines {
		slices.SortStableFunc(timeline.tenures, func(a, b *tenure) int {
			return cmp.Or(cmp.Compare(a.epoch, b.epoch), cmp.Compare(a.term, b.term),
				cmp.Compare(a.opened.Timestamp, b.opened.Timestamp))
		})
	}
	return timelines
}

func findTenures(s *source.Stream, addTenure func(model.ShardID, *tenure)) {
	open := make(map[model.ShardID]*tenure)
	for index, segment := range s.Segments {
		if s.FollowsGap(index) {
			clear(open)
		}
		for _, record := range segment.TableRecords {
			at, current := s.GetInstant(&record), open[record.Shard]
			if record.Type == eventlog.TableOpen && record.Carried && current != nil {
				continue
			}
			if current != nil {
				current.lastTimestamp, current.closeTime = at.Timestamp, at.Time
				delete(open, record.Shard)
			}
			if record.Type == eventlog.TableOpen {
				open[record.Shard] = &tenure{epoch: record.Epoch, term: record.Term, opened: at, closeTime: steady.MaxTime}
				addTenure(record.Shard, open[record.Shard])
			}
		}
		for _, t := range open {
			t.lastTimestamp = max(t.lastTimestamp, segment.Last.Timestamp)
			if segment.Ending == eventlog.EndingClosed {
				t.lastTimestamp = steady.MaxTimestamp
			}
		}
		segment.TableRecords = nil
	}
}

func (s *Survey) getTimeline(shard model.ShardID) *shardTimeline {
	if timeline := s.shards[shard]; timeline != nil {
		return timeline
	}
	return new(shardTimeline)
}

// IsRecorded reports whether the logs certainly show the state of a lock table at timestamp.
func (s *Survey) IsRecorded(id TableID, timestamp model.Timestamp) bool {
	return s.FindRecorder(id, timestamp) != nil
}

// FindRecorder returns the stream that has all records of a lock table at timestamp, or nil.
func (s *Survey) FindRecorder(id TableID, timestamp model.Timestamp) *source.Stream {
	for _, t := range slices.Backward(s.getTimeline(id.Shard).tenures) {
		if t.epoch == id.Epoch && t.opened.Timestamp <= timestamp && timestamp <= t.lastTimestamp {
			return t.opened.Stream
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

// IsLedByRunningProcess reports whether id is its shard's last table and nothing shows that its leader crashed.
func (s *Survey) IsLedByRunningProcess(id TableID) bool {
	tenures := s.getTimeline(id.Shard).tenures
	last := tenures[len(tenures)-1]
	return last.epoch == id.Epoch && s.Faults.isRunning(last.opened.Stream.Process)
}
