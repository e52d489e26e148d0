package verify

import (
	"context"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

// defaultSamplesPerWindow makes a replay window hold about 524,000 records.
const defaultSamplesPerWindow = 512

// stream is the available segments of one event loop.
type stream struct {
	eventlog.StreamID
	segments []*segment
	process  *process
}

// logSurvey is what the replay needs to know in advance about all logs.
type logSurvey struct {
	processes []*process
	shards    map[model.ShardID]*shardTimeline
	losses    []loss
	// canceledTxns were canceled by an operator.
	canceledTxns map[model.TxnID]bool
	// horizon is the Timestamp up to which the logs of running nodes are complete.
	horizon model.Timestamp
	// windowLimits holds the last Timestamp of each replay window.
	windowLimits []model.Timestamp
	// end is the record, or clean close, with the latest steady time.
	end instant
	// endTime is the checker's own wall time at the end of the survey.
	endTime int64
	// hasClockConflict means that some wall clock may have been wrong, so Timestamps are not times.
	hasClockConflict bool
	// uncertainPeriods is the input of hasUncertainClock.
	uncertainPeriods []interval
}

func (s *sources) listSegments() (segments []*segment) {
	for _, stream := range s.streams {
		segments = append(segments, stream.segments...)
	}
	return segments
}

func (v *verifier) surveyLogs(ctx context.Context) error {
	segments := v.listSegments()
	if err := runParallel(ctx, len(segments), func(index int) error { return segments[index].buildSummary() }); err != nil {
		return err
	}
	v.survey = &logSurvey{
		horizon: maxTimestamp, processes: groupProcesses(v.streams),
		windowLimits: computeWindowLimits(segments, v.samplesPerWindow),
	}
	v.survey.endTime = time.Now().UnixNano()
	for _, p := range v.survey.processes {
		p.calibrateClock()
	}
	v.survey.canceledTxns = make(map[model.TxnID]bool)
	for _, s := range segments {
		v.report.Records += s.recordCount
		for _, txn := range s.canceledTxns {
			v.survey.canceledTxns[txn] = true
		}
		if s.isOutOfOrder {
			v.findings.add(newViolation(P2, nil, "the records of segment %q are not in timestamp order", s.Path))
		}
	}
	return nil
}

func findEnd(processes []*process) (end instant) {
	for _, p := range processes {
		if endTime := max(p.lastTime, p.closeTime); p.hasRecords && (!end.isSet() || endTime > end.time) {
			end = instant{maxTimestamp, endTime, p.streams[0]}
		}
	}
	return end
}

func computeWindowLimits(segments []*segment, samplesPerWindow int) (limits []model.Timestamp) {
	var samples []model.Timestamp
	for _, s := range segments {
		samples = append(samples, s.sampledTimestamps...)
	}
	slices.Sort(samples)
	for index := samplesPerWindow; index < len(samples); index += samplesPerWindow {
		limits = append(limits, samples[index])
	}
	return append(limits, maxTimestamp)
}

func groupProcesses(streams []*stream) (processes []*process) {
	var current *process
	for _, s := range streams {
		if current == nil || current.node != s.Node || current.incarnation != s.Incarnation {
			next := &process{node: s.Node, incarnation: s.Incarnation}
			if current != nil && current.node == s.Node {
				current.successor = next
			}
			current = next
			processes = append(processes, next)
		}
		s.process = current
		current.streams = append(current.streams, s)
	}
	return processes
}

// calibrateClock sets the fields of p that depend on its segment summaries.
func (p *process) calibrateClock() {
	first := clockReadings{wallTime: p.incarnation}
	last := first
	var closeWallTime int64
	p.isClosed = true
	for _, stream := range p.streams {
		for _, s := range stream.segments {
			if s.recordCount > 0 && (!p.hasRecords || s.first.reading < first.reading) {
				first, p.hasRecords = s.first, true
			}
			if s.last.reading > last.reading {
				last = s.last
			}
			closeWallTime = max(closeWallTime, s.closeTime)
		}
		p.isClosed = p.isClosed && stream.segments[len(stream.segments)-1].ending == eventlog.EndingClosed
	}
	p.steadyOffset = first.wallTime - first.reading
	p.firstTime, p.lastTime = first.wallTime, last.reading+p.steadyOffset
	if p.isClosed && closeWallTime != 0 {
		p.closeTime = p.lastTime + max(0, closeWallTime-last.wallTime)
	}
}

func (s *stream) hasRecordsAfter(timestamp model.Timestamp) bool {
	return slices.ContainsFunc(s.segments, func(segment *segment) bool { return segment.last.timestamp > timestamp })
}
