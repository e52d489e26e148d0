package verify

import (
	"math"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

const (
	second      = int64(time.Second)
	microsecond = int64(time.Microsecond)
	// maxTime is later than any time, and leaves room to add a duration.
	maxTime      = math.MaxInt64 / 2
	maxTimestamp = model.Timestamp(math.MaxUint64)
)

// process is one run of a node. Its steady time is its monotonic clock, shifted to
// equal its wall clock at its first record, so clock steps do not affect it. If wall
// clocks conflict, anchorClocks shifts it again.
type process struct {
	clockAnchor
	node        model.NodeID
	incarnation int64
	streams     []*stream
	successor   *process // the node's next run

	steadyOffset int64
	// firstTime and lastTime are the steady times of the first and the last record.
	firstTime, lastTime int64
	hasRecords          bool
	isClosed            bool
	closeTime           int64 // steady; 0 if unknown

	// correction is added to steady times to compare them with those of other processes.
	// The graph stage owns it.
	correction int64
}

// getClockReading returns the monotonic reading of record, or its wall time if it has none.
func getClockReading(record *eventlog.Record) int64 {
	if record.Monotonic == 0 {
		return record.WallTime
	}
	return int64(record.Monotonic)
}

// instant is when and where a record was written. The zero value means "not yet".
type instant struct {
	timestamp model.Timestamp
	time      int64 // steady
	stream    *stream
}

func (i instant) isSet() bool { return i.stream != nil }

// getLatestTime returns the latest reference time at which the record may have been written.
func (i instant) getLatestTime() int64 { return i.time + i.stream.process.uncertainty }

// getDelayBounds returns the least and the most time that may have passed from start to end.
func getDelayBounds(start, end instant) interval {
	if start.stream.process.group == end.stream.process.group {
		return interval{end.time - start.time, end.time - start.time}
	}
	return interval{end.time - start.getLatestTime(), end.getLatestTime() - start.time}
}

func (i instant) getCorrectedTime() int64 { return i.time + i.stream.process.correction }

// getElapsed returns the time from start to end under the current clock corrections.
func getElapsed(start, end instant) int64 { return end.getCorrectedTime() - start.getCorrectedTime() }

// alignClocks advances the clock of effect's process if it places effect before its
// cause. Processes that share a clock are never corrected. Others converge to within
// the shortest observed delay between them.
func alignClocks(cause, effect instant) {
	if cause.isSet() && effect.isSet() && cause.timestamp < effect.timestamp && cause.stream.process != effect.stream.process {
		effect.stream.process.correction += max(0, -getElapsed(cause, effect))
	}
}

// interval is a closed range of steady times.
type interval struct{ start, end int64 }

func (i interval) intersect(other interval) interval {
	return interval{max(i.start, other.start), min(i.end, other.end)}
}

func (i interval) getDuration() int64 { return i.end - i.start }

func (i interval) isEmpty() bool { return i.start > i.end }

func (i interval) overlaps(other interval) bool { return !i.intersect(other).isEmpty() }

func (i interval) widen(margin int64) interval { return interval{i.start - margin, i.end + margin} }
