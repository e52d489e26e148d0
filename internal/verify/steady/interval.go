// Package steady has the arithmetic of steady times: nanoseconds on a process's monotonic clock,
// shifted to equal its wall clock at its first record.
package steady

import (
	"math"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
)

// Units and limits.
const (
	Second      = int64(time.Second)
	Microsecond = int64(time.Microsecond)
	// MaxTime is later than any time, and leaves room to add a duration.
	MaxTime      = math.MaxInt64 / 2
	MaxTimestamp = model.Timestamp(math.MaxUint64)
)

// Interval is a closed range of steady times.
type Interval struct{ Start, End int64 }

// Intersect returns the common part, which may be empty.
func (i Interval) Intersect(other Interval) Interval {
	return Interval{max(i.Start, other.Start), min(i.End, other.End)}
}

// GetDuration is negative for an empty interval.
func (i Interval) GetDuration() int64 { return i.End - i.Start }

// IsEmpty reports whether i contains no time.
func (i Interval) IsEmpty() bool { return i.Start > i.End }

// Overlaps reports whether a time lies in both intervals.
func (i Interval) Overlaps(other Interval) bool { return !i.Intersect(other).IsEmpty() }

// Widen extends both ends by margin.
func (i Interval) Widen(margin int64) Interval { return Interval{i.Start - margin, i.End + margin} }

// NarrowBounds intersects bounds[key], if it exists, with bound.
func NarrowBounds[K comparable](bounds map[K]Interval, key K, bound Interval) {
	if previous, exists := bounds[key]; exists {
		bound = bound.Intersect(previous)
	}
	bounds[key] = bound
}

// TimestampRange is a closed range of Timestamps.
type TimestampRange struct{ First, Last model.Timestamp }

// Overlaps reports whether a Timestamp lies in both ranges.
func (r TimestampRange) Overlaps(other TimestampRange) bool {
	return r.First <= other.Last && other.First <= r.Last
}

// ConvertToTimestamp returns the Timestamp that corresponds to a time on the reference clock.
func ConvertToTimestamp(time int64) model.Timestamp { return model.Timestamp(max(time, 0)) }
