package sim

import (
	"time"

	"github.com/edgechase/edgechase/internal/harness/waitgraph"
)

// DetectionCost is what the detector has spent, and the size of the graphs that it spent it on.
type DetectionCost struct {
	// Messages is the largest number of detector messages in an interval without faults.
	Messages uint64 `json:"messages"`
	// Edges counts grants: a held row is an edge whenever its holder waits.
	Edges   uint64 `json:"edges"`
	Victims uint64 `json:"victims"`
	// CycleMembers is the sum of the lengths of the victims' cycles.
	CycleMembers uint64 `json:"cycle_members"`
	// LongestLifetime runs from a cycle's last edge, or the end of the last fault, until its victim holds no lock.
	LongestLifetime time.Duration `json:"longest_lifetime_ns"`
}

// GetBoundUsage returns Messages as a fraction of the message bound.
func (c DetectionCost) GetBoundUsage() float64 {
	return float64(c.Messages) / float64(max(waitgraph.GetMessageBound(c.Edges, c.CycleMembers), 1))
}

// costOracle checks the message bound.
type costOracle struct {
	*world
	cost DetectionCost
	// crashedMessageCount is the messages of engines that no longer run.
	crashedMessageCount uint64
	// intervalStartCount is the message count at the first measurement after the last fault.
	intervalStartCount uint64
	measurementTime    time.Duration
	// slowDiskEndTime is when the last operation that a slow disk has delayed completes, which can be after the fault's end.
	slowDiskEndTime time.Duration
}

// checkBoundPeriodically does not apply to periodic repair, whose cost grows with time.
func (o *costOracle) checkBoundPeriodically() {
	o.schedule(cycleCheckInterval, o.checkBoundPeriodically)
	if cost := o.measureCost(); cost.GetBoundUsage() > 1 && o.plan.detector.RepairInterval == 0 {
		o.reportViolation(MessageBound, "the detector sent %d messages without a fault, for %d edges and %d members of victims' cycles",
			cost.Messages, cost.Edges, cost.CycleMembers)
	}
}

func (o *costOracle) measureCost() DetectionCost {
	messageCount := o.crashedMessageCount
	for l := range o.listLoops {
		messageCount += l.engine.GetStats().DetectorMessages
	}
	if o.faults.hasFaultSince(o.measurementTime) || o.measurementTime < o.slowDiskEndTime {
		o.intervalStartCount = messageCount
	}
	o.measurementTime = o.now
	o.cost.Messages = max(o.cost.Messages, messageCount-o.intervalStartCount)
	return o.cost
}

func (o *costOracle) observeGrant() { o.cost.Edges++ }

func (o *costOracle) observeAbort(cycleLength int) {
	o.cost.Victims++
	o.cost.CycleMembers += uint64(cycleLength)
}

func (o *costOracle) observeBrokenCycle(closeTime time.Duration) {
	if o.onBrokenCycle != nil {
		o.onBrokenCycle(o.now - closeTime)
	}
	if o.faults.activeCount == 0 {
		o.cost.LongestLifetime = max(o.cost.LongestLifetime, o.now-max(closeTime, o.faults.healTime))
	}
}
