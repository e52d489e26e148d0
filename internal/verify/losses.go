package verify

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

// maxWriteDelay bounds the time that a running node takes to write a record to its file.
const maxWriteDelay = second

// logWriteDelay is how long CheckFiles lets running nodes write before it reads their logs.
const logWriteDelay = 250 * time.Millisecond

// hasRecentWrite reports whether a node may be writing one of the segments.
func (s *sources) hasRecentWrite() bool {
	return slices.ContainsFunc(s.listSegments(), func(s *segment) bool {
		info, err := os.Stat(s.Path)
		return err == nil && time.Since(info.ModTime()) < logWriteDelay
	})
}

// isAfterStart reports whether a running node wrote a record at steadyTime after the
// check had begun. Logs are read at different moments, so others may not reach that far.
func (v *verifier) isAfterStart(steadyTime int64) bool {
	return v.survey.horizon != maxTimestamp && v.startTime < steadyTime && steadyTime < v.survey.endTime
}

// loss is a range of timestamps in which records that had been durable are missing.
// The unsynced tail of a crashed process is not a loss.
type loss struct{ first, last model.Timestamp }

// hasLoss reports whether durable records between two timestamps may be missing.
func (s *logSurvey) hasLoss(first, last model.Timestamp) bool {
	return slices.ContainsFunc(s.losses, func(l loss) bool { return l.first <= last && first <= l.last })
}

// mayLackRecords reports whether a record near timestamp may have been lost, or not yet written by a running node.
func (s *logSurvey) mayLackRecords(timestamp model.Timestamp) bool {
	return timestamp > s.horizon || s.hasLoss(timestamp, timestamp)
}

// hasTornTail reports whether some stream's unsynced tail may have held a record before timestamp.
func (s *sources) hasTornTail(timestamp model.Timestamp) bool {
	return slices.ContainsFunc(s.streams, func(s *stream) bool {
		last := s.segments[len(s.segments)-1]
		return last.ending != eventlog.EndingClosed && last.last.timestamp < timestamp
	})
}

func (v *verifier) addLoss(lost loss, format string, arguments ...any) {
	v.survey.losses = append(v.survey.losses, lost)
	v.findings.add(newUnverified(AllPromises, nil, format, arguments...))
}

func (v *verifier) findLosses() {
	for _, path := range v.unreadablePaths {
		v.addLoss(loss{0, maxTimestamp}, "segment %q has no valid header", path)
	}
	for _, p := range v.survey.processes {
		if loopCount := p.streams[0].segments[0].LoopCount; len(p.streams) < loopCount {
			v.addLoss(loss{0, p.successor.getFirstTimestamp()},
				"node %d, incarnation %016x: the logs of %d of %d event loops are missing",
				p.node, p.incarnation, loopCount-len(p.streams), loopCount)
		}
		for _, s := range p.streams {
			v.findStreamLosses(s)
		}
	}
	v.findMissingProcesses()
	if len(v.histories) > 0 && !v.isRecording {
		v.findUnloggedShards(v.histories[0].header.ShardCount)
	}
}

func (v *verifier) findStreamLosses(s *stream) {
	name := fmt.Sprintf("node %d, incarnation %016x, loop %d", s.Node, s.Incarnation, s.LoopIndex)
	var previous model.Timestamp
	for index, segment := range s.segments {
		if lost := (loss{previous, segment.first.timestamp}); s.followsGap(index) {
			// The loss includes the carried records that start the segment.
			lost.last += model.Timestamp(second)
			if segment.recordCount == 0 {
				lost.last = s.process.successor.getFirstTimestamp()
			}
			v.addLoss(lost, "%s: records before segment %d were deleted, lost or corrupted", name, segment.Number)
		}
		previous = max(previous, segment.last.timestamp)
	}
	switch last := s.segments[len(s.segments)-1]; {
	case last.ending == eventlog.EndingCorrupt || last.ending == eventlog.EndingRotated:
		v.addLoss(loss{previous, s.process.successor.getFirstTimestamp()},
			"%s: segment %d is %s, and the records after timestamp %d are missing", name, last.Number, last.ending, previous)
	case last.ending == eventlog.EndingTorn && v.faults.isRunning(s.process):
		// Not a finding by itself: the logs of running nodes end at slightly different times.
		v.survey.horizon = min(v.survey.horizon, max(previous, model.Timestamp(max(0, v.startTime-maxWriteDelay))))
	}
}

// getFirstTimestamp returns the Timestamp of the first record of p or of a later run. p may be nil.
func (p *process) getFirstTimestamp() model.Timestamp {
	if p == nil {
		return maxTimestamp
	}
	first := p.successor.getFirstTimestamp()
	for _, s := range p.streams {
		if s.segments[0].recordCount > 0 {
			first = min(first, s.segments[0].first.timestamp)
		}
	}
	return first
}

// findMissingProcesses finds nodes that other records show running before their earliest available log.
func (v *verifier) findMissingProcesses() {
	firstLogged := make(map[model.NodeID]*process)
	for _, p := range slices.Backward(v.survey.processes) {
		firstLogged[p.node] = p
	}
	missing := make(map[model.NodeID]bool)
	for _, s := range v.listSegments() {
		for index, timestamp := range s.firstActivity {
			p := firstLogged[model.NodeID(index)]
			if timestamp != 0 && (p == nil || int64(timestamp) < min(p.incarnation+min(p.shift, 0), p.firstTime)-v.clockTolerance) {
				missing[model.NodeID(index)] = true
			}
		}
	}
	for _, node := range slices.Sorted(maps.Keys(missing)) {
		v.addLoss(loss{0, firstLogged[node].getFirstTimestamp()}, "node %d: the event log of one of its runs is missing", node)
	}
}

// findUnloggedShards reports the shards that no available log shows a leader for.
func (v *verifier) findUnloggedShards(shardCount int) {
	missingCount := shardCount
	for shard, timeline := range v.survey.shards {
		if int(shard) < shardCount && len(timeline.tenures) > 0 {
			missingCount--
		}
	}
	if missingCount > 0 {
		v.addLoss(loss{0, maxTimestamp}, "%d of %d shards have no lock table in any event log", missingCount, shardCount)
	}
}
