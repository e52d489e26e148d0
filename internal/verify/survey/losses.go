package survey

import (
	"fmt"
	"maps"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/verify/findings"
	"github.com/edgechase/edgechase/internal/verify/report"
	"github.com/edgechase/edgechase/internal/verify/source"
	"github.com/edgechase/edgechase/internal/verify/steady"
)

// maxWriteDelay bounds the time that a running node takes to write a record to its file.
const maxWriteDelay = steady.Second

// IsAfterStart reports whether a running node wrote a record at steadyTime after the
// check had begun. Logs are read at different moments, so others may not reach that far.
func (s *Survey) IsAfterStart(steadyTime int64) bool {
	return s.horizon != steady.MaxTimestamp && s.Input.StartTime < steadyTime && steadyTime < s.endTime
}

// loss is a range of timestamps in which records that had been durable are missing.
// The unsynced tail of a crashed process is not a loss.
type loss struct {
	period      steady.TimestampRange
	description string
}

// HasLoss reports whether durable records between two timestamps may be missing.
func (s *Survey) HasLoss(first, last model.Timestamp) bool {
	return slices.ContainsFunc(s.losses, func(l loss) bool { return l.period.Overlaps(steady.TimestampRange{First: first, Last: last}) })
}

// MayLackRecords reports whether a record near timestamp may have been lost, or not yet written by a running node.
func (s *Survey) MayLackRecords(timestamp model.Timestamp) bool {
	return timestamp > s.horizon || s.HasLoss(timestamp, timestamp)
}

// HasTornTail reports whether some stream's unsynced tail may have held a record before timestamp.
func (s *Survey) HasTornTail(timestamp model.Timestamp) bool {
	return slices.ContainsFunc(s.Input.Streams, func(current *source.Stream) bool {
		last := current.Segments[len(current.Segments)-1]
		return last.Ending != eventlog.EndingClosed && last.Last.Timestamp < timestamp
	})
}

func (s *Survey) addLoss(period steady.TimestampRange, format string, arguments ...any) {
	s.losses = append(s.losses, loss{period, fmt.Sprintf(format, arguments...)})
}

// ReportLosses adds the losses in the checked range as unverified.
func (s *Survey) ReportLosses() {
	for _, l := range s.losses {
		s.findings.AddDuring(l.period.First, l.period.Last, findings.NewUnverified(report.AllPromises, nil, "%s", l.description))
	}
}

// FindRetainedStart returns the first Timestamp after all that is missing from the start of a log, or 0 if nothing is.
func (s *Survey) FindRetainedStart() (start model.Timestamp) {
	for _, l := range s.losses {
		if l.period.First == 0 && l.period.Last != steady.MaxTimestamp {
			start = max(start, l.period.Last+1)
		}
	}
	return start
}

func (s *Survey) findLosses() {
	for _, path := range s.Input.UnreadablePaths {
		s.addLoss(steady.TimestampRange{Last: steady.MaxTimestamp}, "segment %q has no valid header", path)
	}
	for _, p := range s.Input.Processes {
		if loopCount := p.Streams[0].Segments[0].LoopCount; len(p.Streams) < loopCount {
			s.addLoss(steady.TimestampRange{Last: p.Successor.GetFirstTimestamp()},
				"node %d, incarnation %016x: the logs of %d of %d event loops are missing",
				p.Node, p.Incarnation, loopCount-len(p.Streams), loopCount)
		}
		for _, current := range p.Streams {
			s.findStreamLosses(current)
		}
	}
	s.findMissingProcesses()
	if !s.Input.IsRecording {
		s.findMissingRuns()
		s.findMissingLastRuns()
	}
	if len(s.Input.Histories) > 0 && !s.Input.IsRecording {
		s.findUnloggedShards(s.Input.Histories[0].Header.ShardCount)
	}
}

func (s *Survey) findStreamLosses(current *source.Stream) {
	name := fmt.Sprintf("node %d, incarnation %016x, loop %d", current.Node, current.Incarnation, current.LoopIndex)
	var previous model.Timestamp
	for index, segment := range current.Segments {
		if lost := (steady.TimestampRange{First: previous, Last: segment.First.Timestamp}); current.FollowsGap(index) {
			// The loss includes the carried records that start the segment.
			lost.Last += model.Timestamp(steady.Second)
			if segment.RecordCount == 0 {
				lost.Last = current.Process.Successor.GetFirstTimestamp()
			}
			s.addLoss(lost, "%s: records before segment %d were deleted, lost or corrupted", name, segment.Number)
		}
		previous = max(previous, segment.Last.Timestamp)
	}
	last := current.Segments[len(current.Segments)-1]
	if last.Ending == eventlog.EndingTorn {
		s.TornStreamCount++
	}
	switch {
	case last.Ending == eventlog.EndingCorrupt || last.Ending == eventlog.EndingRotated:
		s.addLoss(steady.TimestampRange{First: previous, Last: current.Process.Successor.GetFirstTimestamp()},
			"%s: segment %d is %s, and the records after timestamp %d are missing", name, last.Number, last.Ending, previous)
	case last.Ending == eventlog.EndingTorn && s.Faults.isRunning(current.Process):
		// Not a finding by itself: the logs of running nodes end at slightly different times.
		s.horizon = min(s.horizon, max(previous, model.Timestamp(max(0, s.Input.StartTime-maxWriteDelay))))
	}
}

// findMissingProcesses finds nodes that other records show running before their earliest available log.
func (s *Survey) findMissingProcesses() {
	firstLogged := make(map[model.NodeID]*source.Process)
	for _, p := range slices.Backward(s.Input.Processes) {
		firstLogged[p.Node] = p
	}
	missing := make(map[model.NodeID]bool)
	for _, current := range s.Input.ListSegments() {
		for index, timestamp := range current.FirstActivity {
			p := firstLogged[model.NodeID(index)]
			if timestamp != 0 && (p == nil || int64(timestamp) < s.getEarliestTimestamp(p)) {
				missing[model.NodeID(index)] = true
			}
		}
	}
	for _, node := range slices.Sorted(maps.Keys(missing)) {
		s.addLoss(steady.TimestampRange{Last: firstLogged[node].GetFirstTimestamp()},
			"node %d: the event log of one of its runs is missing", node)
	}
}

// findUnloggedShards reports the shards that no available log shows a leader for.
func (s *Survey) findUnloggedShards(shardCount int) {
	missingCount := shardCount
	for shard, timeline := range s.shards {
		if int(shard) < shardCount && len(timeline.tenures) > 0 {
			missingCount--
		}
	}
	if missingCount > 0 {
		s.addLoss(steady.TimestampRange{Last: steady.MaxTimestamp},
			"%d of %d shards have no lock table in any event log", missingCount, shardCount)
	}
}
