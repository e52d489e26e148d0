// Package waitstats sums ended lock waits by their cause, in bounded memory, so that an operator can find the code behind past contention.
package waitstats

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
)

const (
	// Retention is how far a History reaches back.
	Retention = 48 * time.Hour
	// MaxHistogramCount bounds the classes with a histogram of their own.
	MaxHistogramCount = 32
	// OtherClass has the histogram of all further classes.
	OtherClass = "other"

	// maxOpenCauses bounds the current bucket, and maxClosedCauses each earlier one, which keeps those with the most waiting time.
	maxOpenCauses, maxClosedCauses = 512, 64
	maxExampleKeyBytes             = 128
)

// levels has the width of a bucket by its age.
var levels = [...]struct{ width, maxAge time.Duration }{{time.Second, 2 * time.Minute}, {time.Minute, 2 * time.Hour}, {time.Hour, Retention}}

// History has the waits of one event loop. The zero value is ready for use.
type History struct {
	// buckets has the closed ones of each level, oldest first.
	buckets    [len(levels)][]bucket
	open       bucket
	histograms map[string]*loop.Histogram
}

type bucket struct {
	startTime time.Duration // since the Unix epoch
	totals    Totals
}

// AddWait counts a wait for key that has ended at the Unix time now. It retains no argument.
func (h *History) AddWait(waiterClass, holderClass, key string, duration, now time.Duration) {
	if startTime := now.Truncate(levels[0].width); startTime > h.open.startTime || h.open.totals == nil {
		h.closeBucket(startTime)
	}
	total := h.open.totals.findTotal(MakeCause(waiterClass, holderClass, key), maxOpenCauses)
	if total.Count++; duration > total.Longest || total.Count == 1 {
		key = model.DescribeKey(key)
		total.Longest, total.ExampleKey = duration, append(total.ExampleKey[:0], key[:min(len(key), maxExampleKeyBytes)]...)
	}
	total.Sum += duration
	h.findHistogram(waiterClass).Observe(duration)
}

func (h *History) findHistogram(class string) *loop.Histogram {
	if found := h.histograms[class]; found != nil {
		return found
	}
	if h.histograms == nil {
		h.histograms = map[string]*loop.Histogram{OtherClass: {}}
	}
	if class == OtherClass || len(h.histograms) > MaxHistogramCount {
		return h.histograms[OtherClass]
	}
	added := new(loop.Histogram)
	h.histograms[strings.Clone(class)] = added
	return added
}

// VisitHistograms yields the durations of all waits since the start, by the class of the waiter.
func (h *History) VisitHistograms(yield func(class string, histogram *loop.Histogram) bool) {
	for class, histogram := range h.histograms {
		if !yield(class, histogram) {
			return
		}
	}
}

// closeBucket opens the bucket of now, and merges those that have passed the age of their level into the next.
func (h *History) closeBucket(now time.Duration) {
	if h.open.totals != nil {
		h.addToLevel(0, h.open)
	}
	h.open = bucket{now, Totals{}}
	for level := range levels {
		for len(h.buckets[level]) > 0 && now-h.buckets[level][0].startTime > levels[level].maxAge+levels[level].width {
			if level+1 < len(levels) {
				h.addToLevel(level+1, h.buckets[level][0])
			}
			h.buckets[level] = slices.Delete(h.buckets[level], 0, 1)
		}
	}
}

func (h *History) addToLevel(level int, added bucket) {
	added.startTime = added.startTime.Truncate(levels[level].width)
	if buckets := h.buckets[level]; len(buckets) > 0 && buckets[len(buckets)-1].startTime == added.startTime {
		buckets[len(buckets)-1].totals.AddEntries(added.totals.ListEntries())
		added = buckets[len(buckets)-1]
	} else {
		h.buckets[level] = append(buckets, added)
	}
	added.totals.Trim(maxClosedCauses)
}

// SumWaits adds to sum the buckets that overlap the Unix times from start until before end.
func (h *History) SumWaits(sum Totals, start, end time.Duration) {
	addBucket := func(b bucket, width time.Duration) {
		if b.startTime+width > start && b.startTime < end {
			for cause, total := range b.totals {
				sum.addTotal(cause, total)
			}
		}
	}
	for level, buckets := range h.buckets {
		for _, closed := range buckets {
			addBucket(closed, levels[level].width)
		}
	}
	addBucket(h.open, levels[0].width)
}

// Totals sums waits by cause.
type Totals map[Cause]*Total

// Total describes the waits with one cause.
type Total struct {
	Count   uint64        `json:"count"`
	Sum     time.Duration `json:"sum_ns"`
	Longest time.Duration `json:"longest_ns"`
	// ExampleKey is the start of the key of the longest.
	ExampleKey []byte `json:"example_key"`
}

// Entry is one element of Totals.
type Entry struct {
	Cause
	Total
}

// findTotal returns the Total of otherCauses if t lacks cause, and already has maxCount.
func (t Totals) findTotal(cause Cause, maxCount int) *Total {
	if found := t[cause]; found != nil {
		return found
	}
	if len(t) >= maxCount && cause != otherCauses {
		return t.findTotal(otherCauses, maxCount)
	}
	added := new(Total)
	t[cause.clone()] = added
	return added
}

func (t Totals) addTotal(cause Cause, added *Total) {
	total := t.findTotal(cause, len(t)+1)
	if added.Longest > total.Longest || total.Count == 0 {
		total.Longest, total.ExampleKey = added.Longest, slices.Clone(added.ExampleKey)
	}
	total.Count, total.Sum = total.Count+added.Count, total.Sum+added.Sum
}

// AddEntries merges entries into t.
func (t Totals) AddEntries(entries []Entry) {
	for index := range entries {
		t.addTotal(entries[index].Cause, &entries[index].Total)
	}
}

// ListEntries returns the causes in descending order of their waiting time.
func (t Totals) ListEntries() []Entry {
	entries := make([]Entry, 0, len(t))
	for cause, total := range t {
		entries = append(entries, Entry{cause, *total})
	}
	slices.SortFunc(entries, func(left, right Entry) int {
		return cmp.Or(cmp.Compare(right.Sum, left.Sum), left.Compare(right.Cause))
	})
	return entries
}

// Trim keeps the maxCount causes with the most waiting time, and merges the others into one with Cause.IsOther.
func (t Totals) Trim(maxCount int) {
	if len(t) <= maxCount {
		return
	}
	entries := slices.DeleteFunc(t.ListEntries(), func(entry Entry) bool { return entry.IsOther })
	for _, entry := range entries[maxCount:] {
		delete(t, entry.Cause)
		t.addTotal(otherCauses, &entry.Total)
	}
}
