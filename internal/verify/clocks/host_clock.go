package clocks

import (
	"cmp"
	"maps"
	"slices"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify/history"
	"github.com/edgechase/edgechase/internal/verify/source"
	"github.com/edgechase/edgechase/internal/verify/steady"
)

// samplePeriod is the time between two estimates of a client host's clock offset.
const samplePeriod = 2 * steady.Second

// HostClock maps the times of one client host to those of the first host. A Grant
// record lies between its call and its reply, so two hosts' shortest calls to the same
// node process bound the offset between their clocks, as in NTP.
type HostClock struct {
	// Anchor is the coarser offset that places the outcomes among the faults.
	steady.Anchor
	samples map[sampleSlot]*clockSample
	// offsets are ordered by time. There are none for the first host.
	offsets []clockOffset
	// maxError is the error of ConvertTime where no sample bounds it. It is 0 for the first host.
	maxError int64
}

// clockOffset is the estimate for one samplePeriod. The true offset is within maxError of it.
type clockOffset struct{ time, offset, maxError int64 }

// sampleSlot groups the calls of which only the shortest is kept.
type sampleSlot struct {
	periodIndex int64
	coordinator model.NodeID
}

// clockSample is the first lock call of a transaction.
type clockSample struct {
	txn  model.TxnID
	key  string
	call steady.Interval
	// granted is set by the log replay.
	granted source.Instant
}

func sampleAttempt(samples map[sampleSlot]*clockSample, attempt *history.Attempt) {
	if len(attempt.Locks) > 0 && attempt.Locks[0].Granted {
		call := &attempt.Locks[0]
		keepShortestSample(samples, clockSample{
			txn: attempt.Txn, key: call.Key, call: steady.Interval{Start: call.StartTime * steady.Microsecond, End: (call.EndTime + 1) * steady.Microsecond},
		})
	}
}

func keepShortestSample(samples map[sampleSlot]*clockSample, sample clockSample) {
	slot := sampleSlot{sample.call.Start / samplePeriod, source.GetCoordinatorNode(sample.txn)}
	if kept := samples[slot]; kept == nil ||
		cmp.Or(cmp.Compare(sample.call.GetDuration(), kept.call.GetDuration()), sample.txn.Compare(kept.txn)) < 0 {
		samples[slot] = new(sample)
	}
}

func (c *Alignment) indexClockSamples() {
	c.clockSamples = make(map[model.TxnID]*clockSample)
	for _, clock := range c.hosts {
		for _, sample := range clock.samples {
			c.clockSamples[sample.txn] = sample
		}
	}
}

// ObserveGrant is called by the shard partitions. Only one of them sees a sample's key.
func (c *Alignment) ObserveGrant(txn model.TxnID, key string, at source.Instant) {
	if len(c.clockSamples) == 0 {
		return
	}
	if sample := c.clockSamples[txn]; sample != nil && sample.key == key && !sample.granted.IsSet() {
		sample.granted = at
	}
}

// processPeriod is one samplePeriod on the clock of a node process.
type processPeriod struct {
	process     *source.Process
	periodIndex int64
}

// computeBounds returns bounds on a process's clock minus the host's clock.
func (c *HostClock) computeBounds() map[processPeriod]steady.Interval {
	bounds := make(map[processPeriod]steady.Interval)
	for _, sample := range c.samples {
		if at := sample.granted; at.IsSet() {
			steady.NarrowBounds(bounds, processPeriod{at.Stream.Process, at.Time / samplePeriod},
				steady.Interval{Start: at.Time - sample.call.End, End: at.Time - sample.call.Start})
		}
	}
	return bounds
}

// EstimateOffsets runs after the log replay. It reports whether every host's error is at most GetMaxHostError.
func (c *Alignment) EstimateOffsets() (isComplete bool) {
	reference := c.hosts[0]
	referenceBounds := reference.computeBounds()
	isComplete = true
	for _, clock := range c.hosts[1:] {
		clock.maxError = c.GetMaxHostError()
		ownBounds, offsetBounds := clock.computeBounds(), make(map[int64]steady.Interval)
		for key, own := range ownBounds {
			if known, exists := referenceBounds[key]; exists {
				steady.NarrowBounds(offsetBounds, key.periodIndex, subtractBounds(own, known))
			}
		}
		maps.DeleteFunc(offsetBounds, func(_ int64, bounds steady.Interval) bool { return bounds.GetDuration() > clock.maxError })
		if clock.offsets = chooseOffsets(offsetBounds); len(clock.offsets) == 0 {
			clock.offsets = []clockOffset{{offset: clock.Shift - reference.Shift, maxError: clock.maxError}}
			isComplete = isComplete && clock.Group == reference.Group
		}
		// In a large cluster, a later host may share a process with this one but none with the first.
		for key, own := range ownBounds {
			if offset, exists := offsetBounds[key.periodIndex]; exists {
				steady.NarrowBounds(referenceBounds, key, subtractBounds(own, orderBounds(offset)))
			}
		}
	}
	return isComplete
}

