package clocks

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify/findings"
	"github.com/edgechase/edgechase/internal/verify/report"
	"github.com/edgechase/edgechase/internal/verify/source"
	"github.com/edgechase/edgechase/internal/verify/steady"
)

var anyOffset = steady.Interval{Start: -steady.Unbounded, End: steady.Unbounded}

func addBounds(a, b steady.Interval) steady.Interval {
	sum := anyOffset
	if min(a.Start, b.Start) > -steady.Unbounded {
		sum.Start = a.Start + b.Start
	}
	if max(a.End, b.End) < steady.Unbounded {
		sum.End = a.End + b.End
	}
	return sum
}

// orderBounds turns bounds that clock drift has made contradictory into the range that the offset has covered.
func orderBounds(bounds steady.Interval) steady.Interval {
	return steady.Interval{Start: min(bounds.Start, bounds.End), End: max(bounds.Start, bounds.End)}
}

// AnchorClocks keeps the wall clocks if the records confirm them. Otherwise it trusts
// none, and moves every steady time to the reference clock by causal order alone.
func (c *Alignment) AnchorClocks(ctx context.Context) error {
	c.indexClockSamples()
	c.HasConflict = !c.input.HasAlignedClocks && c.detectConflict()
	if !c.HasConflict {
		return nil
	}
	if err := c.linkClocks(ctx); err != nil {
		return err
	}
	clocks := c.listClocks()
	reference := c.anchorReference(clocks)
	c.checkScheduleClock(reference)
	c.groupConfirmedClocks(reference)
	for _, root := range clocks {
		if root.Group == nil {
			anchorGroup(c.buildGroup(root))
		}
	}
	for _, p := range c.input.Processes {
		p.ApplyShift()
		if p.Uncertainty == steady.Unbounded {
			c.uncertainPeriods = append(c.uncertainPeriods, steady.Interval{Start: 0, End: steady.MaxTime})
		} else if p.Uncertainty > 0 {
			c.uncertainPeriods = append(c.uncertainPeriods, steady.Interval{Start: p.FirstTime, End: p.LastTime + p.Uncertainty})
		}
	}
	return nil
}

// listClocks returns the clocks of the processes, oldest first, and then those of the client hosts.
func (c *Alignment) listClocks() (clocks []*steady.Anchor) {
	for _, p := range slices.SortedStableFunc(slices.Values(c.input.Processes), func(a, b *source.Process) int {
		return cmp.Compare(a.GetFirstTimestamp(), b.GetFirstTimestamp())
	}) {
		clocks = append(clocks, &p.Anchor)
	}
	for _, host := range c.hosts {
		clocks = append(clocks, &host.Anchor)
	}
	for index, clock := range clocks {
		clock.Index = index
	}
	return clocks
}

// buildGroup returns root and the ungrouped clocks whose offset from it is known
// within the tolerance, and sets their shifts relative to root.
func (c *Alignment) buildGroup(root *steady.Anchor) (members []*steady.Anchor) {
	for candidates := (map[*steady.Anchor]steady.Interval{root: {}}); len(candidates) > 0; {
		next := slices.MinFunc(slices.Collect(maps.Keys(candidates)), func(a, b *steady.Anchor) int {
			return cmp.Or(cmp.Compare(orderBounds(candidates[a]).GetDuration(), orderBounds(candidates[b]).GetDuration()),
				cmp.Compare(a.Index, b.Index))
		})
		bounds := orderBounds(candidates[next])
		if bounds.GetDuration() > c.input.ClockTolerance {
			break
		}
		delete(candidates, next)
		next.Group = root
		next.Shift = (bounds.Start + bounds.End) / 2
		members = append(members, next)
		for other, link := range next.Links {
			if other.Group == nil {
				steady.NarrowBounds(candidates, other, addBounds(bounds, link))
			}
		}
	}
	return members
}

// anchorReference takes the first client host as the reference, or else the median of the best-linked process's group.
func (c *Alignment) anchorReference(clocks []*steady.Anchor) (group *steady.Anchor) {
	if len(c.hosts) > 0 {
		return c.buildGroup(&c.hosts[0].Anchor)[0]
	}
	members := c.buildGroup(slices.MaxFunc(clocks,
		func(a, b *steady.Anchor) int { return cmp.Compare(len(a.Links), len(b.Links)) }))
	slices.SortFunc(members, func(a, b *steady.Anchor) int { return cmp.Compare(a.Shift, b.Shift) })
	medianShift := members[len(members)/2].Shift
	for _, member := range members {
		member.Shift -= medianShift
	}
	return members[0].Group
}

// checkScheduleClock reports a fault schedule that may be timed on the nodes' clocks and not on the reference clock.
func (c *Alignment) checkScheduleClock(referenceGroup *steady.Anchor) {
	linked, agreeing := make(map[model.NodeID]bool), make(map[model.NodeID]bool)
	for _, p := range c.input.Processes {
		if p.Group != referenceGroup {
			continue
		}
		linked[p.Node] = true
		if max(p.Shift, -p.Shift) <= c.input.ClockTolerance {
			agreeing[p.Node] = true
		}
	}
	if len(c.input.ScheduledFaults) == 0 || 2*len(agreeing) > len(linked) {
		return
	}
	c.uncertainPeriods = append(c.uncertainPeriods, steady.Interval{Start: 0, End: steady.MaxTime})
	for _, promise := range []report.Promise{report.P3, report.P9} {
		c.findings.Add(findings.NewUnverified(promise, nil,
			"the clock of the fault schedule is unknown: only %d of %d nodes agree with the reference clock within %s",
			len(agreeing), len(linked), time.Duration(c.input.ClockTolerance)))
	}
}

// anchorGroup moves members to the earliest time that their links to earlier groups allow.
func anchorGroup(members []*steady.Anchor) {
	bounds := anyOffset
	for _, member := range members {
		for other := range member.Links {
			if other.Group == nil || other.Group == member.Group || other.Uncertainty == steady.Unbounded {
				continue
			}
			earliest := other.Shift - member.Shift
			bounds = bounds.Intersect(addBounds(steady.Interval{Start: earliest, End: earliest + other.Uncertainty}, other.Links[member]))
		}
	}
	bounds = orderBounds(bounds)
	for _, member := range members {
		member.Uncertainty = steady.Unbounded
		if bounds.Start == -steady.Unbounded {
			member.Shift += min(0, bounds.End)
			continue
		}
		member.Shift += bounds.Start
		member.Uncertainty = min(bounds.GetDuration(), steady.Unbounded/2)
	}
}

// HasUncertainClock reports whether a process whose clock offset is unknown may have run during period.
func (c *Alignment) HasUncertainClock(period steady.Interval) bool {
	return slices.ContainsFunc(c.uncertainPeriods, period.Overlaps)
}
