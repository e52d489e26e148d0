package main

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

// fault is a line of faults.jsonl. Its nodes are ignored, because a client does not know the placement.
type fault struct {
	Kind  string    `json:"kind"`
	Start timestamp `json:"start_us"`
	// End is 0 for a fault that never ended.
	End timestamp `json:"end_us"`
	// StoppedShards, of ShardCount, certainly had no running leader at any time from Start to End.
	StoppedShards []int `json:"stopped_shards"`
	ShardCount    int   `json:"shard_count"`
}

// infiniteTime is later than any record, and leaves room for additions.
const infiniteTime timestamp = math.MaxInt64 / 2000

func (f *fault) getEnd() timestamp { return cmp.Or(f.End, infiniteTime) }

func validateFault(f *fault) error {
	if f.Start <= 0 || f.getEnd() < f.Start {
		return fmt.Errorf("start_us is %d and end_us is %d; expected 0 < start_us <= end_us, or end_us 0", f.Start, f.End)
	}
	if slices.ContainsFunc(f.StoppedShards, func(shard int) bool { return shard < 0 || shard >= f.ShardCount }) {
		return fmt.Errorf("stopped_shards is %v; expected numbers below shard_count, which is %d", f.StoppedShards, f.ShardCount)
	}
	return nil
}

// faultSchedule is sorted by start time.
type faultSchedule []*fault

// readFaultSchedule omits clock faults, which must have no effect on clients.
func readFaultSchedule(path string) (faultSchedule, error) {
	faults, err := readJSONLines(path, validateFault)
	faults = slices.DeleteFunc(faults, func(f *fault) bool { return strings.HasPrefix(f.Kind, "clock") })
	slices.SortFunc(faults, func(a, b *fault) int { return cmp.Compare(a.Start, b.Start) })
	return faults, err
}

// overlapsInterval reports whether a fault, extended by recoveryTime, intersects [start, end].
func (s faultSchedule) overlapsInterval(start, end timestamp, recoveryTime time.Duration) bool {
	return slices.ContainsFunc(s, func(f *fault) bool { return f.Start <= end && start <= f.getEnd().add(recoveryTime) })
}

// hasStartInInterval reports whether a fault began in [start, end].
func (s faultSchedule) hasStartInInterval(start, end timestamp) bool {
	return slices.ContainsFunc(s, func(f *fault) bool { return start <= f.Start && f.Start <= end })
}

// measureHealthyTime returns the length of the longest part of [start, end] without a fault.
func (s faultSchedule) measureHealthyTime(start, end timestamp) (longest time.Duration) {
	for _, f := range s {
		longest = max(longest, min(f.Start, end).sub(start))
		start = max(start, f.getEnd())
	}
	return max(longest, end.sub(start))
}