// GetMaxHostError returns the largest result of GetError: two hosts may each differ from the nodes by the tolerance.
func (c *Alignment) GetMaxHostError() int64 {
	if len(c.hosts) == 1 {
		return 0
	}
	return 2 * c.input.ClockTolerance
}

func subtractBounds(a, b steady.Interval) steady.Interval {
	return steady.Interval{Start: a.Start - b.End, End: a.End - b.Start}
}

// chooseOffsets starts at the narrowest bounds, and derives each other period's offset from its neighbor's.
func chooseOffsets(boundsByPeriod map[int64]steady.Interval) []clockOffset {
	periods := slices.Sorted(maps.Keys(boundsByPeriod))
	if len(periods) == 0 {
		return nil
	}
	bestPeriod := slices.MinFunc(periods, func(a, b int64) int {
		return cmp.Compare(boundsByPeriod[a].GetDuration(), boundsByPeriod[b].GetDuration())
	})
	best, bestIndex := boundsByPeriod[bestPeriod], slices.Index(periods, bestPeriod)
	offsets := make([]clockOffset, len(periods))
	for index, period := range periods {
		offsets[index] = clockOffset{time: period*samplePeriod + samplePeriod/2, offset: (boundsByPeriod[period].Start + boundsByPeriod[period].End) / 2}
	}
	for _, step := range []int{-1, 1} {
		for index := bestIndex + step; 0 <= index && index < len(periods); index += step {
			offsets[index].limitChange(offsets[index-step], orderBounds(boundsByPeriod[periods[index]]), orderBounds(best).GetDuration())
		}
	}
	for index, period := range periods {
		// The width of the bounds is the slack for the drift within a period.
		offset, bounds := &offsets[index], orderBounds(boundsByPeriod[period])
		offset.maxError = max(offset.offset, bounds.End) - min(offset.offset, bounds.Start)
	}
	return offsets
}

// limitChange moves an offset with wide bounds as near to neighbor as those allow. Under overload even a period's shortest
// call takes seconds, nearly all in one direction, so their midpoint is wrong by seconds. No offset changes faster than clocks drift.
func (o *clockOffset) limitChange(neighbor clockOffset, bounds steady.Interval, narrowestDuration int64) {
	if bounds.GetDuration() > 2*narrowestDuration {
		o.offset = min(max(neighbor.offset, bounds.Start), bounds.End)
	}
	maxChange := int64(config.MaxClockDrift * float64(max(o.time-neighbor.time, neighbor.time-o.time)))
	o.offset = min(max(o.offset, neighbor.offset-maxChange), neighbor.offset+maxChange)
}

// ConvertTime returns time on the first host's clock. Interpolation and limitChange keep the mapping monotonic.
func (c *HostClock) ConvertTime(time int64) int64 {
	if len(c.offsets) == 0 {
		return time
	}
	before, after := c.findOffsets(time)
	if before == after {
		return time + before.offset
	}
	return time + before.offset + int64(float64(after.offset-before.offset)*float64(time-before.time)/float64(after.time-before.time))
}

// GetError returns how far ConvertTime(time) may be from the reading of the first host's clock.
func (c *HostClock) GetError(time int64) int64 {
	if len(c.offsets) == 0 {
		return 0
	}
	before, after := c.findOffsets(time)
	if max(time, after.time)-min(time, before.time) > samplePeriod {
		return c.maxError
	}
	return min(c.maxError, max(before.maxError, after.maxError)+max(after.offset-before.offset, before.offset-after.offset))
}

// findOffsets returns the estimates around time, or the nearest one twice.
func (c *HostClock) findOffsets(time int64) (before, after clockOffset) {
	index, _ := slices.BinarySearchFunc(c.offsets, time, func(o clockOffset, time int64) int { return cmp.Compare(o.time, time) })
	return c.offsets[max(index-1, 0)], c.offsets[min(index, len(c.offsets)-1)]
}
