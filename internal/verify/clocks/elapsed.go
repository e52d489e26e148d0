package clocks

import (
	"github.com/edgechase/edgechase/internal/verify/source"
	"github.com/edgechase/edgechase/internal/verify/steady"
)

// GetDelayBounds returns the least and the most time that may have passed from start to end.
func GetDelayBounds(start, end source.Instant) steady.Interval {
	if start.Stream.Process.Group == end.Stream.Process.Group {
		return steady.Interval{Start: end.Time - start.Time, End: end.Time - start.Time}
	}
	return steady.Interval{Start: end.Time - start.GetLatestTime(), End: end.GetLatestTime() - start.Time}
}

func getCorrectedTime(i source.Instant) int64 { return i.Time + i.Stream.Process.Correction }

// GetElapsed returns the time from start to end under the current clock corrections.
func GetElapsed(start, end source.Instant) int64 {
	return getCorrectedTime(end) - getCorrectedTime(start)
}

// AlignClocks advances the clock of effect's process if it places effect before its
// cause. Processes that share a clock are never corrected. Others converge to within
// the shortest observed delay between them.
func AlignClocks(cause, effect source.Instant) {
	if cause.IsSet() && effect.IsSet() && cause.Timestamp < effect.Timestamp && cause.Stream.Process != effect.Stream.Process {
		effect.Stream.Process.Correction += max(0, -GetElapsed(cause, effect))
	}
}
